package io.kiloshard.proxy.session;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.engine.PlanningTasks;
import io.kiloshard.sql.command.Command;
import io.kiloshard.sql.syntax.Parser;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Rejects a query of several statements before any of them runs if one has a syntax error. */
public final class QuerySyntax {
  /** The routine that refuses several statements in a Parse message, after it has parsed them. */
  private static final String PARSED_ROUTINE = "exec_parse_message";

  private QuerySyntax() {}

  /**
   * A shard has the exact grammar, at the cost of a round trip. That is skipped if the proxy's
   * parser accepts every statement and a later error would still roll all of them back.
   */
  public static CompletableFuture<Void> checkQuery(
      Session session, String sql, List<StatementText> statements) {
    return PlanningTasks.runOffLoopIfLong(session, sql, () -> needsShardParser(statements))
        .thenCompose(
            needsShard -> needsShard ? parseOnShard(session, sql) : CompletableFuture.allOf());
  }

  private static boolean needsShardParser(List<StatementText> statements) {
    boolean hasLastingEffect = false;
    for (StatementText text : statements) {
      Command command = text.command();
      if (command instanceof Command.StatementCommand
          || command instanceof Command.Declare
          || (command == null && (hasLastingEffect || text.isDdl() || !isParsable(text)))) {
        return true;
      }
      hasLastingEffect |= command instanceof Command.Commit || !text.sessionCalls().isEmpty();
    }
    return false;
  }

  private static boolean isParsable(StatementText text) {
    try {
      Parser.parseStatement(text.sql());
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  private static CompletableFuture<Void> parseOnShard(Session session, String sql) {
    var statement = ShardStatement.of(ShardStatement.Access.READ, sql);
    return session
        .runStatement(() -> session.getGateway().withoutTransaction().describeStatement(statement))
        .handle(
            (_, failure) -> {
              SqlException error = failure == null ? null : SqlException.from(failure);
              if (error != null && !PARSED_ROUTINE.equals(error.getFields().get('R'))) {
                throw error;
              }
              return null;
            });
  }
}
