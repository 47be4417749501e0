package io.kiloshard.agent.transaction;

import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.backend.Outcome;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.shard.InternalCall;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.SavepointCommand;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs the deferred checks and triggers of one backend's transaction before its COMMIT or PREPARE,
 * in the order that those would use. See {@code schema/functions/deferred_rounds.sql}.
 */
final class DeferredChecks {
  private static final ShardStatement FIRE_EVENTS =
      Command.createStatement(InternalCall.MARKER + " SET CONSTRAINTS ALL IMMEDIATE");
  private static final ShardStatement QUEUE_MARKER =
      Command.createStatement(InternalCall.createSql("insert_round_marker(true)"));
  private static final ShardStatement PREPARE_ROUND =
      Command.createStatement(InternalCall.createSql("prepare_round($1)"));
  private static final ShardStatement FINISH_ROUND =
      Command.createStatement(InternalCall.createSql("finish_round()"));

  /** The text and the search path of each SET CONSTRAINTS command that is in effect. */
  private final List<String> modeCommands = new ArrayList<>(0);

  /** The size of {@link #modeCommands} at each savepoint. */
  private final Map<String, Integer> sizesBySavepoint = new HashMap<>(0);

  private boolean mayHaveMarker;
  private boolean hasMarker;

  /**
   * Must precede a statement that can queue a deferred trigger that writes. Returns whether it has
   * appended a command, which assigns a transaction ID.
   */
  boolean appendMarker(List<Command> commands) {
    if (hasMarker) {
      return false;
    }
    hasMarker = true;
    mayHaveMarker = true;
    return commands.add(new Command(QUEUE_MARKER));
  }

  /** Follows the commands that change the constraint modes, or can remove the marker. */
  void recordReply(Execute request, Completed reply) {
    if (request.call().statement().access() == Access.TRANSACTION_CONTROL) {
      SavepointCommand savepoint = SavepointCommand.decodeCall(request.call());
      switch (savepoint.action()) {
        case SAVEPOINT -> sizesBySavepoint.put(savepoint.name(), modeCommands.size());
        case RELEASE -> sizesBySavepoint.remove(savepoint.name());
        case ROLLBACK_TO -> {
          modeCommands
              .subList(sizesBySavepoint.getOrDefault(savepoint.name(), 0), modeCommands.size())
              .clear();
          hasMarker = false;
        }
      }
    } else if (reply.commandTag().equals("SET CONSTRAINTS")) {
      String searchPath = request.settings().getValues().getOrDefault("search_path", "");
      modeCommands.add(request.call().statement().sql());
      modeCommands.add(searchPath.equals(SessionSettings.DEFAULT_VALUE) ? "" : searchPath);
      hasMarker = false;
    }
  }

  /** Runs one exchange for each generation of events. Stops at the first error. */
  CompletableFuture<Outcome> runChecks(
      Function<List<Command>, CompletableFuture<Outcome>> exchangeRunner) {
    if (!mayHaveMarker) {
      return exchangeRunner.apply(List.of(new Command(FIRE_EVENTS)));
    }
    var prepare =
        new Command(PREPARE_ROUND, Parameters.ofText(SqlText.formatArray(modeCommands.stream())));
    var finish = new Command(FINISH_ROUND);
    return exchangeRunner
        .apply(List.of(prepare, new Command(FIRE_EVENTS), finish))
        .thenCompose(
            outcome ->
                outcome.error() == null && "t".equals(finish.getFirstValue())
                    ? runChecks(exchangeRunner)
                    : CompletableFuture.completedFuture(outcome));
  }
}
