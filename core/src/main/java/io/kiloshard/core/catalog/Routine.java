package io.kiloshard.core.catalog;

import io.kiloshard.core.error.SqlException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where the user's functions of one name can run, as derived from their bodies. Functions are
 * identified by name alone, because only a shard resolves a call.
 *
 * @param isVolatile whether two calls with the same arguments can differ, or a call writes
 * @param isDeclaredStable whether it and the functions through which it reads tables are STABLE or
 *     IMMUTABLE, and so read the caller's snapshot
 * @param acceptsRow whether {@code row.name} can be a call
 * @param key the argument that gives the bucket, for {@link Scope#BUCKET}
 * @param refusalReason why it could leave its bucket, for {@link Scope#REFUSED}
 * @param access null if it is unknown
 * @param settingUse {@link SettingUse#ANY} if the release that stored the catalog did not record it
 */
public record Routine(
    String name,
    Scope scope,
    boolean readsTables,
    boolean writesTables,
    boolean isVolatile,
    boolean isDeclaredStable,
    boolean returnsSet,
    boolean isAggregate,
    boolean acceptsRow,
    @Nullable Key key,
    @Nullable String refusalReason,
    @Nullable TableAccess access,
    SettingUse settingUse) {
  public Routine {
    settingUse = Objects.requireNonNullElse(settingUse, SettingUse.ANY);
  }

  /** The settings on which a function's result can depend, in ascending order. */
  public enum SettingUse {
    NONE,
    /** Those that PostgreSQL applies by itself, such as the search path and the time zone. */
    IMPLICIT,
    ANY;

    public SettingUse combineWith(SettingUse other) {
      return compareTo(other) >= 0 ? this : other;
    }
  }

  /** The data that a function needs. */
  public enum Scope {
    /** Only reference tables, if any. */
    ANY_SHARD,
    /** Unsharded tables, sequences or advisory locks. */
    HOME,
    /** The rows of one shard key or routing ID. */
    BUCKET,
    REFUSED
  }

  /** {@code kind} names the way in which the argument at the zero-based index gives a bucket. */
  public record Key(int argumentIndex, String kind) {}

  public static Routine createRefused(String name, boolean acceptsRow, String reason) {
    return new Routine(
        name,
        Scope.REFUSED,
        true,
        true,
        true,
        false,
        false,
        false,
        acceptsRow,
        null,
        reason,
        null,
        SettingUse.ANY);
  }

  /** Creates the 0A000 error for a use of this function that its scope does not allow. */
  public SqlException createRefusal(String use) {
    String reason =
        refusalReason != null
            ? refusalReason
            : switch (scope) {
              case HOME -> "uses an unsharded table, a sequence or a system relation";
              case ANY_SHARD ->
                  returnsSet ? "returns a set" : isVolatile ? "is volatile" : "reads a table";
              default -> "uses a sharded table";
            };
    return SqlException.unsupported(
        "function %s is not supported %s, because it %s".formatted(name, use, reason),
        "See \"Functions and triggers\" in docs/sql.md.");
  }
}
