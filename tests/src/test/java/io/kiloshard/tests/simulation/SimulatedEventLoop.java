package io.kiloshard.tests.simulation;

import io.kiloshard.core.net.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The only event loop of a simulated process. An exception of a task fails the simulation. */
final class SimulatedEventLoop extends AbstractScheduledEventExecutor
    implements EventLoop, Transport.VirtualNetwork {
  private static final long NO_TIMER = Long.MAX_VALUE;

  final SimulatedHosts hosts;
  final int node;
  final Set<SimulatedChannel> openChannels = new LinkedHashSet<>();

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Promise<Void> termination = newPromise();
  private final Ticker ticker;
  private boolean isWakeUpPending;
  private long timerNanos = NO_TIMER;
  private boolean hasCrashed;

  SimulatedEventLoop(SimulatedHosts hosts, int node) {
    this.hosts = hosts;
    this.node = node;
    ticker =
        new Ticker() {
          @Override
          public long initialNanoTime() {
            return 0;
          }

          @Override
          public long nanoTime() {
            return hosts.getNanos();
          }

          @Override
          public void sleep(long delay, TimeUnit unit) {
            throw new AssertionError("the event loop of node " + node + " sleeps");
          }
        };
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (!isWakeUpPending) {
      isWakeUpPending = true;
      hosts.network.scheduleTaskAt(node, hosts.getNanos() + 1, this::runIteration);
    }
  }

  /** Ends the process at once. The peers of its channels see them close. */
  void crash() {
    hasCrashed = true;
    List.copyOf(openChannels).forEach(SimulatedChannel::closePeer);
  }

  @Override
  @Deprecated
  public void shutdown() {
    throw new UnsupportedOperationException("use shutdownGracefully");
  }

  private void runIteration() {
    if (hasCrashed) {
      return;
    }
    hosts.currentLoop = this;
    isWakeUpPending = true;
    for (Runnable task; (task = pollScheduledTask()) != null; ) {
      tasks.add(task);
    }
    for (Runnable task; (task = tasks.poll()) != null; ) {
      task.run();
      // A scheduled task stores its exception instead of throwing it.
      if (task instanceof Future<?> timer && !timer.isCancelled() && timer.cause() != null) {
        throw new AssertionError("a timer of node " + node + " has failed", timer.cause());
      }
    }
    isWakeUpPending = false;
    hosts.currentLoop = null;
    startTimer();
  }

  private void startTimer() {
    long deadlineNanos = nextScheduledTaskDeadlineNanos();
    if (deadlineNanos >= 0 && deadlineNanos < timerNanos) {
      timerNanos = deadlineNanos;
      hosts.network.scheduleTaskAt(
          node,
          Math.max(deadlineNanos, hosts.getNanos() + 1),
          () -> {
            if (timerNanos == deadlineNanos) {
              timerNanos = NO_TIMER;
              runIteration();
            }
          });
    }
  }

  @Override
  public Bootstrap createBootstrap() {
    ChannelFactory<Channel> factory = () -> new SimulatedChannel(this);
    return new Bootstrap().group(this).disableResolver().channelFactory(factory);
  }

  @Override
  public Ticker ticker() {
    return ticker;
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return equals(hosts.currentLoop);
  }

  @Override
  public EventLoopGroup parent() {
    return this;
  }

  @Override
  public EventLoop next() {
    return this;
  }

  @Override
  public ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  public ChannelFuture register(ChannelPromise promise) {
    promise.channel().unsafe().register(this, promise);
    return promise;
  }

  @Override
  @Deprecated
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    throw new UnsupportedOperationException("use register(promise)");
  }

  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    crash();
    return termination;
  }

  @Override
  public Future<?> terminationFuture() {
    return termination;
  }

  @Override
  public boolean isShuttingDown() {
    return hasCrashed;
  }

  @Override
  public boolean isShutdown() {
    return hasCrashed;
  }

  @Override
  public boolean isTerminated() {
    return hasCrashed;
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return hasCrashed;
  }
}
