package io.kiloshard.core.shard;

import com.github.benmanes.caffeine.cache.Interner;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardRequest.Cancel;
import io.kiloshard.core.shard.ShardRequest.ClosePortal;
import io.kiloshard.core.shard.ShardRequest.Describe;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardRequest.Fetch;
import io.kiloshard.core.shard.ShardRequest.GetTopology;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardRequest.ReleaseCut;
import io.kiloshard.core.shard.ShardRequest.ReserveCut;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.ShardRequest.TakeCut;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Encodes or decodes the requests of one connection. It is stateful: every encoded request must be
 * decoded, in order. Decoded statements and settings are interned across connections.
 */
public final class ShardRequestCodec {
  private static final int EXECUTE = 0;
  private static final int DESCRIBE = 1;
  private static final int FETCH = 2;
  private static final int CLOSE_PORTAL = 3;
  private static final int CANCEL = 4;
  private static final int GET_TOPOLOGY = 5;
  private static final int END = 6;
  private static final int READ_PAGE = 7;
  private static final int READ_SHARED_PAGE = 8;
  private static final int RESERVE_CUT = 9;
  private static final int TAKE_CUT = 10;
  private static final int RELEASE_CUT = 11;

  private static final Isolation[] ISOLATIONS = Isolation.values();
  private static final Step[] STEPS = Step.values();
  private static final Interner<ShardStatement> STATEMENT_INTERNER = Interner.newWeakInterner();
  private static final Interner<SessionSettings> SETTINGS_INTERNER = Interner.newWeakInterner();

  private final WireDictionary<ShardStatement> statements =
      new WireDictionary<>(ShardRequestCodec::writeStatement, ShardRequestCodec::readStatement);
  private final WireDictionary<SessionSettings> settings =
      new WireDictionary<>(ShardRequestCodec::writeSettings, ShardRequestCodec::readSettings);

  private final PageRequestCodec pages = new PageRequestCodec(settings);

  public void encodeRequest(ByteBuf output, ShardRequest request) {
    output.writeInt(request.shardId());
    switch (request) {
      case Execute execute -> {
        writeCall(output.writeByte(EXECUTE), execute.call());
        settings.writeValue(output, execute.settings());
        WireValues.writeOptional(output, execute.startTimes(), ShardRequestCodec::writeStartTimes);
        execute.buckets().writeTo(output);
        writeParticipation(output.writeLong(execute.catalogVersion()), execute.transaction());
        output.writeLong(execute.queryId()).writeInt(execute.holdBudgetMillis());
        output.writeLong(execute.commitCounter());
        WireValues.writeOptional(output, execute.readScope(), ShardRequestCodec::writeReadScope);
      }
      case ShardRequest.ReadPage read -> pages.encodeRequest(output.writeByte(READ_PAGE), read);
      case ShardRequest.ReadSharedPage read ->
          pages.encodeRequest(output.writeByte(READ_SHARED_PAGE), read.page());
      case Describe describe -> {
        statements.writeValue(output.writeByte(DESCRIBE), describe.statement());
        settings.writeValue(output, describe.settings());
        WireValues.writeOptional(output, describe.startTimes(), ShardRequestCodec::writeStartTimes);
        writeParticipation(output.writeLong(describe.catalogVersion()), describe.transaction());
        output.writeLong(describe.queryId());
      }
      case Fetch fetch -> {
        writeTransactionId(output.writeByte(FETCH), fetch.transactionId());
        output.writeInt(fetch.portalId()).writeInt(fetch.rowLimit()).writeLong(fetch.queryId());
      }
      case ClosePortal close -> {
        writeTransactionId(output.writeByte(CLOSE_PORTAL), close.transactionId());
        output.writeInt(close.portalId());
      }
      case Cancel cancel -> output.writeByte(CANCEL).writeLong(cancel.queryId());
      case GetTopology _ -> output.writeByte(GET_TOPOLOGY);
      case End end -> {
        writeTransactionId(
            output.writeByte(END).writeByte(end.step().ordinal()), end.transactionId());
        writeTableSet(
            output.writeInt(end.decisionShardId()).writeLong(end.timestamp()), end.remoteTables());
      }
      case ReserveCut reserve -> {
        writeTableSet(output.writeByte(RESERVE_CUT).writeLong(reserve.cutId()), reserve.tables());
        output
            .writeBoolean(reserve.holdsAllCommits())
            .writeBoolean(reserve.exportsSnapshot())
            .writeInt(reserve.timeoutMillis());
      }
      case TakeCut take ->
          output.writeByte(TAKE_CUT).writeLong(take.cutId()).writeLong(take.timestamp());
      case ReleaseCut release -> output.writeByte(RELEASE_CUT).writeLong(release.cutId());
    }
  }

