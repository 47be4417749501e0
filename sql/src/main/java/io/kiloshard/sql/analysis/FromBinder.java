package io.kiloshard.sql.analysis;

import static io.kiloshard.core.catalog.SqlText.quoteIdentifier;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.Block.Trait;
import io.kiloshard.sql.analysis.Namespace.Relation;
import io.kiloshard.sql.syntax.CommonTable;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.FromItem.Alias;
import io.kiloshard.sql.syntax.FromItem.Join;
import io.kiloshard.sql.syntax.FromItem.TableReference;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Parser;
import io.kiloshard.sql.syntax.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the entries of FROM to sources and their columns. */
final class FromBinder {
  private static final Set<String> SCALAR_TABLE_FUNCTIONS =
      Set.of("generate_series", "generate_subscripts", "regexp_split_to_table", "string_to_table");

  private final Binder binder;

  FromBinder(Binder binder) {
    this.binder = binder;
  }

  /** Returns {@code scope} extended by the names that {@code items} provide. */
  Scope bindItems(List<FromItem> items, Scope scope) {
    Scope extended = scope;
    for (FromItem item : items) {
      extended =
          scope.withNamespace(extended.namespace().appendNamespace(bindItem(item, extended)));
    }
    return extended;
  }

  /** A name outside the catalog is a system relation or a sequence, or the shard reports it. */
  Namespace bindTable(TableReference reference, Block block) {
    List<String> names = reference.names();
    Table table = binder.catalog.resolveTable(names, binder.searchPath).orElse(null);
    // Entries repeat column values, but do not share the privileges of the indexed table.
    if (table != null && table.isInternal()) {
      throw SqlException.unsupported(
          "table " + table.name() + " belongs to a global index", "Use the indexed table.");
    }
    Source source = block.addSource(reference);
    source.table = table;
    source.view = binder.catalog.resolveView(names, binder.searchPath).orElse(null);
    if (table == null && source.view == null) {
      if (ActivityNames.RELATIONS.containsKey(names.getLast())) {
        binder.features.add(Analysis.Feature.READS_ACTIVITY);
      } else {
        ServerState.checkRelation(names.getLast());
      }
    }
    source.isHome = table == null || table.kind() == Table.Kind.UNSHARDED;
    if (reference.isSampled()) {
      block.markNondeterministic();
    }
    List<String> columnNames =
        table == null ? List.of() : table.columns().stream().map(Column::name).toList();
    return createNamespace(source, names.getLast(), columnNames, table == null);
  }

  /** The namespace of {@code scope} holds the preceding items, which only LATERAL items see. */
  private Namespace bindItem(FromItem item, Scope scope) {
    binder.countRelation();
    Binder.checkCount(scope.block().sources.size() + 1, Parser.MAX_DEPTH, "tables in one FROM");
    return switch (item) {
      case TableReference reference -> bindReference(reference, scope);
      case FromItem.DerivedTable derived -> {
        var subquery = new Block(derived.query(), scope.block());
        binder.bindBlock(
            subquery, derived.isLateral() ? scope : scope.withNamespace(Namespace.EMPTY));
        yield bindSubquery(scope.block().addSource(derived), subquery, "", List.of());
      }
      case FromItem.FunctionTable function -> bindFunction(function, scope);
      case Join join -> bindJoin(join, scope);
    };
  }

  private Namespace bindReference(TableReference reference, Scope scope) {
    for (Scope owner = scope; owner != null; owner = owner.parent()) {
      for (int index = 0; index < owner.commonTables().size(); index++) {
        CommonTable entry = owner.commonTables().get(index);
        if (reference.names().equals(List.of(entry.name()))) {
          Source source = scope.block().addSource(reference);
          return bindCommonTable(source, entry, owner.createCommonTableScope(index));
        }
      }
    }
    return bindTable(reference, scope.block());
  }

  private Namespace bindCommonTable(Source source, CommonTable entry, Scope bodyScope) {
    if (!(entry.body() instanceof Query)) {
      return bindWriteResult(source, entry);
    }

    for (Block enclosing = source.block; enclosing != null; enclosing = enclosing.parent) {

      if (enclosing.commonTable != null && enclosing.commonTable.span().equals(entry.span())) {
        return bindRecursiveReference(source, entry, enclosing);
      }
    }
    var body = new Block(entry.body(), source.block);
    body.commonTable = entry;
    binder.bindBlock(body, bodyScope);
    return bindSubquery(source, body, entry.name(), entry.columnNames());
  }

