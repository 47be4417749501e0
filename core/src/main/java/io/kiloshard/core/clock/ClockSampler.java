package io.kiloshard.core.clock;

import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.rpc.ReconnectingConnection;
import io.kiloshard.core.rpc.RpcSecurity;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a process's {@link ClusterClock} supplied with samples of the ID servers. It has a thread
 * of its own, because a busy event loop would lengthen the round trips, and so the interval.
 */
public final class ClockSampler implements AutoCloseable {
  /** The RPC frame of a {@link SampleRequest}. The reply is an int64 time. */
  public static final byte FRAME_TYPE = 17;

  static final long INTERVAL_MILLIS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(ClockSampler.class);
  private static final long RETRY_MILLIS = 400;

  /** Shorter than the silence after a step, so that the file covers a time before it is served. */
  private static final Duration STORE_INTERVAL = Duration.ofMillis(250);

  /** The first sample wakes both threads, so the second has a shorter round trip. */
  private static final int BURST_SIZE = 2;

  /** The reply of a source with another list of sources, whose quorums need not meet this one's. */
  private static final long OTHER_CONFIGURATION = -1;

  private enum Sender {
    CLIENT,
    SILENT_SOURCE,
    ANSWERING_SOURCE
  }

  /** {@code floor} is a time that the sender has passed. */
  private record SampleRequest(int sourceListHash, Sender sender, long floor) {
    void writeTo(ByteBuf output) {
      output.writeInt(sourceListHash).writeByte(sender.ordinal()).writeLong(floor);
    }

    static SampleRequest readFrom(ByteBuf input) {
      return new SampleRequest(
          input.readInt(), Sender.values()[input.readByte()], input.readLong());
    }
  }

  private final EventLoopGroup group = Transport.createEventLoopGroup("clock", 1);
  private final EventLoop loop = group.next();
  private final @Nullable ClockFaults faults;
  private final ClusterClock clock;
  private final @Nullable TimeSource ownSource;
  private final @Nullable Thread storeThread;
  private final int sourceListHash;
  private final Counter contradictions;
  private boolean hadClock;

  private ClockSampler(ClusterConfig config, String nodeName, MeterRegistry registry) {
    List<NodeConfig> sources = config.getNodes(Role.ID_SERVER);
    faults = ClockFaults.find(config, nodeName);
    LongSupplier counter = faults == null ? RawCounter::readNanos : faults::readCounter;
    clock = new ClusterClock(counter, sources.size());
    if (config.getNode(nodeName).role() == Role.ID_SERVER) {
      var stored = new StoredTime(config.getNodeDirectory(nodeName));
      var source = new TimeSource(counter, System::currentTimeMillis, stored.getInitialCeiling());
      ownSource = source;
      storeThread =
          new PeriodicTask(STORE_INTERVAL, () -> stored.coverTime(source.getFloor()))
              .startThread("time-ceiling");
    } else {
      ownSource = null;
      storeThread = null;
    }
    sourceListHash =
        sources.stream().map(node -> node.host() + ":" + node.rpcPort()).toList().hashCode();
    contradictions = registry.counter("kiloshard.clock.contradictions");
    Gauge.builder("kiloshard.clock.width", clock, ClockSampler::getWidthSeconds)
        .baseUnit("seconds")
        .register(registry);
    FunctionTimer.builder(
            "kiloshard.clock.reply.wait",
            clock,
            counted -> counted.replyWaitCount.sum(),
            counted -> counted.replyWaitNanos.doubleValue(),
            TimeUnit.NANOSECONDS)
        .register(registry);
  }

  /** Starts sampling. An ID server also becomes a source, which {@link #answerSample} serves. */
  public static ClockSampler start(ClusterConfig config, String nodeName, MeterRegistry registry) {
    var sampler = new ClockSampler(config, nodeName, registry);
    var security = RpcSecurity.from(config);
    List<NodeConfig> sources = config.getNodes(Role.ID_SERVER);
    for (int index = 0; index < sources.size(); index++) {
      NodeConfig source = sources.get(index);
      var connection = new ReconnectingConnection(sampler.loop, source.getRpcAddress(), security);
      sampler.scheduleSample(sampler.new Peer(index, source.name(), connection), 0);
    }
    sampler.loop.scheduleWithFixedDelay(sampler::logStateChange, 1, 1, TimeUnit.SECONDS);
    return sampler;
  }

