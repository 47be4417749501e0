package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.plan.RenumberedSql;
import io.kiloshard.sql.planner.StagedWritePlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the entries of a WITH clause that writes one after another, in one transaction. Thread-safe.
 */
record StagedWrite(
    QueryEngine engine,
    Description description,
    StagedWritePlanner.Plan plan,
    IntermediateMemory memory)
    implements PreparedQuery {
  static CompletableFuture<PreparedQuery> prepareStages(
      QueryEngine engine,
      QueryContext context,
      Analysis analysis,
      Description description,
      IntermediateMemory memory) {
    var describer = new ShardDescriber(RoutedQuery.detachGateway(context.getGateway()));
    return PlanningTasks.runOffLoop(
        context,
        () ->
            new StagedWrite(
                engine,
                description,
                StagedWritePlanner.planStages(analysis, description.parameterTypes(), describer),
                memory));
  }

  @Override
  public Description getDescription() {
    return description;
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    plan.stages()
        .forEach(stage -> TextFormatCheck.checkColumns(stage.columns(), context.getSettings()));
    IntermediateMemory.Reservation reservation = memory.createReservation();
    return AtomicContext.runAtomically(
            context, transaction -> executeStages(transaction, 0, parameters, reservation))
        .whenComplete((_, _) -> reservation.setSize(0));
  }

  @Override
  public CompletableFuture<List<String>> explain(QueryContext context, Parameters parameters) {
    var lines = new ArrayList<>(List.of("Statements In One Transaction"));
    plan.stages().forEach(stage -> lines.add("  " + stage.sql().sql().strip()));
    lines.add("  " + plan.lastSql().sql());
    return completedFuture(lines);
  }

  private CompletableFuture<Result> executeStages(
      QueryContext context,
      int index,
      Parameters parameters,
      IntermediateMemory.Reservation reservation) {
    if (index == plan.stages().size()) {
      return executeSql(context, plan.lastSql(), parameters);
    }
    StagedWritePlanner.Stage stage = plan.stages().get(index);
    var rows = new ColumnArrays(stage.columns());
    return executeSql(
            context,
            stage.sql(),
            parameters.withResultFormats(ColumnArrays.getResultFormats(stage.columns())))
        .thenCompose(
            result ->
                Results.consumeBatches(
                    result,
                    batch -> {
                      reservation.addSize(batch.length());
                      rows.appendRows(batch);
                      return CompletableFuture.allOf();
                    }))
        .thenCompose(
            _ -> executeStages(context, index + 1, rows.appendTo(parameters), reservation));
  }

  private CompletableFuture<Result> executeSql(
      QueryContext context, RenumberedSql sql, Parameters parameters) {
    return engine
        .prepare(context, sql.sql(), sql.selectTypes(plan.parameterTypes()))
        .thenCompose(query -> query.execute(context, sql.selectParameters(parameters)));
  }
}