  public ShardRequest decodeRequest(ByteBuf input) {
    int shardId = input.readInt();
    int kind = input.readByte();
    return switch (kind) {
      case EXECUTE ->
          new Execute(
              shardId,
              readCall(input),
              settings.readValue(input),
              WireValues.readOptional(input, ShardRequestCodec::readStartTimes),
              BucketSet.readFrom(input),
              input.readLong(),
              readParticipation(input),
              input.readLong(),
              input.readInt(),
              input.readLong(),
              WireValues.readOptional(input, ShardRequestCodec::readReadScope));
      case READ_PAGE -> pages.decodeRequest(input);
      case READ_SHARED_PAGE -> new ShardRequest.ReadSharedPage(shardId, pages.decodeRequest(input));
      case DESCRIBE ->
          new Describe(
              shardId,
              statements.readValue(input),
              settings.readValue(input),
              WireValues.readOptional(input, ShardRequestCodec::readStartTimes),
              input.readLong(),
              readParticipation(input),
              input.readLong());
      case FETCH ->
          new Fetch(
              shardId,
              readTransactionId(input),
              input.readInt(),
              input.readInt(),
              input.readLong());
      case CLOSE_PORTAL -> new ClosePortal(shardId, readTransactionId(input), input.readInt());
      case CANCEL -> new Cancel(shardId, input.readLong());
      case GET_TOPOLOGY -> new GetTopology(shardId);
      case END ->
          new End(
              shardId,
              STEPS[input.readByte()],
              readTransactionId(input),
              input.readInt(),
              input.readLong(),
              readTableSet(input));
      case RESERVE_CUT ->
          new ReserveCut(
              shardId,
              input.readLong(),
              readTableSet(input),
              input.readBoolean(),
              input.readBoolean(),
              input.readInt());
      case TAKE_CUT -> new TakeCut(shardId, input.readLong(), input.readLong());
      case RELEASE_CUT -> new ReleaseCut(shardId, input.readLong());
      default -> throw new IllegalArgumentException("unknown shard request kind " + kind);
    };
  }

  private void writeCall(ByteBuf output, ShardCall call) {
    statements.writeValue(output, call.statement());
    call.parameters().writeTo(output);
    WireValues.writeBytes(output, call.copyData());
    output
        .writeInt(call.rowLimit())
        .writeLong(call.keyHash())
        .writeBoolean(call.isWholeStatement());
  }

  private ShardCall readCall(ByteBuf input) {
    ShardStatement statement = statements.readValue(input);
    Parameters parameters = WireValues.readParameters(input);
    return new ShardCall(
        statement,
        parameters,
        WireValues.readNullableBytes(input),
        input.readInt(),
        input.readLong(),
        input.readBoolean());
  }

  static void writeStatement(ByteBuf output, ShardStatement statement) {
    WireValues.writeString(output, statement.sql());
    WireValues.writeOptional(output, statement.filteredSql(), WireValues::writeString);
    WireValues.writeInts(output, statement.parameterTypes());
    output.writeByte(statement.access().ordinal());
    WireValues.writeOptional(output, statement.writeScope(), ShardRequestCodec::writeScope);
    writeEffects(output, statement.effects());
  }

  static ShardStatement readStatement(ByteBuf input) {
    return STATEMENT_INTERNER.intern(
        new ShardStatement(
            WireValues.readString(input),
            WireValues.readOptional(input, WireValues::readString),
            WireValues.readInts(input),
            ShardStatement.Access.values()[input.readByte()],
            WireValues.readOptional(input, ShardRequestCodec::readScope),
            readEffects(input)));
  }

  private static void writeEffects(ByteBuf output, Effects effects) {
    WireValues.writeOptional(output, effects.readTables(), ShardRequestCodec::writeTables);
    WireValues.writeOptional(output, effects.writtenTables(), ShardRequestCodec::writeTables);
    WireValues.writeList(output, effects.flags(), (_, flag) -> output.writeByte(flag.ordinal()));
  }

