package io.kiloshard.proxy.session;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.routing.SessionGateway;
import io.kiloshard.sql.command.Command;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Turns session commands into executable statements. */
final class CommandPlanner {
  private CommandPlanner() {}

  static CompletableFuture<PreparedQuery> planCommand(
      Session session, Command command, int[] parameterTypes) {
    return switch (command) {
      case Command.NoOperation(String commandTag) -> LocalQuery.planAction(commandTag, () -> {});
      case Command.DiscardAll _ -> LocalQuery.planAction(() -> discardAll(session));
      case Command.DiscardTemporary _ ->
          LocalQuery.planAction("DISCARD TEMP", session.getTemporaryRelations()::discardRelations);
      case Command.Listen(String channel) ->
          LocalQuery.planAction("LISTEN", () -> session.getNotifications().addListen(channel));
      case Command.Unlisten unlisten ->
          LocalQuery.planAction(
              "UNLISTEN", () -> session.getNotifications().addUnlisten(unlisten.channel()));
      case Command.Notify(String channel, String payload) ->
          LocalQuery.planAction(
              "NOTIFY", () -> session.getNotifications().addNotification(channel, payload));
      case Command.CreateRelation create ->
          RelationCommands.planCreate(session, create, parameterTypes);
      case Command.MaterializedViewCommand view ->
          MaterializedViewCommands.planCommand(session, view);
      case Command.SetConstraints(String sql) ->
          LocalQuery.planAction(
              () -> setConstraints(session, sql).thenApply(_ -> "SET CONSTRAINTS"));
      case Command.ImportSnapshot(String name) ->
          LocalQuery.planAction(
              () -> new SlotSnapshots(session).importSnapshot(name).thenApply(_ -> "SET"));
      case Command.TransactionCommand control ->
          LocalQuery.planAction(() -> session.getTransaction().executeCommand(control));
      case Command.SettingCommand setting -> SettingCommands.planCommand(session, setting);
      case Command.StatementCommand statement -> StatementCommands.planCommand(session, statement);
      case Command.CursorCommand cursor ->
          CursorCommands.planCommand(session, cursor, parameterTypes);
    };
  }

  private static CompletableFuture<?> setConstraints(Session session, String sql) {
    if (!session.isInTransactionBlock()) {
      session
          .getClient()
          .sendWarning(
              SqlState.NO_ACTIVE_TRANSACTION,
              "SET CONSTRAINTS can only be used in transaction blocks");
    }
    SessionGateway gateway = session.getGateway();
    ShardCall call =
        ShardCall.ofText(ShardStatement.Access.WRITE, sql).withWriteScope(WriteScope.EMPTY);
    // Without earlier changes it has nothing to check, and like LOCK takes no snapshot.
    return gateway.setConstraintModes(
        gateway.markEffects().transactionChangeCount() == 0
            ? call.withEffects(new Effects(List.of(), List.of(), Set.of(Effects.Flag.LOCKS_TABLES)))
            : call);
  }

  private static CompletableFuture<String> discardAll(Session session) {
    if (session.isInTransactionBlock()) {
      throw new SqlException(
          SqlState.ACTIVE_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
    }
    session.getStatements().removeNamedStatements();
    session.getTemporaryRelations().discardRelations();
    session.getNotifications().addUnlisten(null);
    session.getTransactionalSettings().resetAll();
    return CompletableFuture.allOf(
            session.getTransactionalSettings().setValue("role", null, false),
            session.getPortals().closePortals(Portal::isIdle),
            session.getAdvisoryLocks().releaseAll())
        .thenApply(_ -> "DISCARD ALL");
  }
}