  /** No write changes a key, so RETURNING has the keys of the rows that the write selects. */
  private Namespace bindWriteResult(Source source, CommonTable entry) {
    source.isWriteResult = true;
    Block write =
        binder.writes.stream()
            .filter(
                block ->
                    block.statement.span().equals(entry.body().span())
                        && !block.hasTrait(Trait.UNKNOWN_OUTPUTS))
            .findFirst()
            .orElse(null);
    if (write == null || !(write.statement instanceof Modification)) {
      return createNamespace(source, entry.name(), entry.columnNames(), true);
    }
    Namespace namespace =
        createNamespace(
            source, entry.name(), renameColumns(write.getOutputNames(), entry.columnNames()), true);
    for (int index = 0; index < write.outputs.size(); index++) {
      SourceColumn origin = write.outputs.get(index).term().column();
      SourceColumn.Key key = origin == null ? null : origin.key;
      if (key != null && key.table() == write.sources.getFirst()) {
        // The write changes its rows whatever a reader selects from them.
        source.columns.get(index).key = new SourceColumn.Key(key.table(), key.kind(), false);
      }
    }
    return namespace;
  }

  /** The non-recursive operand, which is already bound, names the columns. */
  private static Namespace bindRecursiveReference(Source source, CommonTable entry, Block body) {
    body.traits.add(Trait.RECURSIVE);
    source.block.markCorrelated(body);
    Block first = body.nestedBlocks.isEmpty() ? body : body.nestedBlocks.getFirst().block();
    return createOutputNamespace(source, first, entry.name(), entry.columnNames());
  }

  private static Namespace bindSubquery(
      Source source, Block subquery, String defaultName, List<String> columnAliases) {
    source.subquery = subquery;
    Namespace namespace = createOutputNamespace(source, subquery, defaultName, columnAliases);
    for (int index = 0; !namespace.isOpaque() && index < subquery.outputs.size(); index++) {
      SourceColumn origin = subquery.outputs.get(index).term().column();
      SourceColumn.Key key = origin == null ? null : origin.key;
      if (key != null && subquery.subtreeSources.contains(key.table())) {
        boolean isRestrictable = key.isRestrictable() && subquery.isPartitionedBy(key.table());
        source.columns.get(index).key =
            new SourceColumn.Key(key.table(), key.kind(), isRestrictable);
      }
    }
    return namespace;
  }

  private static Namespace createOutputNamespace(
      Source source, Block query, String defaultName, List<String> columnAliases) {
    boolean isOpaque = query.hasTrait(Trait.UNKNOWN_OUTPUTS);
    List<String> names =
        isOpaque ? List.of() : query.outputs.stream().map(Block.Output::name).toList();
    return createNamespace(source, defaultName, renameColumns(names, columnAliases), isOpaque);
  }

  private Namespace bindFunction(FromItem.FunctionTable function, Scope scope) {
    binder.expressions.bindExpressions(function.calls(), scope);
    Source source = scope.block().addSource(function);
    Expression call = function.calls().getFirst();
    String functionName = ColumnNames.getImplicitName(call);
    boolean isScalar =
        function.calls().size() == 1
            && (SCALAR_TABLE_FUNCTIONS.contains(functionName)
                || (functionName.equals("unnest") && isKeyArray(call.getChildren())));
    if (!isScalar) {
      return createNamespace(source, functionName, List.of(), true);
    }
    String name = function.alias() == null ? functionName : function.alias().name();
    List<String> names = function.hasOrdinality() ? List.of(name, "ordinality") : List.of(name);
    return createNamespace(source, functionName, names, false);
  }

  /** Without a cast, the elements could be rows, which unnest expands to several columns. */
  private static boolean isKeyArray(List<Expression> arguments) {
    return arguments.size() == 1
        && arguments.getFirst() instanceof Expression.Cast cast
        && Stream.of(KeyKind.values()).anyMatch(kind -> kind.isPreservedByCast(cast.typeName()));
  }

  private Namespace bindJoin(Join join, Scope scope) {
    binder.increaseDepth();
    Namespace left = bindItem(join.left(), scope);
    Namespace right =
        bindItem(join.right(), scope.withNamespace(scope.namespace().appendNamespace(left)));
    binder.decreaseDepth();
    Namespace both = left.appendNamespace(right);
    var restricted = new ArrayList<Source>();
    restricted.addAll(join.type().preservesLeft() ? List.of() : left.sources());
    restricted.addAll(join.type().preservesRight() ? List.of() : right.sources());
    var conditions = new ConditionAnalyzer(scope.block(), restricted);
    if (join.condition() != null) {
      binder.expressions.bindExpression(join.condition(), scope.withNamespace(both));
      conditions.applyCondition(join.condition());
    }
    List<SourceColumn> columns = mergeColumns(join, left, right, conditions);
    left.sources().forEach(source -> source.isNullable |= join.type().preservesRight());
    right.sources().forEach(source -> source.isNullable |= join.type().preservesLeft());
    Alias alias = join.alias();
    if (alias == null) {
      return new Namespace(both.relations(), columns, both.isOpaque(), both.sources());
    }
    // The alias hides the joined tables, so its columns restrict none of them.
    both.sources().forEach(source -> source.isInAliasedJoin = true);
    columns.forEach(SourceColumn::markUsedImplicitly);
    List<String> names =
        both.isOpaque() ? List.of() : columns.stream().map(SourceColumn::getName).toList();
    List<SourceColumn> aliased =
        renameColumns(names, alias.columnNames()).stream()
            .map(name -> createColumn(null, alias.name(), name))
            .toList();
    return Namespace.of(new Relation(null, alias.name(), aliased, both.isOpaque()), both.sources());
  }

