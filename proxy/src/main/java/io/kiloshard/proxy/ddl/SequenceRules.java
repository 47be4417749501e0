package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import org.jspecify.annotations.Nullable;

/**
 * Decides which generated columns of a sharded or child table get global IDs, and which read their
 * sequence in the home bucket.
 */
final class SequenceRules {
  /** The start, increment, bounds and CYCLE of a bigint sequence without options. */
  private static final String DEFAULT_OPTIONS = "1 1 1 " + Long.MAX_VALUE + " f";

  private SequenceRules() {}

  /**
   * A column keeps its source of values for as long as it keeps its sequence.
   *
   * @param previous the attribute before the statement, with its column from the catalog
   * @param hasRestart whether the statement has the keyword RESTART
   */
  static Column defineColumn(
      Relation.Attribute attribute, Relation.@Nullable Attribute previous, boolean hasRestart) {
    Column column = attribute.column();
    Relation.Sequence sequence = attribute.sequence();
    if (sequence == null) {
      return column;
    }
    Relation.Sequence oldSequence = previous == null ? null : previous.sequence();
    if (previous == null || oldSequence == null || oldSequence.oid() != sequence.oid()) {
      return column.isIdentity()
              && column.typeOid() == TypeOids.INT8
              && sequence.options().equals(DEFAULT_OPTIONS)
          ? column
          : useSequence(column, sequence);
    }
    if (!previous.column().isIdentity()) {
      return useSequence(column, sequence);
    }
    if (column.typeOid() != TypeOids.INT8
        || !sequence.options().equals(oldSequence.options())
        || hasRestart && sequence.fileNode() != oldSequence.fileNode()) {
      throw SqlException.unsupported(
          "column \"%s\" gets global IDs, so its type and its sequence %s cannot be changed or restarted"
              .formatted(column.name(), sequence.name()),
          "For numbers from a sequence, declare the column as integer or with a sequence option such as START WITH.");
    }
    return useGlobalIds(column);
  }

  /** A partition's generated column has the same source of values as {@code rootColumn}. */
  static Column definePartitionColumn(Relation.Attribute attribute, Column rootColumn) {
    Relation.Sequence sequence = attribute.sequence();
    if (sequence == null) {
      return attribute.column();
    }
    return rootColumn.isIdentity()
        ? useGlobalIds(attribute.column())
        : useSequence(attribute.column(), sequence);
  }

  private static Column useGlobalIds(Column column) {
    return column.isIdentity()
        ? column
        : column.withGeneration(Column.Generation.IDENTITY_BY_DEFAULT, column.defaultExpression());
  }

  private static Column useSequence(Column column, Relation.Sequence sequence) {
    return column.defaultExpression() == null
        ? column.withGeneration(
            column.isAlwaysIdentity()
                ? Column.Generation.SEQUENCE_ALWAYS
                : Column.Generation.SEQUENCE_BY_DEFAULT,
            "pg_catalog.nextval("
                + SqlText.quoteLiteral(sequence.name())
                + "::pg_catalog.regclass)")
        : column.withGeneration(Column.Generation.NONE, column.defaultExpression());
  }
}
