package io.kiloshard.proxy.routing;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Runs whole transactions of several sessions of one event loop as one, so that they share their
 * requests and their commit. Groups form by queueing, so a lone transaction waits for nothing. A
 * group that fails is rolled back and split. See journal/pipelines.md.
 */
public final class SharedTransactions {

  private static final int MAX_CALL_COUNT = 1024;

  /** Runs the statements of a group, in the order of its members. */
  public interface Runner<T, R> {
    /** Returns one result for each member. {@code gateway} has an open transaction. */
    CompletableFuture<List<R>> runMembers(SessionGateway gateway, List<T> members);
  }

  /**
   * Transactions of equal kinds can be grouped.
   *
   * @param shardId the only shard that they write, or {@link RoutedCall#ANY_SHARD}
   */
  public record Kind<T, R>(ShardStatement statement, int shardId, Runner<T, R> runner) {}

  private record Key(Kind<?, ?> kind, SessionSettings settings) {}

  private record Member<T, R>(
      StatementState statement, T input, int callCount, CompletableFuture<Optional<R>> result) {}

  private final ShardClient client;
  private final Map<Key, MemberQueue<?, ?>> queues = new HashMap<>();

  private SharedTransactions(ShardClient client) {
    this.client = client;
  }

  /**
   * Runs and commits {@code input} for the current statement of {@code session}. The result is
   * empty if that had no effect, and the future fails only with an error of the commit.
   */
  @SuppressWarnings("unchecked") // The key has the runner, which determines the queue's types.
  public static <T, R> CompletableFuture<Optional<R>> tryCommit(
      SessionGateway session, Kind<T, R> kind, T input, int callCount) {
    GroupHints.Hint hint = GroupHints.getHint(session.getClient(), kind.statement());
    if (!hint.admitAttempt()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    SharedTransactions shared =
        session.getClient().getService(SharedTransactions.class, SharedTransactions::new);
    var queue =
        (MemberQueue<T, R>)
            shared.queues.computeIfAbsent(
                new Key(kind, session.getSettings()),
                key -> shared.new MemberQueue<>(key, kind.runner(), hint));
    var member =
        new Member<T, R>(session.getStatement(), input, callCount, new CompletableFuture<>());
    queue.waiting.add(member);
    queue.startGroups();
    return member
        .result()
        .thenApply(
            result -> {
              result.ifPresent(_ -> session.recordCommittedWrites());
              return result;
            });
  }

  private final class MemberQueue<T, R> {
    final Deque<Member<T, R>> waiting = new ArrayDeque<>();
    private final Key key;
    private final Runner<T, R> runner;
    private final GroupHints.Hint hint;

    /** The members of the groups in progress. */
    private int runningCount;

    MemberQueue(Key key, Runner<T, R> runner, GroupHints.Hint hint) {
      this.key = key;
      this.runner = runner;
      this.hint = hint;
    }

    /** A few clients run side by side. Many form one group at a time, which halves the commits. */
    void startGroups() {
      while (!waiting.isEmpty()
          && (waiting.size() >= runningCount * runningCount || hasFullGroup())) {
        var members = new ArrayList<Member<T, R>>();
        int callCount = 0;
        while (!waiting.isEmpty() && !isFull(members.size(), callCount)) {
          callCount += waiting.element().callCount();
          members.add(waiting.remove());
        }
        runningCount += members.size();
        new Group(members).start();
      }
      if (runningCount == 0) {
        queues.remove(key, this);
      }
    }

    private boolean hasFullGroup() {
      return isFull(waiting.size(), waiting.stream().mapToInt(Member::callCount).sum());
    }

    private boolean isFull(int memberCount, int callCount) {
      return memberCount >= hint.getMemberLimit() || callCount >= MAX_CALL_COUNT;
    }

    private final class Group {
      private final List<Member<T, R>> members;
      private final SessionGateway gateway;

      /** Completes when the group no longer delays the next one. */
      private final CompletableFuture<Void> released = new CompletableFuture<>();

      private boolean hasNotice;
      private boolean isDecided;

      Group(List<Member<T, R>> members) {
        this.members = members;
        gateway =
            new SessionGateway(
                client,
                key.settings().withValues(StatementGroup.LOCK_TIMEOUT),
                _ -> hasNotice = true);
      }

      @SuppressWarnings("ReferenceEquality") // A plan is valid for one instance of the catalog.
      void start() {
        int startCount = members.size();
        var timer =
            client
                .getEventLoop()
                .schedule(
                    this::handleTimeout, StatementGroup.TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        released.thenRunAsync(
            () -> {
              timer.cancel(false);
              runningCount -= startCount;
              startGroups();
            },
            client.getEventLoop());
        Predicate<Member<T, R>> isObsolete =
            member ->
                member.statement().cancellation != null
                    || member.statement().catalogs.planning() != gateway.getPlanningCatalog();
        List<Member<T, R>> obsolete = members.stream().filter(isObsolete).toList();
        members.removeIf(isObsolete);
        declineMembers(obsolete);
        if (members.isEmpty()) {
          released.complete(null);
          return;
        }
        gateway.begin(Isolation.READ_COMMITTED);
        Futures.callSafely(
                () -> runner.runMembers(gateway, members.stream().map(Member::input).toList()))
            .whenComplete(
                (results, failure) -> {
                  if (!isDecided) {
                    isDecided = true;
                    (failure != null || hasNotice ? rollBack() : commit(results))
                        .whenComplete((_, _) -> released.complete(null));
                  }
                });
      }

      /** A slow shard must not delay the members that do not need it. */
      private void handleTimeout() {
        released.complete(null);
        if (!isDecided) {
          isDecided = true;
          hint.recordFailure(/* hasTimedOut= */ true);
          gateway.close();
          declineMembers(members);
        }
      }

      private CompletableFuture<?> rollBack() {
        CompletableFuture<Void> rollback = gateway.rollback();
        if (members.size() == 1) {
          hint.recordFailure(/* hasTimedOut= */ false);
          return rollback.thenRun(() -> declineMembers(members));
        }
        hint.recordSharedRollback(members.size());
        return rollback.thenRun(
            () -> {
              members.reversed().forEach(waiting::addFirst);
              startGroups();
            });
      }

      private CompletableFuture<?> commit(List<R> results) {
        return gateway
            .commit()
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    hint.recordSharedCommit(members.size());
                    for (int index = 0; index < members.size(); index++) {
                      members
                          .get(index)
                          .statement()
                          .statistics
                          .addCounters(gateway.getStatistics());
                      members.get(index).result().complete(Optional.of(results.get(index)));
                    }
                  } else if (isRolledBack(SqlException.from(failure))) {
                    declineMembers(members);
                  } else {
                    members.forEach(member -> member.result().completeExceptionally(failure));
                  }
                });
      }

      private void declineMembers(List<Member<T, R>> declined) {
        declined.forEach(member -> member.result().complete(Optional.empty()));
      }

      private static boolean isRolledBack(SqlException commitError) {
        return commitError.hasSqlState(SqlState.SERIALIZATION_FAILURE)
            || commitError.getSqlState().startsWith("53");
      }
    }
  }
}
