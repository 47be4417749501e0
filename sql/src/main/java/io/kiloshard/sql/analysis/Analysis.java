package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.syntax.CommonTable;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Statement;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A statement with its names resolved and its tables restricted to buckets.
 *
 * @param writes the blocks of the INSERT, UPDATE and DELETE statements, those in WITH included
 * @param lockingBlocks the blocks with FOR UPDATE or FOR SHARE
 * @param conversions every cast and function call
 */
public record Analysis(
    String sql,
    Catalog catalog,
    Block root,
    List<Block> writes,
    List<Block> lockingBlocks,
    List<Conversion> conversions,
    RoutineCalls routineCalls,
    Set<Feature> features) {
  /**
   * An expression that may convert text to another type, with the block that resolves its columns.
   */
  public record Conversion(Expression expression, Block block) {}

  /** Properties of the whole statement. */
  public enum Feature {

    /**
     * Calls a function that changes a sequence, takes an advisory lock or reads a transaction ID.
     */
    WRITES_HOME,
    /** Uses object identifiers, which are stable only if they always come from one shard. */
    PREFERS_HOME,
    /** Uses a value that has a different meaning on each shard, such as ctid. */
    SHARD_LOCAL_VALUE,

    /** Uses ctid or tableoid of a reference table, which differ between its copies. */
    COPY_LOCAL_VALUE,
    /** Calls pg_typeof, which can tell a table's row from a subquery's. */
    INSPECTS_TYPES,
    /** Has an unqualified name that may belong to a relation with unknown columns. */
    AMBIGUOUS_NAMES,
    /** Uses a view or a function of {@link ActivityNames}. */
    READS_ACTIVITY,
    /** Calls a function that a user has defined. */
    CALLS_ROUTINE
  }

  public static Analysis analyzeStatement(
      String sql, Statement statement, Catalog catalog, List<String> searchPath) {
    return analyzeStatement(sql, statement, new int[0], catalog, searchPath);
  }

  /**
   * Missing and zero entries of {@code declaredTypes} stand for parameters whose type is inferred.
   */
  public static Analysis analyzeStatement(
      String sql,
      Statement statement,
      int[] declaredTypes,
      Catalog catalog,
      List<String> searchPath) {
    var binder = new Binder(sql, declaredTypes, catalog, searchPath);
    var root = new Block(statement, null);
    binder.bindBlock(root, null);
    SystemColumns.checkCopies(binder.features, root);
    ConstantPropagation.propagateConstants(sql, root);
    return new Analysis(
        sql,
        catalog,
        root,
        binder.writes,
        binder.lockingBlocks,
        binder.conversions,
        binder.routineCalls,
        binder.features);
  }

  /** Tests whether the result depends on no table and on no state of the transaction. */
  public boolean readsNoState() {
    return features.isEmpty()
        && lockingBlocks.isEmpty()
        && root.subtreeSources.stream().noneMatch(source -> source.table != null || source.isHome);
  }

  /**
   * Throws 0A000 if the statement could notice that a subquery replaces {@code source}, whose rows
   * then have the type record.
   */
  public void checkRowTypeUnused(Source source) {
    if (hasFeature(Feature.INSPECTS_TYPES)
        && source.isReadAsWhole
        && source.block.hasTrait(Block.Trait.INDIVISIBLE)) {
      throw SqlException.unsupported(
          "pg_typeof is not supported together with a whole-row reference to "
              + source.getQualifier(),
          "Refer to its columns.");
    }
  }

  /** Tests whether the text in {@code span} calls a volatile function. */
  public boolean callsVolatileFunction(Span span) {
    return conversions.stream()
            .map(Conversion::expression)
            .anyMatch(call -> span.contains(call.span()) && Functions.isVolatile(call))
        || routineCalls.getCalls().stream()
            .anyMatch(
                call -> span.contains(call.expression().span()) && call.routine().isVolatile());
  }

  /** Tests whether PostgreSQL computes {@code entry} by itself, without its readers' conditions. */
  public boolean isMaterialized(CommonTable entry) {
    return switch (entry.materialization()) {
      case MATERIALIZED -> true;
      case NOT_MATERIALIZED -> false;
      case UNSPECIFIED ->
          root.subtreeSources.stream()
                  .filter(
                      source ->
                          source.subquery != null
                              && source.subquery.statement.span().equals(entry.body().span()))
                  .map(source -> source.item.span())
                  .distinct()
                  .count()
              > 1;
    };
  }

  public boolean hasFeature(Feature feature) {
    return features.contains(feature);
  }

  /** Returns the table that the outermost statement writes, or null for a query. */
  public @Nullable Table findTarget() {
    return root.findWrittenTable();
  }
}
