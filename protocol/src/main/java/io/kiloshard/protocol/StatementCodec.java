package io.kiloshard.protocol;

import static io.kiloshard.protocol.ValueCodec.ifPresent;
import static io.kiloshard.protocol.ValueCodec.mapList;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.protocol.wire.Values;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;

/** Converts a {@link ShardStatement} with its declared effects. */
public final class StatementCodec {
  private static final EnumMapping<ShardStatement.Access, Values.ShardStatement.Access> ACCESSES =
      new EnumMapping<>(ShardStatement.Access.class, Values.ShardStatement.Access.class);
  private static final EnumMapping<Effects.Flag, Values.Effects.Flag> FLAGS =
      new EnumMapping<>(Effects.Flag.class, Values.Effects.Flag.class);

  private StatementCodec() {}

  /** For control messages, whose JSON cannot represent a statement's effects. */
  public static byte[] serializeStatement(ShardStatement statement) {
    return encodeStatement(statement).toByteArray();
  }

  public static ShardStatement parseStatement(byte[] serialized) {
    try {
      return decodeStatement(Values.ShardStatement.parseFrom(serialized));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Values.ShardStatement encodeStatement(ShardStatement statement) {
    var builder =
        Values.ShardStatement.newBuilder()
            .setSql(statement.sql())
            .addAllParameterTypes(ValueCodec.boxInts(statement.parameterTypes()))
            .setAccess(ACCESSES.encodeValue(statement.access()))
            .setEffects(encodeEffects(statement.effects()));
    ifPresent(statement.filteredSql(), builder::setFilteredSql);
    ifPresent(statement.lateralSql(), builder::setLateralSql);
    ifPresent(statement.writeScope(), scope -> builder.setWriteScope(encodeScope(scope)));
    return builder.build();
  }

  static ShardStatement decodeStatement(Values.ShardStatement statement) {
    return new ShardStatement(
        statement.getSql(),
        statement.hasFilteredSql() ? statement.getFilteredSql() : null,
        ValueCodec.unboxInts(statement.getParameterTypesList()),
        ACCESSES.decodeValue(statement.getAccess()),
        statement.hasWriteScope() ? decodeScope(statement.getWriteScope()) : null,
        decodeEffects(statement.getEffects()),
        statement.hasLateralSql() ? statement.getLateralSql() : null);
  }

  private static Values.Effects encodeEffects(Effects effects) {
    var builder = Values.Effects.newBuilder();
    ifPresent(effects.readTables(), tables -> builder.setReadTables(encodeTables(tables)));
    ifPresent(effects.writtenTables(), tables -> builder.setWrittenTables(encodeTables(tables)));
    effects.flags().forEach(flag -> builder.addFlags(FLAGS.encodeValue(flag)));
    ifPresent(effects.rowTarget(), row -> builder.setRowTarget(RowTargetCodec.encodeTarget(row)));
    return builder.build();
  }

  private static Effects decodeEffects(Values.Effects effects) {
    return new Effects(
        effects.hasReadTables() ? decodeTables(effects.getReadTables()) : null,
        effects.hasWrittenTables() ? decodeTables(effects.getWrittenTables()) : null,
        Set.copyOf(mapList(effects.getFlagsList(), FLAGS::decodeValue)),
        effects.hasRowTarget() ? RowTargetCodec.decodeTarget(effects.getRowTarget()) : null);
  }

  private static Values.WriteScope encodeScope(WriteScope scope) {
    var builder =
        Values.WriteScope.newBuilder()
            .setTables(encodeTables(scope.tables()))
            .setReturnsRows(scope.returnsRows());
    for (WriteScope.PartitionColumn column : scope.partitionColumns()) {
      builder.addPartitionColumnsBuilder().setSeed(column.seed()).setTypeOid(column.typeOid());
    }
    ifPresent(
        scope.target(),
        target ->
            builder
                .getTargetBuilder()
                .setQualifier(target.qualifier())
                .addAllAssignedColumns(target.assignedColumns()));
    return builder.build();
  }

  private static WriteScope decodeScope(Values.WriteScope scope) {
    Values.WriteScope.Target target = scope.getTarget();
    return new WriteScope(
        decodeTables(scope.getTables()),
        mapList(
            scope.getPartitionColumnsList(),
            column -> new WriteScope.PartitionColumn(column.getSeed(), column.getTypeOid())),
        scope.getReturnsRows(),
        scope.hasTarget()
            ? new WriteScope.Target(
                target.getQualifier(), List.copyOf(target.getAssignedColumnsList()))
            : null);
  }

  private static Values.TableList encodeTables(List<TableName> tables) {
    return Values.TableList.newBuilder()
        .addAllTables(mapList(tables, ValueCodec::encodeTableName))
        .build();
  }

  private static List<TableName> decodeTables(Values.TableList tables) {
    return mapList(tables.getTablesList(), ValueCodec::decodeTableName);
  }
}
