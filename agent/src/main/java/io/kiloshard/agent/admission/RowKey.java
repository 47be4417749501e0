package io.kiloshard.agent.admission;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowTarget;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.pgwire.value.ValueDecoder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The row of one execution of a {@link RowTarget}.
 *
 * @param values integers, texts and UUIDs in one text form, whatever form the client sent. A value
 *     of another type is the hexadecimal form of what the client sent
 */
public record RowKey(TableName table, String indexName, List<String> values) {
  /** An operand with its type and format. */
  private record Value(int typeOid, boolean isBinary, byte[] bytes) {}

  /** Returns null if the call has no target, or a key value is NULL or invalid. */
  static @Nullable RowKey findKey(ShardCall call) {
    RowTarget target = call.statement().effects().rowTarget();
    if (target == null || call.executionCount() > 1) {
      return null;
    }
    var values = new ArrayList<String>(target.keyValues().size());
    for (RowTarget.KeyOperand operand : target.keyValues()) {
      String text = formatOperand(call, operand);
      if (text == null) {
        return null;
      }
      values.add(text);
    }
    return new RowKey(target.table(), target.indexName(), values);
  }

  /** Returns nothing if {@code operand} is NULL, or not exactly an integer of its type. */
  public static OptionalLong decodeInteger(ShardCall call, RowTarget.Operand operand) {
    Value value = findValue(call, operand);
    if (value == null) {
      return OptionalLong.empty();
    }
    OptionalLong number = ValueDecoder.decodeLong(value.typeOid(), value.isBinary(), value.bytes());
    long maxValue = TypeOids.getMaxValue(value.typeOid());
    return number.orElse(0) <= maxValue && number.orElse(0) >= -maxValue - 1
        ? number
        : OptionalLong.empty();
  }

  private static @Nullable String formatOperand(ShardCall call, RowTarget.KeyOperand operand) {
    if (ValueDecoder.isInteger(operand.columnTypeOid())) {
      OptionalLong number = decodeInteger(call, operand.value());
      return number.isPresent() ? Long.toString(number.getAsLong()) : null;
    }
    Value value = findValue(call, operand.value());
    if (value == null) {
      return null;
    }
    if (ValueDecoder.isText(operand.columnTypeOid())) {
      return ValueDecoder.isText(value.typeOid()) ? new String(value.bytes(), UTF_8) : null;
    }
    byte[] bytes =
        operand.columnTypeOid() == TypeOids.UUID
            ? ValueDecoder.decodeUuid(value.typeOid(), value.isBinary(), value.bytes())
            : value.bytes();
    return bytes == null ? null : HexFormat.of().formatHex(bytes);
  }

  private static @Nullable Value findValue(ShardCall call, RowTarget.Operand operand) {
    if (operand.constant() != null) {
      return new Value(TypeOids.TEXT, false, operand.constant().getBytes(UTF_8));
    }
    int index = operand.parameterIndex();
    byte[] bytes = call.parameters().values()[index];
    return bytes == null
        ? null
        : new Value(
            call.statement().parameterTypes()[index],
            call.parameters().getFormat(index) == Parameters.BINARY_FORMAT,
            bytes);
  }
}
