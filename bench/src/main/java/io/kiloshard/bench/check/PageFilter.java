package io.kiloshard.bench.check;

import io.kiloshard.bench.data.Dataset;

/** The conditions of a page besides its key and its upper bound. No update changes their result. */
public record PageFilter(long minAmountCents, long minCreatedMicros, boolean isCancelledOnly) {
  public static final PageFilter NONE = new PageFilter(0, 0, false);

  boolean acceptsRow(OrderRow row) {
    return row.amountCents >= minAmountCents
        && row.createdMicros >= minCreatedMicros
        && (!isCancelledOnly || row.status == Dataset.CANCELLED_STATUS);
  }

  boolean acceptsOrder(Ledger ledger, int orderIndex, int merchantId) {
    return (minAmountCents == 0
            || ledger.computeAmountCents(orderIndex, merchantId) >= minAmountCents)
        && (minCreatedMicros == 0 || ledger.getCreatedMicros(orderIndex) >= minCreatedMicros)
        && (!isCancelledOnly || ledger.getDataset().isCancelled(orderIndex));
  }
}
