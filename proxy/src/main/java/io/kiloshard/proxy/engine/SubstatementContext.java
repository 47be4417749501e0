package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.StartTimes;
import io.kiloshard.proxy.routing.ShardGateway;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The context in which the parts of a statement with several steps run. */
public final class SubstatementContext implements QueryContext {
  private final QueryContext session;
  private final ShardGateway gateway;
  private int substituteShardId = -1;
  private long lastId;

  private SubstatementContext(QueryContext session, ShardGateway gateway) {
    this.session = session;
    this.gateway = gateway;
  }

  /** As {@link ShardGateway#runAtomically}, for a body that runs other planned statements. */
  public static CompletableFuture<Result> runAtomically(
      QueryContext session, Function<QueryContext, CompletableFuture<Result>> body) {
    return session
        .getGateway()
        .runAtomically(gateway -> body.apply(new SubstatementContext(session, gateway)));
  }

  public static QueryContext createContext(QueryContext session, ShardGateway gateway) {
    return new SubstatementContext(session, gateway);
  }

  /** See {@link #getSubstituteShardId}. */
  static QueryContext createOnShard(QueryContext session, int shardId) {
    var context = new SubstatementContext(session, session.getGateway());
    context.substituteShardId = shardId;
    return context;
  }

  @Override
  public int getSubstituteShardId() {
    return substituteShardId;
  }

  @Override
  public ActivityAccess getActivity() {
    return session.getActivity();
  }

  @Override
  public boolean isSubstatement() {
    return true;
  }

  @Override
  public ShardGateway getGateway() {
    return gateway;
  }

  @Override
  public SessionSettings getSettings() {
    return session.getSettings();
  }

  @Override
  public int getServerMajorVersion() {
    return session.getServerMajorVersion();
  }

  @Override
  public List<String> getSearchPath() {
    return session.getSearchPath();
  }

  @Override
  public StartTimes getStartTimes() {
    return session.getStartTimes();
  }

  @Override
  public byte[] describeSession() {
    return session.describeSession();
  }

  @Override
  public CompletableFuture<byte[]> describeChangeStream() {
    return session.describeChangeStream();
  }

  @Override
  public boolean isReadOnly() {
    return session.isReadOnly();
  }

  @Override
  public boolean mayChangeMaterializedViews() {
    return session.mayChangeMaterializedViews();
  }

  @Override
  public boolean isInTransactionBlock() {
    return true;
  }

  @Override
  public CompletableFuture<long[]> allocateIds(int count, long previousId) {
    return session
        .allocateIds(count, Math.max(previousId, lastId))
        .thenApply(
            ids -> {
              lastId = count == 0 ? lastId : ids[count - 1];
              return ids;
            });
  }

  @Override
  public void startCopyIn(boolean isBinary, int columnCount) {
    session.startCopyIn(isBinary, columnCount);
  }

  @Override
  public CompletableFuture<byte @Nullable []> readCopyData() {
    return session.readCopyData();
  }

  @Override
  public void startCopyOut(boolean isBinary, int columnCount) {
    session.startCopyOut(isBinary, columnCount);
  }
}
