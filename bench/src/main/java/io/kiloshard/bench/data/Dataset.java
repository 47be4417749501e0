package io.kiloshard.bench.data;

import io.kiloshard.core.routing.Buckets;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * The loaded rows, as a function of the seed, so that a run can check answers without reading them
 * back. Loaded orders have indexes from 0, in ascending order of {@code (created_at, order_id)}.
 */
public final class Dataset {
  /** Generated order IDs are at least this on any system, and loaded ones are lower. */
  public static final long MIN_GENERATED_ID = 1L << 42;

  public static final long INITIAL_BALANCE_CENTS = 1_000_000;
  public static final int NOTE_LENGTH = 60;
  public static final int DEFAULT_MERCHANT_COUNT = 10_000;
  public static final int LONG_TAIL_MERCHANT_COUNT = 2_000_000;
  public static final int DEFAULT_HOT_PRODUCT_COUNT = 10;

  /** No product sells out, so that every guarded decrement must change its row. */
  public static final long INITIAL_STOCK = 1_000_000_000;

  /** The final status of a fifth of the long tail's loaded orders. The others count updates. */
  public static final int CANCELLED_STATUS = 1_000_000_000;

  /** Orders share timestamps, so that pages have ties. */
  public static final int ORDERS_PER_TIMESTAMP = 4;

  private static final long FIRST_ORDER_MICROS =
      Instant.parse("2025-01-01T00:00:00Z").toEpochMilli() * 1000;
  private static final long ORDER_INTERVAL_MICROS = 10_007;
  private static final int ORDERS_PER_BUYER = 20;

  private static final double BUYER_EXPONENT = 0.8;
  private static final double MERCHANT_EXPONENT = 0.99;
  private static final int NOTE_COUNT = 251;
  private static final int MAX_PRODUCT_COUNT = 1_000_000;
  private static final double PRODUCT_EXPONENT = 0.8;

  private final long seed;
  private final int orderCount;
  private final int merchantCount;
  private final KeyType keyType;
  private final Variant variant;
  private final int hotProductCount;
  private final ZipfDistribution products;
  private final ZipfDistribution buyers;
  private final ZipfDistribution merchants;
  private final KeySequence buyerSequence;
  private final KeySequence merchantSequence;
  private final List<String> notes;

  public Dataset(long seed, int orderCount) {
    this(
        seed,
        orderCount,
        DEFAULT_MERCHANT_COUNT,
        KeyType.BIGINT,
        Variant.STANDARD,
        DEFAULT_HOT_PRODUCT_COUNT);
  }

  public Dataset(
      long seed,
      int orderCount,
      int maxMerchantCount,
      KeyType keyType,
      Variant variant,
      int hotProductCount) {
    if (orderCount < 100 || maxMerchantCount < 1) {
      throw new IllegalArgumentException(
          "a dataset needs at least 100 orders and 1 merchant, but has %d and %d"
              .formatted(orderCount, maxMerchantCount));
    }
    this.seed = mixBits(seed);
    this.orderCount = orderCount;
    this.keyType = keyType;
    this.variant = variant;
    if (hotProductCount < 1 || hotProductCount > getProductCount()) {
      throw new IllegalArgumentException(
          "the hot product count must be in 1..%d, but is %d"
              .formatted(getProductCount(), hotProductCount));
    }
    this.hotProductCount = hotProductCount;
    products = new ZipfDistribution(getProductCount(), PRODUCT_EXPONENT);
    merchantCount = Math.min(maxMerchantCount, orderCount / (variant.hasLongTail() ? 5 : 50));
    buyers = new ZipfDistribution(getBuyerCount(), BUYER_EXPONENT);
    merchants = new ZipfDistribution(getMerchantCount(), MERCHANT_EXPONENT);
    buyerSequence = new KeySequence(buyers, (Math.sqrt(5) - 1) / 2, this.seed);
    merchantSequence = new KeySequence(merchants, Math.sqrt(2) - 1, mixBits(this.seed + 1));
    var random = new Random(seed);
    notes =
        Stream.generate(
                () -> new String(random.ints(NOTE_LENGTH, 'a', 'z' + 1).toArray(), 0, NOTE_LENGTH))
            .limit(NOTE_COUNT)
            .toList();
  }

  public int getOrderCount() {
    return orderCount;
  }

  /** Each buyer also has one account. */
  public int getBuyerCount() {
    return orderCount / ORDERS_PER_BUYER;
  }

  public int getMerchantCount() {
    return merchantCount;
  }

  public KeyType getKeyType() {
    return keyType;
  }

  public int drawBuyerId(long randomBits) {
    return buyers.drawKey(randomBits);
  }

  public Variant getVariant() {
    return variant;
  }

  public int getProductCount() {
    return Math.min(MAX_PRODUCT_COUNT, orderCount);
  }

  public int getHotProductCount() {
    return hotProductCount;
  }

  public int drawProductId(long randomBits) {
    return products.drawKey(randomBits);
  }

  /** Unique, because {@link #mixBits} is a bijection. */
  public long computeOrderNumber(int orderIndex) {
    return mixBits(~seed + orderIndex);
  }

  public static String formatOrderNumber(long number) {
    return "ORD-" + HexFormat.of().toHexDigits(number);
  }

  public boolean isCancelled(int orderIndex) {
    return variant.hasLongTail()
        && orderIndex < orderCount
        && computeOrderNumber(orderIndex) % 5 == 0;
  }

  /** Returns the index of the first order with the creation time of {@code orderIndex}. */
  public static int alignToTimestamp(int orderIndex) {
    return orderIndex - orderIndex % ORDERS_PER_TIMESTAMP;
  }

  public int drawMerchantId(long randomBits) {
    return merchants.drawKey(randomBits);
  }

  public int computeBuyerId(int orderIndex) {
    return buyerSequence.computeKey(orderIndex);
  }

  public int computeMerchantId(int orderIndex) {
    return merchantSequence.computeKey(orderIndex);
  }

  public KeySequence getBuyerSequence() {
    return buyerSequence;
  }

  public KeySequence getMerchantSequence() {
    return merchantSequence;
  }

  /** A loaded ID carries its buyer's bucket, as a generated one does. */
  public long computeOrderId(int orderIndex, long buyerId) {
    return computeMinOrderId(orderIndex) + keyType.computeBucket(buyerId);
  }

  public static long computeMinOrderId(int orderIndex) {
    return (orderIndex + 1L) * Buckets.COUNT;
  }

  public static int extractOrderIndex(long loadedOrderId) {
    return (int) (loadedOrderId / Buckets.COUNT - 1);
  }

  public static long computeCreatedMicros(int orderIndex) {
    return FIRST_ORDER_MICROS + (long) (orderIndex / ORDERS_PER_TIMESTAMP) * ORDER_INTERVAL_MICROS;
  }

  /** The amount is a checksum of the row, which makes orders of other runs checkable too. */
  public long computeAmountCents(long buyerId, long merchantId, long createdMicros) {
    return 100
        + Long.remainderUnsigned(
            mixBits(mixBits(seed + createdMicros) + (buyerId << 24) + merchantId), 1_000_000);
  }

  public String getNote(long amountCents) {
    return notes.get(Math.floorMod(amountCents, NOTE_COUNT));
  }

  /** The output function of SplitMix64. */
  static long mixBits(long value) {
    long bits = value * 0x9e3779b97f4a7c15L;
    bits = (bits ^ bits >>> 30) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ bits >>> 27) * 0x94d049bb133111ebL;
    return bits ^ bits >>> 31;
  }
}
