package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.Index;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A user relation as one shard's system catalogs describe it. OIDs and column numbers survive a
 * rename, so they connect the descriptions from before and after a statement.
 *
 * @param fileNode changes with TRUNCATE or a table rewrite
 * @param unsupportedFeature why the relation cannot be distributed or moved, if so
 * @param rootOid the top-level table of a partition, or 0
 * @param replicaIdentity as in {@code pg_class.relreplident}
 * @param assignedNumbers the columns that SET NULL or SET DEFAULT of a foreign key assigns
 * @param constrainedNumbers the columns in a unique, exclusion or foreign key or a generated column
 */
record Relation(
    long oid,
    long fileNode,
    TableName name,
    @Nullable String unsupportedFeature,
    boolean isPartitioned,
    long rootOid,
    String replicaIdentity,
    boolean hasImmediatePrimaryKey,
    boolean hasDeferrableConstraints,
    boolean hasCascades,
    List<ExclusionKey> exclusionKeys,
    List<Attribute> attributes,
    List<Index> indexes,
    List<UniqueKey> uniqueKeys,
    List<ForeignKey> foreignKeys,
    List<Trigger> triggers,
    List<Check> checks,
    List<Integer> assignedNumbers,
    List<Integer> constrainedNumbers) {
  /** A CHECK constraint, with the {@code numbers} of the columns that it reads. */
  record Check(String name, String expression, List<Integer> numbers) {}

  /**
   * A user's trigger that is not disabled.
   *
   * @param type as in {@code pg_trigger.tgtype}
   * @param definition its CREATE TRIGGER statement
   */
  record Trigger(
      String name,
      long functionOid,
      String functionName,
      String firstArgument,
      boolean isRowLevel,
      int type,
      String definition,
      boolean precedesInsert,
      boolean precedesUpdate,
      boolean hasGuard,
      boolean firesOnReplica) {}

  /**
   * One column.
   *
   * @param usesSequence whether the default calls {@code nextval}
   * @param sequence that of an identity column, or of a default that is only a {@code nextval} call
   * @param holdsOid whether the type is or contains {@code oid}, {@code regclass} or a relative
   */
  record Attribute(
      int number,
      Column column,
      boolean usesSequence,
      @Nullable Sequence sequence,
      boolean deterministic,
      boolean virtual,
      boolean holdsOid) {
    Attribute withColumn(Column newColumn) {
      return new Attribute(
          number, newColumn, usesSequence, sequence, deterministic, virtual, holdsOid);
    }
  }

  /** {@code fileNode} changes with each RESTART. {@code name} is SQL. */
  record Sequence(long oid, String name, long fileNode, String options) {}

  /** {@code columns} are those that the constraint compares by equality. */
  record ExclusionKey(String name, List<String> columns) {}

  /**
   * A unique index.
   *
   * @param fileNode changes when the index is built again, as by TRUNCATE or a table rewrite
   * @param expressions the comma-separated SQL of the parts that are not columns
   */
  record UniqueKey(
      long oid,
      String name,
      long fileNode,
      boolean isPrimary,
      boolean isImmediate,
      boolean nullsDistinct,
      @Nullable String expressions,
      @Nullable String predicate,
      List<KeyPart> parts) {
    boolean hasSameDefinition(UniqueKey other) {
      return nullsDistinct == other.nullsDistinct
          && Objects.equals(expressions, other.expressions)
          && Objects.equals(predicate, other.predicate)
          && parts.equals(other.parts);
    }

    /** Returns the columns whose values are identical in any two rows with equal keys. */
    List<String> listExactColumns() {
      return parts.stream()
          .filter(KeyPart::deterministic)
          .map(KeyPart::column)
          .filter(Objects::nonNull)
          .toList();
    }
  }

  record KeyPart(
      @Nullable String column,
      String typeName,
      TableName operandType,
      boolean deterministic,
      List<String> enumLabels) {}

  Optional<Attribute> findAttribute(@Nullable String columnName) {
    return attributes.stream()
        .filter(attribute -> attribute.column().name().equals(columnName))
        .findAny();
  }

  Optional<Attribute> findAttribute(int number) {
    return attributes.stream().filter(attribute -> attribute.number() == number).findAny();
  }

  /** Tests for a column that {@code previous} lacks, and whose values come from a sequence. */
  boolean hasNewSequenceColumn(Relation previous) {
    return attributes.stream()
        .filter(attribute -> attribute.usesSequence() || attribute.sequence() != null)
        .anyMatch(attribute -> previous.findAttribute(attribute.number()).isEmpty());
  }

  /**
   * Tests whether moves identify a row by all its columns. They replicate no computed column, and a
   * global primary key does not give the bucket.
   */
  boolean needsFullIdentity(Table table) {
    return !hasImmediatePrimaryKey
        || uniqueKeys.stream()
            .anyMatch(
                key ->
                    key.isPrimary()
                        && table.globalUniqueKeys().stream()
                            .anyMatch(global -> global.name().equals(key.name())))
        || indexes.stream()
            .filter(Index::primary)
            .flatMap(key -> key.getColumnNames().stream())
            .anyMatch(this::isComputed);
  }

  boolean isComputed(String columnName) {
    return findAttribute(columnName).orElseThrow().column().generation()
        == Column.Generation.COMPUTED;
  }

  /** With {@code mayBeFull}, a client has chosen a full identity for its change stream. */
  boolean hasRequiredIdentity(Table table, boolean mayBeFull) {
    return isPartitioned
        || replicaIdentity.equals(needsFullIdentity(table) ? "f" : "d")
        || mayBeFull && replicaIdentity.equals("f");
  }
}
