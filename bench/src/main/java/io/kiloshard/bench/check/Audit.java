package io.kiloshard.bench.check;

import io.kiloshard.bench.data.Endpoint;
import io.kiloshard.bench.data.Loader;
import io.kiloshard.bench.data.Variant;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares the change of whole-table totals with the writes of a run, to find lost or doubled ones.
 */
public final class Audit {
  /** Keeps a sum of order IDs within a long. */
  public static final long ID_MODULUS = 1_000_003;

  /** A total over a whole table. */
  public enum Total {
    ORDER_COUNT("orders", "count(*)"),
    AMOUNT_SUM("orders", "sum(amount_cents)"),
    STATUS_SUM("orders", "sum(status)"),
    BALANCE_SUM("accounts", "sum(balance_cents)"),
    /** Each transfer moves money to a higher account ID, so it raises this total. */
    WEIGHTED_BALANCE_SUM("accounts", "sum(balance_cents * account_id)"),
    ITEM_COUNT("order_items", "count(*)"),
    ITEM_PRODUCT_SUM("order_items", "sum(product_id)"),
    ITEM_ORDER_SUM("order_items", "sum(order_id % " + ID_MODULUS + ")"),
    SOLD_COUNT("stock", "sum(-quantity)"),
    WEIGHTED_SOLD_COUNT("stock", "sum(-quantity * product_id)");

    final String table;
    final String expression;

    Total(String table, String expression) {
      this.table = table;
      this.expression = expression;
    }
  }

  private static final String TRANSIENT_SQLSTATES = "(08|40|53|57)...";
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final Map<Total, LongAdder> acknowledged = new EnumMap<>(Total.class);
  private final Map<Total, LongAdder> uncertain = new EnumMap<>(Total.class);

  public Audit() {
    for (Total total : Total.values()) {
      acknowledged.put(total, new LongAdder());
      uncertain.put(total, new LongAdder());
    }
  }

  /** Records a positive change, by a write that was acknowledged or whose outcome is unknown. */
  public void recordIncrease(Total total, long amount, boolean isAcknowledged) {
    Objects.requireNonNull((isAcknowledged ? acknowledged : uncertain).get(total)).add(amount);
  }

  /** Tries the endpoints in turn while one of them or a shard is unavailable, as after a fault. */
  public static Map<Total, Long> waitForTotals(List<Endpoint> endpoints, Variant variant)
      throws SQLException {
    long deadlineNanos = System.nanoTime() + OUTAGE_TIMEOUT.toNanos();
    for (int attempt = 0; ; attempt++) {
      try {
        return readTotals(endpoints.get(attempt % endpoints.size()), variant);
      } catch (SQLException e) {
        if (!String.valueOf(e.getSQLState()).matches(TRANSIENT_SQLSTATES)
            || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }

  /** Reads each total modulo 2^64, which leaves differences exact. */
  public static Map<Total, Long> readTotals(Endpoint endpoint, Variant variant)
      throws SQLException {
    var totals = new EnumMap<Total, Long>(Total.class);
    try (Connection connection = endpoint.openConnection();
        Statement statement = connection.createStatement()) {
      for (String table :
          variant.hasCheckout() ? Loader.TABLE_NAMES : List.of("orders", "accounts")) {
        List<Total> columns =
            Stream.of(Total.values()).filter(total -> total.table.equals(table)).toList();
        // ShardingSphere merges only the first of several columns that are all named "sum".
        ResultSet rows =
            statement.executeQuery(
                columns.stream()
                    .map(total -> total.expression + " AS " + total.name().toLowerCase(Locale.ROOT))
                    .collect(Collectors.joining(", ", "SELECT ", " FROM " + table)));
        rows.next();
        for (int index = 0; index < columns.size(); index++) {
          BigDecimal value = rows.getBigDecimal(index + 1);
          totals.put(columns.get(index), value == null ? 0 : value.longValue());
        }
      }
    }
    return totals;
  }

  public AuditResult createResult(Map<Total, Long> before, Map<Total, Long> after) {
    return new AuditResult(before, after, sumAdders(acknowledged), sumAdders(uncertain));
  }

  private static Map<Total, Long> sumAdders(Map<Total, LongAdder> adders) {
    var sums = new EnumMap<Total, Long>(Total.class);
    adders.forEach((total, adder) -> sums.put(total, adder.sum()));
    return sums;
  }
}
