package io.kiloshard.protocol;

import static io.kiloshard.protocol.ValueCodec.decodeTableSet;
import static io.kiloshard.protocol.ValueCodec.decodeTransactionId;
import static io.kiloshard.protocol.ValueCodec.encodeTableSet;
import static io.kiloshard.protocol.ValueCodec.encodeTransactionId;

import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.Cancel;
import io.kiloshard.core.shard.ShardRequest.ClosePortal;
import io.kiloshard.core.shard.ShardRequest.Describe;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardRequest.Fetch;
import io.kiloshard.core.shard.ShardRequest.GetTopology;
import io.kiloshard.core.shard.ShardRequest.LeaseHistory;
import io.kiloshard.core.shard.ShardRequest.ReadPage;
import io.kiloshard.core.shard.ShardRequest.ReadSharedPage;
import io.kiloshard.core.shard.ShardRequest.ReleaseCut;
import io.kiloshard.core.shard.ShardRequest.ReserveCut;
import io.kiloshard.core.shard.ShardRequest.RetainSnapshot;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.ShardRequest.TakeCut;
import io.kiloshard.protocol.wire.Requests;
import io.netty.buffer.ByteBuf;

/**
 * Encodes or decodes the requests of one connection. It is stateful: every encoded request must be
 * decoded, in order.
 */
public final class ShardRequestCodec {
  private static final EnumMapping<Step, Requests.End.Step> STEPS =
      new EnumMapping<>(Step.class, Requests.End.Step.class);

  private final StatementRequestCodec statements = new StatementRequestCodec();
  private final PageRequestCodec pages = new PageRequestCodec();

  public void encodeRequest(ByteBuf output, ShardRequest request) {
    Payloads.writeMessage(output, buildRequest(request).setShardId(request.shardId()).build());
    switch (request) {
      case Execute execute -> StatementRequestCodec.writeAttachment(output, execute.call());
      case ReadPage read -> PageRequestCodec.writeAttachment(output, read.call());
      case ReadSharedPage read -> PageRequestCodec.writeAttachment(output, read.page().call());
      default -> {}
    }
  }

  public ShardRequest decodeRequest(ByteBuf input) {
    Requests.Request request = Payloads.readMessage(input, Requests.Request.parser());
    int shardId = request.getShardId();
    return switch (request.getKindCase()) {
      case EXECUTE -> statements.decodeExecute(shardId, request.getExecute(), input);
      case DESCRIBE -> statements.decodeDescribe(shardId, request.getDescribe());
      case READ_PAGE -> pages.decodeRequest(request.getReadPage(), input);
      case READ_SHARED_PAGE ->
          new ReadSharedPage(
              shardId,
              request.getCachingShardId(),
              pages.decodeRequest(request.getReadSharedPage(), input));
      case FETCH -> {
        Requests.Fetch fetch = request.getFetch();
        yield new Fetch(
            shardId,
            decodeTransactionId(fetch.getTransactionId()),
            fetch.getPortalId(),
            fetch.getRowLimit(),
            fetch.getQueryId());
      }
      case CLOSE_PORTAL -> {
        Requests.ClosePortal close = request.getClosePortal();
        yield new ClosePortal(
            shardId, decodeTransactionId(close.getTransactionId()), close.getPortalId());
      }
      case AWAIT_SNAPSHOT ->
          new ShardRequest.AwaitSnapshot(shardId, decodeTransactionId(request.getAwaitSnapshot()));
      case CANCEL -> new Cancel(shardId, request.getCancel().getQueryId());
      case GET_TOPOLOGY ->
          new GetTopology(shardId, request.getGetTopology().getKnownCatalogVersion());
      case END -> decodeEnd(shardId, request.getEnd());
      case RESERVE_CUT -> decodeReserveCut(shardId, request.getReserveCut());
      case TAKE_CUT ->
          new TakeCut(
              shardId, request.getTakeCut().getCutId(), request.getTakeCut().getTimestamp());
      case RELEASE_CUT -> new ReleaseCut(shardId, request.getReleaseCut().getCutId());
      case RETAIN_SNAPSHOT -> {
        Requests.RetainSnapshot retain = request.getRetainSnapshot();
        yield new RetainSnapshot(
            shardId, retain.getCutId(), retain.getTimestamp(), retain.getIsForTransaction());
      }
      case LEASE_HISTORY -> new LeaseHistory(shardId, request.getLeaseHistory().getAwaitsEnd());
      case KIND_NOT_SET -> throw new IllegalArgumentException("unknown kind of shard request");
    };
  }

