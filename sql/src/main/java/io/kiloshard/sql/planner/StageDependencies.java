package io.kiloshard.sql.planner;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.RoutineCalls;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.syntax.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the parts of a statement that could tell that its WITH entries run one after another. In
 * PostgreSQL all parts read one snapshot, and foreign key actions and AFTER triggers follow them
 * all.
 */
final class StageDependencies {
  /**
   * A change to the tables in {@code reach} that the text from {@code visibleOffset} on can see.
   */
  private record Change(WriteReach reach, int visibleOffset) {}

  private final Analysis analysis;
  private final Catalog catalog;
  private final List<Change> changes = new ArrayList<>();
  private final List<Change> endPhases = new ArrayList<>();

  /** The targets of all writes in {@code analysis} must be user tables. */
  StageDependencies(Analysis analysis) {
    this.analysis = analysis;
    catalog = analysis.catalog();
    List<Block> deferred = ForeignKeyOrder.findDeferredDeletes(analysis);
    for (Block write : analysis.writes()) {
      int offset =
          deferred.contains(write)
              ? ForeignKeyOrder.findDeleteOffset(analysis, write)
              : write.getStatement().span().end();
      endPhases.add(new Change(WriteReach.findEndPhase(catalog, write), offset));
      changes.addAll(
          List.of(
              new Change(WriteReach.findRowPhase(catalog, write), offset), endPhases.getLast()));
    }
    for (RoutineCalls.Call call : analysis.routineCalls().getCalls()) {
      analysis.root().getStatement().with().stream()
          .filter(entry -> entry.span().contains(call.expression().span()))
          .forEach(
              entry ->
                  changes.add(
                      new Change(
                          WriteReach.findCall(catalog, call.routine()), entry.span().end())));
    }
  }

  /** Returns the uses of tables that an earlier stage can change. */
  List<Source> listDependentSources() {
    return analysis.root().getSubtreeSources().stream()
        .filter(
            source -> {
              Table table = source.getTable();
              return table != null
                  && !source.isPlainInsertTarget()
                  && listEarlier(changes, source.getItem().span())
                      .anyMatch(reach -> reach.mayChange(table));
            })
        .toList();
  }

  /**
   * Tests whether a function, a trigger or a foreign key action depends on the order of the stages.
   */
  boolean hasIndirectDependency() {
    return !listDependentCalls().isEmpty()
        || analysis.writes().stream()
            .anyMatch(
                write ->
                    listEarlier(endPhases, write.getSources().getFirst().getItem().span())
                        .anyMatch(WriteReach.findRowPhase(catalog, write)::conflictsWith));
  }

  /** Returns the calls of functions that can see an earlier stage, or be seen by its triggers. */
  List<RoutineCalls.Call> listDependentCalls() {
    return analysis.routineCalls().getCalls().stream()
        .filter(
            call -> {
              WriteReach callee = WriteReach.findCall(catalog, call.routine());
              Span span = call.expression().span();
              return listEarlier(changes, span).anyMatch(reach -> reach.isVisibleTo(callee))
                  || listEarlier(endPhases, span).anyMatch(callee::isVisibleTo);
            })
        .toList();
  }

  private static Stream<WriteReach> listEarlier(List<Change> candidates, Span span) {
    return candidates.stream()
        .filter(change -> change.visibleOffset <= span.start())
        .map(Change::reach);
  }
}
