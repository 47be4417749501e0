package io.kiloshard.agent.durability;

import io.kiloshard.agent.backend.Command;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.shard.PreparedName;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Names a durable commit so that its loss can be detected. Each commit is preceded by a mark, which
 * advances a sequence that nothing else uses. The counter is the agent epoch times 2^32 plus the
 * number of marks in that epoch, which may carry into the high bits: the next epoch starts above
 * them. A disk lacks the commit if it does not know the epoch, or began the next epoch at a lower
 * mark. See journal/stale-disk-detection.md.
 */
public final class CommitCounter {
  /** The sequence values that one mark uses. */
  public static final int MARK_STRIDE = 33;

  private static final int EPOCH_SHIFT = 32;

  private final long epoch;
  private final long startMark;
  private final long acceptedEpoch;
  private final NavigableMap<Long, Long> startMarkByEpoch;
  private final RecentCommits recentCommits = new RecentCommits();
  private volatile long value;
  private volatile long markNanos = Environment.getNanos();
  private long version;

  private CommitCounter(NavigableMap<Long, Long> startMarkByEpoch, long acceptedEpoch) {
    this.startMarkByEpoch = startMarkByEpoch;
    this.acceptedEpoch = acceptedEpoch;
    epoch = startMarkByEpoch.lastKey();
    startMark = startMarkByEpoch.lastEntry().getValue();
    value = epoch << EPOCH_SHIFT;
  }

  public static CommitCounter load(Connection connection, long epoch) throws SQLException {
    var startMarkByEpoch = new TreeMap<Long, Long>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT epoch, start_mark FROM kiloshard.epochs WHERE start_mark IS NOT NULL")) {
      while (rows.next()) {
        startMarkByEpoch.put(rows.getLong(1), rows.getLong(2));
      }
    }
    return new CommitCounter(
        startMarkByEpoch.headMap(epoch, true),
        Queries.queryValue(connection, Long.class, "SELECT accepted_epoch FROM kiloshard.shard"));
  }

  /** Returns the counter after the transaction of {@code markCommand} has durably committed. */
  public long recordCommit(Command markCommand) {
    for (byte[][] row : markCommand.getRows().decodeRows()) {
      recordMark(parseLong(row[0]));
      recentCommits.addCommit(parseLong(row[1]));
    }
    return value;
  }

  /** Returns the counter after the transaction of {@code markCommand} has been prepared. */
  public long recordPrepare(Command markCommand) {
    markCommand.getRows().decodeRows().forEach(row -> recordMark(parseLong(row[0])));
    return value;
  }

  /** Returns the counter after {@code markCommand} and COMMIT PREPARED of {@code names}. */
  public long recordPreparedCommits(Command markCommand, List<PreparedName> names) {
    names.forEach(recentCommits::addPreparedCommit);
    return recordPrepare(markCommand);
  }

  /** Advances the counter once {@code mark} is durable. Needs the event loop. */
  long recordMark(long mark) {
    long counter = (epoch << EPOCH_SHIFT) + Math.ceilDiv(mark - startMark, MARK_STRIDE);
    if (counter > value) {
      value = counter;
      markNanos = Environment.getNanos();
    }
    version++;
    return value;
  }

  /**
   * Returns a number that rises with each mark, also with one below the counter. Needs the event
   * loop.
   */
  long getVersion() {
    return version;
  }

  /** Returns when the counter last advanced. A later {@link #getValue} includes that mark. */
  long getMarkNanos() {
    return markNanos;
  }

  RecentCommits getRecentCommits() {
    return recentCommits;
  }

  public long countCommits() {
    return recentCommits.countCommits();
  }

  public long getValue() {
    return value;
  }

  /** Returns the epoch of {@code counter} plus its carry, which is below the next epoch. */
  public static long extractEpoch(long counter) {
    return counter >>> EPOCH_SHIFT;
  }

  /** Whether the shard is new, or the loss of all earlier epochs' commits has been accepted. */
  boolean isFirstEpoch() {
    return startMarkByEpoch.tailMap(acceptedEpoch, true).size() == 1;
  }

  /** Whether this disk has the mark that {@code counter} names. */
  public boolean hasCommit(long counter) {
    long counterEpoch = extractEpoch(counter);
    if (counterEpoch >= epoch) {
      return counter <= value;
    }
    if (counter == 0 || counterEpoch < acceptedEpoch) {
      return true;
    }
    // The counter of an unknown epoch has a higher offset than the preceding known epoch reached.
    Map.Entry<Long, Long> known = startMarkByEpoch.floorEntry(counterEpoch);
    if (known == null) {
      return false;
    }
    long endMark = startMarkByEpoch.higherEntry(counterEpoch).getValue();
    return counter - (known.getKey() << EPOCH_SHIFT) <= (endMark - known.getValue()) / MARK_STRIDE;
  }

  /** Whether this disk has the commit records that follow the last marks of {@code earlier}. */
  boolean hasLastCommits(CommitCounter earlier, Connection connection) throws SQLException {
    return earlier.epoch < acceptedEpoch || earlier.recentCommits.areCommitted(connection);
  }

  /** Whether this disk has the commits that {@code recorded} names. */
  boolean hasRecordedCommits(RecordedCommits recorded, Connection connection) throws SQLException {
    return extractEpoch(recorded.counter()) < acceptedEpoch
        || (hasCommit(recorded.counter())
            && RecentCommits.areCommitted(connection, recorded.xids(), new String[0]));
  }

  private static long parseLong(byte[] text) {
    return Long.parseLong(new String(text, StandardCharsets.US_ASCII));
  }
}
