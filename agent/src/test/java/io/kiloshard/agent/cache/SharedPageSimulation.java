package io.kiloshard.agent.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.Address;
import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.ChangePoll;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.WitnessTerm;
import io.kiloshard.core.shard.WitnessTerm.Confirmation;
import io.kiloshard.protocol.ChangeCodec;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the pages through subscribers, over connections that delay messages and break. */
final class SharedPageSimulation extends PageSimulation implements SubscriberNetwork, PageOrigin {
  /** Each alters messages as if one rule of the revocation protocol were missing. */
  enum Defect {
    NONE,
    SUBSCRIBER_IGNORES_REVOCATIONS,
    SUBSCRIBER_IGNORES_EARLIER_REVOCATION,
    SUBSCRIBER_KEEPS_LEASES_OF_EARLIER_TERM,
    WITNESS_ACCEPTS_BEFORE_EXPIRY,
    ONE_WITNESS_SUFFICES
  }

  private static final int PAGES_PER_RELAY_SECOND = 2_500;

  private final List<SharedPageService> services;
  private final List<FakeConnection> connections = new ArrayList<>();
  private final Map<List<Integer>, FakeConnection> revocationConnections = new LinkedHashMap<>();
  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private int readCount;
  boolean receivesPages = true;

  /** Whether an idle subscriber ends its subscriptions as soon as a slow one does. */
  boolean isHandingOver;

  /** The subscriber that gets all pages, or -1 if they take turns. */
  int cachingIndex = -1;

  /** Without witnesses, only its expiry ends a lease. */
  boolean hasWitnesses;

  Defect defect = Defect.NONE;

  /** Whether batches lack the cross-shard writes that have ended before they are sent. */
  boolean omitsEndedWrites;

  int acceptedRevocationCount;
  int confirmationCount;
  int batchCount;

  /** Whether the last subscriber forwards all pages to the first. */
  boolean isRelayed;

  /** The arrival of each forwarded page. */
  final List<Long> relayedNanos = new ArrayList<>();

  SharedPageSimulation(
      Random random, int subscriberCount, int shardCount, int maxCacheBytes, int rowCount) {
    this(random, subscriberCount, Math.ceilDiv(shardCount, 2), shardCount, maxCacheBytes, rowCount);
  }

  SharedPageSimulation(
      Random random,
      int subscriberCount,
      int agentCount,
      int shardCount,
      int maxCacheBytes,
      int rowCount) {
    super(random, agentCount, shardCount, 0, rowCount);
    services =
        Stream.generate(
                () ->
                    new SharedPageService(
                        channel.eventLoop(), maxCacheBytes, PAGES_PER_RELAY_SECOND, meters, this))
            .limit(subscriberCount)
            .toList();
  }

  double countLapses() {
    return meters.get("kiloshard.shared.page.lease.lapses").counter().count();
  }

  double countFailedAttempts(String reason) {
    return meters
        .get("kiloshard.shared.page.failed.attempts")
        .tag("reason", reason)
        .counter()
        .count();
  }

  void assertRecovery() {
    resumeConnections();
    closePartitionedConnections();
    runAllEvents();
    for (int second = 0; second < 3; second++) {
      advanceTime(1_000);
      countQueriesOfRead(0, NO_CURSOR);
    }
    // A page at the very time of a lapsed lease's renewal has a cross-shard age of 0.
    advanceTime(1);
    int initialRefusedCount = refusedReadCount;
    int initialRejectedCount = rejectedPageCount;
    countQueriesOfRead(0, NO_CURSOR);
    assertThat(violations).isEmpty();
    assertThat(refusedReadCount).isEqualTo(initialRefusedCount);
    assertThat(rejectedPageCount).isEqualTo(initialRejectedCount);
    assertThat(pendingReadCount).isZero();
    assertThat(countPendingWrites()).isZero();
  }

  /** Injects or ends a network fault in about one step of 35, and runs an event in the others. */
  void runRandomFault() {
    switch (random.nextInt(600)) {
      case 0 -> partitionConnection();
      case 1, 2, 3, 4, 5, 6 -> closePartitionedConnections();
      case 7, 8, 9, 10 -> delayConnection();
      case 11, 12, 13, 14, 15, 16 -> resumeConnections();
      default -> runEvent();
    }
  }

  /** Makes nodes and links slow for about as long as a revocation takes. */
  void runRandomSlowdown() {
    switch (random.nextInt(200)) {
      case 0 -> pauseSubscribers();
      case 1 -> pauseAgent(random.nextInt(publishers.size()));
      case 2, 3, 4 -> delayConnection();
      case 5, 6 -> resumeConnections();
      case 7, 8, 9, 10, 11, 12, 13, 14, 15, 16 -> advanceTime(1 + random.nextInt(6));
      default -> runEvent();
    }
  }

  /** Delays all messages to the subscribers until {@link #resumeConnections}. */
  void pauseSubscribers() {
    connections.forEach(connection -> connection.setDelayedQueue(connection.replies));
  }