  private static Effects readEffects(ByteBuf input) {
    return new Effects(
        WireValues.readOptional(input, ShardRequestCodec::readTables),
        WireValues.readOptional(input, ShardRequestCodec::readTables),
        Set.copyOf(WireValues.readList(input, _ -> Effects.Flag.values()[input.readByte()])));
  }

  private static void writeTables(ByteBuf output, List<TableName> tables) {
    WireValues.writeList(output, tables, WireValues::writeTableName);
  }

  private static List<TableName> readTables(ByteBuf input) {
    return WireValues.readList(input, WireValues::readTableName);
  }

  private static void writeScope(ByteBuf output, WriteScope scope) {
    WireValues.writeList(output, scope.tables(), WireValues::writeTableName);
    WireValues.writeList(
        output,
        scope.partitionColumns(),
        (_, column) -> output.writeInt(column.seed()).writeInt(column.typeOid()));
    output.writeBoolean(scope.returnsRows());
    WireValues.writeOptional(
        output,
        scope.target(),
        (_, target) -> {
          WireValues.writeString(output, target.qualifier());
          WireValues.writeList(output, target.assignedColumns(), WireValues::writeString);
        });
  }

  private static WriteScope readScope(ByteBuf input) {
    return new WriteScope(
        WireValues.readList(input, WireValues::readTableName),
        WireValues.readList(
            input, _ -> new WriteScope.PartitionColumn(input.readInt(), input.readInt())),
        input.readBoolean(),
        WireValues.readOptional(
            input,
            _ ->
                new WriteScope.Target(
                    WireValues.readString(input),
                    WireValues.readList(input, WireValues::readString))));
  }

  static void writeSettings(ByteBuf output, SessionSettings settings) {
    WireValues.writeString(output, settings.getUser());
    output.writeInt(settings.getValues().size());
    settings
        .getValues()
        .forEach(
            (name, value) -> {
              WireValues.writeString(output, name);
              WireValues.writeString(output, value);
            });
  }

  static SessionSettings readSettings(ByteBuf input) {
    String user = WireValues.readString(input);
    var values = new HashMap<String, String>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      values.put(WireValues.readString(input), WireValues.readString(input));
    }
    return SETTINGS_INTERNER.intern(new SessionSettings(user, values));
  }

  private static void writeStartTimes(ByteBuf output, StartTimes times) {
    output.writeLong(times.transactionMicros()).writeLong(times.statementMicros());
  }

  private static StartTimes readStartTimes(ByteBuf input) {
    return new StartTimes(input.readLong(), input.readLong());
  }

  private static void writeParticipation(ByteBuf output, @Nullable Participation participation) {
    output.writeBoolean(participation != null);
    if (participation != null) {
      writeTransactionId(output, participation.id());
      output
          .writeByte(participation.isolation().ordinal())
          .writeBoolean(participation.mayBegin())
          .writeBoolean(participation.usesOtherShards())
          .writeLong(participation.cutId());
    }
  }

  private static @Nullable Participation readParticipation(ByteBuf input) {
    return input.readBoolean()
        ? new Participation(
            readTransactionId(input),
            ISOLATIONS[input.readByte()],
            input.readBoolean(),
            input.readBoolean(),
            input.readLong())
        : null;
  }

  private static void writeTransactionId(ByteBuf output, TransactionId id) {
    output.writeLong(id.startMillis()).writeLong(id.random());
  }

  private static TransactionId readTransactionId(ByteBuf input) {
    return new TransactionId(input.readLong(), input.readLong());
  }

  private static void writeReadScope(ByteBuf output, ReadScope scope) {
    writeTableSet(output, scope.tables());
    writeTableSet(output, scope.earlierTables());
    output.writeLong(scope.cutId()).writeBoolean(scope.isLastStep());
  }

  private static ReadScope readReadScope(ByteBuf input) {
    return new ReadScope(
        readTableSet(input), readTableSet(input), input.readLong(), input.readBoolean());
  }

  private static void writeTableSet(ByteBuf output, TableSet tables) {
    WireValues.writeOptional(output, tables.getHashes(), WireValues::writeInts);
  }

  private static TableSet readTableSet(ByteBuf input) {
    return TableSet.fromHashes(WireValues.readOptional(input, WireValues::readInts));
  }
}