  /** Applies USING or NATURAL, and returns the join's columns with the merged ones first. */
  private static List<SourceColumn> mergeColumns(
      Join join, Namespace left, Namespace right, ConditionAnalyzer conditions) {
    var remaining = new ArrayList<>(left.appendNamespace(right).columns());
    List<String> names = join.usingColumns();
    if (join.isNatural() && (left.isOpaque() || right.isOpaque())) {
      remaining.forEach(SourceColumn::markUsedImplicitly);
      return List.of();
    } else if (join.isNatural()) {
      names =
          left.columns().stream()
              .map(SourceColumn::getName)
              .filter(name -> Namespace.findColumn(right.columns(), name) != null)
              .toList();
    }
    var columns = new ArrayList<SourceColumn>();
    for (String name : names) {
      SourceColumn computed = createColumn(null, "", name);
      SourceColumn leftColumn =
          Objects.requireNonNullElse(Namespace.findColumn(left.columns(), name), computed);
      SourceColumn rightColumn =
          Objects.requireNonNullElse(Namespace.findColumn(right.columns(), name), computed);
      leftColumn.markUsedImplicitly();
      rightColumn.markUsedImplicitly();
      conditions.applyEquality(leftColumn, rightColumn);
      remaining.removeAll(List.of(leftColumn, rightColumn));
      columns.add(
          switch (join.type()) {
            case INNER, LEFT -> keepsType(leftColumn, rightColumn) ? leftColumn : computed;
            case RIGHT -> keepsType(rightColumn, leftColumn) ? rightColumn : computed;
            case FULL -> computed;
          });
    }
    columns.addAll(remaining);
    return columns;
  }

  /**
   * Tests whether merging {@code column} with {@code partner} leaves it a type of the same family.
   */
  private static boolean keepsType(SourceColumn column, SourceColumn partner) {
    Column definition = findOrigin(column);
    Column partnerDefinition = findOrigin(partner);
    if (definition == null || partnerDefinition == null) {
      // A key must stay recognizable for routing, and no condition moves into an unknown column.
      return definition == null || column.key != null;
    }
    List<Integer> typeOids = List.of(definition.typeOid(), partnerDefinition.typeOid());
    return definition.typeOid() == partnerDefinition.typeOid()
        || ConstantPropagation.INTEGER_TYPES.containsAll(typeOids)
        || Set.of(TypeOids.TEXT, TypeOids.VARCHAR).containsAll(typeOids);
  }

  /** Returns the table's column whose values {@code column} passes on, or null. */
  private static @Nullable Column findOrigin(SourceColumn column) {
    Source source = column.source;
    Block subquery = source == null ? null : source.subquery;
    if (source == null || subquery == null) {
      return column.findDefinition();
    }
    int index = source.columns.indexOf(column);
    SourceColumn origin =
        subquery.hasTrait(Trait.UNKNOWN_OUTPUTS) || index >= subquery.outputs.size()
            ? null
            : subquery.outputs.get(index).term().column();
    return origin == null ? null : findOrigin(origin);
  }

  private static Namespace createNamespace(
      Source source, String defaultName, List<String> columnNames, boolean isOpaque) {
    Alias alias = source.item.alias();
    String name = alias == null ? defaultName : alias.name();
    for (String columnName :
        alias == null ? columnNames : renameColumns(columnNames, alias.columnNames())) {
      SourceColumn column = createColumn(source, name, columnName);
      int index = source.columns.size();
      KeyKind kind =
          source.table == null || index >= columnNames.size()
              ? null
              : KeyKind.findForColumn(source.table, columnNames.get(index));
      column.key = kind == null ? null : new SourceColumn.Key(source, kind, true);
      source.columns.add(column);
    }
    String schema = alias == null && source.table != null ? source.table.name().schema() : null;
    return Namespace.of(new Relation(schema, name, source.columns, isOpaque), List.of(source));
  }

  private static SourceColumn createColumn(@Nullable Source source, String qualifier, String name) {
    String prefix = qualifier.isEmpty() ? "" : quoteIdentifier(qualifier) + '.';
    return new SourceColumn(source, name, prefix + quoteIdentifier(name));
  }

  private static List<String> renameColumns(List<String> names, List<String> aliases) {
    return Stream.concat(aliases.stream(), names.stream().skip(aliases.size())).toList();
  }
}