  public ClusterClock getClock() {
    return clock;
  }

  /** Returns the reply to the frame {@code payload}. It may be called from any thread. */
  public long answerSample(ByteBuf payload) {
    if (ownSource == null) {
      throw new IllegalStateException("only an ID server is a time source");
    }
    SampleRequest request = SampleRequest.readFrom(payload);
    if (request.sourceListHash() != sourceListHash) {
      if (request.sender() == Sender.ANSWERING_SOURCE) {
        ownSource.awaitOtherConfiguration();
      }
      return ownSource.readTime() == TimeSource.SILENT ? TimeSource.SILENT : OTHER_CONFIGURATION;
    }
    ownSource.followFloor(request.floor(), request.sender() == Sender.ANSWERING_SOURCE);
    return ownSource.readTime();
  }

  @Override
  public void close() {
    if (storeThread != null) {
      storeThread.interrupt();
    }
    Transport.stopEventLoopGroup(group);
  }

  private static double getWidthSeconds(ClusterClock clock) {
    long widthNanos = clock.getWidthNanos();
    return widthNanos < 0 ? Double.POSITIVE_INFINITY : widthNanos / 1e9;
  }

  private void scheduleSample(Peer peer, long delayMillis) {
    if (!loop.isShuttingDown()) {
      loop.schedule(peer::startSample, delayMillis, TimeUnit.MILLISECONDS);
    }
  }

  private SampleRequest createRequest() {
    if (ownSource == null) {
      return new SampleRequest(sourceListHash, Sender.CLIENT, clock.getFloor());
    }
    boolean isSilent = ownSource.readTime() == TimeSource.SILENT;
    return new SampleRequest(
        sourceListHash,
        isSilent ? Sender.SILENT_SOURCE : Sender.ANSWERING_SOURCE,
        ownSource.getFloor());
  }

  private void logStateChange() {
    long widthNanos = clock.getWidthNanos();
    if (widthNanos >= 0 && !hadClock) {
      LOG.info("The cluster clock is {} µs wide", widthNanos / 1000);
    } else if (widthNanos < 0 && hadClock) {
      LOG.warn("No cluster clock: too few ID servers answer, or its interval exceeds 50 ms");
    }
    hadClock = widthNanos >= 0;
  }

  /** One source, with at most one sample in flight. */
  private final class Peer {
    private final int index;
    private final String name;
    private final ReconnectingConnection connection;
    private long sampleCount;

    Peer(int index, String name, ReconnectingConnection connection) {
      this.index = index;
      this.name = name;
      this.connection = connection;
    }

    void startSample() {
      long sent = clock.readCounter();
      if (faults == null) {
        sendRequest(sent);
      } else {
        loop.schedule(() -> sendRequest(sent), faults.getSampleDelayNanos(), TimeUnit.NANOSECONDS);
      }
    }

    private void sendRequest(long sent) {
      connection
          .call(FRAME_TYPE, output -> createRequest().writeTo(output), ByteBuf::readLong)
          .thenAccept(time -> handleReply(sent, time))
          .whenComplete(
              (_, failure) ->
                  scheduleSample(this, failure == null ? computeDelayMillis() : RETRY_MILLIS));
    }

    private long computeDelayMillis() {
      return ++sampleCount % BURST_SIZE == 0 ? INTERVAL_MILLIS : 0;
    }

    private void handleReply(long sent, long time) {
      if (time == OTHER_CONFIGURATION) {
        if (ownSource != null) {
          ownSource.awaitOtherConfiguration();
        }
      } else if (time != TimeSource.SILENT && !clock.addSample(index, sent, time)) {
        contradictions.increment();
        LOG.warn("The time of {} contradicts this machine's counter; ignoring it for 2 s", name);
      }
    }
  }
}
