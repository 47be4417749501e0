package io.kiloshard.agent.move;

import io.kiloshard.agent.cache.ShardPublisher;
import io.kiloshard.agent.durability.CommitMarker;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.isolation.TimestampHistory;
import io.kiloshard.agent.ownership.Ownership;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.schema.ShardSchema;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.shard.MoveAttempt;
import io.kiloshard.replication.TransferSettings;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import javax.sql.DataSource;

/** Keeps a shard's {@link Ownership} durable, and its gate in step with it. Thread-safe. */
public final class OwnershipStore {
  /** How long a source keeps its held writes while page caches learn of the activation. */
  private static final long DELIVERY_TIMEOUT_MILLIS = 100;

  private final ShardRuntime runtime;
  private volatile Ownership ownership;

  OwnershipStore(ShardRuntime runtime) throws SQLException {
    this.runtime = runtime;
    ownership = runtime.withConnection(OwnershipStore::readRecord);
  }

  /** Stores the moves of {@code table} that a disk has missed. The shard must not be serving. */
  public static void adoptMoves(Connection connection, RoutingTable table) throws SQLException {
    writeRecord(connection, readRecord(connection).adoptMoves(table));
  }

  public static boolean hasIncompleteBuckets(Connection connection, RoutingTable routingTable)
      throws SQLException {
    return !readRecord(connection).findIncompleteBuckets(routingTable).isEmpty();
  }

  /**
   * Throws if {@link #adoptMoves} would serve rows of an unfinished import or deletion. They can be
   * a part of a transaction, but also the only copy, so the operator deletes them.
   */
  public static void refuseIncompleteRows(
      Connection connection, DataSource moverSource, String shardName, RoutingTable routingTable)
      throws SQLException {
    BucketSet buckets = readRecord(connection).findIncompleteBuckets(routingTable);
    if (buckets.isEmpty()) {
      return;
    }
    var deleteStatements = new ArrayList<String>();
    try (Connection mover = moverSource.getConnection()) {
      TransferSettings.applyMoverSettings(mover);
      for (Table table : BucketRows.listTables(ShardSchema.readCatalog(connection), buckets)) {
        String selection = BucketRows.formatSelection(table, buckets);
        if (!table.isInternal()
            && Queries.queryValue(
                mover, Boolean.class, "SELECT EXISTS (SELECT " + selection + ")")) {
          deleteStatements.add("DELETE " + selection + ";");
        }
      }
    }
    if (!deleteStatements.isEmpty()) {
      // The command takes 55000 for a loss that has been accepted already.
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          ("the disk of %s has an incomplete copy of the buckets %s; save and delete these rows directly in its PostgreSQL,"
                  + " referencing tables first, and run this command again, or restore a newer disk:%n%s")
              .formatted(shardName, buckets, String.join("\n", deleteStatements)));
    }
  }

  public static List<BucketOwner> readClaims(Connection connection) throws SQLException {
    return readRecord(connection).claims();
  }

  Ownership getOwnership() {
    return ownership;
  }

  /** Blocks until the shard has an import, an unconfirmed release or rows to delete. */
  synchronized void waitForForeignBuckets() throws InterruptedException {
    while (ownership.releases().isEmpty() && !ownership.hasForeignRows()) {
      wait();
    }
  }

  /** Commits a transition and publishes it. */
  Ownership applyTransition(UnaryOperator<Ownership> transition) {
    Ownership next = commitTransition(transition);
    publishToGate();
    return next;
  }

  /** Commits a transition. If the outcome is unknown, the shard stops until it has read it back. */
  synchronized Ownership commitTransition(UnaryOperator<Ownership> transition) {
    Ownership next = transition.apply(ownership);
    try {
      if (!next.equals(ownership)) {
        runtime.withConnection(connection -> writeRecord(connection, next));
        // A disk that lacks this commit is stale even if it has every write of a client.
        CommitMarker.commitMark(runtime);
        ownership = next;
        notifyAll();
      }
    } catch (SQLException | RuntimeException e) {
      runtime.restart("cannot store the bucket states: " + e.getMessage());
    }
    if (!runtime.isOpen()) {
      throw runtime.createClosedError();
    }
    return next;
  }

  private static Ownership readRecord(Connection connection) throws SQLException {
    String document =
        Queries.queryValue(connection, String.class, "SELECT document FROM kiloshard.ownership");
    return Json.decode(document.getBytes(StandardCharsets.UTF_8), Ownership.class);
  }

  private static Ownership writeRecord(Connection connection, Ownership next) throws SQLException {
    var attemptIds =
        connection.createArrayOf("uuid", next.imports().stream().map(MoveAttempt::id).toArray());
    Queries.execute(
        connection,
        """
        WITH ended AS (DELETE FROM kiloshard.imports WHERE attempt <> ALL (?)),
             begun AS (INSERT INTO kiloshard.imports
                       SELECT unnest(?) EXCEPT SELECT attempt FROM kiloshard.imports)
        UPDATE kiloshard.ownership
           SET document = convert_from(?, 'UTF8'), revision = revision + 1, has_foreign_rows = ?
        """,
        attemptIds,
        attemptIds,
        Json.encode(next),
        next.hasForeignRows());
    return next;
  }

  void publishToGate() {
    ShardPublisher publisher = runtime.getService(ShardPublisher.class);
    TimestampHistory history = runtime.getService(ShardIsolation.class).getTimestampHistory();
    runtime.awaitOnLoop(
        () -> {
          Ownership current = ownership;
          history.recordOwnership(current.getOwned());
          publisher.setOwnership(current.getOwned(), current.imports());
          runtime.getGate().setState(current.getOwned(), current.present(), current.claims());
          return publisher
              .awaitActivationDelivery()
              .thenApply(_ -> true)
              .completeOnTimeout(false, DELIVERY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        });
  }

  /** Blocks until no statement that was admitted under an earlier state can take a snapshot. */
  void waitForAdmittedStatements() {
    runtime.awaitOnLoop(() -> runtime.getGate().awaitAdmitted());
  }
}
