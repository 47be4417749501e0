package io.kiloshard.core.shard;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Setting;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The calls that take and check a session-level advisory lock, in a transaction of its own. An
 * agent recognizes them by their text, which is the same in every release.
 */
public final class AdvisoryLockCalls {
  public static final long CHECK_INTERVAL_MILLIS = 500;

  /** How long nobody can take a lost lock, so that the holder's proxy notices the loss first. */
  public static final long GRACE_MILLIS = 2 * CHECK_INTERVAL_MILLIS;

  private static final Effects NO_TABLES = new Effects(List.of(), List.of(), Set.of());

  /** Also drops the preceding SELECT's snapshot, which would block CREATE INDEX CONCURRENTLY. */
  public static final ShardCall CHECK = createCall("SHOW transaction_isolation", List.of());

  private static final Pattern ACQUISITION =
      Pattern.compile("SELECT pg_catalog\\.pg_(try_)?advisory_xact_lock(_shared)?\\([$12, ]+\\)");

  /**
   * A lock whose key is in canonical form.
   *
   * @param key the SQL arguments: one bigint, or two integers separated by a comma
   */
  public record Lock(String key, boolean isShared) {
    /** Returns a call of {@code function}, or of its variant for shared locks. */
    public String formatCall(String function) {
      return function + (isShared ? "_shared(" : "(") + key + ")";
    }
  }

  /** The {@link Lock#key} of a row of pg_locks. */
  public static final String LOCK_KEY_SQL =
      """
      CASE objsubid WHEN 1 THEN ((classid::int8 << 32) | objid::int8)::text
                    ELSE classid::int4 || ',' || objid::int4 END""";

  private AdvisoryLockCalls() {}

  /**
   * For a shard with a standby, whose agent can be replaced without noticing it: a proxy closes the
   * session this long after it sent the last successful check. That outlasts the release of a slow
   * standby, for which the agent holds its replies.
   */
  public static long computeLeaseMillis(ClusterConfig config) {
    return Math.max(3500, 2 * config.getLong(Setting.FAILOVER_TIMEOUT_MILLIS) + 2000);
  }

  /**
   * Returns how long a new runtime grants no lock. It adds 10% to a lease for the clocks' rates.
   */
  public static long computeGraceMillis(ClusterConfig config, boolean isReplicated) {
    return isReplicated ? computeLeaseMillis(config) * 11 / 10 : GRACE_MILLIS;
  }

  /** Returns null unless the arguments of {@code acquisition} are plain decimal numbers. */
  public static @Nullable Lock parseAcquisition(ShardCall acquisition) {
    byte[][] values = acquisition.parameters().values();
    var key = new StringJoiner(",");
    try {
      for (byte[] value : values) {
        String text = value == null ? "" : new String(value, StandardCharsets.US_ASCII);
        key.add(Long.toString(values.length == 1 ? Long.parseLong(text) : Integer.parseInt(text)));
      }
    } catch (NumberFormatException e) {
      return null;
    }
    return new Lock(key.toString(), acquisition.statement().sql().contains("_shared"));
  }

  /** {@code key} is one bigint or two integers, in text format. */
  public static ShardCall createAcquisition(List<String> key, boolean isShared, boolean waits) {
    return createCall(
        "SELECT pg_catalog.pg_%sadvisory_xact_lock%s(%s)"
            .formatted(
                waits ? "" : "try_", isShared ? "_shared" : "", key.size() == 1 ? "$1" : "$1, $2"),
        key);
  }

  /** Whether {@code acquisition} waits for a holder, instead of returning false. */
  public static boolean waitsForLock(ShardCall acquisition) {
    return !acquisition.statement().sql().contains("pg_try_");
  }

  public static boolean isCheck(ShardStatement statement) {
    return isInternal(statement) && statement.sql().equals(CHECK.statement().sql());
  }

  public static boolean isAcquisition(ShardStatement statement) {
    return isInternal(statement) && ACQUISITION.matcher(statement.sql()).matches();
  }

  /** Tests for an acquisition, or a client's statement that names a transaction-level function. */
  public static boolean mayTakeLock(ShardStatement statement) {
    return isAcquisition(statement)
        || statement.access() == ShardStatement.Access.WRITE
            && statement.effects().hasFlag(Effects.Flag.UNBATCHABLE)
            && statement.sql().toLowerCase(Locale.ROOT).contains("advisory_xact_lock");
  }

  private static boolean isInternal(ShardStatement statement) {
    return statement.access() == ShardStatement.Access.WRITE
        && !statement.effects().hasFlag(Effects.Flag.PLANNED);
  }

  private static ShardCall createCall(String sql, List<String> arguments) {
    return new ShardCall(
        new ShardStatement(
            sql,
            null,
            new int[arguments.size()],
            ShardStatement.Access.WRITE,
            WriteScope.EMPTY,
            NO_TABLES),
        Parameters.ofText(arguments.toArray(String[]::new)));
  }
}
