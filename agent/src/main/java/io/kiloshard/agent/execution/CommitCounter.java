package io.kiloshard.agent.execution;

import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.runtime.Queries;
import io.kiloshard.core.shard.ShardStatement;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Names a durable commit so that its loss can be detected. The high 32 bits are the agent epoch and
 * the low 32 bits count transaction IDs from the start of that epoch. A disk lacks the commit if it
 * does not know the epoch, or began the next epoch at a lower transaction ID.
 */
public final class CommitCounter {
  private static final int EPOCH_SHIFT = 32;
  private static final long OFFSET_MASK = (1L << EPOCH_SHIFT) - 1;
  private static final ShardStatement SELECT_XID =
      Command.createStatement("SELECT pg_catalog.pg_current_xact_id_if_assigned()");

  private final long epoch;
  private final long firstXid;
  private final long acceptedEpoch;
  private final NavigableMap<Long, Long> firstXidByEpoch;
  private final AtomicLong clientCommitCount = new AtomicLong();
  private volatile long value;

  CommitCounter(NavigableMap<Long, Long> firstXidByEpoch, long acceptedEpoch) {
    this.firstXidByEpoch = firstXidByEpoch;
    this.acceptedEpoch = acceptedEpoch;
    epoch = firstXidByEpoch.lastKey();
    firstXid = firstXidByEpoch.lastEntry().getValue();
    value = epoch << EPOCH_SHIFT;
  }

  static CommitCounter load(Connection connection, long epoch) throws SQLException {
    var firstXidByEpoch = new TreeMap<Long, Long>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery("SELECT epoch, first_xid FROM kiloshard.epochs WHERE fenced")) {
      while (rows.next()) {
        firstXidByEpoch.put(rows.getLong(1), rows.getLong(2));
      }
    }
    return new CommitCounter(
        firstXidByEpoch.headMap(epoch, true),
        Queries.queryValue(connection, Long.class, "SELECT accepted_epoch FROM kiloshard.shard"));
  }

  /** Creates the command that must run last in a transaction, for {@link #recordCommit}. */
  static Command createXidCommand() {
    return new Command(SELECT_XID);
  }

  /** Returns the counter after the transaction of {@code xidCommand} has become durable. */
  long recordCommit(Command xidCommand) {
    String xid = xidCommand.getFirstValue();
    if (xid == null) {
      return value;
    }
    countClientCommit();
    return recordCommit(Long.parseLong(xid));
  }

  /** Returns the counter after transaction {@code xid} has become durable. Needs the event loop. */
  public long recordCommit(long xid) {
    long counter = epoch << EPOCH_SHIFT | Math.min(xid - firstXid, OFFSET_MASK);
    if (counter > value) {
      value = counter;
    }
    return value;
  }

  /** Tells {@link CommitMarker} that a write of a client has become durable. */
  void countClientCommit() {
    clientCommitCount.incrementAndGet();
  }

  long getClientCommitCount() {
    return clientCommitCount.get();
  }

  public long getValue() {
    return value;
  }

  /** Whether a new epoch must begin before the low bits saturate. */
  boolean isNearlyExhausted() {
    return (value & OFFSET_MASK) > OFFSET_MASK - (OFFSET_MASK >> 4);
  }

  /** Whether this disk has the commit that {@code counter} names. */
  boolean hasCommit(long counter) {
    long counterEpoch = counter >>> EPOCH_SHIFT;
    if (counterEpoch >= epoch) {
      return counter <= value;
    }
    if (counter == 0 || counterEpoch < acceptedEpoch) {
      return true;
    }
    Long start = firstXidByEpoch.get(counterEpoch);
    return start != null
        && start + (counter & OFFSET_MASK) < firstXidByEpoch.higherEntry(counterEpoch).getValue();
  }
}
