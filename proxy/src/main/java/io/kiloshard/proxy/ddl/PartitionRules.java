package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.TableName;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides whether a write to a partitioned table has only the effects that this table declares. */
final class PartitionRules {
  private PartitionRules() {}

  /** See {@code Table.Trait.UNIFORM_PARTITIONS}. */
  static boolean hasUniformPartitions(Relation root, ShardSchema schema) {
    if (!root.isPartitioned() || root.rootOid() != 0) {
      return false;
    }
    List<Relation> partitions = schema.listPartitions(root.oid());
    Set<TableName> names = partitions.stream().map(Relation::name).collect(Collectors.toSet());
    Set<String> timeCheckedNames = Set.copyOf(schema.timeChecks().tableNames());
    return partitions.stream().allMatch(partition -> hasOnlyInheritedEffects(partition, root))
        && (timeCheckedNames.contains(root.name().name())
            || names.stream().map(TableName::name).noneMatch(timeCheckedNames::contains))
        && schema.relations().stream()
            .allMatch(
                other ->
                    other.foreignKeys().stream()
                        .filter(key -> names.contains(key.target()))
                        .allMatch(key -> hasEqualKey(other, key, root.name())));
  }

  private static boolean hasOnlyInheritedEffects(Relation partition, Relation root) {
    return (root.hasCascades() || !partition.hasCascades())
        && (root.hasDeferrableConstraints() || !partition.hasDeferrableConstraints())
        && partition.triggers().stream()
            .allMatch(
                trigger ->
                    root.triggers().stream().anyMatch(other -> other.name().equals(trigger.name())))
        && partition.foreignKeys().stream().allMatch(key -> hasEqualKey(root, key, key.target()));
  }

  /** PostgreSQL repeats a foreign key for each partition of either table, under other names. */
  private static boolean hasEqualKey(Relation relation, ForeignKey key, TableName target) {
    return relation.foreignKeys().stream()
        .anyMatch(
            other ->
                other.target().equals(target)
                    && other.columns().equals(key.columns())
                    && other.targetColumns().equals(key.targetColumns())
                    && other.hasAction() == key.hasAction());
  }
}
