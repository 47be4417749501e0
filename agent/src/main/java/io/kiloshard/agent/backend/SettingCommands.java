package io.kiloshard.agent.backend;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.StartTimes;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Builds the commands that give a backend the settings of a session. */
public final class SettingCommands {
  private static final ShardStatement SET_FOR_SESSION =
      Command.createStatement("SELECT pg_catalog.set_config($1, $2, false)");
  private static final ShardStatement SET_FOR_TRANSACTION =
      Command.createStatement("SELECT pg_catalog.set_config($1, $2, true)");

  private static final ShardStatement SET_START_TIMES =
      Command.createStatement(
          "SELECT pg_catalog.set_config('%s', $1, true), pg_catalog.set_config('%s', $2, true)"
              .formatted(StartTimes.TRANSACTION_SETTING, StartTimes.STATEMENT_SETTING));

  private SettingCommands() {}

  /** Returns the names that have different values, or a value on one side only. */
  public static Set<String> findDifferences(SessionSettings left, SessionSettings right) {
    var names = new TreeSet<>(left.getValues().keySet());
    names.addAll(right.getValues().keySet());
    names.removeIf(name -> Objects.equals(left.getValues().get(name), right.getValues().get(name)));
    return names;
  }

  /** Sets {@code name} until the transaction ends. A null value selects the default. */
  public static Command setForTransaction(String name, @Nullable String value) {
    return createCommand(SET_FOR_TRANSACTION, name, value);
  }

  /** Supplies {@code times} to the CHECK constraints of the transaction's next statements. */
  public static Command setStartTimes(StartTimes times) {
    return new Command(
        SET_START_TIMES,
        Parameters.ofText(
            StartTimes.formatTime(times.transactionMicros()),
            StartTimes.formatTime(times.statementMicros())));
  }

  static List<Command> changeSession(SessionSettings current, SessionSettings target) {
    return findDifferences(current, target).stream()
        .map(name -> createCommand(SET_FOR_SESSION, name, target.getValues().get(name)))
        .toList();
  }

  private static Command createCommand(
      ShardStatement statement, String name, @Nullable String value) {
    // A shared commit makes other clients' writes durable too, so no session may weaken it.
    return new Command(
        statement,
        Parameters.ofText(
            name,
            name.equals("synchronous_commit") || SessionSettings.DEFAULT_VALUE.equals(value)
                ? null
                : value));
  }
}
