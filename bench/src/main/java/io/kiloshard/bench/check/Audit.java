package io.kiloshard.bench.check;

import io.kiloshard.bench.data.Endpoint;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/**
 * Compares the change of whole-table totals with the writes of a run, to find lost or doubled ones.
 */
public final class Audit {
  /** A total over a whole table. */
  public enum Total {
    ORDER_COUNT("count(*) FROM orders"),
    AMOUNT_SUM("sum(amount_cents) FROM orders"),
    STATUS_SUM("sum(status) FROM orders"),
    BALANCE_SUM("sum(balance_cents) FROM accounts"),
    /** Each transfer moves money to a higher account ID, so it raises this total. */
    WEIGHTED_BALANCE_SUM("sum(balance_cents * account_id) FROM accounts");

    private final String query;

    Total(String selection) {
      query = "SELECT " + selection;
    }
  }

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

  /** Reads each total modulo 2^64, which leaves differences exact. */
  public static Map<Total, Long> readTotals(Endpoint endpoint) throws SQLException {
    var totals = new EnumMap<Total, Long>(Total.class);
    try (Connection connection = endpoint.openConnection();
        Statement statement = connection.createStatement()) {
      for (Total total : Total.values()) {
        ResultSet rows = statement.executeQuery(total.query);
        totals.put(
            total,
            rows.next() && rows.getObject(1) != null ? rows.getBigDecimal(1).longValue() : 0);
      }
    }
    return totals;
  }

  public List<String> findViolations(Map<Total, Long> before, Map<Total, Long> after) {
    var violations = new ArrayList<String>();
    acknowledged.forEach(
        (total, adder) -> {
          long change = after.getOrDefault(total, 0L) - before.getOrDefault(total, 0L);
          long min = adder.sum();
          long max = min + Objects.requireNonNull(uncertain.get(total)).sum();
          if (change < min || change > max) {
            violations.add(
                "audit: %s changed by %d, expected %d to %d"
                    .formatted(total.query, change, min, max));
          }
        });
    return violations;
  }
}
