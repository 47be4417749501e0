package io.kiloshard.controller.backup;

import io.kiloshard.controller.state.AgentClient;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.routing.ShardInfo;
import java.io.IOException;
import java.sql.SQLException;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one shard's WAL and base backups in the archive. Not thread-safe. */
final class ShardArchiver implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardArchiver.class);

  private final ClusterConfig config;
  private final AgentClient agents;
  private final ShardInfo shard;
  private @Nullable WalSource source;
  private @Nullable WalCopier copier;
  private @Nullable BaseBackup runningBackup;
  private long baseMillis;

  ShardArchiver(ClusterConfig config, AgentClient agents, ShardInfo shard) {
    this.config = config;
    this.agents = agents;
    this.shard = shard;
  }

  ShardInfo getShard() {
    return shard;
  }

  WalSource getSource() throws SQLException {
    if (source == null) {
      source = WalSource.connect(config, shard);
    }
    return source;
  }

  /**
   * Copies the new WAL, and starts a base backup unless the chain has one for {@code
   * requestMillis}. Returns whether the chain has any base backup.
   */
  boolean updateArchive(Archive archive, long requestMillis) throws IOException, SQLException {
    BaseBackup finished = runningBackup != null && runningBackup.isDone() ? runningBackup : null;
    WalChain chain = extendChain(archive);
    if (finished != null) {
      runningBackup = null;
      if (finished.isContinuedBy(getSource(), chain)) {
        finished.publish();
      }
    }
    NavigableSet<Long> bases = chain.listBases();
    baseMillis = bases.isEmpty() ? 0 : bases.last();
    if (baseMillis < requestMillis && runningBackup == null) {
      runningBackup =
          new BaseBackup(
              config,
              shard.getPrimaryNode().address(),
              getSource().getTimeline(),
              chain,
              requestMillis);
    }
    return baseMillis > 0;
  }

  /** Copies the WAL up to a restore point that follows {@link #updateArchive}. */
  RestorePoint.Position archivePoint(long endLsn) throws IOException, SQLException {
    if (copier == null || !copier.copyWal(endLsn)) {
      throw new IOException("its WAL was removed before it was archived");
    }
    return copier.getPosition(baseMillis);
  }

  /** Makes the next call reconnect and read the archive's state again. */
  void disconnect() {
    try (var _ = source) {
      source = null;
      copier = null;
    } catch (SQLException e) {
      LOG.debug("Cannot close the session on {}", shard.name(), e);
    }
  }

  @Override
  public void close() {
    disconnect();
    if (runningBackup != null) {
      runningBackup.cancel();
    }
  }

  private WalChain extendChain(Archive archive) throws IOException, SQLException {
    WalSource session = getSource();
    session.checkShard(shard, agents);
    session.createSlot();
    long endLsn = session.writeMarker();
    if (copier == null) {
      NavigableSet<Long> chains = archive.listChains(shard.id());
      WalChain chain =
          chains.isEmpty()
              ? archive.createChain(shard.id())
              : archive.getChain(shard.id(), chains.last());
      copier = new WalCopier(session, chain, endLsn);
    }
    if (!copier.copyWal(endLsn)) {
      LOG.warn("The WAL of {} does not continue its archive; taking a base backup", shard.name());
      copier = new WalCopier(session, archive.createChain(shard.id()), endLsn);
      return extendChain(archive);
    }
    return copier.getChain();
  }
}
