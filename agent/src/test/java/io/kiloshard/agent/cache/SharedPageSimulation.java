package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.Address;
import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.ChangePoll;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.protocol.ChangeCodec;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the pages through subscribers, over connections that delay messages and break. */
final class SharedPageSimulation extends PageSimulation implements ChangeSubscriber.Network {
  private final List<SharedPageService> services;
  private final List<FakeConnection> connections = new ArrayList<>();
  private int readCount;
  boolean receivesPages = true;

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
                        channel.eventLoop(), maxCacheBytes, new SimpleMeterRegistry(), this))
            .limit(subscriberCount)
            .toList();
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
    connections.forEach(connection -> connection.setDelayedQueue(null));
  }

  /** Makes each end of the partitioned connections notice that, at different times. */
  void closePartitionedConnections() {
    for (FakeConnection connection : connections) {
      if (connection.isPartitioned) {
        events.add(connection.subscription::close);
        events.add(() -> connection.failure.completeExceptionally(new IOException("closed")));
      }
    }
    connections.removeIf(connection -> connection.isPartitioned);
  }

  @Override
  void readPage(ShardRequest.ReadPage request, Consumer<ShardReply> replySink) {
    services.get(readCount++ % services.size()).readPage(this, request, replySink);
  }

  @Override
  public List<LoopAddress> listAgents(int shardId) {
    return List.of(new LoopAddress(new Address("agent", 1), shardId % publishers.size()));
  }

  @Override
  public boolean receivesPages(long partitionHash) {
    return receivesPages;
  }

  @Override
  public Set<LoopAddress> listAllAgents() {
    return IntStream.range(0, shardPublishers.size())
        .mapToObj(shardId -> listAgents(shardId).getFirst())
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  @Override
  public CompletableFuture<PublisherConnection> connect(LoopAddress agent) {
    var connection = new FakeConnection(publishers.get(agent.loopIndex()));
    connections.add(connection);
    return CompletableFuture.completedFuture(connection);
  }

  private final class FakeConnection implements PublisherConnection {
    final CompletableFuture<Void> failure = new CompletableFuture<>();
    final Subscription subscription;
    private final ChangePublisher publisher;
    private final Deque<Runnable> requests = new ArrayDeque<>();
    private final Deque<Runnable> replies = new ArrayDeque<>();
    boolean isPartitioned;

    /** The direction whose messages wait, if any. */
    Deque<Runnable> delayedQueue;

    FakeConnection(ChangePublisher publisher) {
      this.publisher = publisher;
      subscription = publisher.addSubscription(() -> isPartitioned = true);
    }

    @Override
    public void watchPartition(long partitionHash, int tableSlot) {
      sendMessage(requests, () -> publisher.watchPartition(subscription, partitionHash, tableSlot));
    }

    @Override
    public CompletableFuture<ChangeBatch> pollChanges(ChangePoll poll) {
      return callPublisher(
          sink ->
              publisher.handlePoll(
                  subscription, poll, batch -> sink.accept(encodeAndDecode(batch))));
    }

    @Override
    public CompletableFuture<ShardReply> sendRequest(ShardRequest request) {
      return this.<ShardReply>callPublisher(sink -> dispatchRequest(request, sink))
          .exceptionally(_ -> new ShardReply.NotExecuted(ShardReply.Reason.UNAVAILABLE));
    }

    @Override
    public void unsubscribe() {
      sendMessage(requests, subscription::unsubscribe);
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
