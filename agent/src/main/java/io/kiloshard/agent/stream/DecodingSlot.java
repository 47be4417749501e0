package io.kiloshard.agent.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.agent.ownership.Ownership;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.stream.Lsn;
import io.kiloshard.replication.TransferSettings;
import io.kiloshard.replication.stream.ChangeSequencer.Context;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyDual;
import org.postgresql.core.BaseConnection;
import org.postgresql.util.PSQLException;

/**
 * A decoding session of the PostgreSQL slot that feeds a shard's change log. It does not use the
 * driver's replication stream, which confirms the position of a keepalive by itself.
 */
final class DecodingSlot implements AutoCloseable {
  /** Each log has a slot of its own name, so that a former primary's slot is never used for it. */
  static final String NAME_PREFIX = Replication.CHANGE_SLOT_PREFIX;

  private static final int DATA_HEADER_BYTES = 1 + 3 * Long.BYTES;

  /**
   * The shard at the consistent point of a new slot.
   *
   * @param isNewShard whether it has never been a member, and so has had no change
   */
  record Origin(long lsn, Context context, boolean isNewShard) {}

  /** No later session could decode the slot either. */
  static final class BrokenSlotException extends SQLException {
    private static final long serialVersionUID = 1;

    BrokenSlotException(SQLException cause) {
      super("its PostgreSQL slot cannot be decoded: " + cause.getMessage(), cause);
    }
  }

  private final Connection connection;
  private final CopyDual stream;

  /** Starts decoding the transactions that commit at or after {@code lsn}. */
  DecodingSlot(ShardRuntime runtime, String name, long lsn) throws SQLException {
    connection = runtime.openReplicationConnection();
    try (Statement statement = connection.createStatement()) {
      TransferSettings.applySuperuserSettings(connection);
      statement.execute("SET wal_sender_timeout = 0");
      stream =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyDual(
                  "START_REPLICATION SLOT %s LOGICAL %s (proto_version '1', publication_names 'kiloshard_moves', messages 'true')"
                      .formatted(name, Lsn.format(lsn)));
      confirmPosition(0);
    } catch (SQLException e) {
      connection.close();
      throw classifyFailure(e);
    }
  }

  /** Waits for the shard's open write transactions. */
  static Origin createSlot(ShardRuntime runtime, String name) throws SQLException {
    try (Connection replication = runtime.openReplicationConnection();
        Connection reader = runtime.openConnection();
        Statement command = replication.createStatement();
        Statement query = reader.createStatement()) {
      TransferSettings.applySuperuserSettings(replication);
      ResultSet slot =
          command.executeQuery(
              "CREATE_REPLICATION_SLOT " + name + " LOGICAL pgoutput (SNAPSHOT 'export')");
      slot.next();
      query.execute(
          "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT "
              + SqlText.quoteLiteral(slot.getString("snapshot_name")));
      ResultSet state =
          query.executeQuery(
              """
              SELECT kiloshard.describe_publications(), o.document,
                     version = 1 AND NOT c.document::jsonb -> 'shard_ids' @> '%d'
                FROM kiloshard.ownership o, kiloshard.catalog c
              """
                  .formatted(runtime.getShardId()));
      state.next();
      return new Origin(
          Lsn.parse(slot.getString("consistent_point")),
          new Context(state.getString(1), parseOwnedBuckets(state.getString(2)), Set.of()),
          state.getBoolean(3));
    }
  }

  /** Tests whether the server lacks the slot's WAL or catalog rows, or has other WAL there. */
  static boolean indicatesBrokenSlot(SQLException error) {
    return String.valueOf(error.getSQLState()).matches("58P01|XX...")
        || error instanceof PSQLException driverError
            && driverError.getServerErrorMessage() != null
            && SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.equals(error.getSQLState());
  }

  private static SQLException classifyFailure(SQLException error) {
    return indicatesBrokenSlot(error) ? new BrokenSlotException(error) : error;
  }

  static BucketSet parseOwnedBuckets(String ownershipDocument) {
    return Json.decode(ownershipDocument.getBytes(UTF_8), Ownership.class).getOwned();
  }

  /** Tests whether slot {@code name} can still decode the commits from {@code lsn} on. */
  static boolean canResume(Connection connection, String name, long lsn) throws SQLException {
    return Queries.queryValue(
        connection,
        Boolean.class,
        """
        SELECT EXISTS (SELECT FROM pg_replication_slots s
                        WHERE slot_name = ? AND wal_status <> 'lost' AND confirmed_flush_lsn <= ?::pg_lsn
                          AND to_jsonb(s) ->> 'conflicting' IS DISTINCT FROM 'true')
        """,
        name,
        Lsn.format(lsn));
  }

  /** Drops the slots of all logs but the one named {@code keptName}. */
  static void dropSlots(Connection connection, String keptName) throws SQLException {
    Queries.execute(
        connection,
        """
        SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots WHERE starts_with(slot_name, ?) AND slot_name <> ?;
        SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE starts_with(slot_name, ?) AND slot_name <> ?
        """,
        NAME_PREFIX,
        keptName,
        NAME_PREFIX,
        keptName);
  }

  /** Blocks until the next {@code pgoutput} message. */
  ByteBuf readMessage() throws SQLException {
    while (true) {
      byte[] data;
      try {
        data = stream.readFromCopy();
      } catch (SQLException e) {
        throw classifyFailure(e);
      }
      if (data == null) {
        throw new SQLException("PostgreSQL has ended the decoding session");
      }
      if (data[0] == 'w') {
        return Unpooled.wrappedBuffer(data).skipBytes(DATA_HEADER_BYTES);
      }
    }
  }

  /** Lets PostgreSQL remove the WAL of the commits before {@code lsn}. */
  void confirmPosition(long lsn) throws SQLException {
    ByteBuffer status = ByteBuffer.allocate(2 + 4 * Long.BYTES);
    // While the written position is behind, PostgreSQL sends a keepalive after each WAL flush.
    status.put((byte) 'r').putLong(Long.MAX_VALUE).putLong(lsn).putLong(lsn);
    stream.writeToCopy(status.array(), 0, status.capacity());
    stream.flushCopy();
  }

  @Override
  public void close() {
    ((BaseConnection) connection).getQueryExecutor().abort();
  }
}
