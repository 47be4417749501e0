package io.kiloshard.proxy.session;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.RoutineCalls;
import io.kiloshard.sql.command.Command;
import io.kiloshard.sql.rewrite.ViewExpander;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs DECLARE, FETCH, MOVE and CLOSE. A cursor is a named portal. */
final class CursorCommands {
  private CursorCommands() {}

  static CompletableFuture<PreparedQuery> planCommand(
      Session session, Command.CursorCommand command, int[] parameterTypes) {
    PortalRegistry portals = session.getPortals();
    return switch (command) {
      case Command.Declare declare ->
          session
              .prepareStatement(StatementText.parseStatement(declare.sql()), parameterTypes)
              .thenApply(
                  statement ->
                      new LocalQuery(
                          new Description(statement.getParameterTypes(), null),
                          parameters -> declareCursor(session, declare, statement, parameters)));
      case Command.Fetch fetch ->
          completedFuture(planFetch(portals.getPortal(fetch.name()), fetch));
      case Command.Close(var name) ->
          LocalQuery.planAction(
              () ->
                  name == null
                      ? portals.closePortals(Portal::isIdle).thenApply(_ -> "CLOSE CURSOR ALL")
                      : portals
                          .closePortals(portals.getPortal(name)::equals)
                          .thenApply(_ -> "CLOSE CURSOR"));
    };
  }

  private static CompletableFuture<Result> declareCursor(
      Session session, Command.Declare command, ClientStatement statement, Parameters parameters) {
    if (!command.isHoldable() && !session.isInTransactionBlock()) {
      throw new SqlException(
          SqlState.NO_ACTIVE_TRANSACTION, "DECLARE CURSOR can only be used in transaction blocks");
    }
    Analysis analysis = statement.analyzeText(session);
    checkQuery(analysis, command);
    if (hasSideEffects(analysis) || callsVolatileFunction(session, analysis)) {
      // The commit of a holdable cursor evaluates all its rows.
      session.getTransaction().beginImplicit();
    }
    short format = command.isBinary() ? Parameters.BINARY_FORMAT : Parameters.TEXT_FORMAT;
    var portal =
        new Portal(session, statement, parameters.withResultFormats(format), command.isHoldable());
    portal.register(command.name());
    if (session.isInTransactionBlock() && needsNoSnapshot(statement.getText(), analysis)) {
      // As in PostgreSQL, the first FETCH evaluates the calls.
      return session.getGateway().takeSnapshot().thenApply(_ -> Result.ofCommand("DECLARE CURSOR"));
    }
    // The query starts now, because a cursor must not see later changes.
    return portal.readRows(0, "FETCH").thenApply(_ -> Result.ofCommand("DECLARE CURSOR"));
  }

  /** Tests for a query without tables whose calls use state that the proxy holds. */
  private static boolean needsNoSnapshot(StatementText text, Analysis analysis) {
    return (!text.sessionCalls().isEmpty() || text.mayReadProxySetting())
        && analysis.root().getSubtreeSources().isEmpty()
        && !analysis.routineCalls().readsTables();
  }

  static boolean hasSideEffects(Analysis analysis) {
    return !analysis.writes().isEmpty()
        || !analysis.lockingBlocks().isEmpty()
        || analysis.routineCalls().writesTables()
        || analysis.hasFeature(Analysis.Feature.WRITES_HOME);
  }

  /** Tests for a function, also in a view, that would see or make changes after the DECLARE. */
  private static boolean callsVolatileFunction(Session session, Analysis analysis) {
    RoutineCalls calls =
        ViewExpander.analyzeExpansion(analysis, session.getSearchPath()).routineCalls();
    return calls.readsLatestRows() || calls.writesTables();
  }

  /** Applies PostgreSQL's restrictions, since no shard receives the DECLARE. */
  private static void checkQuery(Analysis analysis, Command.Declare command) {
    if (!analysis.writes().isEmpty()) {
      throw SqlException.unsupported(
          "DECLARE CURSOR must not contain data-modifying statements in WITH",
          "Run the write as a separate statement.");
    }
    if (command.isHoldable() && analysis.lockingBlocks().contains(analysis.root())) {
      throw SqlException.unsupported(
          "DECLARE CURSOR WITH HOLD with FOR UPDATE or FOR SHARE is not supported",
          "Remove WITH HOLD or the locking clause.");
    }
  }

  private static PreparedQuery planFetch(Portal portal, Command.Fetch command) {
    if (!portal.isIdle()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "portal \"" + command.name() + "\" cannot be run");
    }
    if (command.isMove()) {
      return new LocalQuery(
          Description.NO_DATA,
          _ ->
              portal
                  .readRows(command.rowCount(), "MOVE")
                  .thenCompose(
                      result -> Results.consumeBatches(result, _ -> CompletableFuture.allOf()))
                  .thenApply(Result::ofCommand));
    }
    List<Description.Field> fields =
        requireNonNullElse(portal.getStatement().pinDescription().fields(), List.of());
    return new LocalQuery(
        new Description(new int[0], fields),
        parameters -> portal.fetchRows(command.rowCount(), "FETCH", parameters));
  }
}