  private Requests.Request.Builder buildRequest(ShardRequest request) {
    var builder = Requests.Request.newBuilder();
    return switch (request) {
      case Execute execute -> builder.setExecute(statements.encodeExecute(execute));
      case Describe describe -> builder.setDescribe(statements.encodeDescribe(describe));
      case ReadPage read -> builder.setReadPage(pages.encodeRequest(read));
      case ReadSharedPage read ->
          builder
              .setCachingShardId(read.cachingShardId())
              .setReadSharedPage(pages.encodeRequest(read.page()));
      case Fetch fetch ->
          builder.setFetch(
              Requests.Fetch.newBuilder()
                  .setTransactionId(encodeTransactionId(fetch.transactionId()))
                  .setPortalId(fetch.portalId())
                  .setRowLimit(fetch.rowLimit())
                  .setQueryId(fetch.queryId()));
      case ClosePortal close ->
          builder.setClosePortal(
              Requests.ClosePortal.newBuilder()
                  .setTransactionId(encodeTransactionId(close.transactionId()))
                  .setPortalId(close.portalId()));
      case ShardRequest.AwaitSnapshot await ->
          builder.setAwaitSnapshot(encodeTransactionId(await.transactionId()));
      case Cancel cancel ->
          builder.setCancel(Requests.Cancel.newBuilder().setQueryId(cancel.queryId()));
      case GetTopology topology ->
          builder.setGetTopology(
              Requests.GetTopology.newBuilder()
                  .setKnownCatalogVersion(topology.knownCatalogVersion()));
      case End end -> builder.setEnd(encodeEnd(end));
      case ReserveCut reserve -> builder.setReserveCut(encodeReserveCut(reserve));
      case TakeCut take ->
          builder.setTakeCut(
              Requests.TakeCut.newBuilder().setCutId(take.cutId()).setTimestamp(take.timestamp()));
      case RetainSnapshot retain ->
          builder.setRetainSnapshot(
              Requests.RetainSnapshot.newBuilder()
                  .setCutId(retain.cutId())
                  .setTimestamp(retain.timestamp())
                  .setIsForTransaction(retain.isForTransaction()));
      case LeaseHistory lease ->
          builder.setLeaseHistory(
              Requests.LeaseHistory.newBuilder().setAwaitsEnd(lease.awaitsEnd()));
      case ReleaseCut release ->
          builder.setReleaseCut(Requests.ReleaseCut.newBuilder().setCutId(release.cutId()));
    };
  }

  private static Requests.End encodeEnd(End end) {
    var builder =
        Requests.End.newBuilder()
            .setStep(STEPS.encodeValue(end.step()))
            .setTransactionId(encodeTransactionId(end.transactionId()))
            .addAllDecisionShardIds(end.decisionShardIds())
            .setTimestamp(end.timestamp())
            .putAllPartnerCounters(end.partnerCounters());
    encodeTableSet(end.remoteTables(), builder::setRemoteTables);
    ValueCodec.encodeBucketSubset(end.remoteBuckets(), builder::setRemoteBuckets);
    return builder.build();
  }

  private static End decodeEnd(int shardId, Requests.End end) {
    return new End(
        shardId,
        STEPS.decodeValue(end.getStep()),
        decodeTransactionId(end.getTransactionId()),
        end.getDecisionShardIdsList(),
        end.getTimestamp(),
        decodeTableSet(end.hasRemoteTables(), end.getRemoteTables()),
        ValueCodec.decodeBucketSubset(end.hasRemoteBuckets(), end.getRemoteBuckets()),
        end.getPartnerCountersMap());
  }

  private static Requests.ReserveCut encodeReserveCut(ReserveCut reserve) {
    var builder =
        Requests.ReserveCut.newBuilder()
            .setCutId(reserve.cutId())
            .setHoldsAllCommits(reserve.holdsAllCommits())
            .setOrdersAllCommits(reserve.ordersAllCommits())
            .setExportsSnapshot(reserve.exportsSnapshot())
            .setIsSerializable(reserve.isSerializable())
            .setIsDeferrable(reserve.isDeferrable())
            .setTimeoutMillis(reserve.timeoutMillis());
    encodeTableSet(reserve.tables(), builder::setTables);
    return builder.build();
  }

  private static ReserveCut decodeReserveCut(int shardId, Requests.ReserveCut reserve) {
    return new ReserveCut(
        shardId,
        reserve.getCutId(),
        decodeTableSet(reserve.hasTables(), reserve.getTables()),
        reserve.getHoldsAllCommits(),
        reserve.getOrdersAllCommits(),
        reserve.getExportsSnapshot(),
        reserve.getTimeoutMillis(),
        reserve.getIsSerializable(),
        reserve.getIsDeferrable());
  }
}
