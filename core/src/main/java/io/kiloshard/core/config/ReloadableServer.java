package io.kiloshard.core.config;

/** A node's server, which follows changes of its configuration's users and nodes. */
public interface ReloadableServer extends AutoCloseable {
  /** Is called by the {@link ConfigWatcher}, and may block. */
  void reloadConfig(ClusterConfig config);
}
