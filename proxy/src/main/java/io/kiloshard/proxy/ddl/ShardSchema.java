package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TimeChecks;
import io.kiloshard.core.catalog.View;
import io.kiloshard.core.json.Json;
import io.kiloshard.sql.ddl.BackfillTime;
import io.kiloshard.sql.ddl.DdlStatement;
import io.kiloshard.sql.ddl.Placement;
import io.kiloshard.sql.ddl.RoutineDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The user relations of one shard that are in a {@link SchemaScope}, and all its other objects.
 *
 * @param timeParsingCheckNames the CHECK constraints that convert text to a date or time
 * @param targetOid the table that the statement names, or 0
 * @param parentOid the table that its parent option names, or 0
 * @param isRestoringDump whether {@code check_function_bodies} is off, as pg_dump sets it
 * @param settings the values in effect of the settings that change how a statement is read
 * @param isOwner whether the current role owns the schema
 * @param usesRowTypes whether a column, type or function depends on the row type of a table
 */
record ShardSchema(
    List<Relation> relations,
    List<View> views,
    List<String> timeTypeNames,
    List<String> checkDefinitions,
    List<String> timeParsingCheckNames,
    TimeChecks timeChecks,
    List<BackfillTime.DomainDefault> domainDefaults,
    List<RoutineDefinition> routines,
    List<RoutineUse> routineUses,
    Set<String> sequenceNames,
    long targetOid,
    long parentOid,
    boolean isRestoringDump,
    Map<String, String> settings,
    boolean isOwner,
    boolean usesRowTypes) {
  /**
   * A call of function {@code name} in a stored expression.
   *
   * @param user describes the object that has the expression
   * @param defaultTableOid the table, if the expression is a column's default, or 0
   */
  record RoutineUse(String name, String user, long defaultTableOid) {}

  private static final String QUERY = loadQuery("schema.sql");

  private static final String SCOPED_QUERY =
      QUERY.replace("/* scope */", "AND c.relname = ANY ($4::pg_catalog.name[])");

  ShardSchema {
    relations = RelationList.copyOf(relations);
  }

  static CompletableFuture<ShardSchema> readSchema(
      CatalogAccess access, int shardId, DdlStatement.SchemaChange change) {
    return readSchema(access, shardId, change, SchemaScope.ALL);
  }

  static CompletableFuture<ShardSchema> readSchema(
      CatalogAccess access, int shardId, DdlStatement.SchemaChange change, SchemaScope scope) {
    Placement placement = change.placement();
    var arguments = new ArrayList<@Nullable String>();
    Collections.addAll(
        arguments,
        change.table(),
        placement == null ? null : placement.parent(),
        IndexBuilder.NAME_PREFIX);
    Set<String> names = scope.names();
    if (names != null) {
      arguments.add(SqlText.formatArray(names.stream()));
    }
    // Planning takes as long as the execution, and the second read of a change holds its locks.
    return access
        .queryWithGenericPlan(
            shardId, names == null ? QUERY : SCOPED_QUERY, arguments.toArray(String[]::new))
        .thenApply(json -> Json.decode(json.getBytes(StandardCharsets.UTF_8), ShardSchema.class));
  }

  boolean hasTargetColumn(String name) {
    return findRelation(targetOid).flatMap(relation -> relation.findAttribute(name)).isPresent();
  }

  Optional<RoutineDefinition> findRoutine(long oid) {
    return routines.stream().filter(routine -> routine.oid() == oid).findAny();
  }

  Optional<Relation> findRelation(long oid) {
    return RelationList.copyOf(relations).findRelation(oid);
  }

  Optional<Relation> findRelation(@Nullable TableName name) {
    return RelationList.copyOf(relations).findRelation(name);
  }

  /** Returns the partitions at all levels below the top-level table {@code rootOid}. */
  List<Relation> listPartitions(long rootOid) {
    return RelationList.copyOf(relations).listPartitions(rootOid);
  }

  static String loadQuery(String fileName) {
    try (var input =
        Objects.requireNonNull(ShardSchema.class.getResourceAsStream("/ddl/" + fileName))) {
      // With its indentation and comments, the text is too long for an agent to prepare it.
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .replaceAll("(?m)^ *(--.*\\n)?", "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
