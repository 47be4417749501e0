package io.kiloshard.proxy.routing;

import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.proxy.transaction.Transaction;
import io.kiloshard.proxy.transport.Futures;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A session's gateway with a fixed transaction and fixed settings. */
final class ScopedGateway extends RoutingGateway {
  private final SessionGateway session;
  private final @Nullable Transaction transaction;
  private final SessionSettings settings;
  private final @Nullable Object readKey;

  ScopedGateway(
      SessionGateway session, @Nullable Transaction transaction, SessionSettings settings) {
    this(session, transaction, settings, null);
  }

  ScopedGateway(
      SessionGateway session,
      @Nullable Transaction transaction,
      SessionSettings settings,
      @Nullable Object readKey) {
    this.session = session;
    this.readKey = readKey;
    this.transaction = transaction;
    this.settings = settings;
  }

  @Override
  public SessionGateway.EffectMark markEffects() {
    var mark = session.markEffects();
    return new SessionGateway.EffectMark(
        mark.irreversibleCount(), transaction == null ? 0 : transaction.getChangeCount());
  }

  @Override
  public CompletableFuture<Result> runAtomically(
      Function<ShardGateway, CompletableFuture<Result>> body) {
    return transaction != null && readKey instanceof CommitWatch
        ? Futures.callSafely(() -> body.apply(this))
        : super.runAtomically(body);
  }

  @Override
  public ShardGateway withSettings(Map<String, String> overrides) {
    return new ScopedGateway(session, transaction, settings.withValues(overrides), readKey);
  }

  @Override
  SessionGateway getSession() {
    return session;
  }

  @Override
  @Nullable Transaction getTransaction() {
    return transaction;
  }

  @Override
  SessionSettings getSettings() {
    return settings;
  }

  @Override
  @Nullable Object getReadKey() {
    return readKey;
  }
}
