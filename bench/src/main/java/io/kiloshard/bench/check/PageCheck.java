package io.kiloshard.bench.check;

import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.KeySequence;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks a newest-first page: its rows are intact and in order, it skips no loaded order, and it
 * shows the orders and updates that were acknowledged before it was requested.
 */
public final class PageCheck implements ReadCheck {
  public static final int PAGE_SIZE = 20;

  /**
   * Acknowledgement order is close to creation order, so the search ends after a few older ones.
   */
  private static final int MAX_OLDER_ORDERS = 8;

  private static final int MAX_VISITED_ORDERS = 512;

  private final Ledger ledger;
  private final PageIndex index;
  private final int key;
  private final long boundMicros;
  private final long boundOrderId;
  private final int lastPlacedOrder;
  private final long updateSequence;
  private final PageFilter filter;

  /** Creates a check for the rows below a bound, which is Long.MAX_VALUE twice for a first page. */
  public PageCheck(
      Ledger ledger,
      PageIndex index,
      int key,
      long boundMicros,
      long boundOrderId,
      PageFilter filter) {
    this.filter = filter;
    this.ledger = ledger;
    this.index = index;
    this.key = key;
    this.boundMicros = boundMicros;
    this.boundOrderId = boundOrderId;
    lastPlacedOrder = (int) index.lastPlacedOrders.get(key);
    updateSequence = ledger.getUpdateSequence();
  }

  @Override
  public @Nullable String findViolation(List<OrderRow> rows) {
    String violation = checkRows(rows);
    violation = violation != null ? violation : checkLoadedOrders(rows);
    violation = violation != null ? violation : checkPlacedOrders(rows);
    return violation == null ? null : violation + " in the page of key " + key;
  }

  private @Nullable String checkRows(List<OrderRow> rows) {
    long previousMicros = boundMicros;
    long previousOrderId = boundOrderId;
    for (OrderRow row : rows) {
      if (!row.intact
          || !filter.acceptsRow(row)
          || (index.byMerchant ? row.merchantId : row.buyerId) != key) {
        return "wrong contents of order " + row.orderId;
      }
      if (!row.isOlderThan(previousMicros, previousOrderId)) {
        return "repeated or unsorted order " + row.orderId;
      }
      previousMicros = row.createdMicros;
      previousOrderId = row.orderId;
    }
    return rows.size() > PAGE_SIZE ? "too many rows" : null;
  }

  private @Nullable String checkLoadedOrders(List<OrderRow> rows) {
    int endIndex =
        boundOrderId >= Dataset.MIN_GENERATED_ID
            ? ledger.getDataset().getOrderCount()
            : Dataset.extractOrderIndex(boundOrderId);
    KeySequence.Cursor expectedOrders = index.loadedOrders.openCursor(key, endIndex);
    for (OrderRow row : rows) {
      if (row.isLoaded()) {
        int orderIndex = Dataset.extractOrderIndex(row.orderId);
        if (readIncludedOrder(expectedOrders) != orderIndex) {
          return "missing or extra row at order " + row.orderId;
        }
        if (row.status < ledger.getMinStatus(orderIndex, updateSequence)) {
          return "stale status of order " + row.orderId;
        }
      }
    }
    return rows.size() < PAGE_SIZE && readIncludedOrder(expectedOrders) != KeySequence.NO_ORDER
        ? "missing rows at the end"
        : null;
  }

  private int readIncludedOrder(KeySequence.Cursor orders) {
    int orderIndex = orders.readOrderIndex();
    while (orderIndex != KeySequence.NO_ORDER && isExcluded(orderIndex)) {
      orderIndex = orders.readOrderIndex();
    }
    return orderIndex;
  }

  private boolean isExcluded(int orderIndex) {
    return !filter.acceptsOrder(ledger, orderIndex, key);
  }

  private @Nullable String checkPlacedOrders(List<OrderRow> rows) {
    int olderCount = 0;
    int orderIndex = lastPlacedOrder;
    for (int visitedCount = 0;
        orderIndex != PageIndex.NO_ORDER
            && olderCount < MAX_OLDER_ORDERS
            && visitedCount < MAX_VISITED_ORDERS;
        visitedCount++) {
      long createdMicros = ledger.getCreatedMicros(orderIndex);
      long orderId = ledger.getOrderId(orderIndex);
      if (rows.size() == PAGE_SIZE && !rows.getLast().isOlderThan(createdMicros, orderId + 1)) {
        olderCount++;
      } else if (createdMicros < boundMicros
          || createdMicros == boundMicros && orderId < boundOrderId) {
        if (!isExcluded(orderIndex)
            && findStatus(rows, orderId) < ledger.getMinStatus(orderIndex, updateSequence)) {
          return "missing or stale acknowledged order " + orderId;
        }
      }
      orderIndex = ledger.getPreviousPlacedOrder(index, orderIndex);
    }
    return null;
  }

  private static long findStatus(List<OrderRow> rows, long orderId) {
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      if (rows.get(rowIndex).orderId == orderId) {
        return rows.get(rowIndex).status;
      }
    }
    return -1;
  }
}
