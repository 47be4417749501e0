package io.kiloshard.agent.snapshot;

import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.BackendPool.Purpose;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.isolation.ShardClock;
import io.kiloshard.agent.standby.StandbySession;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardStatement;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;

/**
 * The open transaction on a standby that accompanies a {@link SnapshotHolder}, and copies that
 * holder's snapshots to the standby. Its xmin is never below the primary holder's, so no WAL record
 * removes a row that it or its readers need. Confined to the event loop.
 */
final class StandbyHolder {
  /** A search of this many IDs takes about 50 ms. */
  private static final int MAX_SEARCHED_XID_COUNT = 200_000;

  private static final ShardStatement BEGIN = Command.createStatement("BEGIN");
  private static final ShardStatement EXPORT =
      Command.createStatement(StandbySnapshotFile.EXPORT_SQL);

  private static final ShardStatement SELECT_UNCOMMITTED =
      Command.createStatement(StandbySnapshotFile.UNCOMMITTED_SQL);

  /**
   * Lists the IDs from $2 to $3 that have the commit time of one of the transactions $1, as their
   * subtransactions do. The second column is false if a commit among $1 has no time.
   */
  private static final ShardStatement SELECT_SAME_COMMIT_TIME =
      Command.createStatement(
          """
          WITH hidden AS (SELECT id, pg_xact_commit_timestamp(id::xid) AS time FROM unnest($1::xid8[]) AS id)
          SELECT ARRAY(SELECT id FROM generate_series($2::bigint, $3::bigint) AS id
                        WHERE CASE WHEN id & 4294967295 > 2 THEN pg_xact_commit_timestamp(id::text::xid8::xid) END
                              IN (SELECT time FROM hidden)),
                 NOT EXISTS (SELECT FROM hidden
                              WHERE CASE pg_xact_status(id) WHEN 'committed' THEN pg_xact_commit_timestamp(id::xid) IS NULL END)
          """);

  /** Tests whether no transaction among $1 has the commit time of one among $2. */
  private static final ShardStatement HAVE_DISTINCT_COMMIT_TIMES =
      Command.createStatement(
          """
          SELECT NOT EXISTS (SELECT FROM unnest($1::xid8[]) AS id
                              WHERE pg_xact_commit_timestamp(id::xid)
                                    IN (SELECT pg_xact_commit_timestamp(id::xid) FROM unnest($2::xid8[]) AS id))
          """);

  /**
   * A constructed snapshot of the primary.
   *
   * @param hiddenXids the top-level transactions below {@code xmax} that it does not show
   * @param shownXids the commits that it shows, and that may be simultaneous with a hidden one
   * @param lsn the end of the WAL with the commits that it shows
   */
  record Source(long xmax, SortedSet<Long> hiddenXids, List<Long> shownXids, long lsn) {}

  final StandbySession session;

  /** Completes once the transaction has begun, or has failed to. */
  final CompletableFuture<StandbySnapshotFile> export = new CompletableFuture<>();

  /** As {@link SnapshotHolder#startTimestamp}. */
  long startTimestamp = Long.MAX_VALUE;

  private final CompletableFuture<Void> end = new CompletableFuture<>();

  StandbyHolder(StandbySession session, ShardClock clock, CompletableFuture<Long> primaryXmin) {
    this.session = session;
    primaryXmin
        .thenCompose(
            xmin ->
                session
                    .awaitReplay(0, xmin)
                    .thenCompose(
                        _ ->
                            session.runOnBackend(
                                Purpose.SHARED,
                                BackendPool.SUPERUSER_SETTINGS,
                                backend -> holdSnapshot(backend, clock, xmin))))
        .exceptionally(
            failure -> {
              export.completeExceptionally(failure);
              return null;
            });
  }

  boolean hasFailed() {
    return export.isCompletedExceptionally() || !session.isOpen();
  }

  /** Writes the file {@code name}, which shows what {@code source} shows. Fails if it cannot. */
  CompletableFuture<Void> copySnapshot(Source source, String name) {
    return export
        .thenCompose(_ -> session.awaitReplay(source.lsn, 0))
        .thenCompose(
            _ ->
                session.runOnBackend(
                    Purpose.SHARED,
                    BackendPool.SUPERUSER_SETTINGS,
                    backend -> writeFile(backend, source, name)));
  }

  void close() {
    end.complete(null);
  }

  private CompletableFuture<Void> holdSnapshot(Backend backend, ShardClock clock, long xmin) {
    var query = new Command(EXPORT);
    return backend
        .runCommands(List.of(new Command(BEGIN), query))
        .thenCompose(
            _ -> {
              StandbySnapshotFile file = parseExport(query, xmin);
              startTimestamp = clock.getLastTimestamp();
              export.complete(file);
              return end;
            });
  }

