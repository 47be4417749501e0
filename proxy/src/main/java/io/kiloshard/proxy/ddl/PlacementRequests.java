package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.placement.PlacementJob;
import io.kiloshard.core.placement.PlacementJobs;
import io.kiloshard.core.shard.Result;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.sql.ddl.DdlStatement;
import io.kiloshard.sql.ddl.DdlStatement.SchemaChange;
import io.kiloshard.sql.ddl.LockedTables;
import io.kiloshard.sql.ddl.Placement;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the placement change of a table with rows to the controller, and makes the other schema
 * changes of that table wait for it. That wait only saves the job a restart, since its cutover
 * checks the table's definition. Thread-safe.
 */
public final class PlacementRequests {
  private static final long POLL_INTERVAL_MILLIS = 50;

  /** A stopping job needs every shard and a controller, so a statement does not wait for longer. */
  private static final long STOP_TIMEOUT_MILLIS = 30_000;

  private static final String PROGRESS_HINT =
      "'kiloshard status' shows its progress, and 'kiloshard placement cancel' ends it.";

  private final MetadataStore metadata;
  private volatile PlacementJobs jobs = PlacementJobs.EMPTY;

  public PlacementRequests(MetadataStore metadata) {
    this.metadata = metadata;
    metadata.watchRecord(PlacementJobs.RECORD_PATH, PlacementJobs.class, stored -> jobs = stored);
  }

  /** Runs {@code statement} as a job if it moves rows, and otherwise by {@code ordinaryAction}. */
  CompletableFuture<Result> executeStatement(
      DdlEngine engine,
      QueryContext context,
      DdlStatement statement,
      Supplier<CompletableFuture<Result>> ordinaryAction) {
    return createRequest(engine, context, statement)
        .thenCompose(
            request -> {
              if (request.isPresent()) {
                return runJob(context, request.get());
              }
              var end = new CompletableFuture<Void>();
              pollJobs(context, listTables(context, statement), null, end);
              // After the table's running job, the statement may have to move rows after all.
              return end.isDone()
                  ? end.thenCompose(_ -> ordinaryAction.get())
                  : end.thenCompose(
                      _ -> executeStatement(engine, context, statement, ordinaryAction));
            });
  }

  private static CompletableFuture<Optional<PlacementJob>> createRequest(
      DdlEngine engine, QueryContext context, DdlStatement statement) {
    if (!(statement instanceof SchemaChange change)
        || Optional.ofNullable(change.placement()).filter(Placement::replacesExisting).isEmpty()
        || context.isInTransactionBlock()
        || !hasOnlyPlacement(change.sql())) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    var request = new CompletableFuture<Optional<PlacementJob>>();
    return engine
        .changeCatalog(
            context.getGateway(),
            context.getSettings(),
            (access, catalog) ->
                PlacementJobPlanner.createPlanner(access, catalog, change)
                    .thenCompose(planner -> planner.createJobIfNeeded(access))
                    .thenAccept(request::complete)
                    .thenApply(_ -> Result.ofCommand("")))
        .thenCompose(_ -> request);
  }

  /** The parser has replaced the placement options by SET WITHOUT OIDS. */
  private static boolean hasOnlyPlacement(String sql) {
    var cursor = new TokenCursor(sql);
    boolean isAlterTable = cursor.acceptTokens("alter", "table");
    while (!cursor.isAtEnd() && !cursor.isAt(",")) {
      cursor.next();
    }
    return isAlterTable && cursor.isAtEnd();
  }

  private CompletableFuture<Result> runJob(QueryContext context, PlacementJob request) {
    return updateJobs(context, stored -> stored.withRequest(request))
        .thenCompose(
            stored ->
                new JobWait(context, stored.findEquivalent(request).orElseThrow()).waitForEnd())
        .thenApply(_ -> Result.ofCommand("ALTER TABLE"));
  }

  private CompletableFuture<PlacementJobs> updateJobs(
      QueryContext context, UnaryOperator<PlacementJobs> change) {
    return CompletableFuture.supplyAsync(
            () -> {
              metadata.createRecord(PlacementJobs.RECORD_PATH, PlacementJobs.EMPTY);
              return metadata.updateRecord(PlacementJobs.RECORD_PATH, PlacementJobs.class, change);
            },
            Thread::startVirtualThread)
        .whenCompleteAsync((_, _) -> {}, context.getGateway().getEventLoop());
  }

  /** A statement's wait for its job. A disconnect ends only the wait. */
  private final class JobWait {
    private final QueryContext context;
    private final CompletableFuture<Void> end = new CompletableFuture<>();
    private PlacementJob job;
    private long lastSeenNanos = Environment.getNanos();
    private @Nullable Long cancelNanos;

    JobWait(QueryContext context, PlacementJob job) {
      this.context = context;
      this.job = job;
    }

