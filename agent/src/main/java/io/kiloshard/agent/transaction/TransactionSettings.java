package io.kiloshard.agent.transaction;

import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.backend.SettingCommands;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.shard.SessionSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows a session's settings when they change inside a transaction. */
final class TransactionSettings {
  private static final String LOCK_TIMEOUT = "lock_timeout";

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
   * take that snapshot, so the settings that do not affect a LOCK wait for the next statement.
   */
  void appendChangesForLock(List<Command> commands, SessionSettings target) {
    if (target.equals(applied)) {
      return;
    }
    changedNames.addAll(SettingCommands.findDifferences(initial, target));
    if (changedNames.contains("search_path") || changedNames.contains("role")) {
      appendChanges(commands, target);
      return;
    }
    if (changedNames.contains(LOCK_TIMEOUT)) {
      String value = target.getValues().get(LOCK_TIMEOUT);
      String literal =
          value == null || value.equals(SessionSettings.DEFAULT_VALUE)
              ? "DEFAULT"
              : SqlText.quoteLiteral(value);
      commands.add(Command.ofUnprepared("SET LOCAL lock_timeout = " + literal));
    }
    markUnknown();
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
