package io.kiloshard.proxy.engine;

import io.kiloshard.core.activity.ActivitySection;
import io.kiloshard.core.shard.Result;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One session's access to the activity of the whole cluster. */
public interface ActivityAccess {
  /** The cluster's activity, as far as the session's user may see it. */
  interface Snapshot {
    /** Returns the JSON document for the functions in activity.sql. */
    byte[] getDocument();

    /** Returns the shards that have not answered. */
    List<Integer> getMissingShardIds();

    /** Runs {@code read}, and then the actions that its calls, such as a cancellation, ask for. */
    CompletableFuture<Result> runActions(Supplier<CompletableFuture<Result>> read);
  }

  String getShardName(int shardId);

  /** Warns the client of each node that does not answer. */
  CompletableFuture<Snapshot> gatherActivity(Set<ActivitySection> sections);
}
