package io.kiloshard.replication;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One event of logical decoding. Transactions arrive whole, in commit order. */
public sealed interface ChangeEvent {
  record Begin(int transactionId) implements ChangeEvent {}

  record Commit() implements ChangeEvent {}

  enum Operation {
    INSERT,
    UPDATE,
    DELETE
  }

  /**
   * The rows have text values by column, and omit unchanged TOAST values. They are the same row for
   * an insert, a delete, and an update that keeps the replica identity.
   */
  record RowChange(
      Operation operation,
      PublishedRelation relation,
      Map<String, @Nullable String> oldRow,
      Map<String, @Nullable String> newRow)
      implements ChangeEvent {}

  record Truncate(List<PublishedRelation> relations) implements ChangeEvent {}

  /** A call of {@code pg_logical_emit_message}. */
  record Message(String prefix, byte[] content) implements ChangeEvent {}
}
