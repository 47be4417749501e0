package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Routine;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.sql.analysis.Analysis.Feature;
import io.kiloshard.sql.analysis.Block.Trait;
import io.kiloshard.sql.analysis.Namespace.Relation;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.ColumnReference;
import io.kiloshard.sql.syntax.Expression.FunctionCall;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.SelectItem;
import io.kiloshard.sql.syntax.Span;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the columns, stars, calls and subqueries of expressions. */
final class ExpressionBinder {

  private final Binder binder;

  ExpressionBinder(Binder binder) {
    this.binder = binder;
  }

  void bindExpressions(List<Expression> expressions, Scope scope) {
    binder.increaseDepth();
    for (Expression expression : expressions) {
      bindExpression(expression, scope);
    }
    binder.decreaseDepth();
  }

  void bindExpression(@Nullable Expression expression, Scope scope) {
    if (expression == null) {
      return;
    }
    switch (expression) {
      case ColumnReference reference -> bindColumn(reference, scope);
      case Expression.Star star -> bindWholeRow(star.qualifier(), scope);
      case Expression.Subquery subquery ->
          binder.bindNested(subquery.span(), subquery.query(), scope);
      case FunctionCall call -> {
        binder.conversions.add(new Analysis.Conversion(call, scope.block()));
        bindCall(call, scope);
        return;
      }

      case Expression.FieldSelection selection -> {
        bindExpressions(selection.getChildren(), scope);
        // PostgreSQL reads (row).field as a column.
        removeRowReference(selection.operand(), scope);
        bindFieldOrCall(
            Objects.toString(selection.field(), ""),
            selection,
            scope.block(),
            maySelectFromScalar(selection, scope));
        return;
      }
      case Expression.Cast cast -> {
        binder.conversions.add(new Analysis.Conversion(cast, scope.block()));
        ObjectIdentifiers.checkCast(cast, scope.block());
        if (cast.typeName().startsWith("reg")) {
          binder.features.add(Feature.PREFERS_HOME);
        }
      }
      default -> {}
    }
    bindExpressions(expression.getChildren(), scope);
    if (expression instanceof Expression.Operation operation) {
      if (operation.operator() == Expression.Operator.EXISTS) {
        scope.block().nestedBlocks.getLast().block().traits.add(Trait.TESTED_FOR_EXISTENCE);
      } else if (operation.operator() == Expression.Operator.IN_QUERY) {
        scope.block().nestedBlocks.getLast().block().traits.add(Trait.IGNORES_DUPLICATES);
      }
    }
  }

  /** Binds {@code item} and adds its outputs to the scope's block. */
  void bindSelectItem(SelectItem item, Scope scope) {
    Block block = scope.block();
    Expression expression = item.expression();
    if (expression instanceof Expression.Star star) {
      expandStar(star.qualifier(), scope);
      return;
    }
    bindExpression(expression, scope);
    block.outputs.add(
        new Block.Output(ColumnNames.getOutputName(item), block.createTerm(expression)));
    if (expression instanceof Expression.FieldSelection selection && selection.field() == null) {
      block.traits.add(Trait.UNKNOWN_OUTPUTS);
    }
  }

  private static void expandStar(List<String> qualifier, Scope scope) {
    List<SourceColumn> columns = scope.namespace().columns();
    boolean isOpaque = scope.namespace().isOpaque();
    Namespace namespace = (qualifier.isEmpty() ? scope : findOwner(qualifier, scope)).namespace();
    namespace.markReadAsWhole(qualifier);
    if (!qualifier.isEmpty()) {
      Relation relation = namespace.findRelation(qualifier);
      columns = relation == null ? List.of() : relation.columns();
      isOpaque = relation == null || relation.isOpaque();
    }
    Block block = scope.block();
    for (SourceColumn column : columns) {
      column.markUsedImplicitly();
      block.outputs.add(new Block.Output(column.name, new Term(null, column)));
    }
    if (isOpaque) {
      block.traits.add(Trait.UNKNOWN_OUTPUTS);
      block.outputs.add(new Block.Output("", new Term(null, null)));
    }
  }

