package io.kiloshard.proxy.session;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.proxy.engine.PartialFetchException;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.session.setting.SettingValues;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.EffectAnalyzer;
import io.kiloshard.sql.command.Command;
import io.kiloshard.sql.rewrite.ViewExpander;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A statement with bound parameters, whose result is read in parts. It buffers one batch. */
public final class Portal {
  /** The command tag of a read that stopped at its row limit. */
  public static final String SUSPENDED = "SUSPENDED";

  private static final int MAX_HOLDABLE_BYTES = 32 << 20;
  private static final CompletableFuture<Void> DONE = CompletableFuture.allOf();

  private enum State {
    NEW,
    /** Waits for a batch. */
    LOADING,
    READY,
    /** Closed or failed. */
    CLOSED
  }

  private final Session session;
  private final ClientStatement statement;
  private final Parameters parameters;
  private final boolean isHoldable;
  private final long sequenceNumber;
  private final PortalMemory memory;
  private State state = State.NEW;
  private @Nullable OutputSettings outputSettings;

  /** Null unless the transaction's later statements can affect unread rows. */
  private @Nullable CursorInputs inputs;

  /** The error of each fetch, if the rows that a commit has kept are outdated. */
  private @Nullable SqlException missedChange;

  /**
   * The transaction's change count at a Bind that could not start the query, and otherwise null.
   */
  private @Nullable Long bindChangeCount;

  private boolean isDetached;
  private RowBatch bufferedRows = RowBatch.EMPTY;
  private String commandTag = "";
  private Result.@Nullable Continuation continuation;
  private @Nullable Result groupResult;

  Portal(Session session, ClientStatement statement, Parameters parameters, boolean isHoldable) {
    this.session = session;
    this.statement = statement;
    this.parameters = parameters;
    this.isHoldable = isHoldable;
    sequenceNumber = session.getPortals().allocateSequenceNumber();
    memory = new PortalMemory(session.getMemoryAccount());
  }

  /** Adds the portal to its session. The message budget covers the unnamed one's parameters. */
  void register(String name) {
    try {
      if (!name.isEmpty()) {
        memory.recordParameters(
            Arrays.stream(parameters.values())
                .mapToLong(value -> value == null ? 0 : value.length)
                .sum());
      }
      session.getPortals().addPortal(name, this);
    } catch (SqlException error) {
      memory.releaseAll();
      throw error;
    }
  }

  public ClientStatement getStatement() {
    return statement;
  }

  public Parameters getParameters() {
    return parameters;
  }

  /** Starts or continues the statement, for at most {@code rowLimit} rows. */
  public CompletableFuture<Result> execute(long rowLimit, StatementPosition position) {
    TransactionBlock transaction = session.getTransaction();
    StatementText text = statement.getText();
    boolean startsPipeline = position == StatementPosition.IN_PIPELINE && !transaction.isOpen();
    // COPY (DELETE ...) must commit after its output, so that an interrupted export deletes
    // nothing.
    transaction.admitStatement(text, position == StatementPosition.LAST && !text.isCopyOfQuery());
    if (startsPipeline
        && state == State.NEW
        && (text.isDdl() || text.command() instanceof Command.DiscardAll)) {
      state = State.LOADING;
      return new RowReader(rowLimit, null).awaitBatch(executeOutsideBlockIfRequired());
    }
    // PostgreSQL applies no row limit to COPY.
    return state == State.NEW
        ? readRows(text.isCopy() ? QueryContext.ALL_ROWS : rowLimit, null)
        : fetchRows(rowLimit, null, parameters);
  }