  /** Delays all messages to one publisher and its witness until {@link #resumeConnections}. */
  void pauseAgent(int agentIndex) {
    streamAllConnections()
        .filter(connection -> connection.publisher.equals(publishers.get(agentIndex)))
        .forEach(connection -> connection.setDelayedQueue(connection.requests));
  }

  /** Runs {@code millis} of events, and only then delivers the messages to the subscribers. */
  void runWithLatency(int millis) {
    pauseSubscribers();
    for (int step = 0; step < millis; step++) {
      runAllEvents();
      advanceTime(1);
    }
    resumeConnections();
    List<Runnable> due = List.copyOf(events);
    events.clear();
    due.forEach(Runnable::run);
  }

  private Stream<FakeConnection> streamAllConnections() {
    return Stream.concat(connections.stream(), revocationConnections.values().stream());
  }

  /** Drops all further messages of a random connection, which neither end notices. */
  void partitionConnection() {
    if (!connections.isEmpty()) {
      connections.get(random.nextInt(connections.size())).isPartitioned = true;
    }
  }

  /** Delays one direction of a random connection until {@link #resumeConnections}. */
  void delayConnection() {
    if (!connections.isEmpty()) {
      FakeConnection connection = connections.get(random.nextInt(connections.size()));
      connection.setDelayedQueue(random.nextBoolean() ? connection.requests : connection.replies);
    }
  }

  void delayRequestsToLastAgent() {
    connections.getLast().setDelayedQueue(connections.getLast().requests);
  }

  void delayRepliesFromLastAgent() {
    connections.getLast().setDelayedQueue(connections.getLast().replies);
  }

  void resumeConnections() {
    streamAllConnections().forEach(connection -> connection.setDelayedQueue(null));
  }

  /** Makes each end of the partitioned connections notice that, at different times. */
  void closePartitionedConnections() {
    for (FakeConnection connection : connections) {
      if (connection.isPartitioned) {
        events.add(connection::handleClose);
        events.add(() -> connection.failure.completeExceptionally(new IOException("closed")));
      }
    }
    connections.removeIf(connection -> connection.isPartitioned);
  }

  @Override
  void readPage(ShardRequest.ReadPage request, Consumer<ShardReply> replySink) {
    if (isRelayed) {
      services.getLast().relayPage(this, 0, request, replySink);
      return;
    }
    services
        .get(cachingIndex >= 0 ? cachingIndex : readCount++ % services.size())
        .readPage(this, request, replySink);
  }

  @Override
  public List<LoopAddress> listAgents(int shardId) {
    return List.of(new LoopAddress(new Address("agent", shardId % publishers.size()), 0));
  }

  void cancelRelayedReads() {
    services.getLast().cancelReads(this, _ -> true);
  }

  @Override
  public LoopAddress findPrimaryAgent(int shardId) {
    return shardId < shardPublishers.size() ? listAgents(shardId).getFirst() : null;
  }

  @Override
  public boolean ownsShard(int shardId) {
    return false;
  }

  @Override
  public boolean receivesPages(long partitionHash) {
    return receivesPages;
  }

  @Override
  public boolean isHandingOver() {
    return isHandingOver;
  }