    CompletableFuture<Void> waitForEnd() {
      pollJob();
      return end;
    }

    private void pollJob() {
      jobs.findJob(job.id()).ifPresent(this::adoptJob);
      SqlException cancellation = context.findCancellation();
      if (job.phase() == PlacementJob.Phase.DONE) {
        end.complete(null);
      } else if (job.isFinished() && job.errorFields() != null) {
        end.completeExceptionally(new SqlException(job.errorFields()));
      } else if (context.isDisconnected()
          || hasElapsed(cancelNanos == null ? lastSeenNanos : cancelNanos, STOP_TIMEOUT_MILLIS)) {
        end.completeExceptionally(
            new SqlException(
                    SqlState.OUTCOME_UNKNOWN,
                    "the outcome of the placement change of table " + job.table() + " is unknown")
                .withHint("See 'kiloshard status' and the view kiloshard.tables."));
      } else {
        if (cancellation != null && cancelNanos == null) {
          cancelNanos = Environment.getNanos();
          var _ =
              updateJobs(
                  context,
                  stored -> stored.changeJob(job.id(), old -> old.withError(cancellation)));
        }
        createDelay(context).thenRun(this::pollJob);
      }
    }

    private void adoptJob(PlacementJob stored) {
      lastSeenNanos = Environment.getNanos();
      if (stored.waitReason() != null && !stored.waitReason().equals(job.waitReason())) {
        sendNotice(context, "the placement change waits: " + stored.waitReason());
      }
      job = stored;
    }
  }

  /** {@code startNanos} is null until the statement has waited. */
  private void pollJobs(
      QueryContext context,
      List<TableName> tables,
      @Nullable Long startNanos,
      CompletableFuture<Void> end) {
    PlacementJob job =
        jobs.listUnfinished().stream()
            .filter(unfinished -> tables.contains(unfinished.table()))
            .findAny()
            .orElse(null);
    if (job == null) {
      end.complete(null);
      return;
    }
    String message =
        "schema changes of table %s wait for its placement change".formatted(job.table());
    SqlException cancellation = context.findCancellation();
    if (cancellation != null) {
      end.completeExceptionally(cancellation);
    } else if (startNanos != null && hasElapsed(startNanos, MoveWait.getTimeoutMillis(context))) {
      end.completeExceptionally(
          new SqlException(SqlState.LOCK_NOT_AVAILABLE, message).withHint(PROGRESS_HINT));
    } else {
      if (startNanos == null) {
        sendNotice(context, message);
      }
      long waitStartNanos = startNanos == null ? Environment.getNanos() : startNanos;
      createDelay(context).thenRun(() -> pollJobs(context, tables, waitStartNanos, end));
    }
  }

  /** Returns the tables whose definition or files {@code statement} names for a change. */
  private List<TableName> listTables(QueryContext context, DdlStatement statement) {
    if (jobs.listUnfinished().isEmpty()) {
      return List.of();
    }
    var tableNames = new ArrayList<List<String>>();
    var indexNames = new ArrayList<List<String>>();
    switch (statement) {
      case SchemaChange change -> {
        tableNames.addAll(LockedTables.listNames(change.sql()));
        indexNames.addAll(LockedTables.listDroppedIndexNames(change.sql()));
        if (change.table() != null) {
          tableNames.add(new TokenCursor(change.table()).expectQualifiedName());
        }
      }
      case DdlStatement.Truncate truncate ->
          tableNames.addAll(LockedTables.listNames(truncate.change().sql()));
      case DdlStatement.ConcurrentIndex index ->
          tableNames.add(new TokenCursor(index.table()).expectQualifiedName());
      case DdlStatement.GlobalIndex index -> tableNames.add(index.table());
      case DdlStatement.ConcurrentDrop drop -> indexNames.add(drop.indexName());
      default -> {}
    }
    Catalog catalog = context.getGateway().getCatalog();
    List<String> searchPath = context.getSearchPath();
    return Stream.concat(
            tableNames.stream().map(name -> catalog.resolveTable(name, searchPath)),
            indexNames.stream()
                .map(name -> SchemaChanger.findIndexedTable(catalog, name, searchPath)))
        .flatMap(Optional::stream)
        .map(Table::name)
        .toList();
  }

  private static void sendNotice(QueryContext context, String message) {
    context.sendNotice(
        new SqlException("00000", message).withSeverity("NOTICE").withHint(PROGRESS_HINT));
  }

  private static boolean hasElapsed(long startNanos, long millis) {
    return TimeUnit.NANOSECONDS.toMillis(Environment.getNanos() - startNanos) >= millis;
  }

  private static CompletableFuture<Void> createDelay(QueryContext context) {
    return CompletableFuture.runAsync(
        () -> {},
        CompletableFuture.delayedExecutor(
            POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, context.getGateway().getEventLoop()));
  }
}