  /**
   * Starts a query, because PostgreSQL takes its snapshot at Bind. It returns no row yet. A query
   * whose plan would lock its rows at once starts at its first Execute.
   */
  public CompletableFuture<?> takeSnapshot() {
    StatementText text = statement.getText();
    if (state != State.NEW || !text.isQuery()) {
      return DONE;
    }
    // PostgreSQL too starts a query with a write inside WITH only at its Execute.
    if (!statement.analyzeText(session).writes().isEmpty()) {
      return DONE;
    }
    session.getTransaction().admitStatement(text, false);
    return readRows(0, "FETCH")
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure -> {
              SqlException error = SqlException.from(failure);
              if (!(error instanceof PartialFetchException)) {
                throw error;
              }
              state = State.NEW;
              bindChangeCount = session.getGateway().markEffects().transactionChangeCount();
              return session.getGateway().takeSnapshot().thenApply(_ -> false);
            });
  }

  /** Throws 0A000 if the query would see a write that has followed its Bind. */
  private void checkWritesSinceBind() {
    if (bindChangeCount == null
        || bindChangeCount == session.getGateway().markEffects().transactionChangeCount()) {
      return;
    }
    Analysis query =
        ViewExpander.analyzeExpansion(statement.analyzeText(session), session.getSearchPath());
    if (new EffectAnalyzer(query)
        .findStatementEffects()
        .getAccessedTables()
        .intersects(session.getGateway().getWrittenTables())) {
      throw SqlException.unsupported(
          "a write between the Bind and the first Execute of a query on its table is not supported across shards, if the query locks rows with LIMIT, or locks rows or calls nextval in a subquery",
          "Fetch the cursor's rows before the write, or open the cursor after it.");
    }
  }

  /**
   * Admits the statement to the session's transaction, and tests whether it may wait for the
   * following ones, to run with them in {@link Session#executeGroup}.
   */
  public CompletableFuture<Optional<DeferredStatement>> tryDefer(long rowLimit) {
    StatementText text = statement.getText();
    if (state != State.NEW
        || bindChangeCount != null
        || text.runsInProxy()
        || text.isDdl()
        || rowLimit != QueryContext.ALL_ROWS && statement.returnsRows()) {
      return completedFuture(Optional.empty());
    }
    session.getTransaction().admitStatement(text, false);
    if (session.getGateway().hasSingleSnapshot()) {
      return completedFuture(Optional.empty());
    }
    Catalog catalog = session.getGateway().getPlanningCatalog();
    // An execution by itself reports the error in its turn.
    return Futures.callSafely(() -> statement.routeStatement(session, parameters))
        .handle(
            (routed, failure) ->
                failure != null
                    ? Optional.empty()
                    : routed.map(calls -> new DeferredStatement(this, calls, catalog)));
  }

  /** Supplies the result that {@link #execute} returns instead of running the statement. */
  void setGroupResult(Result result) {
    groupResult = result;
    statement.recordExecution(session);
  }

  public boolean hasGroupResult() {
    return groupResult != null;
  }

  /**
   * PostgreSQL lets a statement such as VACUUM start a pipeline, and commits it at once. Such a
   * statement refuses a transaction block before it has any effect.
   */
  private CompletableFuture<Result> executeOutsideBlockIfRequired() {
    return Futures.callSafely(() -> statement.execute(session, parameters))
        .exceptionallyCompose(
            failure ->
                SqlException.from(failure).hasSqlState(SqlState.ACTIVE_TRANSACTION)
                    ? session
                        .getTransaction()
                        .abortStatement()
                        .thenCompose(_ -> statement.execute(session, parameters))
                        .thenCompose(
                            result ->
                                session.getTransaction().commitImplicit().thenApply(_ -> result))
                    : failedFuture(failure));
  }

  /** As {@link #readRows}, in the result formats of {@code target} and the current settings. */
  CompletableFuture<Result> fetchRows(
      long rowLimit, @Nullable String commandName, Parameters target) {
    List<Description.Field> fields =
        requireNonNullElse(statement.pinDescription().fields(), List.of());
    int[] textTypeOids =
        IntStream.range(0, fields.size())
            .filter(index -> parameters.getResultFormat(index) == Parameters.TEXT_FORMAT)
            .map(index -> fields.get(index).typeOid())
            .toArray();
    return session
        .runStatement(
            () ->
                outputSettings == null
                    ? completedFuture(false)
                    : outputSettings.checkTypes(session, textTypeOids))
        .thenCompose(
            printsTimesAgain -> {
              var converter =
                  new FormatConverter(session, fields, parameters, target, printsTimesAgain);
              return converter.checkNeeded()
                  ? readRows(rowLimit, commandName)
                      .thenCompose(result -> convertResult(converter, result))
                  : readRows(rowLimit, commandName);
            });
  }

  /** The rows of a failed conversion are lost, so the portal cannot continue. */
  private CompletableFuture<Result> convertResult(FormatConverter converter, Result result) {
    return Results.cleanUpOnFailure(converter.convertRows(result.rows()), this::close)
        .thenApply(
            rows ->
                new Result(
                    rows,
                    result.commandTag(),
                    Results.mapContinuation(
                        result.continuation(), next -> convertResult(converter, next))));
  }

  /** Called with the settings of each statement of the session. */
  void recordSettings(SettingValues values) {
    if (outputSettings != null && continuation != null) {
      outputSettings.recordValues(values);
    }
  }

  /** With a {@code commandName}, the command tag is that name and the row count. */
  CompletableFuture<Result> readRows(long rowLimit, @Nullable String commandName) {
    var reader = new RowReader(rowLimit, commandName);
    if (state == State.NEW) {
      checkWritesSinceBind();
      startLoading();
      outputSettings = new OutputSettings(session.getSettingValues());
      session.setFetchSize(statement.returnsRows() ? rowLimit : QueryContext.ALL_ROWS);
      Result ready = groupResult;
      groupResult = null;
      CompletableFuture<Result> batch =
          ready != null ? completedFuture(ready) : statement.execute(session, parameters);
      return reader.awaitBatch(
          rowLimit == QueryContext.ALL_ROWS
              ? batch
              : batch.thenApply(result -> trackInputs(result, rowLimit)));
    }
    if (state != State.READY || statement.pinDescription().fields() == null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal cannot be run again");
    }
    return session.runStatement(
        () -> {
          CompletableFuture<?> prepared = prepareFetch();
          SqlException error = missedChange;
          if (error != null) {
            missedChange = isDetached ? error : null;
            throw error;
          }
          return prepared.thenApply(_ -> reader.takeBatch());
        });
  }

  private Result trackInputs(Result firstBatch, long rowLimit) {
    if (statement.returnsRows()
        && (rowLimit == 0
            || firstBatch.continuation() != null
            || firstBatch.rows().rowCount() > rowLimit)) {
      inputs = new CursorInputs(session, statement.getText());
    }
    return firstBatch;
  }

  /** Brings the current settings to the shards' portals, or else sets {@link #missedChange}. */
  private CompletableFuture<?> prepareFetch() {
    if (inputs == null) {
      return DONE;
    }
    missedChange = inputs.findMissedChange(session);
    return missedChange != null || continuation == null ? DONE : inputs.applySettings(session);
  }

  void recordChanges(TableSet tables) {
    if (inputs != null) {
      inputs.recordChanges(tables);
    }
  }

  CompletableFuture<Void> close() {
    state = State.CLOSED;
    bufferedRows = RowBatch.EMPTY;
    memory.releaseAll();
    return continuation == null ? DONE : takeContinuation().close();
  }

  /** Lets a holdable cursor outlive its transaction, by evaluating its remaining rows. */
  CompletableFuture<?> bufferRemainingRows() {
    if (state == State.NEW) {
      return readRows(0, "FETCH").thenCompose(_ -> readRemainingRows());
    }
    return isDetached || state != State.READY
        ? DONE
        : session.runStatement(this::prepareFetch).thenCompose(_ -> readRemainingRows());
  }

  /** Outside a transaction, the rows for which the spool has no space can go on streaming. */
  private CompletableFuture<?> readRemainingRows() {
    if (continuation == null) {
      return DONE;
    }
    startLoading();
    var remainder = new Result(bufferedRows, commandTag, takeContinuation());
    return new RowReader(0, null)
        .awaitBatch(
            session.getGateway().isInTransaction()
                ? Results.collectRows(remainder, MAX_HOLDABLE_BYTES)
                : session.getClient().spoolResult(remainder));
  }

  /**
   * Buffers the rows of a cursor that the spool had no space for, which releases the table locks of
   * its own transactions. One with too many rows goes on streaming.
   */
  CompletableFuture<?> prefetchRows() {
    if (!isHoldable || state != State.READY || continuation == null || !isDetached) {
      return DONE;
    }
    startLoading();
    var remainder = new Result(bufferedRows, commandTag, takeContinuation());
    return new RowReader(0, null).awaitBatch(Results.prefetchRows(remainder, MAX_HOLDABLE_BYTES));
  }

  /** Called for a holdable cursor once its transaction has committed. */
  void detachFromTransaction() {
    isDetached = true;
    inputs = null;
  }

  private void startLoading() {
    state = State.LOADING;
    session.getGateway().setReplyListener(this::recordReply);
  }

  private void recordReply(int shardId, int byteCount) {
    if (state == State.LOADING) {
      memory.recordReply(shardId, byteCount);
    }
  }

  /** False while the portal's statement runs, which may be the COMMIT or CLOSE ALL that asks. */
  boolean isIdle() {
    return state != State.LOADING;
  }

  boolean isHoldable() {
    return isHoldable;
  }

  boolean isDetached() {
    return isDetached;
  }

  long getSequenceNumber() {
    return sequenceNumber;
  }

  private Result.Continuation takeContinuation() {
    Result.Continuation taken = requireNonNull(continuation);
    continuation = null;
    return taken;
  }

  /** One Execute or FETCH. */
  private final class RowReader implements Result.Continuation {
    private final long rowLimit;
    private final @Nullable String commandName;
    private long rowCount;

    RowReader(long rowLimit, @Nullable String commandName) {
      this.rowLimit = rowLimit;
      this.commandName = commandName;
    }

    @Override
    public CompletableFuture<Result> fetchNext() {
      if (state == State.CLOSED) {
        return failedFuture(createClosedError());
      }
      startLoading();
      return awaitBatch(takeContinuation().fetchNext(rowLimit - rowCount));
    }

    /** The unread rows stay in the portal. */
    @Override
    public CompletableFuture<Void> close() {
      return DONE;
    }

    CompletableFuture<Result> awaitBatch(CompletableFuture<Result> batch) {
      return batch.handle(
          (result, failure) -> {
            if (failure != null) {
              state = State.CLOSED;
              memory.releaseAll();
              throw SqlException.from(failure);
            }
            bufferedRows = result.rows();
            commandTag = result.commandTag();
            continuation = result.continuation();
            if (state == State.CLOSED) {
              Portal.this.close();
              throw createClosedError();
            }
            state = State.READY;
            statement.checkRows(result);
            return takeBatch();
          });
    }

    Result takeBatch() {
      RowBatch rows = bufferedRows;
      bufferedRows = RowBatch.EMPTY;
      if (rows.rowCount() > rowLimit - rowCount) {
        int takenCount = (int) (rowLimit - rowCount);
        bufferedRows = rows.sliceRows(takenCount, rows.rowCount());
        rows = rows.sliceRows(0, takenCount);
      }
      rowCount += rows.rowCount();
      if (rows.rowCount() > 0) {
        session.getGateway().recordIrreversibleEffect();
      }
      if (continuation == null) {
        memory.releaseReplies();
        if (rowLimit > 0 && bufferedRows.rowCount() == 0) {
          inputs = null;
        }
      }
      try {
        memory.recordBuffer(bufferedRows.rowCount() == 0 ? 0 : bufferedRows.data().length);
      } catch (SqlException error) {
        Portal.this.close();
        throw error;
      }
      return rowCount < rowLimit && continuation != null
          ? new Result(rows, "", this)
          : new Result(rows, formatCommandTag(), null);
    }

    private String formatCommandTag() {
      if (commandName != null) {
        return commandName + " " + rowCount;
      }
      if (rowCount == rowLimit) {
        return SUSPENDED;
      }
      boolean isQuery = commandTag.startsWith("SELECT") && statement.returnsRows();
      return isQuery ? "SELECT " + rowCount : commandTag;
    }

    private static SqlException createClosedError() {
      return new SqlException(SqlState.QUERY_CANCELED, "the portal was closed");
    }
  }
}
