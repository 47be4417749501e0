package io.kiloshard.sql.planner;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.rewrite.InsertDefaults;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Modification;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Groups the UPDATE, DELETE and INSERT statements that stand for the clauses of a MERGE. PostgreSQL
 * runs foreign key actions, checks and AFTER triggers after all clauses, and so does a shard for
 * the writes in one WITH clause.
 */
final class MergeActions {
  /** The statement {@code sql} of the clause at {@code clauseIndex}, without the WITH clause. */
  record Action(int clauseIndex, String sql, Analysis analysis) {}

  /**
   * Two actions whose result can depend on whether a statement ends between them.
   *
   * @param isLocal whether only a trigger or foreign key action connects them, which stays with the
   *     shard key of its row
   */
  record Dependency(Action earlier, Action later, boolean isLocal) {}

  private final Table table;
  private final List<Action> actions;

  /** {@code actions} are in the order of execution. */
  MergeActions(Table table, List<Action> actions) {
    this.table = table;
    this.actions = actions;
  }

  /**
   * Returns the actions with the DELETE statements last, if only that order has no dependency.
   * Their foreign key actions then follow all clauses, but no other clause can take their unique
   * keys.
   */
  Optional<MergeActions> findOrderWithDeletesLast() {
    var reordered =
        new MergeActions(
            table,
            actions.stream()
                .sorted(
                    Comparator.comparing(
                        action ->
                            action.analysis.root().getStatement() instanceof Modification write
                                && write.mayDelete()))
                .toList());
    return !listDependencies(listGroups()).isEmpty()
            && listDependencies(reordered.listGroups()).isEmpty()
        ? Optional.of(reordered)
        : Optional.empty();
  }

  /** Returns the actions in order, divided into those that run as one statement. */
  List<List<Action>> listGroups() {
    List<Action> combinable = actions.stream().takeWhile(this::isCombinable).toList();
    int combinedCount =
        table.kind() == Table.Kind.UNSHARDED
                || hasDependentChecks()
                || !listDependencies(splitActions(combinable)).isEmpty()
            ? combinable.size()
            : 0;
    var groups = new ArrayList<>(splitActions(actions.subList(combinedCount, actions.size())));
    if (combinedCount > 0) {
      groups.addFirst(combinable);
    }
    return groups;
  }

  /** Returns one statement for {@code group}, whose command tag has the sum of the row counts. */
  static String formatGroup(String withClause, List<Action> group) {
    if (group.size() == 1) {
      return withClause + group.getFirst().sql;
    }
    var entries = new StringJoiner(", ", withClause.isEmpty() ? "WITH " : withClause + ", ", " ");
    var operands = new StringJoiner(" UNION ALL ");
    for (Action action : group) {
      String name = "kiloshard_action_" + action.clauseIndex;
      entries.add("%s AS (%s RETURNING 1)".formatted(name, action.sql));
      operands.add("SELECT FROM " + name);
    }
    return entries.toString() + operands;
  }

  /** Returns the dependencies between actions of different {@code groups}. */
  static List<Dependency> listDependencies(List<List<Action>> groups) {
    var dependencies = new ArrayList<Dependency>();
    var earlierActions = new ArrayList<Action>();
    for (List<Action> group : groups) {
      for (Action later : group) {
        earlierActions.forEach(
            earlier -> findDependency(earlier, later).ifPresent(dependencies::add));
      }
      earlierActions.addAll(group);
    }
    return dependencies;
  }

  /** Returns the foreign keys that {@code group} can violate until the later actions have run. */
  Set<String> findDependentKeys(List<Action> group) {
    List<Block> laterWrites =
        actions.subList(actions.indexOf(group.getLast()) + 1, actions.size()).stream()
            .map(action -> action.analysis.root())
            .toList();
    return group.stream()
        .flatMap(
            action ->
                ForeignKeyOrder.findDependentKeys(
                    action.analysis.catalog(), action.analysis.root(), laterWrites)
                    .stream())
        .collect(Collectors.toSet());
  }

  private static Optional<Dependency> findDependency(Action earlier, Action later) {
    Catalog catalog = earlier.analysis.catalog();
    WriteReach endPhase = WriteReach.findEndPhase(catalog, earlier.analysis.root());
    boolean isReadByValue =
        Stream.of(WriteReach.findRowPhase(catalog, earlier.analysis.root()), endPhase)
            .anyMatch(reach -> readsChange(later.analysis, reach));
    return isReadByValue
            || (later.analysis.root().getStatement() instanceof Insert
                    ? WriteReach.findEndPhaseBeforeInsert(catalog, earlier.analysis.root())
                    : endPhase)
                .conflictsWith(WriteReach.findRowPhase(catalog, later.analysis.root()))
        ? Optional.of(new Dependency(earlier, later, !isReadByValue))
        : Optional.empty();
  }

  /** Tests whether a value of the action {@code analysis} can read what {@code reach} changes. */
  private static boolean readsChange(Analysis analysis, WriteReach reach) {
    return analysis.root().getSubtreeSources().stream()
            .filter(source -> !source.isWriteTarget())
            .anyMatch(
                source ->
                    source.getView() != null
                        || source.getTable() != null && reach.mayChange(source.getTable()))
        || analysis.routineCalls().getCalls().stream()
            .anyMatch(
                call -> reach.isVisibleTo(WriteReach.findCall(analysis.catalog(), call.routine())));
  }

  /** Tests for a constraint that an action can violate until a later one has run. */
  private boolean hasDependentChecks() {
    return table.indexes().stream().anyMatch(index -> index.unique() && table.isDeferrable(index))
        || actions.stream().anyMatch(action -> !findDependentKeys(List.of(action)).isEmpty());
  }

  /** Tests whether a shard can run {@code action} inside WITH, without a step of the proxy. */
  private boolean isCombinable(Action action) {
    Block write = action.analysis.root();
    if (write.getSubtreeSources().stream().anyMatch(source -> source.getView() != null)) {
      return false;
    }
    return table.kind() == Table.Kind.UNSHARDED
        ? Routing.analyzeRouting(action.analysis).buckets().equals(BucketConstraint.HOME)
        : ColocatedWrites.staysInBucket(action.analysis, write)
            && !UniqueKeyPlanner.changesKeys(write)
            && action.analysis.lockingBlocks().isEmpty()
            && InsertDefaults.expandDefaults(action.analysis) == null;
  }

  private static List<List<Action>> splitActions(List<Action> actions) {
    return actions.stream().map(List::of).toList();
  }
}
