package io.kiloshard.protocol;

import static io.kiloshard.protocol.ValueCodec.decodeTableSet;
import static io.kiloshard.protocol.ValueCodec.encodeTableSet;
import static io.kiloshard.protocol.ValueCodec.ifPresent;

import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardRequest.Describe;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.StartTimes;
import io.kiloshard.protocol.wire.Requests;
import io.kiloshard.protocol.wire.Values;
import io.netty.buffer.ByteBuf;

/** The part of a {@link ShardRequestCodec} for {@link Execute} and {@link Describe}. */
final class StatementRequestCodec {
  private static final EnumMapping<Isolation, Requests.Participation.Isolation> ISOLATIONS =
      new EnumMapping<>(Isolation.class, Requests.Participation.Isolation.class);

  private final WireDictionary<ShardStatement, Values.ShardStatement> statements =
      new WireDictionary<>(StatementCodec::encodeStatement, StatementCodec::decodeStatement);
  private final WireDictionary<SessionSettings, Values.SessionSettings> settings =
      new WireDictionary<>(ValueCodec::encodeSettings, ValueCodec::decodeSettings);

  static void writeAttachment(ByteBuf output, ShardCall call) {
    call.parameters().writeTo(output);
    ifPresent(call.copyData(), output::writeBytes);
  }

  Requests.Execute encodeExecute(Execute execute) {
    ShardCall call = execute.call();
    var builder = Requests.Execute.newBuilder();
    ifPresent(execute.transaction(), value -> builder.setTransaction(encodeParticipation(value)));
    ifPresent(call.exchange(), value -> builder.setExchange(ExchangeCodec.encodeCall(value)));
    ifPresent(execute.readScope(), scope -> builder.setReadScope(encodeReadScope(scope)));
    ifPresent(execute.startTimes(), times -> builder.setStartTimes(encodeStartTimes(times)));
    return builder
        .setStatementSlot(statements.encodeValue(call.statement(), builder::setStatement))
        .setSettingsSlot(settings.encodeValue(execute.settings(), builder::setSettings))
        .setBuckets(ValueCodec.encodeBuckets(execute.buckets()))
        .setCatalogVersion(execute.catalogVersion())
        .setQueryId(execute.queryId())
        .setHoldBudgetMillis(execute.holdBudgetMillis())
        .setCommitCounter(execute.commitCounter())
        .setEntryGeneration(execute.entryGeneration())
        .setIsMultiRound(execute.isMultiRound())
        .setDeadlineTime(execute.deadlineTime())
        .setKeyHash(call.keyHash())
        .setIsWholeStatement(call.isWholeStatement())
        .setRowLimit(call.rowLimit())
        .setRepetitionCount(call.executionCount() - 1)
        .setHasCopyData(call.copyData() != null)
        .build();
  }

  Execute decodeExecute(int shardId, Requests.Execute execute, ByteBuf attachment) {
    var call =
        new ShardCall(
            statements.decodeValue(
                execute.getStatementSlot(), execute.hasStatement() ? execute.getStatement() : null),
            Parameters.readFrom(attachment),
            execute.getHasCopyData()
                ? Payloads.readBytes(attachment, attachment.readableBytes())
                : null,
            execute.getRowLimit(),
            execute.getKeyHash(),
            execute.getIsWholeStatement(),
            execute.getRepetitionCount() + 1,
            execute.hasExchange() ? ExchangeCodec.decodeCall(execute.getExchange()) : null);
    return new Execute(
        shardId,
        call,
        settings.decodeValue(
            execute.getSettingsSlot(), execute.hasSettings() ? execute.getSettings() : null),
        execute.hasStartTimes() ? decodeStartTimes(execute.getStartTimes()) : null,
        ValueCodec.decodeBuckets(execute.getBuckets()),
        execute.getCatalogVersion(),
        execute.hasTransaction() ? decodeParticipation(execute.getTransaction()) : null,
        execute.getQueryId(),
        execute.getHoldBudgetMillis(),
        execute.getCommitCounter(),
        execute.hasReadScope() ? decodeReadScope(execute.getReadScope()) : null,
        execute.getEntryGeneration(),
        execute.getIsMultiRound(),
        execute.getDeadlineTime());
  }

