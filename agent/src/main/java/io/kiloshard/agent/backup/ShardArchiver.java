package io.kiloshard.agent.backup;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.backup.ArchiveCalls;
import io.kiloshard.core.backup.ArchiveCalls.Request;
import io.kiloshard.core.backup.ArchiveFiles;
import io.kiloshard.core.backup.ShardArchive;
import io.kiloshard.core.backup.WalChain;
import io.kiloshard.core.backup.WalPosition;
import io.kiloshard.core.postgres.Queries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one shard's WAL and base backups in the archive. Not thread-safe. */
final class ShardArchiver {
  private static final Logger LOG = LoggerFactory.getLogger(ShardArchiver.class);

  private final ShardRuntime runtime;
  private Request request = new Request(null, 0);
  private @Nullable WalSource source;
  private @Nullable WalCopier copier;
  private @Nullable BaseBackup runningBackup;
  private long baseMillis;

  ShardArchiver(ShardRuntime runtime) {
    this.runtime = runtime;
  }

  /** Returns the request of the last update. */
  Request getRequest() {
    return request;
  }

  /**
   * Copies the new WAL, and starts a base backup unless the chain has one for {@code
   * minBaseMillis}. Returns whether the chain has any base backup.
   */
  boolean updateArchive(Request newRequest, long minBaseMillis) throws IOException, SQLException {
    if (!newRequest.equals(request)) {
      disconnect();
      if (runningBackup != null) {
        runningBackup.cancel();
        runningBackup = null;
      }
      request = newRequest;
    }
    if (request.directory() == null) {
      runtime.withConnection(
          connection -> {
            Queries.execute(connection, ArchiveCalls.DROP_SLOT);
            return true;
          });
      return false;
    }
    ShardArchive archive = openArchive(Path.of(request.directory()));
    if (source == null) {
      source = WalSource.connect(runtime);
    }
    WalSource session = source;
    BaseBackup finished = runningBackup != null && runningBackup.isDone() ? runningBackup : null;
    WalChain chain = extendChain(session, archive);
    if (finished != null) {
      runningBackup = null;
      if (finished.isContinuedBy(session, chain)) {
        finished.publish();
      }
    }
    NavigableSet<Long> bases = chain.listBases();
    baseMillis = bases.isEmpty() ? 0 : bases.last();
    if (baseMillis < minBaseMillis && runningBackup == null) {
      runningBackup = new BaseBackup(runtime, session.getTimeline(), chain, minBaseMillis);
    }
    return baseMillis > 0;
  }

  /** Copies the WAL up to a restore point that follows {@link #updateArchive}. */
  WalPosition archivePoint(ArchiveCalls.Point point) throws IOException, SQLException {
    if (source == null || source.getIncarnation() != point.incarnation()) {
      throw new IOException("its server or its agent has restarted during the restore point");
    }
    if (copier == null || baseMillis == 0 || !copier.copyWal(point.endLsn())) {
      throw new IOException("the restore point does not continue its archived WAL");
    }
    return copier.getPosition(baseMillis);
  }

  /** Makes the next call reconnect and read the archive's state again. */
  void disconnect() {
    try (var _ = source) {
      source = null;
      copier = null;
    } catch (SQLException e) {
      LOG.debug("Cannot close the session on {}", runtime.getInfo().name(), e);
    }
  }

  /** Only a controller creates an archive, so an unmounted volume is an error. */
  private ShardArchive openArchive(Path root) throws IOException {
    if (!Files.exists(root.resolve(ArchiveFiles.CONFIG_FILE_NAME))) {
      throw new IOException(
          "the host of %s has no archive in %s; mount it at that path on every agent's host"
              .formatted(runtime.getAgent().getName(), root));
    }
    return new ShardArchive(root, runtime.getShardId());
  }

  private WalChain extendChain(WalSource session, ShardArchive archive)
      throws IOException, SQLException {
    session.checkShard();
    session.createSlot();
    long endLsn = session.writeMarker();
    if (copier == null) {
      NavigableSet<Long> chains = archive.listChains();
      WalChain chain = chains.isEmpty() ? archive.createChain() : archive.getChain(chains.last());
      copier = new WalCopier(session, chain, endLsn);
    }
    if (!copier.copyWal(endLsn)) {
      LOG.warn(
          "The WAL of {} does not continue its archive; taking a base backup",
          runtime.getInfo().name());
      copier = new WalCopier(session, archive.createChain(), endLsn);
      return extendChain(session, archive);
    }
    return copier.getChain();
  }
}