  private void bindCall(FunctionCall call, Scope scope) {
    // Its arguments locate the row, but its result is the same on any shard.
    if (call.names().equals(List.of("kiloshard", Functions.IS_INSERTED_ROW))) {
      return;
    }
    if (Functions.accessesOldKeys(call)) {
      bindExpressions(call.getChildren(), scope);
      return;
    }
    if (call.names().size() <= 2 && ActivityNames.FUNCTIONS.containsKey(call.getName())) {
      binder.features.add(Feature.READS_ACTIVITY);
    } else {
      Functions.checkAllowed(call.getName());
    }
    Block block = scope.block();
    int referenceCount = block.references.size();
    int outerReferenceCount = block.outerReferenceCount;
    bindExpressions(call.getChildren(), scope);
    for (Expression argument : call.getChildren()) {
      if (argument instanceof Expression.Star star && !star.qualifier().isEmpty()) {
        addRowReference(star.span(), star.qualifier(), scope);
      }
    }
    Routine routine = binder.catalog.findRoutine(call.getName()).orElse(null);
    bindRoutine(routine, call, block);
    if (call.window() != null) {
      block.windows.add(call.window());
      block.markNondeterministic();
    } else if (Functions.isAggregate(call) || routine != null && routine.isAggregate()) {
      block.aggregates.add(call);
      block.traits.add(Trait.AGGREGATED);
      if (block.references.size() == referenceCount
          && block.outerReferenceCount > outerReferenceCount) {
        // An aggregate over only outer columns belongs to one of the enclosing blocks.
        for (Block outer = block.parent; outer != null; outer = outer.parent) {
          outer.traits.addAll(List.of(Trait.AGGREGATED, Trait.INDIVISIBLE));
        }
      }
    } else if (Functions.isVolatile(call)) {
      block.markNondeterministic();
    }
    if (call.getName().equals("pg_typeof")) {
      binder.features.add(Feature.INSPECTS_TYPES);
    }
    if (Functions.isShardLocal(call)) {
      binder.features.add(Feature.SHARD_LOCAL_VALUE);
    }

    if (Functions.writesHome(call)) {
      block.traits.add(Trait.WRITES_HOME);
      binder.features.add(Feature.WRITES_HOME);
    } else if (Functions.readsHome(call)) {
      binder.features.add(Feature.PREFERS_HOME);
    }
  }

  /**
   * Unless the value has such a field, PostgreSQL reads {@code value.name} as {@code name(value)}.
   */
  private void bindFieldOrCall(
      String name, Expression expression, Block block, boolean mayBeScalar) {
    Functions.checkAllowed(name);
    Routine routine =
        binder
            .catalog
            .findRoutine(name)
            .filter(candidate -> mayBeScalar || candidate.acceptsRow())
            .orElse(null);
    bindRoutine(routine, expression, block);
    if (Functions.isAggregateName(name) || routine != null && routine.isAggregate()) {
      block.traits.addAll(List.of(Trait.AGGREGATED, Trait.INDIVISIBLE));
    } else if (Functions.isHomeWriterName(name)) {
      binder.features.add(Feature.WRITES_HOME);
    }
  }

  /** The name of a table's column is taken for a field, unless the operand has a built-in type. */
  private boolean maySelectFromScalar(Expression.FieldSelection selection, Scope scope) {
    SourceColumn column = scope.block().findColumn(selection.operand());
    Column definition = column == null ? null : column.findDefinition();
    return definition != null && !TypeOids.isUserDefined(definition.typeOid())
        || selection.operand() instanceof Expression.Literal
        || binder.catalog.tables().stream()
            .noneMatch(
                table -> table.findColumn(Objects.toString(selection.field(), "")).isPresent());
  }

  private void bindRoutine(@Nullable Routine routine, Expression expression, Block block) {
    if (routine != null) {
      binder.features.add(Feature.CALLS_ROUTINE);
      binder.routineCalls.addCall(routine, expression, block);
    }
  }

  private void bindColumn(ColumnReference reference, Scope scope) {
    if (SystemColumns.LOCATION_COLUMNS.contains(reference.names().getLast())) {
      if (binder.rowJoinOperands.contains(reference.span())) {
        return;
      }
      binder.features.add(Feature.SHARD_LOCAL_VALUE);
    }
    if (reference.names().size() == 1) {
      bindUnqualified(reference, scope);
    } else {
      bindQualified(reference, scope);
    }
  }

