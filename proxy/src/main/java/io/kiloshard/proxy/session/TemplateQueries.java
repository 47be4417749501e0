package io.kiloshard.proxy.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.sql.rewrite.LiteralTemplate;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Plans a statement through its {@link StatementText#template}. */
final class TemplateQueries {
  private TemplateQueries() {}

  /**
   * Binds the plan of {@code template}, or else calls {@code textPlanner}, which plans the client's
   * text. That also caches the plan of a template without nested literals.
   */
  static CompletableFuture<PreparedQuery> planTemplate(
      Session session,
      LiteralTemplate template,
      Supplier<CompletableFuture<PreparedQuery>> textPlanner) {
    QueryEngine engine = session.getServices().queryEngine();
    PreparedQuery cached = engine.bindCachedTemplate(session, template);
    if (cached != null) {
      return completedFuture(cached);
    }
    if (!template.hasNestedLiterals() || engine.isTemplateUnusable(session, template)) {
      return textPlanner.get();
    }
    return tryPlan(session, template)
        .thenCompose(
            _ -> {
              PreparedQuery bound = engine.bindCachedTemplate(session, template);
              if (bound != null) {
                return completedFuture(bound);
              }
              engine.recordUnusableTemplate(session, template);
              return textPlanner.get();
            });
  }

  /** Ignores an error in the template, which must not abort the transaction that describes it. */
  private static CompletableFuture<Boolean> tryPlan(Session session, LiteralTemplate template) {
    Supplier<CompletableFuture<PreparedQuery>> planner =
        () ->
            session
                .getServices()
                .queryEngine()
                .prepare(session, template.getSql(), template.getParameterTypes());
    return (session.getGateway().hasWritten()
            ? session.getGateway().runInSavepoint(planner)
            : planner.get())
        .handle(
            (_, failure) -> {
              if (failure != null && !TypeChanges.isStatementError(SqlException.from(failure))) {
                throw SqlException.from(failure);
              }
              return failure == null;
            });
  }
}
