package io.kiloshard.sql.command;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A call of a function that reads or changes session state. On a shared backend it would act on
 * other clients, so the proxy evaluates it.
 *
 * @param arguments the text of each argument expression
 * @param requiredSetting if not null, the statement has a row only if {@code pg_settings} lists
 *     this name
 */
public record SessionCall(
    Kind kind,
    List<String> arguments,
    String columnName,
    @Nullable String requiredSetting,
    boolean isInFrom) {
  /** Each constant is named after its function. */
  public enum Kind {
    NEXT_ID(0, 1),
    NEXT_IDS(1, 1),
    SET_CONFIG(3, 3),
    CURRENT_SETTING(1, 2),
    PG_BACKEND_PID(0, 0),
    PG_NOTIFY(2, 2),
    PG_LISTENING_CHANNELS(0, 0),
    PG_ADVISORY_LOCK(1, 2),
    PG_ADVISORY_LOCK_SHARED(1, 2),
    PG_TRY_ADVISORY_LOCK(1, 2),
    PG_TRY_ADVISORY_LOCK_SHARED(1, 2),
    PG_ADVISORY_UNLOCK(1, 2),
    PG_ADVISORY_UNLOCK_SHARED(1, 2),
    PG_ADVISORY_UNLOCK_ALL(0, 0),
    PG_CREATE_LOGICAL_REPLICATION_SLOT(2, 5),
    PG_REPLICATION_SLOT_ADVANCE(2, 2),
    PG_DROP_REPLICATION_SLOT(1, 1);

    private final int minArgumentCount;
    private final int maxArgumentCount;

    Kind(int minArgumentCount, int maxArgumentCount) {
      this.minArgumentCount = minArgumentCount;
      this.maxArgumentCount = maxArgumentCount;
    }

    boolean returnsSet() {
      return this == NEXT_IDS || this == PG_LISTENING_CHANNELS;
    }

    public boolean usesSlot() {
      return name().contains("REPLICATION_SLOT");
    }

    String getFunctionName() {
      return name().toLowerCase(Locale.ROOT);
    }

    String getSchemaName() {
      return this == NEXT_ID || this == NEXT_IDS ? "kiloshard" : "pg_catalog";
    }
  }

  /** Returns this call as evaluated on the row of {@code pg_settings} with {@code settingName}. */
  SessionCall bindToSetting(String settingName) {
    return new SessionCall(
        kind,
        arguments.stream()
            .map(text -> text.equalsIgnoreCase("name") ? SqlText.quoteLiteral(settingName) : text)
            .toList(),
        columnName,
        settingName,
        isInFrom);
  }

  public SessionCall {
    if (arguments.size() < kind.minArgumentCount || arguments.size() > kind.maxArgumentCount) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "function "
              + kind.getFunctionName()
              + " with "
              + arguments.size()
              + " arguments does not exist");
    }
  }
}
