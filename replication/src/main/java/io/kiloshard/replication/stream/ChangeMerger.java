package io.kiloshard.replication.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Merges the shards' logs into whole transactions, in the order of their timestamps. The output
 * depends only on the logs, and not on when or in which portions they arrive. The class does no
 * I/O, and holds a bounded part of a transaction.
 */
public final class ChangeMerger {
  /** The rank of a change that another part must precede: above all but that of TRUNCATE. */
  private static final int BLOCKED_RANK = 7;

  /** Receives the merged stream. */
  public interface Sink {
    void addChange(LoggedChange change);

    /** Follows the last change of the transaction at {@code timestamp}. */
    void endTransaction(long timestamp);
  }

  /** The unmerged changes of one log. */
  public final class Input {
    private final int logId;
    private final Deque<LoggedChange> queue = new ArrayDeque<>();
    private final TransactionPart part = new TransactionPart();
    private long queuedBytes;
    private long watermark = position;

    private Input(int logId) {
      this.logId = logId;
    }

    /** Adds the log's next changes. None that follows them is at or below {@code newWatermark}. */
    public void addChanges(List<LoggedChange> changes, long newWatermark) {
      for (LoggedChange change : changes) {
        if (change.timestamp() > watermark) {
          queue.add(change);
          queuedBytes += change.estimateHeapBytes();
        }
      }
      watermark = Math.max(watermark, newWatermark);
    }

    public long getWatermark() {
      return watermark;
    }

    /** The merge never waits for an input whose queue is not empty. */
    public long getQueuedBytes() {
      return queuedBytes;
    }

    /** Returns false if the part's next changes are not known yet. */
    private boolean fillPart() {
      while (part.getHeapBytes() < lookaheadBytes) {
        LoggedChange next = queue.peek();
        if (next == null || next.timestamp() != openTimestamp) {
          return next != null || watermark >= openTimestamp;
        }
        queuedBytes -= queue.removeFirst().estimateHeapBytes();
        if (next.isReferenceRow() && referenceInput == null) {
          referenceInput = this;
        }
        if (!next.isReferenceRow() || equals(referenceInput)) {
          part.addChange(next);
        }
      }
      return true;
    }
  }

  private final int lookaheadBytes;
  private final List<Input> inputs = new ArrayList<>();

  /** The inputs with a part of the open transaction, by log ID. */
  private final List<Input> participants = new ArrayList<>();

  private long position;

  /** The timestamp of the transaction that has begun, or 0. */
  private long openTimestamp;

  /** The input whose copy of the open transaction's reference rows is kept. */
  private @Nullable Input referenceInput;

  /**
   * Creates a merger of the transactions above {@code position}.
   *
   * @param lookaheadBytes how much of each part decides the order within a transaction
   */
  public ChangeMerger(long position, int lookaheadBytes) {
    this.position = position;
    this.lookaheadBytes = lookaheadBytes;
  }

  /** Returns the timestamp up to which the sink has received all transactions. */
  public long getPosition() {
    return position;
  }

  /** Must be called before the other inputs pass the first change of log {@code logId}. */
  public Input addInput(int logId) {
    var input = new Input(logId);
    inputs.add(input);
    inputs.sort(Comparator.comparingInt(next -> next.logId));
    return input;
  }

  /** Passes to {@code sink} all that the inputs determine so far. */
  public void mergeChanges(Sink sink) {
    while ((openTimestamp != 0 || beginTransaction()) && fillParts()) {
      TransactionPart next = choosePart();
      if (next == null) {
        position = openTimestamp;
        openTimestamp = 0;
        sink.endTransaction(position);
      } else if (next.isAtTruncate()) {
        sink.addChange(removeTruncates());
      } else {
        sink.addChange(next.removeChange());
      }
    }
  }

  private boolean beginTransaction() {
    long firstTimestamp = Long.MAX_VALUE;
    long limit = Long.MAX_VALUE;
    participants.clear();
    for (Input input : inputs) {
      LoggedChange head = input.queue.peek();
      if (head == null) {
        limit = Math.min(limit, input.watermark);
      } else if (head.timestamp() <= firstTimestamp) {
        if (head.timestamp() < firstTimestamp) {
          participants.clear();
        }
        firstTimestamp = head.timestamp();
        participants.add(input);
      }
    }
    if (participants.isEmpty() || firstTimestamp > limit) {
      position = limit == Long.MAX_VALUE ? position : Math.max(position, limit);
      return false;
    }
    openTimestamp = firstTimestamp;
    referenceInput = null;
    return true;
  }

  /** Stops at the first incomplete part, so that the choice of reference rows is repeatable. */
  private boolean fillParts() {
    for (Input input : participants) {
      if (!input.fillPart()) {
        return false;
      }
    }
    return true;
  }

  private @Nullable TransactionPart choosePart() {
    TransactionPart best = null;
    int bestRank = Integer.MAX_VALUE;
    for (Input input : participants) {
      TransactionPart part = input.part;
      if (!part.isEmpty() && part.rankNextChange() < bestRank) {
        int rank = isBlocked(part) ? BLOCKED_RANK : part.rankNextChange();
        if (rank < bestRank) {
          best = part;
          bestRank = rank;
        }
      }
    }
    return best;
  }

  private boolean isBlocked(TransactionPart part) {
    return part.addsKeyNext()
        && participants.stream()
            .anyMatch(other -> !other.part.equals(part) && part.mustFollow(other.part));
  }

  /** Every shard logs a TRUNCATE, and it ranks last, so all parts have reached it. */
  private LoggedChange removeTruncates() {
    LoggedChange truncate = null;
    for (Input input : participants.reversed()) {
      truncate = input.part.isAtTruncate() ? input.part.removeChange() : truncate;
    }
    return Objects.requireNonNull(truncate);
  }
}
