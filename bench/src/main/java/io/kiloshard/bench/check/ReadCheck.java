package io.kiloshard.bench.check;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a read must return, fixed when the read is sent. */
public interface ReadCheck {
  /** Returns what is wrong with the rows, or null. */
  @Nullable String findViolation(List<OrderRow> rows);

  /** Expects exactly one order, with all of its acknowledged updates. */
  static ReadCheck expectOrder(Ledger ledger, int orderIndex, long orderId, long buyerId) {
    long minStatus = ledger.getMinStatus(orderIndex, Long.MAX_VALUE);
    return rows -> {
      if (rows.size() != 1) {
        return rows.size() + " rows for order " + orderId;
      }
      OrderRow row = rows.getFirst();
      if (!row.intact || row.orderId != orderId || row.buyerId != buyerId) {
        return "wrong contents of order " + orderId;
      }
      return row.status < minStatus ? "stale status of order " + orderId : null;
    };
  }
}
