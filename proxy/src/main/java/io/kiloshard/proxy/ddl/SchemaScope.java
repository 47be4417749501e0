package io.kiloshard.proxy.ddl;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.CatalogDelta;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.Table.Trait;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.sql.ddl.ChangeKind;
import io.kiloshard.sql.ddl.DdlStatement.SchemaChange;
import io.kiloshard.sql.ddl.Placement;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables that a schema change reads from a shard. All others keep their definitions in the
 * catalog. See journal/large-catalogs.md.
 *
 * @param names without their schemas, or null for all tables
 */
record SchemaScope(@Nullable Set<String> names) {
  static final SchemaScope ALL = new SchemaScope(null);

  /**
   * These change only the tables that they name, their partitions, and their foreign keys' tables.
   */
  private static final Set<ChangeKind> LOCAL_KINDS =
      Set.of(
          ChangeKind.CREATE_TABLE,
          ChangeKind.EXTEND_TABLE,
          ChangeKind.CHANGE_DEFAULT,
          ChangeKind.VALIDATE_CONSTRAINT,
          ChangeKind.ALTER_TABLE,
          ChangeKind.DROP_TABLE,
          ChangeKind.CREATE_INDEX,
          ChangeKind.CREATE_UNIQUE_INDEX,
          ChangeKind.ALTER_INDEX,
          ChangeKind.TRUNCATE,
          ChangeKind.COMMENT,
          ChangeKind.GRANT,
          ChangeKind.CREATE_VIEW,
          ChangeKind.EMPTY_SCHEMA,
          ChangeKind.CREATE_OBJECT);

  /**
   * An index stands for its table. An empty name stands for a relation that any table's definition
   * can name: a sequence and, if $2 is true, one that is used as a {@code regclass} constant or as
   * a row type.
   */
  private static final String RESOLVE_NAMES_SQL =
      """
      SELECT DISTINCT CASE WHEN c.relkind = 'S' OR $2::pg_catalog.bool AND EXISTS (
               SELECT FROM (VALUES (c.tableoid, c.oid), (r.tableoid, r.oid), (r.tableoid, r.typarray)) used(class_oid, oid)
                 JOIN pg_catalog.pg_depend ON (refclassid, refobjid, refobjsubid) = (class_oid, used.oid, 0)
                WHERE deptype = 'n' AND classid <> 'pg_catalog.pg_rewrite'::pg_catalog.regclass)
             THEN '' ELSE coalesce(t.relname, c.relname) END
        FROM pg_catalog.pg_class c LEFT JOIN pg_catalog.pg_type r ON r.oid = c.reltype
        LEFT JOIN pg_catalog.pg_index ON indexrelid = c.oid LEFT JOIN pg_catalog.pg_class t ON t.oid = indrelid
       WHERE c.relname = ANY ($1::pg_catalog.name[])""";

  static CompletableFuture<SchemaScope> findScope(
      CatalogAccess access, Catalog catalog, SchemaChange change) {
    String statement = change.extractStatement();
    if (catalog.tables().size() < CatalogDelta.MIN_TABLE_COUNT
        || !LOCAL_KINDS.contains(change.kind())
        || hasTokens(statement, "set", "schema")) {
      return CompletableFuture.completedFuture(ALL);
    }
    Placement placement = change.placement();
    Set<String> identifiers =
        Stream.of(statement, change.table(), placement == null ? null : placement.parent())
            .filter(Objects::nonNull)
            .flatMap(sql -> Lexer.tokenize(sql).stream())
            .filter(Token::isIdentifier)
            .map(Token::value)
            .collect(toCollection(HashSet::new));
    return access
        .visitValues(
            access.executeBookkeeping(
                catalog.shardIds().getFirst(),
                RESOLVE_NAMES_SQL,
                SqlText.formatArray(identifiers.stream()),
                Boolean.toString(hasTokens(statement, "rename"))),
            name -> {
              identifiers.add(new String(name, StandardCharsets.UTF_8));
              return CompletableFuture.allOf();
            })
        .thenApply(
            _ ->
                identifiers.contains("")
                    ? ALL
                    : createScope(catalog, identifiers, changesOnePartition(statement)));
  }

