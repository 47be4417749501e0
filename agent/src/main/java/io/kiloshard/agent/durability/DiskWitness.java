package io.kiloshard.agent.durability;

import io.kiloshard.agent.runtime.ShardRuntime;
import java.sql.SQLException;

/** Knows which commits the disk of a shard must have. */
public interface DiskWitness {
  /** Fails if the disk lacks one, and otherwise registers the shard's {@link CommitRecorder}. */
  void checkShard(ShardRuntime runtime, CommitCounter history) throws SQLException;

  /** Reports that a proxy has seen {@code counter}, which the disk lacks. */
  void reportMissingCommit(ShardRuntime runtime, long counter);
}
