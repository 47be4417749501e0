package io.kiloshard.agent.cache;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.rpc.RpcHandler;
import io.kiloshard.core.rpc.RpcPeer;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.WitnessTerm;
import io.kiloshard.protocol.ChangeCodec;
import io.kiloshard.protocol.FrameTypes;
import io.kiloshard.protocol.WitnessCodec;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Serves the subscription and witness messages of one connection from another agent. */
public final class SubscriberConnection implements RpcHandler {
  /** Reads the clocks of the event loop's shards. */
  public interface CommitTimestamps {
    /** Returns the highest timestamp of a commit that can be visible in {@code buckets}, or 0. */
    long findNewestTimestamp(int shardId, BucketSet buckets);
  }

  private final ChangePublisher publisher;
  private final CommitTimestamps timestamps;
  private final RpcPeer peer;
  private final ChangeCodec codec = new ChangeCodec();

  /** Null while the peer has only revoked leases. */
  private @Nullable Subscription subscription;

  private long confirmedTermId = WitnessTerm.INITIAL_ID;

  public SubscriberConnection(
      ChangePublisher publisher, CommitTimestamps timestamps, RpcPeer peer) {
    this.timestamps = timestamps;
    this.publisher = publisher;
    this.peer = peer;
  }

  @Override
  public void handleRequest(byte type, int requestId, ByteBuf payload) {
    switch (type) {
      case FrameTypes.POLL ->
          publisher.handlePoll(
              getSubscription(),
              codec.decodePoll(payload),
              batch ->
                  peer.sendReply(
                      requestId,
                      output ->
                          codec.encodeBatch(output.writeLong(findNewestTimestamp(batch)), batch)));
      case FrameTypes.WATCH -> {
        ChangeCodec.Watch watch = ChangeCodec.decodeWatch(payload);
        publisher.watchPartition(getSubscription(), watch.partitionHash(), watch.tableSlot());
      }
      case FrameTypes.UNSUBSCRIBE -> getSubscription().unsubscribe();
      case FrameTypes.BEGIN_TERM -> getSubscription().beginTerm(WitnessCodec.decodeTerm(payload));
      case FrameTypes.CONFIRM_TERM ->
          confirmTerm(requestId, WitnessCodec.decodeConfirmationRequest(payload));
      case FrameTypes.REVOKE_LEASES ->
          publisher
              .witness
              .revokeLeases(WitnessCodec.decodeRevocation(payload))
              .thenAccept(
                  isAccepted ->
                      peer.sendReply(
                          requestId,
                          output -> WitnessCodec.encodeRevocationReply(output, isAccepted)));
      default -> throw new SqlException(SqlState.INTERNAL_ERROR, "unexpected RPC type " + type);
    }
  }

  @Override
  public void handleClose() {
    publisher.witness.endTerm(confirmedTermId);
    if (subscription != null) {
      subscription.close();
    }
  }

  /** Other changes carry no rows, and so reveal a commit only through a query. */
  private long findNewestTimestamp(ChangeBatch batch) {
    long timestamp = 0;
    for (ChangeBatch.Change change : batch.changes()) {
      if (change instanceof ChangeBatch.PartitionChange write) {
        timestamp =
            Math.max(timestamp, timestamps.findNewestTimestamp(write.shardId(), write.buckets()));
      }
    }
    return timestamp;
  }

  private void confirmTerm(int requestId, long termId) {
    if (termId != confirmedTermId) {
      publisher.witness.endTerm(confirmedTermId);
      confirmedTermId = termId;
    }
    WitnessTerm.Confirmation confirmation = publisher.witness.confirmTerm(termId);
    peer.sendReply(requestId, output -> WitnessCodec.encodeConfirmation(output, confirmation));
  }

  private Subscription getSubscription() {
    if (subscription == null) {
      subscription = publisher.addSubscription(peer::close);
    }
    return subscription;
  }
}
