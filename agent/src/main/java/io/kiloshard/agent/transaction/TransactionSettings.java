package io.kiloshard.agent.transaction;

import com.google.common.base.Ascii;
import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.backend.SettingCommands;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.shard.SessionSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Follows a session's settings when they change inside a transaction. */
final class TransactionSettings {
  private static final String SEARCH_PATH = "search_path";
  private static final List<String> LOCK_SETTING_NAMES =
      List.of("lock_timeout", "role", SEARCH_PATH);

  private final Backend backend;
  private final SessionSettings initial;
  private final Set<String> changedNames = new HashSet<>();

  /** Null after a rollback to a savepoint, which may have undone any change. */
  private @Nullable SessionSettings applied;

  private boolean hasDiscardedPlans;

  TransactionSettings(Backend backend) {
    this.backend = backend;
    initial = backend.getSettings();
    applied = initial;
  }

  void markUnknown() {
    applied = null;
  }

  /** Must be called when the transaction ends, which restores the backend's initial settings. */
  void endTransaction() {
    if (hasDiscardedPlans) {
      backend.invalidatePlans();
    }
  }

  /**
   * As {@link #appendChanges} for a LOCK that precedes the transaction's snapshot. A query would
   * take that snapshot, as would DISCARD PLANS. A LOCK has no plan, so that command and the
   * settings that do not affect a LOCK wait for the next statement.
   */
  void appendChangesForLock(List<Command> commands, SessionSettings target) {
    if (target.equals(applied)) {
      return;
    }
    changedNames.addAll(SettingCommands.findDifferences(initial, target));
    for (String name : LOCK_SETTING_NAMES) {
      if (changedNames.contains(name)) {
        commands.add(
            Command.ofUnprepared(
                "SET LOCAL " + name + " = " + formatValue(name, target.getValues().get(name))));
      }
    }
    markUnknown();
  }

  private static String formatValue(String name, @Nullable String value) {
    if (value == null || value.equals(SessionSettings.DEFAULT_VALUE)) {
      return "DEFAULT";
    }
    if (!name.equals(SEARCH_PATH)) {
      return SqlText.quoteLiteral(value);
    }
    // SET takes each literal as one schema name.
    String literals =
        SqlText.splitSearchPath(value)
            .map(element -> SqlText.quoteLiteral(parseSchemaName(element)))
            .collect(Collectors.joining(", "));
    return literals.isEmpty() ? "''" : literals;
  }

  private static String parseSchemaName(String element) {
    return element.startsWith("\"")
        ? element.substring(1, element.length() - 1).replace("\"\"", "\"")
        : Ascii.toLowerCase(element);
  }

  /** Appends the commands that make {@code target} effective until the transaction ends. */
  void appendChanges(List<Command> commands, SessionSettings target) {
    if (target.equals(applied)) {
      return;
    }
    changedNames.addAll(SettingCommands.findDifferences(initial, target));
    for (String name : changedNames) {
      String value = target.getValues().get(name);
      commands.add(SettingCommands.setForTransaction(name, value));
      if (name.equals("default_transaction_read_only") && "on".equals(value)) {
        commands.add(SettingCommands.setForTransaction("transaction_read_only", value));
      }
    }
    hasDiscardedPlans |= backend.adoptSettings(commands, target);
    applied = target;
  }
}
