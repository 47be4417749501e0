package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.SchemaHistory;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.sql.ddl.DdlStatement.SchemaChange;
import io.kiloshard.sql.ddl.ObjectKind;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which cached pages, plans and bucket moves one schema change invalidates. See
 * journal/ddl-under-load.md.
 */
final class ChangeImpact {
  /** These affect a cached page only by changing its table's definition. */
  private static final Pattern INDEPENDENT_COMMAND =
      Pattern.compile(
          "((comment|grant) |create (?!extension )|(alter|drop) (view|sequence|statistics|function|trigger) )[^;]*");

  /** These change no schema, type or function. */
  private static final Pattern TABLE_COMMAND =
      Pattern.compile(
          "(?!.*drop .* cascade)((create|alter|drop) (table|(unique )?index)|truncate|comment) [^;]*");

  private static final String ALTER_TABLE = "alter table (if exists )?+(only )?+\\S+ (\\. \\S+ )?";

  /** Each action begins with ADD. */
  private static final Pattern ADDITION =
      Pattern.compile(ALTER_TABLE + "(?!.*, (?!add ))add [^;]*");

  /** These neither write, rewrite nor rename rows. */
  private static final Pattern ROW_PRESERVING_COMMAND =
      Pattern.compile(
          "(comment|grant|(create|alter|drop) index|create view|create table(?!.* (as|partition of) )) [^;]*|"
              + ALTER_TABLE
              + "alter (column )?\\S+ (set|drop) default[^,;]*");

  private final Catalog before;
  private final Catalog after;
  private final boolean changesRelation;
  private final Set<String> identifiers;

  /** The tokens outside parentheses and brackets, with "?" for each literal and quoted name. */
  private final String outline;

  ChangeImpact(SchemaChange change, Catalog before, Catalog after) {
    this.before = before;
    this.after = after;
    changesRelation =
        change.objectKind() == ObjectKind.TABLE || change.objectKind() == ObjectKind.INDEX;
    List<Token> tokens = Lexer.tokenize(change.sql());
    identifiers =
        tokens.stream().filter(Token::isIdentifier).map(Token::value).collect(Collectors.toSet());
    outline = formatOutline(tokens);
  }

  /** Returns null if the change may affect any table's rows, output or privileges. */
  @Nullable WriteScope findPageScope() {
    if (!changesRelation
        && !matchesCommand(INDEPENDENT_COMMAND)
        && (!outline.startsWith("truncate ")
            || identifiers.contains("cascade")
            || before.tables().stream().anyMatch(table -> table.hasTrait(Table.Trait.TRIGGERS)))) {
      return null;
    }
    return new WriteScope(
        listAffectedTables().filter(name -> !hasOnlyNewColumns(name)).toList(),
        List.of(),
        true,
        null);
  }

  /** {@code hasDeletedRows} tells whether the change has deleted {@link ForeignRows}. */
  SchemaHistory createHistory(boolean hasDeletedRows) {
    SchemaHistory history =
        matchesCommand(TABLE_COMMAND)
                && before.views().equals(after.views())
                && before.routines().equals(after.routines())
                && before.timeChecks().equals(after.timeChecks())
            ? before.history().addVersion(after.version(), findAffectedNames())
            : SchemaHistory.startAt(after.version());
    return !hasDeletedRows && preservesLayout()
        ? history.withLayoutVersion(before.getLayoutVersion())
        : history;
  }

  private Stream<TableName> listAffectedTables() {
    boolean affectsNamedTables = changesRelation || !matchesCommand(INDEPENDENT_COMMAND);
    boolean mayChangeOtherTables =
        !outline.startsWith("create ")
            || identifiers.contains("replace")
            || identifiers.contains("partition");
    return listTables()
        .filter(
            table ->
                affectsNamedTables && identifiers.contains(table.name().name())
                    || !before.findTable(table.name()).equals(after.findTable(table.name()))
                    || mayChangeOtherTables && dependsOnOtherTables(table))
        .map(Table::name)
        .distinct();
  }

  /** A user-defined type can contain the row type of the altered table. */
  private static boolean dependsOnOtherTables(Table table) {
    return table.hasTrait(Table.Trait.PARTITIONED)
        || table.hasTrait(Table.Trait.PARTITION)
        || table.columns().stream().anyMatch(column -> TypeOids.isUserDefined(column.typeOid()));
  }

  /** A listing names its columns, so it is unaffected by new ones. */
  private boolean hasOnlyNewColumns(TableName name) {
    Table old = before.findTable(name).orElse(null);
    return matchesCommand(ADDITION)
        && old != null
        && after
            .findTable(name)
            .filter(next -> !next.equals(old) && old.isExtendedBy(next))
            .isPresent();
  }

  /** The plan of a write also depends on the tables that its foreign keys reach. */
  private Set<String> findAffectedNames() {
    Set<TableName> tables = listAffectedTables().collect(Collectors.toCollection(HashSet::new));
    for (int previousCount = 0; tables.size() > previousCount; ) {
      previousCount = tables.size();
      listTables()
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
            Stream.ofNullable(table.foreignKeys()).flatMap(List::stream).map(ForeignKey::target))
        .flatMap(names -> names)
        .toList();
  }

  private boolean preservesLayout() {
    return matchesCommand(ROW_PRESERVING_COMMAND)
        && before.tables().stream()
            .allMatch(
                old ->
                    after
                        .findTable(old.name())
                        .map(Table::extractLayout)
                        .equals(Optional.of(old.extractLayout())));
  }

  private Stream<Table> listTables() {
    return Stream.concat(before.tables().stream(), after.tables().stream());
  }

  private boolean matchesCommand(Pattern command) {
    return command.matcher(outline).matches();
  }

  private static String formatOutline(List<Token> tokens) {
    var outline = new StringJoiner(" ");
    int depth = 0;
    for (Token token : tokens) {
      depth += token.is("(") || token.is("[") ? 1 : 0;
      if (depth == 0) {
        outline.add(token.is(token.value()) ? token.value() : "?");
      }
      depth -= token.is(")") || token.is("]") ? 1 : 0;
    }
    return outline.toString().replaceFirst("( ;)*$", " ");
  }
}
