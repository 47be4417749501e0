package io.kiloshard.bench.check;

import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.KeySequence;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The writes that this generator has had acknowledged, which every later read must show. Placed
 * orders continue the indexes of the loaded ones. Thread-safe, and reads take no lock.
 */
public final class Ledger {
  private static final int CHUNK_BITS = 14;
  private static final int CHUNK_SIZE = 1 << CHUNK_BITS;
  private static final int CHUNK_COUNT = 1 << Integer.SIZE - 1 - CHUNK_BITS;
  private static final int UPDATE_COUNT_BITS = 24;

  // The fields of a placed order.
  private static final int ORDER_ID = 0;
  private static final int BUYER_ID = 1;
  private static final int CREATED_MICROS = 2;
  private static final int PREVIOUS_OF_BUYER = 3;
  private static final int PREVIOUS_OF_MERCHANT = 4;
  private static final int ORDER_NUMBER = 5;
  private static final int FIELD_COUNT = 6;

  private final Dataset dataset;
  private final PageIndex buyerIndex;
  private final PageIndex merchantIndex;

  // Primitive chunks keep garbage collection pauses out of the measured latencies.
  private final long[][] placedChunks = new long[CHUNK_COUNT][];

  /** For each order, the sequence number of its last acknowledged update, then the update count. */
  private final SparseLongArray updates = new SparseLongArray();

  private @Nullable MerchantRanking ranking;
  private volatile int orderCount;
  private volatile long updateSequence;

  public Ledger(Dataset dataset) {
    this.dataset = dataset;
    orderCount = dataset.getOrderCount();
    buyerIndex = new PageIndex(false, dataset.getBuyerSequence());
    merchantIndex = new PageIndex(true, dataset.getMerchantSequence());
  }

  public Dataset getDataset() {
    return dataset;
  }

  public PageIndex getPageIndex(boolean byMerchant) {
    return byMerchant ? merchantIndex : buyerIndex;
  }

  public int getOrderCount() {
    return orderCount;
  }

  public long getBuyerId(int orderIndex) {
    return orderIndex < dataset.getOrderCount()
        ? dataset.computeBuyerId(orderIndex)
        : getField(orderIndex, BUYER_ID);
  }

  public long getOrderId(int orderIndex) {
    return orderIndex < dataset.getOrderCount()
        ? dataset.computeOrderId(orderIndex, getBuyerId(orderIndex))
        : getField(orderIndex, ORDER_ID);
  }

  public long getOrderNumber(int orderIndex) {
    return orderIndex < dataset.getOrderCount()
        ? dataset.computeOrderNumber(orderIndex)
        : getField(orderIndex, ORDER_NUMBER);
  }

  /** Computes the ranking on the first call. */
  public synchronized MerchantRanking getRanking() {
    if (ranking == null) {
      ranking = new MerchantRanking(this);
    }
    return ranking;
  }

  long getCreatedMicros(int orderIndex) {
    return orderIndex < dataset.getOrderCount()
        ? Dataset.computeCreatedMicros(orderIndex)
        : getField(orderIndex, CREATED_MICROS);
  }

  long computeAmountCents(int orderIndex, int merchantId) {
    return dataset.computeAmountCents(
        getBuyerId(orderIndex), merchantId, getCreatedMicros(orderIndex));
  }

  /** Summarizes the amounts of a merchant's loaded orders with indexes in {@code [from, to)}. */
  public LongSummaryStatistics summarizeAmounts(int merchantId, int from, int to) {
    KeySequence.Cursor orders =
        merchantIndex.loadedOrders.openCursor(merchantId, Math.min(to, dataset.getOrderCount()));
    return IntStream.generate(orders::readOrderIndex)
        .takeWhile(orderIndex -> orderIndex >= from)
        .mapToLong(orderIndex -> computeAmountCents(orderIndex, merchantId))
        .summaryStatistics();
  }

  int getPreviousPlacedOrder(PageIndex index, int placedOrderIndex) {
    return (int)
        getField(placedOrderIndex, index.byMerchant ? PREVIOUS_OF_MERCHANT : PREVIOUS_OF_BUYER);
  }

  private long getField(int orderIndex, int field) {
    return placedChunks[orderIndex >> CHUNK_BITS][orderIndex % CHUNK_SIZE * FIELD_COUNT + field];
  }

  public synchronized void recordOrder(
      long orderId, int buyerId, int merchantId, long createdMicros, long orderNumber) {
    int orderIndex = orderCount;
    if (placedChunks[orderIndex >> CHUNK_BITS] == null) {
      placedChunks[orderIndex >> CHUNK_BITS] = new long[CHUNK_SIZE * FIELD_COUNT];
    }
    long[] fields = {
      orderId,
      buyerId,
      createdMicros,
      buyerIndex.lastPlacedOrders.get(buyerId),
      merchantIndex.lastPlacedOrders.get(merchantId),
      orderNumber
    };
    System.arraycopy(
        fields,
        0,
        placedChunks[orderIndex >> CHUNK_BITS],
        orderIndex % CHUNK_SIZE * FIELD_COUNT,
        FIELD_COUNT);
    buyerIndex.lastPlacedOrders.set(buyerId, orderIndex);
    merchantIndex.lastPlacedOrders.set(merchantId, orderIndex);
    orderCount = orderIndex + 1;
  }

  public synchronized void recordUpdate(int orderIndex) {
    long sequence = updateSequence + 1;
    long updateCount = getMinStatus(orderIndex, sequence) + 1;
    updates.set(orderIndex, sequence << UPDATE_COUNT_BITS | updateCount);
    updateSequence = sequence;
  }

  long getUpdateSequence() {
    return updateSequence;
  }

  /** Returns a lower bound of an order's status for a read that was sent at {@code sequence}. */
  long getMinStatus(int orderIndex, long sequence) {
    long entry = updates.get(orderIndex);
    return entry >>> UPDATE_COUNT_BITS <= sequence ? entry & (1 << UPDATE_COUNT_BITS) - 1 : 0;
  }
}