  private CompletableFuture<Void> writeFile(Backend backend, Source source, String name) {
    var query = new Command(EXPORT);
    return backend
        .runCommands(List.of(query))
        .thenCompose(
            _ -> {
              StandbySnapshotFile base = parseExport(query, source.xmax);
              return completeBase(backend, source, base)
                  .thenCompose(parentXids -> findHiddenXids(backend, source, parentXids))
                  .thenApply(xids -> base.formatWrite(name, export.join(), source.xmax, xids));
            })
        .thenCompose(
            sql ->
                backend.runCommands(
                    List.of(
                        Command.ofUnprepared(
                            requireValue(sql, "the standby's holder began too late")))));
  }

  /** Returns the hidden transactions whose subtransactions {@code base} may not list. */
  private static CompletableFuture<List<Long>> completeBase(
      Backend backend, Source source, StandbySnapshotFile base) {
    if (base.isComplete()) {
      return CompletableFuture.completedFuture(
          source.hiddenXids.stream().filter(base::isFinished).toList());
    }
    checkSearchRange(base.xmin, base.xmax);
    var query =
        new Command(
            SELECT_UNCOMMITTED,
            Parameters.ofText(Long.toString(base.xmin), Long.toString(base.xmax - 1)));
    return backend
        .runCommands(List.of(query))
        .thenApply(
            _ -> {
              base.addUncommitted(query.getFirstRow().getFirst());
              // A transaction can have committed between the tests of its ID and of a
              // subtransaction's.
              return List.copyOf(source.hiddenXids.headSet(base.xmax));
            });
  }

  private static void checkSearchRange(long firstXid, long endXid) {
    if (endXid - firstXid > MAX_SEARCHED_XID_COUNT) {
      throw createError("a transaction is over " + MAX_SEARCHED_XID_COUNT + " IDs old");
    }
  }

  /** Adds the committed subtransactions of {@code parentXids}, which are in ascending order. */
  private static CompletableFuture<Collection<Long>> findHiddenXids(
      Backend backend, Source source, List<Long> parentXids) {
    // A subtransaction has a higher ID than its parent.
    if (parentXids.isEmpty() || source.xmax - parentXids.getFirst() == parentXids.size()) {
      return CompletableFuture.completedFuture(source.hiddenXids);
    }
    checkSearchRange(parentXids.getFirst(), source.xmax);
    var query =
        new Command(
            SELECT_SAME_COMMIT_TIME,
            Parameters.ofText(
                formatArray(parentXids),
                parentXids.getFirst().toString(),
                Long.toString(source.xmax - 1)));
    return backend
        .runCommands(List.of(query))
        .thenCompose(
            _ -> {
              List<String> row = query.getFirstRow();
              if (!row.get(1).equals("t")) {
                throw createError("a hidden transaction has no commit time");
              }
              var xids = new HashSet<>(source.hiddenXids);
              return xids.addAll(SnapshotFile.parseNumbers(row.get(0)))
                  ? checkCommitTimes(backend, source.shownXids, parentXids).thenApply(_ -> xids)
                  : CompletableFuture.completedFuture(xids);
            });
  }

  /** Fails if a shown transaction has committed in the same microsecond as a hidden one. */
  private static CompletableFuture<Void> checkCommitTimes(
      Backend backend, List<Long> shownXids, List<Long> hiddenXids) {
    var query =
        new Command(
            HAVE_DISTINCT_COMMIT_TIMES,
            Parameters.ofText(formatArray(shownXids), formatArray(hiddenXids)));
    return backend
        .runCommands(List.of(query))
        .thenRun(
            () -> {
              if (!"t".equals(query.getFirstValue())) {
                throw createError("a shown and a hidden transaction have the same commit time");
              }
            });
  }

  private static StandbySnapshotFile parseExport(Command query, long nearbyXid) {
    return requireValue(
        StandbySnapshotFile.parseExport(query.getFirstRow(), nearbyXid),
        "the server's snapshot is not that of a standby");
  }

  private static <T> T requireValue(Optional<T> value, String errorMessage) {
    return value.orElseThrow(() -> createError(errorMessage));
  }

  private static SqlException createError(String message) {
    return new SqlException(SqlState.SERIALIZATION_FAILURE, message);
  }

  private static String formatArray(List<Long> xids) {
    return SqlText.formatArray(xids.stream().map(String::valueOf));
  }
}
