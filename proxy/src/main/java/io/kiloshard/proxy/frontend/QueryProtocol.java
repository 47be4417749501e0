package io.kiloshard.proxy.frontend;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.pgwire.server.BackendMessages;
import io.kiloshard.proxy.engine.PlanningTasks;
import io.kiloshard.proxy.session.ClientStatement;
import io.kiloshard.proxy.session.Portal;
import io.kiloshard.proxy.session.QuerySyntax;
import io.kiloshard.proxy.session.Session;
import io.kiloshard.proxy.session.StatementPosition;
import io.kiloshard.proxy.session.StatementText;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.command.Command;
import io.kiloshard.sql.syntax.StatementSplitter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The simple and extended query protocols. It handles one message at a time. */
final class QueryProtocol {
  private static final CompletableFuture<Void> DONE = CompletableFuture.allOf();
  private static final int[] NO_TYPES = {};

  private final Session session;
  private final MessageInput input;
  private final MessageOutput output;
  private final CopyStream copyStream;
  private final ActivityTracker activity;
  private final ReplyWriter replies;
  private final Pipeline pipeline;

  /** Whether a portal's RowDescription waits for the Execute that follows its Describe. */
  private boolean isDescribeDeferred;

  /** Whether the error to report belongs to a deferred Execute instead of the current message. */
  private boolean hasExecuteFailed;

  /** The named portal of the last Bind, until another message than its Describe arrives. */
  private @Nullable String boundPortalName;

  /** Whether the unnamed portal has been bound, and has neither started nor ended. */
  private boolean isUnnamedPortalPending;

  private boolean isSkippingUntilSync;
  private boolean isReady;

  QueryProtocol(
      Session session,
      MessageInput input,
      MessageOutput output,
      CopyStream copyStream,
      ActivityTracker activity,
      Supplier<ResultSpool> spoolFactory) {
    this.session = session;
    this.input = input;
    this.output = output;
    this.copyStream = copyStream;
    this.activity = activity;
    replies = new ReplyWriter(session, output, copyStream, activity, spoolFactory);
    pipeline = new Pipeline(session, activity);
  }

  /**
   * Tests whether handling {@code message} depends on the next one. Waiting for it cannot deadlock,
   * because a client must send Flush or Sync before it expects a reply.
   */
  static boolean needsLookAhead(ClientMessage message) {
    return message instanceof ClientMessage.Execute || message instanceof ClientMessage.Describe;
  }

  /** True between ReadyForQuery and the next message, outside a transaction. */
  boolean isIdle() {
    return isReady && !session.isInTransactionBlock();
  }

  /** Throws, or fails the future, with the error that {@link #handleError} must then report. */
  CompletableFuture<Void> handleMessage(ClientMessage message) {
    if (isSkippingUntilSync && message != ClientMessage.Signal.SYNC || isCopyRemainder(message)) {
      return DONE;
    }
    if (isReady) {
      isReady = false;
      session.clearCancellation();
      session.getTransaction().clearStartTimeIfIdle();
    }
    String portalName = boundPortalName;
    if (portalName != null && !(message instanceof ClientMessage.Describe)) {
      boundPortalName = null;
      if (!startsOrEndsPortal(message, portalName)) {
        return startPortalBefore(portalName, message);
      }
    }
    if (isUnnamedPortalPending && startsOrEndsPortal(message, "")) {
      isUnnamedPortalPending = false;
    } else if (isUnnamedPortalPending && mayRevealLateSnapshot(message)) {
      isUnnamedPortalPending = false;
      return startPortalBefore("", message);
    }
    if (pipeline.isEmpty()) {
      return dispatchMessage(message);
    }
    if (pipeline.isFull() || !canPrecedeExecution(message)) {
      boolean isBeforeCommit =
          message == ClientMessage.Signal.SYNC && !session.getTransaction().isExplicit();
      return pipeline
          .executeStatements(isBeforeCommit)
          .whenComplete((_, failure) -> hasExecuteFailed = failure != null)
          .thenCompose(_ -> dispatchMessage(message));
    }
    return executePipelineOnError(() -> dispatchMessage(message));
  }

  private boolean startsOrEndsPortal(ClientMessage message, String portalName) {
    return switch (message) {
      case ClientMessage.Execute execute -> execute.portalName().equals(portalName);
      case ClientMessage.Close close -> close.isPortal() && close.name().equals(portalName);
      case ClientMessage.Query _ -> portalName.isEmpty();
      case ClientMessage.Signal.SYNC -> !session.getTransaction().isExplicit();
      default -> false;
    };
  }

