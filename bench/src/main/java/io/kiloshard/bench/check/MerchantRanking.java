package io.kiloshard.bench.check;

import io.kiloshard.bench.data.Dataset;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The expected report: the merchants with the highest revenue in the newest loaded orders. */
public final class MerchantRanking {
  public static final int MERCHANT_COUNT = 100;

  private record Row(int merchantId, LongSummaryStatistics amounts) {}

  private final long startMicros;
  private final long endMicros;
  private final long[] expectedValues;

  MerchantRanking(Ledger ledger) {
    Dataset dataset = ledger.getDataset();
    int end = Dataset.alignToTimestamp(dataset.getOrderCount());
    int start = Dataset.alignToTimestamp(end - end / 10);
    startMicros = Dataset.computeCreatedMicros(start);
    endMicros = Dataset.computeCreatedMicros(end);
    expectedValues =
        IntStream.rangeClosed(1, dataset.getMerchantCount())
            .parallel()
            .mapToObj(
                merchantId -> new Row(merchantId, ledger.summarizeAmounts(merchantId, start, end)))
            .filter(row -> row.amounts.getCount() > 0)
            .sorted(Comparator.comparingLong(row -> -row.amounts.getSum()))
            .limit(MERCHANT_COUNT)
            .flatMapToLong(
                row -> LongStream.of(row.merchantId, row.amounts.getCount(), row.amounts.getSum()))
            .toArray();
  }

  public long getStartMicros() {
    return startMicros;
  }

  public long getEndMicros() {
    return endMicros;
  }

  /** Checks the first {@code valueCount} of {@code values}, which hold the result row by row. */
  public @Nullable String findViolation(long[] values, int valueCount) {
    int index = Arrays.mismatch(expectedValues, Arrays.copyOf(values, valueCount));
    return index < 0 ? null : "wrong row " + (index / 3 + 1) + " of the merchant ranking";
  }
}
