package io.kiloshard.core.shard;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One batch of a statement's result, from a shard or for a client. The holder of a result with a
 * continuation must either fetch or close it, once.
 *
 * @param commandTag such as {@code UPDATE 3}; meaningful on the last batch only. For a query, the
 *     proxy's session counts the rows that it sends instead of using the count in the tag
 * @param continuation null on the last batch
 */
public record Result(RowBatch rows, String commandTag, @Nullable Continuation continuation) {

  /** The rest of a result. Nothing is read ahead, which is what bounds memory. */
  public interface Continuation {
    /** Fetches the next batch, which may be empty. A failure releases the continuation. */
    CompletableFuture<Result> fetchNext();

    /**
     * The same, but a portal of {@link ShardCall#withFetchSize} stops after {@code maxRowCount}
     * rows.
     */
    default CompletableFuture<Result> fetchNext(long maxRowCount) {
      return fetchNext();
    }

    /** Discards the remaining rows. The future ends when an autocommit write has committed. */
    CompletableFuture<Void> close();
  }

  public static Result ofCommand(String commandTag) {
    return new Result(RowBatch.EMPTY, commandTag, null);
  }

  public static Result ofRows(RowBatch rows) {
    return new Result(rows, "SELECT " + rows.rowCount(), null);
  }

  /** Returns the number at the end of the command tag. */
  public long getAffectedRowCount() {
    return Long.parseLong(commandTag, commandTag.lastIndexOf(' ') + 1, commandTag.length(), 10);
  }
}
