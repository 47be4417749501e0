package io.kiloshard.core.stream;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The agents' control methods for change logs. A shard stores its own log, and those that removed
 * shards have handed over. A log has the ID of the shard that wrote it.
 */
public final class ChangeLogCalls {
  /** Takes a {@link Start}. Returns the shard's last timestamp, or 0 while it is still starting. */
  public static final String START_METHOD = "changes.start";

  /** Takes a shard ID, and returns its last timestamp. */
  public static final String CLOCK_METHOD = "changes.read_clock";

  /** Takes a shard ID, and returns the IDs of its logs as an array. */
  public static final String LIST_METHOD = "changes.list";

  /** Takes a {@link Read}, and returns a {@link Page}. */
  public static final String READ_METHOD = "changes.read";

  /** Takes a {@link Handover}, and returns when the heir has all logs of the shard. */
  public static final String HAND_OVER_METHOD = "changes.hand_over";

  /** Takes a {@link Handover} of an unreachable shard, and is sent to the heir. */
  public static final String RECORD_LOSS_METHOD = "changes.record_loss";

  /** Takes a {@link Transfer}. */
  public static final String RECEIVE_METHOD = "changes.receive";

  private ChangeLogCalls() {}

  /** Starts the shard's log if there is none, and makes its commits follow {@code timestamp}. */
  public record Start(int shardId, long timestamp) {}

  /**
   * The key of a chunk in its log.
   *
   * @param timestamp that of the chunk's last change
   * @param number orders the chunks that end in the same transaction
   */
  public record Cursor(long timestamp, int number) implements Comparable<Cursor> {
    private static final Comparator<Cursor> ORDER =
        Comparator.comparingLong(Cursor::timestamp).thenComparingInt(Cursor::number);

    /**
     * Returns the cursor that precedes exactly the chunks with a change above {@code timestamp}.
     */
    public static Cursor after(long timestamp) {
      return new Cursor(timestamp, Integer.MAX_VALUE);
    }

    @Override
    public int compareTo(Cursor other) {
      return ORDER.compare(this, other);
    }
  }

  /** Encoded changes, in the order of their timestamps. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Chunk(Cursor cursor, byte[] data) {}

  /**
   * Asks for the chunks after {@code cursor}. It waits briefly for a watermark above {@code
   * knownWatermark}.
   *
   * @param observedTimestamp a commit of another shard, which an idle shard without a clock would
   *     otherwise never pass
   * @param maxBytes exceeded by at most one chunk
   */
  public record Read(
      int shardId,
      int logId,
      Cursor cursor,
      long knownWatermark,
      long observedTimestamp,
      int maxBytes) {}

  /**
   * The answer to a {@link Read}.
   *
   * @param watermark no later chunk has a change at or below it
   * @param memberIds includes every shard that became a member up to {@code watermark}, while this
   *     shard had a log
   * @param lossReason if not null, chunks after the cursor are missing, and the rest is empty
   */
  public record Page(
      List<Chunk> chunks, long watermark, Set<Integer> memberIds, @Nullable String lossReason) {}

  /** Names a shard that leaves the cluster, and the shard that stores its logs from now on. */
  public record Handover(int shardId, int heirShardId) {}

  /** Whatever a log had up to {@code cursor} is missing, for {@code reason}. */
  public record LogStart(Cursor cursor, String reason) {}

  /** A part of a log for its heir {@code shardId}. Only the last part has {@code start}. */
  public record Transfer(int shardId, int logId, List<Chunk> chunks, @Nullable LogStart start) {}
}
