package io.kiloshard.proxy.session;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.proxy.query.PreparedQuery;
import io.kiloshard.sql.command.Command;
import java.util.concurrent.CompletableFuture;

/** Turns session commands into executable statements. */
final class CommandPlanner {
  private CommandPlanner() {}

  static CompletableFuture<PreparedQuery> planCommand(
      Session session, Command command, int[] parameterTypes) {
    return switch (command) {
      case Command.NoOperation(String commandTag) -> LocalQuery.planAction(commandTag, () -> {});
      case Command.DiscardAll _ -> LocalQuery.planAction(() -> discardAll(session));
      case Command.TransactionCommand control ->
          LocalQuery.planAction(() -> session.getTransaction().executeCommand(control));
      case Command.SettingCommand setting -> SettingCommands.planCommand(session, setting);
      case Command.StatementCommand statement -> StatementCommands.planCommand(session, statement);
      case Command.CursorCommand cursor ->
          CursorCommands.planCommand(session, cursor, parameterTypes);
    };
  }

  private static CompletableFuture<String> discardAll(Session session) {
    if (session.isInTransactionBlock()) {
      throw new SqlException(
          SqlState.ACTIVE_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
    }
    session.getStatements().removeNamedStatements();
    session.getTransactionalSettings().resetAll();
    return CompletableFuture.allOf(
            session.getTransactionalSettings().setValue("role", null, false),
            session.getPortals().closePortals(Portal::isIdle),
            session.getAdvisoryLocks().releaseAll())
        .thenApply(_ -> "DISCARD ALL");
  }
}