  /**
   * Tests whether {@code message} can write, or tells the client that its Bind has been handled.
   * Until then the unnamed portal need not start, so that it can still join a pipeline's group.
   */
  private boolean mayRevealLateSnapshot(ClientMessage message) {
    return message == ClientMessage.Signal.FLUSH
        || message == ClientMessage.Signal.SYNC
        || message instanceof ClientMessage.Execute execute
            && session.getPortals().mayWrite(execute.portalName());
  }

  /** Gives a portal the snapshot of its Bind, and then handles {@code message}. */
  private CompletableFuture<Void> startPortalBefore(String portalName, ClientMessage message) {
    // A COMMIT or a ROLLBACK in another portal can have closed it.
    Portal portal = session.getPortals().findPortal(portalName);
    if (portal == null) {
      return handleMessage(message);
    }
    return pipeline
        .executeStatements(false)
        .thenCompose(
            _ -> {
              activity.startStatement(portal.getStatement().getText().sql());
              return portal.takeSnapshot().thenRun(activity::finishStatement);
            })
        .whenComplete((_, failure) -> hasExecuteFailed = failure != null)
        .thenCompose(_ -> handleMessage(message));
  }

  /** Tests for a message that does not depend on earlier statements, and is easy to undo. */
  private static boolean canPrecedeExecution(ClientMessage message) {
    return switch (message) {
      case ClientMessage.Parse parse -> parse.statementName().isEmpty();
      case ClientMessage.Bind bind -> bind.portalName().isEmpty();
      case ClientMessage.Execute execute -> execute.portalName().isEmpty();
      case ClientMessage.Describe _ -> true;
      default -> false;
    };
  }

  /** Reports a failure of {@code action} after the results, or the error, of earlier statements. */
  private <T> CompletableFuture<T> executePipelineOnError(Supplier<CompletableFuture<T>> action) {
    return Futures.callSafely(action)
        .exceptionallyCompose(
            failure ->
                pipeline
                    .executeStatements(false)
                    .thenCompose(_ -> CompletableFuture.failedFuture(failure)));
  }

  private CompletableFuture<Void> dispatchMessage(ClientMessage message) {
    session.resetStatementTime();
    return switch (message) {
      case ClientMessage.Bind bind -> bindPortal(bind);
      case ClientMessage.Execute execute -> handleExecute(execute);
      case ClientMessage.Signal.SYNC -> {
        isSkippingUntilSync = false;
        yield session.getTransaction().commitImplicit().thenRun(this::writeReadyForQuery);
      }
      case ClientMessage.Query(String sql) -> executeQuery(sql).thenRun(this::writeReadyForQuery);
      case ClientMessage.Parse parse -> parseStatement(parse);
      case ClientMessage.Describe(boolean isPortal, String name) ->
          isPortal ? describePortal(name) : describeStatement(name);
      case ClientMessage.Close close -> closeObject(close);
      case ClientMessage.Invalid invalid -> throw invalid.error();
      default -> {
        output.flush();
        yield DONE;
      }
    };
  }

  /** Aborts the statement and reports {@code error}. The future never fails. */
  CompletableFuture<Void> handleError(ClientMessage message, SqlException failure) {
    SqlException error = session.translateError(failure);
    boundPortalName = null;
    isUnnamedPortalPending = false;
    isDescribeDeferred = false;
    copyStream.abortCopy(error);
    activity.finishStatement();
    isSkippingUntilSync =
        message != ClientMessage.Signal.SYNC
            && (hasExecuteFailed
                || !(message instanceof ClientMessage.Query
                    || message instanceof ClientMessage.Invalid invalid && invalid.expectsReady()));
    hasExecuteFailed = false;
    return session
        .abortStatement(error)
        .thenRun(
            () -> {
              // A FATAL error from a shard ends only that backend, not this connection.
              BackendMessages.writeErrorResponse(output.getBuffer(), error.withSeverity("ERROR"));
              if (isSkippingUntilSync) {
                output.flush();
              } else {
                writeReadyForQuery();
              }
            });
  }

  void writeReadyForQuery() {
    activity.finishStatement();
    replies.writeReadyForQuery();
    isReady = true;
    input.releaseBudget();
    output.flush();
  }

  ReplyWriter getReplies() {
    return replies;
  }

  /** A client keeps sending COPY data until it has read the error that ended the COPY. */
  private static boolean isCopyRemainder(ClientMessage message) {
    return message instanceof ClientMessage.CopyData
        || message instanceof ClientMessage.CopyFail
        || message instanceof ClientMessage.RefusedCopyData
        || message == ClientMessage.Signal.COPY_DONE;
  }

