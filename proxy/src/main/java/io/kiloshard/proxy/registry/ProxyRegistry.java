package io.kiloshard.proxy.registry;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.metadata.MetadataException;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.metadata.Versioned;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a proxy's {@link ProxyDirectory} current, and registers the proxy if it has no entry. A
 * registration is an ephemeral record. See journal/registered-proxies.md. Thread-safe.
 */
public final class ProxyRegistry implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ProxyRegistry.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final MetadataStore metadata;
  private final Supplier<Stream<RegisteredProxy>> records;
  private final Consumer<ProxyDirectory> listener;
  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private volatile ClusterConfig config;
  private volatile ProxyDirectory directory;

  /** Passes the directory to {@code listener} once a second. */
  public ProxyRegistry(
      ClusterConfig config, MetadataStore metadata, Consumer<ProxyDirectory> listener) {
    this.config = config;
    this.metadata = metadata;
    this.listener = listener;
    directory = ProxyDirectory.create(config, Stream.empty());
    records = metadata.cacheRecords(RegisteredProxy.DIRECTORY, RegisteredProxy.class);
    threads.add(new PeriodicTask(INTERVAL, this::updateDirectory).startThread("proxy-directory"));
  }

  public ProxyDirectory getDirectory() {
    return directory;
  }

  public void reloadConfig(ClusterConfig newConfig) {
    config = newConfig;
    updateDirectory();
  }

  /**
   * Blocks until {@code node} is registered, and returns its index. An expired registration is
   * created again. If another proxy has taken the index meanwhile, {@code conflictHandler} runs.
   */
  public int registerProxy(NodeConfig node, Runnable conflictHandler) throws InterruptedException {
    if (directory.configured().size() > RegisteredProxy.MIN_INDEX) {
      throw new IllegalArgumentException(
          "a configuration with over %d proxies allows no proxy without an entry"
              .formatted(RegisteredProxy.MIN_INDEX));
    }
    RegisteredProxy proxy = createRegistration(node);
    threads.add(
        new PeriodicTask(INTERVAL, () -> renewRegistration(proxy, conflictHandler))
            .startThread("proxy-registration"));
    return proxy.index();
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private RegisteredProxy createRegistration(NodeConfig node) throws InterruptedException {
    while (true) {
      try {
        var proxy = new RegisteredProxy(chooseIndex(), node.host(), node.port(), node.rpcPort());
        if (metadata.createEphemeralRecord(proxy.toPath(), proxy)) {
          return proxy;
        }
      } catch (MetadataException e) {
        LOG.warn("Cannot register {} in ZooKeeper yet: {}", node.name(), e.getMessage());
        Thread.sleep(INTERVAL);
      }
    }
  }

  /** The lowest free index would often be that of a running proxy whose record has expired. */
  private int chooseIndex() {
    List<String> usedNames = metadata.listRecords(RegisteredProxy.DIRECTORY);
    int[] freeIndexes =
        IntStream.range(
                RegisteredProxy.MIN_INDEX, RegisteredProxy.MIN_INDEX + RegisteredProxy.INDEX_COUNT)
            .filter(index -> !usedNames.contains(Integer.toString(index)))
            .toArray();
    if (freeIndexes.length == 0) {
      throw new IllegalStateException(
          "at most %d proxies may run without an entry".formatted(RegisteredProxy.INDEX_COUNT));
    }
    return freeIndexes[Environment.getRandom().nextInt(freeIndexes.length)];
  }

  private void renewRegistration(RegisteredProxy proxy, Runnable conflictHandler) {
    if (directory.registered().contains(proxy)
        || metadata.createEphemeralRecord(proxy.toPath(), proxy)) {
      return;
    }
    metadata
        .readRecord(proxy.toPath(), RegisteredProxy.class)
        .map(Versioned::value)
        .filter(holder -> !holder.equals(proxy))
        .ifPresent(
            holder -> {
              LOG.error("The registration {} expired, and {} has taken its index", proxy, holder);
              conflictHandler.run();
            });
  }

  private synchronized void updateDirectory() {
    directory = ProxyDirectory.create(config, records.get());
    listener.accept(directory);
  }
}