  Requests.Describe encodeDescribe(Describe describe) {
    var builder = Requests.Describe.newBuilder();
    ifPresent(describe.transaction(), value -> builder.setTransaction(encodeParticipation(value)));
    ifPresent(describe.startTimes(), times -> builder.setStartTimes(encodeStartTimes(times)));
    return builder
        .setStatementSlot(statements.encodeValue(describe.statement(), builder::setStatement))
        .setSettingsSlot(settings.encodeValue(describe.settings(), builder::setSettings))
        .setCatalogVersion(describe.catalogVersion())
        .setQueryId(describe.queryId())
        .build();
  }

  Describe decodeDescribe(int shardId, Requests.Describe describe) {
    return new Describe(
        shardId,
        statements.decodeValue(
            describe.getStatementSlot(), describe.hasStatement() ? describe.getStatement() : null),
        settings.decodeValue(
            describe.getSettingsSlot(), describe.hasSettings() ? describe.getSettings() : null),
        describe.hasStartTimes() ? decodeStartTimes(describe.getStartTimes()) : null,
        describe.getCatalogVersion(),
        describe.hasTransaction() ? decodeParticipation(describe.getTransaction()) : null,
        describe.getQueryId());
  }

  private static Requests.Participation encodeParticipation(Participation participation) {
    return Requests.Participation.newBuilder()
        .setId(ValueCodec.encodeTransactionId(participation.id()))
        .setIsolation(ISOLATIONS.encodeValue(participation.isolation()))
        .setMayBegin(participation.mayBegin())
        .setOtherShardCount(participation.otherShardCount())
        .setCutId(participation.cutId())
        .build();
  }

  private static Participation decodeParticipation(Requests.Participation participation) {
    return new Participation(
        ValueCodec.decodeTransactionId(participation.getId()),
        ISOLATIONS.decodeValue(participation.getIsolation()),
        participation.getMayBegin(),
        participation.getOtherShardCount(),
        participation.getCutId());
  }

  private static Requests.ReadScope encodeReadScope(ReadScope scope) {
    var builder =
        Requests.ReadScope.newBuilder()
            .setCutId(scope.cutId())
            .setIsLastStep(scope.isLastStep())
            .setTimestamp(scope.timestamp())
            .setPrefersStandby(scope.prefersStandby());
    encodeTableSet(scope.tables(), builder::setTables);
    encodeTableSet(scope.earlierTables(), builder::setEarlierTables);
    ValueCodec.encodeBucketSubset(scope.buckets(), builder::setBuckets);
    ifPresent(scope.partitionHash(), builder::setPartitionHash);
    return builder.build();
  }

  private static ReadScope decodeReadScope(Requests.ReadScope scope) {
    return new ReadScope(
        decodeTableSet(scope.hasTables(), scope.getTables()),
        decodeTableSet(scope.hasEarlierTables(), scope.getEarlierTables()),
        scope.getCutId(),
        scope.getIsLastStep(),
        ValueCodec.decodeBucketSubset(scope.hasBuckets(), scope.getBuckets()),
        scope.hasPartitionHash() ? scope.getPartitionHash() : null,
        scope.getTimestamp(),
        scope.getPrefersStandby());
  }

  private static Requests.StartTimes encodeStartTimes(StartTimes times) {
    return Requests.StartTimes.newBuilder()
        .setTransactionMicros(times.transactionMicros())
        .setStatementMicros(times.statementMicros())
        .build();
  }

  private static StartTimes decodeStartTimes(Requests.StartTimes times) {
    return new StartTimes(times.getTransactionMicros(), times.getStatementMicros());
  }
}
