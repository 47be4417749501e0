package io.kiloshard.proxy.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.plan.LockCalls;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Accepts an UPDATE or DELETE that follows commits on its table, if it has changed the rows that it
 * selects in an exported cut. Its rows stay locked, so other transactions still see them match. If
 * they see the same rows match as in the cut, the write has found no other, and has changed their
 * newest versions, as PostgreSQL does.
 */
final class TargetRowCheck {
  private final SessionGateway session;
  private final SessionSettings settings;
  private final ReadScope exportScope;
  private final CommitOrderCheck.Read write;
  private final ShardCall checksumCall;
  private boolean hasCommit;

  private TargetRowCheck(
      SessionGateway session,
      SessionSettings settings,
      ReadScope exportScope,
      CommitOrderCheck.Read write,
      ShardCall checksumCall) {
    this.session = session;
    // The queries run outside the transaction, and must not wait for its table locks.
    this.settings = settings.withValues(Map.of("lock_timeout", "1"));
    this.exportScope = exportScope;
    this.write = write;
    this.checksumCall = checksumCall;
  }

  /** Returns null unless the effect of {@code call} depends only on the rows that it changes. */
  static @Nullable TargetRowCheck tryCreate(
      SessionGateway session,
      SessionSettings settings,
      ReadScope exportScope,
      CommitOrderCheck.Read write,
      ShardCall call) {
    ShardCall checksumCall =
        write.effects().hasIncrements()
            ? null
            : LockCalls.createChecksumCall(call, session.getCatalog());
    return checksumCall == null
        ? null
        : new TargetRowCheck(session, settings, exportScope, write, checksumCall);
  }

  /** Records whether the write's snapshot is valid by itself, and lets the write continue. */
  boolean deferVerdict(boolean isValid) {
    hasCommit = !isValid;
    return true;
  }

  /** Must follow the write's reply. The future never fails. */
  CompletableFuture<Boolean> checkRows() {
    return hasCommit
        ? readChecksum(exportScope)
            .thenCombine(readChecksum(ReadScope.ALL_COMMITS), TargetRowCheck::haveEqualRows)
            .exceptionally(_ -> false)
        : completedFuture(true);
  }

  private CompletableFuture<ShardReply> readChecksum(ReadScope scope) {
    return Futures.callSafely(
        () ->
            new Dispatcher(session, null, settings, null)
                .sendOnce(write.shardId(), write.buckets(), checksumCall, scope));
  }

  private static boolean haveEqualRows(ShardReply exported, ShardReply current) {
    return exported instanceof ShardReply.Completed first
        && current instanceof ShardReply.Completed second
        && Arrays.deepEquals(
            first.rows().decodeRows().getFirst(), second.rows().decodeRows().getFirst());
  }
}