  @Override
  public Set<LoopAddress> listAllAgents() {
    return IntStream.range(0, shardPublishers.size())
        .mapToObj(shardId -> listAgents(shardId).getFirst())
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  @Override
  public CompletableFuture<PublisherConnection> connect(LoopAddress agent) {
    var connection = new FakeConnection(agent);
    connection.subscription =
        connection.publisher.addSubscription(() -> connection.isPartitioned = true);
    connections.add(connection);
    return CompletableFuture.completedFuture(connection);
  }

  @Override
  public List<LoopAddress> listWitnessCandidates() {
    return hasWitnesses ? List.copyOf(listAllAgents()) : List.of();
  }

  @Override
  CompletableFuture<PublisherConnection> connectToWitness(int agentIndex, LoopAddress witness) {
    return CompletableFuture.completedFuture(
        revocationConnections.computeIfAbsent(
            List.of(agentIndex, witness.agent().port()), _ -> new FakeConnection(witness)));
  }

  private final class FakeConnection implements PublisherConnection {
    final CompletableFuture<Void> failure = new CompletableFuture<>();
    Subscription subscription;
    private final ChangePublisher publisher;
    private final Deque<Runnable> requests = new ArrayDeque<>();
    private final Deque<Runnable> replies = new ArrayDeque<>();
    boolean isPartitioned;

    /** The direction whose messages wait, if any. */
    Deque<Runnable> delayedQueue;

    private long subscriberTermId;
    private long confirmedTermId;

    FakeConnection(LoopAddress agent) {
      publisher = publishers.get(agent.agent().port());
    }

    void handleClose() {
      publisher.witness.endTerm(confirmedTermId);
      subscription.close();
    }

    @Override
    public void beginTerm(WitnessTerm term) {
      subscriberTermId = term.id();
      sendMessage(requests, () -> subscription.beginTerm(term));
    }

    @Override
    public CompletableFuture<Confirmation> confirmTerm(long termId) {
      confirmationCount++;
      return callPublisher(
          sink -> {
            confirmedTermId = termId;
            Confirmation confirmation = publisher.witness.confirmTerm(termId);
            sink.accept(
                defect == Defect.SUBSCRIBER_IGNORES_REVOCATIONS
                    ? new Confirmation(confirmation.durationNanos(), List.of())
                    : confirmation);
          });
    }

    @Override
    public CompletableFuture<Boolean> revokeLeases(WitnessTerm.Revocation revocation) {
      if (defect == Defect.ONE_WITNESS_SUFFICES && !publisher.equals(publishers.getFirst())) {
        return CompletableFuture.completedFuture(publisher.equals(publishers.get(1)));
      }
      return callPublisher(
          sink -> {
            CompletableFuture<Boolean> result = publisher.witness.revokeLeases(revocation);
            if (defect == Defect.WITNESS_ACCEPTS_BEFORE_EXPIRY) {
              result.complete(true);
            }
            result.thenAccept(isAccepted -> acceptedRevocationCount += isAccepted ? 1 : 0);
            result.thenAccept(sink);
          });
    }

    @Override
    public void watchPartition(long partitionHash, int tableSlot) {
      sendMessage(requests, () -> publisher.watchPartition(subscription, partitionHash, tableSlot));
    }

    @Override
    public CompletableFuture<ChangeBatch> pollChanges(ChangePoll poll) {
      batchCount++;
      return this.<ChangeBatch>callPublisher(
              sink ->
                  publisher.handlePoll(
                      subscription,
                      poll,
                      batch -> sink.accept(encodeAndDecode(filterPendingWrites(batch)))))
          .thenApply(this::applyDefect);
    }

    private ChangeBatch filterPendingWrites(ChangeBatch batch) {
      if (omitsEndedWrites) {
        return new ChangeBatch(
            batch.changes(),
            batch.leases(),
            publisher.listPendingWrites(subscription),
            batch.termId(),
            batch.followsRevocation(),
            batch.pollAgeNanos(),
            batch.watchCount());
      }
      return batch;
    }

    private ChangeBatch applyDefect(ChangeBatch batch) {
      return new ChangeBatch(
          batch.changes(),
          batch.leases(),
          batch.pendingWrites(),
          defect == Defect.SUBSCRIBER_KEEPS_LEASES_OF_EARLIER_TERM
              ? subscriberTermId
              : batch.termId(),
          batch.followsRevocation() && defect != Defect.SUBSCRIBER_IGNORES_EARLIER_REVOCATION,
          batch.pollAgeNanos(),
          batch.watchCount());
    }

    @Override
    public CompletableFuture<ShardReply> sendRequest(ShardRequest request) {
      return this.<ShardReply>callPublisher(
              sink -> {
                if (request instanceof ShardRequest.ReadSharedPage relayed) {
                  relayedNanos.add(channel.eventLoop().ticker().nanoTime());
                  services.getFirst().readPage(SharedPageSimulation.this, relayed.page(), sink);
                } else {
                  dispatchRequest(request, sink);
                }
              })
          .exceptionally(_ -> new ShardReply.NotExecuted(ShardReply.Reason.UNAVAILABLE));
    }

    @Override
    public void unsubscribe() {
      sendMessage(requests, subscription::unsubscribe);
      if (!failure.isDone()) {
        events.add(() -> failure.completeExceptionally(new IOException("closed")));
      }
    }

    private <T> CompletableFuture<T> callPublisher(Consumer<Consumer<T>> handler) {
      var reply = new CompletableFuture<T>();
      failure.whenComplete((_, error) -> reply.completeExceptionally(error));
      sendMessage(
          requests,
          () -> handler.accept(value -> sendMessage(replies, () -> reply.complete(value))));
      return reply;
    }

    private void sendMessage(Deque<Runnable> queue, Runnable message) {
      queue.add(message);
      events.add(() -> deliverMessage(queue));
    }

    private void deliverMessage(Deque<Runnable> queue) {
      Runnable oldest = queue.equals(delayedQueue) ? null : queue.poll();
      if (oldest != null && !isPartitioned) {
        oldest.run();
      }
    }

    private void setDelayedQueue(Deque<Runnable> queue) {
      Deque<Runnable> resumed = delayedQueue;
      delayedQueue = queue;
      if (resumed != null) {
        resumed.forEach(_ -> events.add(() -> deliverMessage(resumed)));
      }
    }

    private static ChangeBatch encodeAndDecode(ChangeBatch batch) {
      ByteBuf buffer = Unpooled.buffer();
      new ChangeCodec().encodeBatch(buffer, batch);
      return new ChangeCodec().decodeBatch(buffer);
    }
  }
}