  /**
   * Returns the scope of a statement that uses {@code usedNames}.
   *
   * @param changesOnePartition whether it leaves the other partitions of a named table as they are
   */
  static SchemaScope createScope(
      Catalog catalog, Set<String> usedNames, boolean changesOnePartition) {
    if (catalog.tables().size() < CatalogDelta.MIN_TABLE_COUNT
        || catalog.tables().stream().anyMatch(SchemaScope::hasOldFormat)) {
      return ALL;
    }
    List<Table> named =
        catalog.tables().stream().filter(table -> usedNames.contains(table.name().name())).toList();
    // Only a read of all tables can find that the partitions have become uniform.
    if (named.stream().map(catalog::getPartitionRoot).anyMatch(Table::hasUnknownPartitionEffects)) {
      return ALL;
    }
    List<Table> partitioned =
        named.stream().filter(table -> table.hasTrait(Trait.PARTITIONED)).toList();
    Set<TableName> changedRoots =
        changesOnePartition
                && partitioned.size() == 1
                && !partitioned.getFirst().hasTrait(Trait.PARTITION)
            ? Set.of()
            : partitioned.stream()
                .map(table -> catalog.getPartitionRoot(table).name())
                .collect(toSet());
    List<Table> changed =
        Stream.concat(
                named.stream().flatMap(table -> Stream.of(table, catalog.getPartitionRoot(table))),
                catalog.tables().stream()
                    .filter(
                        table ->
                            !changedRoots.isEmpty()
                                && changedRoots.contains(catalog.getPartitionRoot(table).name())))
            .toList();
    Set<TableName> changedNames = changed.stream().map(Table::name).collect(toSet());
    var names = new HashSet<>(usedNames);
    changedNames.forEach(name -> names.add(name.name()));
    changed.forEach(table -> table.foreignKeys().forEach(key -> names.add(key.target().name())));
    catalog.tables().stream()
        .filter(table -> refersToAny(table, changedNames) || usesRoutines(catalog, table))
        .forEach(table -> names.add(table.name().name()));
    // A name also selects the tables of other schemas, and each partition needs its top-level
    // table.
    for (int previousCount = 0; names.size() > previousCount; ) {
      previousCount = names.size();
      for (Table table : catalog.tables()) {
        if (names.contains(table.name().name())) {
          names.add(catalog.getPartitionRoot(table).name().name());
        }
      }
    }
    return new SchemaScope(names);
  }

  /** Tests whether the statement can change a row type that a table outside the scope contains. */
  boolean missesRowTypeUsers(SchemaChange change, ShardSchema before) {
    String statement = change.extractStatement();
    return names != null
        && before.usesRowTypes()
        && hasTokens(statement, "alter", "table")
        && !changesOnePartition(statement);
  }

  private static boolean changesOnePartition(String statement) {
    // A foreign key to the partitioned table adds triggers to all of its partitions.
    return hasTokens(statement, "partition", "of") && !hasTokens(statement, "references")
        || hasTokens(statement, "attach", "partition")
        || hasTokens(statement, "detach", "partition");
  }

  private static boolean hasTokens(String sql, String... sequence) {
    var cursor = new TokenCursor(sql);
    while (!cursor.isAtEnd() && !cursor.isAt(sequence)) {
      cursor.next();
    }
    return !cursor.isAtEnd();
  }

  private static boolean refersToAny(Table table, Set<TableName> names) {
    return table.parent() != null && names.contains(table.parent())
        || !table.foreignKeys().isEmpty()
            && table.foreignKeys().stream().anyMatch(key -> names.contains(key.target()));
  }

  /** Any new table can change the analysis of a function. */
  private static boolean usesRoutines(Catalog catalog, Table table) {
    return table.hasTrait(Trait.TRIGGERS)
        || !catalog.routines().isEmpty()
            && !table.isDistributed()
            && table.columns().stream()
                .anyMatch(column -> Objects.toString(column.defaultExpression(), "").contains("("));
  }

  private static boolean hasOldFormat(Table table) {
    return table.writeRules() == null && WriteRulesBuilder.needsRules(table)
        || !table.globalIndexes().isEmpty()
            && table.globalIndexes().stream().anyMatch(index -> !index.hasOutbox());
  }
}
