package io.kiloshard.proxy.ddl;

import static io.kiloshard.sql.ddl.ChangeKind.ALTER_INDEX;
import static io.kiloshard.sql.ddl.ChangeKind.ALTER_OBJECT;
import static io.kiloshard.sql.ddl.ChangeKind.ALTER_SEQUENCE;
import static io.kiloshard.sql.ddl.ChangeKind.ALTER_TABLE;
import static io.kiloshard.sql.ddl.ChangeKind.CHANGE_DEFAULT;
import static io.kiloshard.sql.ddl.ChangeKind.COMMENT;
import static io.kiloshard.sql.ddl.ChangeKind.CREATE_INDEX;
import static io.kiloshard.sql.ddl.ChangeKind.CREATE_OBJECT;
import static io.kiloshard.sql.ddl.ChangeKind.CREATE_TABLE;
import static io.kiloshard.sql.ddl.ChangeKind.CREATE_UNIQUE_INDEX;
import static io.kiloshard.sql.ddl.ChangeKind.CREATE_VIEW;
import static io.kiloshard.sql.ddl.ChangeKind.DROP_TABLE;
import static io.kiloshard.sql.ddl.ChangeKind.EMPTY_SCHEMA;
import static io.kiloshard.sql.ddl.ChangeKind.EXTEND_TABLE;
import static io.kiloshard.sql.ddl.ChangeKind.GRANT;
import static io.kiloshard.sql.ddl.ChangeKind.TRUNCATE;
import static io.kiloshard.sql.ddl.ChangeKind.TRUNCATE_CASCADE;
import static io.kiloshard.sql.ddl.ChangeKind.VALIDATE_CONSTRAINT;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.SchemaHistory;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.sql.ddl.ChangeKind;
import io.kiloshard.sql.ddl.DdlStatement.SchemaChange;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which cached pages and plans one schema change invalidates. See
 * journal/ddl-under-load.md.
 */
final class ChangeImpact {
  /** These affect a cached page only by changing its table's definition. */
  private static final Set<ChangeKind> INDEPENDENT_KINDS =
      Set.of(
          COMMENT, EMPTY_SCHEMA, GRANT, CREATE_VIEW, CREATE_OBJECT, ALTER_SEQUENCE, ALTER_OBJECT);

  /** These change no schema, type or function. */
  private static final Set<ChangeKind> TABLE_KINDS =
      Set.of(
          CREATE_TABLE,
          EXTEND_TABLE,
          CHANGE_DEFAULT,
          VALIDATE_CONSTRAINT,
          ALTER_TABLE,
          DROP_TABLE,
          CREATE_INDEX,
          CREATE_UNIQUE_INDEX,
          ALTER_INDEX,
          TRUNCATE,
          TRUNCATE_CASCADE,
          COMMENT);

  /** These change neither a row type nor the rows of a partition. */
  private static final Set<ChangeKind> CREATING_KINDS =
      Set.of(CREATE_TABLE, CREATE_INDEX, CREATE_UNIQUE_INDEX, CREATE_VIEW, CREATE_OBJECT);

  private final Catalog before;
  private final Catalog after;
  private final ChangeKind kind;
  private final Set<String> identifiers;
  private final List<TableName> affectedTables;

  ChangeImpact(SchemaChange change, Catalog before, Catalog after) {
    this.before = before;
    this.after = after;
    kind = change.kind();
    identifiers =
        Lexer.tokenize(change.extractStatement()).stream()
            .filter(Token::isIdentifier)
            .map(Token::value)
            .collect(Collectors.toSet());
    affectedTables = listAffectedTables();
  }

  /** Returns null if the change may affect any table's rows, output or privileges. */
  @Nullable WriteScope findPageScope() {
    if (!kind.definesRelation()
        && !INDEPENDENT_KINDS.contains(kind)
        && (kind != TRUNCATE
            || before.tables().stream().anyMatch(table -> table.hasTrait(Table.Trait.TRIGGERS)))) {
      return null;
    }
    return new WriteScope(
        affectedTables.stream().filter(name -> !hasOnlyNewColumns(name)).toList(),
        List.of(),
        true,
        null);
  }

  /** Returns a history that restarts all moves. {@link MoveImpact} refines that. */
  SchemaHistory createHistory() {
    return TABLE_KINDS.contains(kind)
            && before.views().equals(after.views())
            && before.routines().equals(after.routines())
            && before.timeChecks().equals(after.timeChecks())
        ? before.history().addVersion(after.version(), findAffectedNames())
        : SchemaHistory.startAt(after.version());
  }

  private List<TableName> listAffectedTables() {
    boolean affectsNamedTables = !INDEPENDENT_KINDS.contains(kind);
    boolean mayChangeOtherTables = !CREATING_KINDS.contains(kind);
    return listTables()
        .filter(
            table ->
                affectsNamedTables && identifiers.contains(table.name().name())
                    || !before.findTable(table.name()).equals(after.findTable(table.name()))
                    || mayChangeOtherTables && dependsOnOtherTables(table))
        // The statements and pages on a partition also declare its top-level table.
        .flatMap(table -> table.listDeclaredNames().stream())
        .distinct()
        .toList();
  }

  /** A user-defined type can contain the row type of the altered table. */
  private static boolean dependsOnOtherTables(Table table) {
    return table.findPartitionRoot() == null
        || table.columns().stream().anyMatch(column -> TypeOids.isUserDefined(column.typeOid()));
  }

  /** A listing names its columns, so it is unaffected by new ones. */
  private boolean hasOnlyNewColumns(TableName name) {
    Table old = before.findTable(name).orElse(null);
    return kind == EXTEND_TABLE
        && old != null
        && after
            .findTable(name)
            .filter(next -> !next.equals(old) && old.isExtendedBy(next))
            .isPresent();
  }

  /** A plan that neither names such a column nor uses all columns stays valid. */
  private boolean hasOnlyNewNullColumns(TableName name) {
    return hasOnlyNewColumns(name)
        && before
            .findTable(name)
            .orElseThrow()
            .isCompatibleWith(after.findTable(name).orElseThrow(), /* selectsAllColumns= */ false);
  }

  /** The plan of a write also depends on the tables that its foreign keys reach. */
  private Set<String> findAffectedNames() {
    Set<TableName> tables =
        affectedTables.stream()
            .filter(name -> !hasOnlyNewNullColumns(name))
            .collect(Collectors.toCollection(HashSet::new));
    for (int previousCount = 0; tables.size() > previousCount; ) {
      previousCount = tables.size();
      listTables()
          .filter(table -> table.parent() != null || !table.foreignKeys().isEmpty())
          .map(ChangeImpact::listLinkedTables)
          .filter(linked -> !Collections.disjoint(tables, linked))
          .forEach(tables::addAll);
    }
    return Stream.of(
            tables.stream().map(TableName::name),
            before.timeTypeNames().stream().filter(name -> !after.timeTypeNames().contains(name)),
            after.timeTypeNames().stream().filter(name -> !before.timeTypeNames().contains(name)))
        .flatMap(names -> names)
        .collect(Collectors.toSet());
  }

  /** Returns {@code table}, its parent and the targets of its foreign keys. */
  private static List<TableName> listLinkedTables(Table table) {
    return Stream.of(
            Stream.of(table.name()),
            Stream.ofNullable(table.parent()),
            table.foreignKeys().stream().map(ForeignKey::target))
        .flatMap(names -> names)
        .toList();
  }

  private Stream<Table> listTables() {
    return Stream.concat(before.tables().stream(), after.tables().stream());
  }
}
