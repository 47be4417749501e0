package io.kiloshard.proxy.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** A statement that the proxy runs itself, for the session that {@code body} captures. */
record LocalQuery(Description description, Function<Parameters, CompletableFuture<Result>> body)
    implements PreparedQuery {
  /**
   * Creates a statement with neither parameters nor rows. {@code action} returns the command tag.
   */
  static CompletableFuture<PreparedQuery> planAction(Supplier<CompletableFuture<String>> action) {
    return completedFuture(
        new LocalQuery(Description.NO_DATA, _ -> action.get().thenApply(Result::ofCommand)));
  }

  /** As above, for an action that does not wait. */
  static CompletableFuture<PreparedQuery> planAction(String commandTag, Runnable action) {
    return planAction(
        () -> {
          action.run();
          return completedFuture(commandTag);
        });
  }

  /** Describes a computed column. {@code typeLength} is -1 for a type of variable length. */
  static Description.Field createField(String name, int typeOid, int typeLength) {
    return new Description.Field(name, 0, (short) 0, typeOid, (short) typeLength, -1);
  }

  @Override
  public Description getDescription() {
    return description;
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return body.apply(parameters);
  }
}