  private CompletableFuture<Void> executeQuery(String sql) {
    session.getStatements().removeStatement("");
    return PlanningTasks.runOffLoopIfLong(session, sql, () -> StatementText.parseQuery(sql))
        .thenCompose(
            statements ->
                statements.size() == 1
                    ? bindSimpleStatement(statements.getFirst(), UnaryOperator.identity())
                        .thenCompose(
                            portal -> executeSimpleStatement(portal, StatementPosition.LAST, true))
                    : QuerySyntax.checkQuery(session, sql, statements)
                        .thenCompose(_ -> executeStatements(sql, statements)));
  }

  private CompletableFuture<Void> executeStatements(String sql, List<StatementText> statements) {

    return executePipelineOnError(
            () ->
                Futures.runSequentially(
                    IntStream.range(0, statements.size()).boxed().toList(),
                    index ->
                        (pipeline.isFull() ? pipeline.executeStatements(false) : DONE)
                            .thenCompose(_ -> addQueryStatement(sql, statements, index))))
        .thenCompose(_ -> pipeline.executeStatements(!session.getTransaction().isExplicit()));
  }

  private CompletableFuture<Void> addQueryStatement(
      String sql, List<StatementText> statements, int index) {
    boolean isLast = index == statements.size() - 1;
    return bindSimpleStatement(statements.get(index), error -> locateInQuery(error, sql, index))
        .thenCompose(
            portal ->
                deferOrExecute(
                    portal,
                    Long.MAX_VALUE,
                    () ->
                        runInQuery(
                            sql,
                            index,
                            () ->
                                executeSimpleStatement(
                                    portal, StatementPosition.IN_QUERY, isLast))));
  }

  private static <T> CompletableFuture<T> runInQuery(
      String query, int statementIndex, Supplier<CompletableFuture<T>> action) {
    return Futures.callSafely(action)
        .exceptionally(
            failure -> {
              throw locateInQuery(SqlException.from(failure), query, statementIndex);
            });
  }

  /** Makes the position of an error in one statement count from the start of {@code query}. */
  private static SqlException locateInQuery(SqlException error, String query, int statementIndex) {
    String position = error.getFields().get('P');
    if (position == null) {
      return error;
    }
    int startOffset =
        List.copyOf(StatementSplitter.findStatements(query).keySet()).get(statementIndex);
    return error.withField(
        'P', Integer.toString(query.codePointCount(0, startOffset) + Integer.parseInt(position)));
  }

  /**
   * A failed description would abort the transaction on its shard, so the deferred statements run
   * before one.
   *
   * @param errorLocator applies to the errors of {@code text} only
   */
  private CompletableFuture<ClientStatement> prepareStatement(
      StatementText text, int[] parameterTypes, UnaryOperator<SqlException> errorLocator) {
    if (!pipeline.isEmpty() && session.getGateway().hasWritten()) {
      return session
          .prepareOutsideTransaction(text, parameterTypes)
          .exceptionallyCompose(
              _ ->
                  pipeline
                      .executeStatements(false)
                      .thenCompose(
                          _ -> {
                            activity.startStatement(text.sql());
                            return prepareStatement(text, parameterTypes, errorLocator);
                          }));
    }
    return Futures.callSafely(() -> session.prepareStatement(text, parameterTypes))
        .exceptionally(
            failure -> {
              throw errorLocator.apply(SqlException.from(failure));
            });
  }

  private CompletableFuture<Portal> bindSimpleStatement(
      StatementText text, UnaryOperator<SqlException> errorLocator) {
    activity.startStatement(text.sql());
    return prepareStatement(text, NO_TYPES, errorLocator)
        .thenApply(
            statement -> {
              if (statement.getParameterTypes().length > 0) {
                throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $1");
              }
              pipeline.retainLastPortal();
              return session.bindPortal("", statement, selectSimpleFormat(text));
            });
  }

  private CompletableFuture<Void> executeSimpleStatement(
      Portal portal, StatementPosition position, boolean isLast) {
    ClientStatement statement = portal.getStatement();
    activity.startStatement(statement.getText().sql());
    return portal
        .execute(Long.MAX_VALUE, position)
        .thenCompose(
            result -> {
              if (statement.returnsRows()) {
                replies.writeRowDescription(statement, portal.getParameters());
              }
              return replies.writeRows(result);
            })
        // As in PostgreSQL, a failed commit replaces the last CommandComplete.
        .thenCompose(
            commandTag -> {
              // Nor does the timeout cover that commit, which evaluates the holdable cursors.
              activity.cancelTimeout();
              return (isLast ? session.getTransaction().commitImplicit() : DONE)
                  .thenRun(() -> replies.writeCompletion(statement.getText(), commandTag));
            });
  }

  /** In the simple protocol, only a FETCH from a binary cursor has binary results. */
  private Parameters selectSimpleFormat(StatementText text) {
    return text.command() instanceof Command.Fetch fetch
        ? Parameters.EMPTY.withResultFormats(
            session.getPortals().getPortal(fetch.name()).getParameters().resultFormats())
        : Parameters.EMPTY;
  }