  private void bindQualified(ColumnReference reference, Scope scope) {
    List<String> qualifier = reference.names().subList(0, reference.names().size() - 1);
    Scope owner = findOwner(qualifier, scope);
    Relation relation = owner.namespace().findRelation(qualifier);
    SourceColumn column =
        relation == null
            ? null
            : Namespace.findColumn(relation.columns(), reference.names().getLast());
    if (column == null
        && relation != null
        && !relation.isOpaque()
        && !SystemColumns.VERSION_COLUMNS.contains(reference.names().getLast())) {
      bindWholeRow(qualifier, scope);
    }
    if (column == null) {
      SystemColumns.bindColumn(
          reference, owner.namespace().findSources(qualifier), binder.features);
      // The alias of a function in FROM can stand for a scalar.
      bindFieldOrCall(
          reference.names().getLast(),
          reference,
          owner.block(),
          relation != null
              && !relation.isOpaque()
              && relation.columns().stream()
                  .anyMatch(
                      known ->
                          known.source != null
                              && known.source.item instanceof FromItem.FunctionTable));
    }
    addReference(reference, column, owner.block());
  }

  private void bindUnqualified(ColumnReference reference, Scope scope) {
    Scope firstOpaque = null;
    boolean hasSystemColumns = false;
    for (Scope owner = scope; owner != null; owner = owner.parent()) {
      Namespace namespace = owner.namespace();
      SourceColumn column = Namespace.findColumn(namespace.columns(), reference.names().getLast());
      if (column == null && !hasSystemColumns) {
        SystemColumns.bindColumn(reference, namespace.sources(), binder.features);
      }
      hasSystemColumns |=
          namespace.sources().stream().anyMatch(source -> source.table != null || source.isHome);
      if (firstOpaque != null && (column != null || namespace.isOpaque())) {
        binder.features.add(Feature.AMBIGUOUS_NAMES);
      } else if (column != null) {
        scope.block().markCorrelated(owner.block());
        addReference(reference, column, owner.block());
        return;
      } else if (namespace.isOpaque()) {
        firstOpaque = owner;
      }
    }
    bindWholeRow(reference.names(), scope);
    if (firstOpaque != null) {
      scope.block().markCorrelated(firstOpaque.block());
      addReference(reference, null, firstOpaque.block());
      findNamedSources(reference.names(), scope)
          .forEach(source -> source.possibleRowReferences.add(reference.span()));
    } else if (SystemColumns.VERSION_COLUMNS.contains(reference.names().getLast())) {
      addReference(reference, null, scope.block());
    } else {
      scope.block().traits.add(Trait.INDIVISIBLE);
      addRowReference(reference.span(), reference.names(), scope);
    }
  }

  private static void addRowReference(Span span, List<String> qualifier, Scope scope) {
    findNamedSources(qualifier, scope).forEach(source -> source.rowReferences.add(span));
  }

  private static Stream<Source> findNamedSources(List<String> qualifier, Scope scope) {
    return findOwner(qualifier, scope).namespace().sources().stream()
        .filter(source -> qualifier.equals(List.of(source.item.getVisibleName())));
  }

  private static void removeRowReference(Expression expression, Scope scope) {
    for (Scope owner = scope; owner != null; owner = owner.parent()) {
      for (Source source : owner.namespace().sources()) {
        source.rowReferences.remove(expression.span());
        source.possibleRowReferences.remove(expression.span());
      }
    }
  }

  private static void bindWholeRow(List<String> qualifier, Scope scope) {
    Scope owner = findOwner(qualifier, scope);
    Relation relation = owner.namespace().findRelation(qualifier);
    if (relation != null) {
      relation.columns().forEach(SourceColumn::markUsedImplicitly);
      owner.namespace().markReadAsWhole(qualifier);
      owner.block().traits.add(Trait.INDIVISIBLE);
    }
  }

  private void addReference(ColumnReference reference, @Nullable SourceColumn known, Block owner) {
    SourceColumn column =
        known != null
            ? known
            : new SourceColumn(
                null, reference.names().getLast(), reference.span().getText(binder.sql));
    column.isReferenced = true;
    owner.references.put(reference.span(), column);
  }

  /** Returns the innermost scope that has the relation, or else {@code scope}. */
  private static Scope findOwner(List<String> qualifier, Scope scope) {
    for (Scope owner = scope; owner != null; owner = owner.parent()) {
      if (owner.namespace().findRelation(qualifier) != null) {
        scope.block().markCorrelated(owner.block());
        return owner;
      }
    }
    return scope;
  }
}
