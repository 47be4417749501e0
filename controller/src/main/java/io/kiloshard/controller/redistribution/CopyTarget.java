package io.kiloshard.controller.redistribution;

import static io.kiloshard.controller.redistribution.ShardConnections.executeScript;
import static java.util.stream.Collectors.joining;

import io.kiloshard.controller.redistribution.CopyLayout.Projection;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.placement.PlacementCutover;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.ShardInfo;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** The copies on one shard. Each statement commits by itself. */
final class CopyTarget {
  /** The claim of a deleted row, for the key with the index {@code keyIndex}. */
  record Claim(int keyIndex, int bucket, String digest, String shardKey) {}

  private record Writer(Connection connection, Lock lock) {}

  final ShardInfo shard;
  final Connection connection;
  private final CopyLayout layout;
  private final Writer rowWriter;
  private final Writer claimWriter;
  private final String storageVersion;

  /** Creates the empty copies. */
  CopyTarget(ShardInfo shard, ShardConnections connections, CopyLayout layout) throws SQLException {
    this.shard = shard;
    connection = connections.openMoverConnection(shard);
    rowWriter = new Writer(connection, new ReentrantLock());
    claimWriter =
        layout.plan().claimKeys().isEmpty()
            ? rowWriter
            : new Writer(connections.openMoverConnection(shard), new ReentrantLock());
    this.layout = layout;
    String table = layout.plan().source().name().toSql();
    storageVersion = queryStorageVersion();
    for (TableName copy :
        List.of(layout.getRowCopy(), PlacementCutover.getEmptyCopy(layout.attemptId()))) {
      Queries.execute(
          connection, "SELECT kiloshard.create_copy(?::regclass, ?::name)", table, copy.name());
    }
    for (int index = 0; index < layout.plan().claimKeys().size(); index++) {
      executeScript(
          connection,
          """
          CREATE TABLE kiloshard_claims.%1$s (digest uuid, shard_key text, token int8) WITH (autovacuum_enabled = false);
          CREATE INDEX %1$s_1 ON kiloshard_claims.%1$s (digest);
          ALTER TABLE kiloshard_claims.%1$s REPLICA IDENTITY FULL;
          SELECT kiloshard.adopt_copy('kiloshard_claims.%1$s')"""
              .formatted(PlacementCutover.getClaimCopy(layout.attemptId(), index).name()));
    }
    Queries.execute(
        connection,
        "SELECT set_config('search_path', coalesce(kiloshard.get_index_search_path(?::regclass), current_setting('search_path')), false)",
        table);
  }

  private String queryStorageVersion() throws SQLException {
    return Queries.queryValue(
        connection,
        String.class,
        "SELECT kiloshard.describe_storage(?::regclass)",
        layout.plan().source().name().toSql());
  }

  /** Fails if a schema change or a rewrite has made the copies useless. */
  void checkStorageVersion() throws SQLException {
    if (!queryStorageVersion().equals(storageVersion)) {
      throw new SQLException("table %s has changed".formatted(layout.plan().source().name()));
    }
  }

  /** Stores rows in the text format of COPY, and returns the time that took. Thread-safe. */
  long writeRows(Projection projection, List<ByteBuffer> rows)
      throws SQLException, InterruptedException {
    Writer writer = projection.copy().equals(layout.getRowCopy()) ? rowWriter : claimWriter;
    writer.lock.lockInterruptibly();
    try {
      long startNanos = System.nanoTime();
      CopyIn copy =
          writer
              .connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn(
                  "COPY %s (%s) FROM STDIN"
                      .formatted(projection.copy().toSql(), projection.columns()));
      for (ByteBuffer row : rows) {
        copy.writeToCopy(row.array(), row.arrayOffset() + row.position(), row.remaining());
      }
      copy.endCopy();
      return System.nanoTime() - startNanos;
    } finally {
      writer.lock.unlock();
    }
  }

  /** Returns the claims of the deleted rows. */
  List<Claim> deleteRows(String condition) throws SQLException {
    String deleteSql =
        "DELETE FROM %s t WHERE %s".formatted(layout.getRowCopy().toSql(), condition);
    var claims = new ArrayList<Claim>();
    int keyCount = layout.plan().claimKeys().size();
    if (keyCount == 0) {
      executeScript(connection, deleteSql);
      return claims;
    }
    String returned =
        layout.plan().claimKeys().stream()
            .map(
                key ->
                    String.join(
                        ", ",
                        CopyLayout.formatClaimBucket(key.digest()),
                        key.digest(),
                        key.shardKey()))
            .collect(joining(", "));
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSet row = statement.executeQuery(deleteSql + " RETURNING " + returned);
      while (row.next()) {
        for (int index = 0; index < keyCount; index++) {
          String digest = row.getString(3 * index + 2);
          if (digest != null) {
            claims.add(
                new Claim(index, row.getInt(3 * index + 1), digest, row.getString(3 * index + 3)));
          }
        }
      }
    }
    return claims;
  }

  /**
   * Returns how many of {@code claims} it has found. Two rows can have one claim until their shards
   * have been read again, so a claim is deleted as often as it is listed.
   */
  long deleteClaims(List<Claim> claims) throws SQLException {
    long deletedCount = 0;
    for (int index : claims.stream().map(Claim::keyIndex).distinct().toList()) {
      List<Claim> ofKey = claims.stream().filter(claim -> claim.keyIndex == index).toList();
      deletedCount +=
          Queries.queryValue(
              connection,
              Long.class,
              """
      WITH deleted AS (DELETE FROM %1$s WHERE ctid = ANY (ARRAY(
        SELECT found.ctid
          FROM (SELECT digest, shard_key, count(*) FROM unnest(?::text[]::uuid[], ?::text[]) c(digest, shard_key) GROUP BY 1, 2) c,
               LATERAL (SELECT ctid FROM %1$s WHERE digest = c.digest AND shard_key = c.shard_key LIMIT c.count) found))
        RETURNING 1)
      SELECT count(*) FROM deleted"""
                  .formatted(PlacementCutover.getClaimCopy(layout.attemptId(), index).toSql()),
              ofKey.stream().map(Claim::digest).toArray(String[]::new),
              ofKey.stream().map(Claim::shardKey).toArray(String[]::new));
    }
    return deletedCount;
  }

  /** See {@code kiloshard.check_copy}. A server that has replaced this one lacks the mark. */
  void markComplete(UUID lockId) throws SQLException {
    executeScript(
        connection,
        "COMMENT ON TABLE %s IS %s"
            .formatted(layout.getRowCopy().toSql(), SqlText.quoteLiteral(lockId + storageVersion)));
  }
}