  private CompletableFuture<Void> parseStatement(ClientMessage.Parse parse) {
    if (parse.statementName().isEmpty()) {
      session.getStatements().removeStatement("");
    }
    activity.startStatement(parse.sql());
    return PlanningTasks.runOffLoopIfLong(
            session, parse.sql(), () -> StatementText.parseStatement(parse.sql()))
        .thenCompose(
            text -> prepareStatement(text, parse.parameterTypes(), UnaryOperator.identity()))
        .thenAccept(
            statement -> {
              session.getStatements().addStatement(parse.statementName(), statement);
              pipeline.writeReply(() -> BackendMessages.writeParseComplete(output.getBuffer()));
            });
  }

  private CompletableFuture<Void> bindPortal(ClientMessage.Bind bind) {
    pipeline.retainLastPortal();
    session.bindPortal(
        bind.portalName(),
        session.getStatements().getStatement(bind.statementName()),
        bind.parameters());
    boundPortalName = bind.portalName().isEmpty() ? null : bind.portalName();
    isUnnamedPortalPending |= bind.portalName().isEmpty();
    pipeline.writeReply(() -> BackendMessages.writeBindComplete(output.getBuffer()));
    return DONE;
  }

  private CompletableFuture<Void> describeStatement(String name) {
    ClientStatement statement = session.getStatements().getStatement(name);
    statement.recordDescribe(session);
    pipeline.writeReply(
        () -> {
          BackendMessages.writeParameterDescription(
              output.getBuffer(), statement.getParameterTypes());
          replies.writeRowDescription(statement, Parameters.EMPTY);
        });
    return DONE;
  }

  private CompletableFuture<Void> describePortal(String name) {
    Portal portal = session.getPortals().getPortal(name);
    if (input.peekMessage() instanceof ClientMessage.Execute execute
        && execute.portalName().equals(name)
        && portal.getStatement().returnsRows()) {
      // Only the execution reveals whether DDL on another proxy has changed the columns.
      isDescribeDeferred = true;
    } else {
      pipeline.writeReply(
          () -> replies.writeRowDescription(portal.getStatement(), portal.getParameters()));
    }
    return DONE;
  }

  private CompletableFuture<Void> handleExecute(ClientMessage.Execute execute) {
    Portal portal = session.getPortals().getPortal(execute.portalName());
    ClientMessage next = input.peekMessage();
    var position =
        next == ClientMessage.Signal.SYNC ? StatementPosition.LAST : StatementPosition.IN_PIPELINE;
    boolean describes = isDescribeDeferred;
    isDescribeDeferred = false;
    boolean hasSuccessor =
        next instanceof ClientMessage.Bind || next instanceof ClientMessage.Parse;
    if (pipeline.isEmpty() && !hasSuccessor || !execute.portalName().isEmpty()) {
      return executePortal(portal, execute.rowLimit(), position, describes);
    }
    return deferOrExecute(
        portal,
        execute.rowLimit(),
        () -> {
          session.resetStatementTime();
          return executePortal(portal, execute.rowLimit(), position, describes);
        });
  }

  private CompletableFuture<Void> deferOrExecute(
      Portal portal, long rowLimit, Supplier<CompletableFuture<Void>> execution) {
    if (pipeline.endsWith(portal)) {
      return pipeline.executeStatements(false).thenCompose(_ -> execution.get());
    }
    return portal
        .tryDefer(rowLimit)
        .thenCompose(
            deferred -> {
              if (deferred.isPresent()) {
                pipeline.addStatement(deferred.get(), execution);
                return DONE;
              }
              boolean commits =
                  portal.getStatement().getText().command() instanceof Command.Commit commit
                      && !commit.chains();
              return pipeline.executeStatements(commits).thenCompose(_ -> execution.get());
            });
  }

  private CompletableFuture<Void> executePortal(
      Portal portal, long rowLimit, StatementPosition position, boolean describes) {
    activity.startStatement(portal.getStatement().getText().sql());
    return portal
        .execute(rowLimit, position)
        .thenCompose(
            result -> {
              portal.getStatement().pinDescription();
              if (describes) {
                replies.writeRowDescription(portal.getStatement(), portal.getParameters());
              }
              return replies.writeRows(result);
            })
        .thenAccept(
            commandTag -> replies.writeCompletion(portal.getStatement().getText(), commandTag));
  }

  private CompletableFuture<Void> closeObject(ClientMessage.Close close) {
    if (!close.isPortal()) {
      session.getStatements().removeStatement(close.name());
    }
    return (close.isPortal() ? session.getPortals().closePortal(close.name()) : DONE)
        .thenRun(() -> BackendMessages.writeCloseComplete(output.getBuffer()));
  }
}
