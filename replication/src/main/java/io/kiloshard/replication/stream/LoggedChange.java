package io.kiloshard.replication.stream;

import java.util.List;

/**
 * One row's change, or one TRUNCATE.
 *
 * @param commitMicros the wall clock of the shard's commit, in PostgreSQL's epoch
 * @param operation the type of the {@code pgoutput} message
 * @param relations one, except in a TRUNCATE
 * @param removedKeyHash of the global primary key that the change frees, or 0
 * @param addedKeyHash of the global primary key that the change takes, or 0
 * @param data the message's tuples, or the options of a TRUNCATE
 */
@SuppressWarnings("ArrayRecordComponent")
public record LoggedChange(
    long timestamp,
    long commitMicros,
    char operation,
    List<LoggedRelation> relations,
    int bucket,
    int removedKeyHash,
    int addedKeyHash,
    byte[] data) {
  public static final char INSERT = 'I';
  public static final char UPDATE = 'U';
  public static final char DELETE = 'D';
  public static final char TRUNCATE = 'T';

  private static final int OBJECT_BYTES = 80;

  /** Tests for a row of a reference table, which every shard logs. */
  boolean isReferenceRow() {
    return operation != TRUNCATE && relations.getFirst().isReference();
  }

  int estimateHeapBytes() {
    return OBJECT_BYTES + data.length;
  }
}
