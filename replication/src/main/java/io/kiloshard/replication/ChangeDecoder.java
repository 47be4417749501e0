package io.kiloshard.replication;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.pgwire.client.ResponseBodies;
import io.kiloshard.replication.ChangeEvent.Operation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes the {@code pgoutput} messages (protocol version 1) of one decoding session. */
public final class ChangeDecoder {
  private final Map<Integer, PublishedRelation> relationsByOid = new HashMap<>();

  /** Returns null for a message that only describes a relation, a type or an origin. */
  public @Nullable ChangeEvent decodeMessage(ByteBuf message) {
    return switch (message.readByte()) {
      case 'B' -> new ChangeEvent.Begin(message.skipBytes(2 * Long.BYTES).readInt());
      case 'C' -> new ChangeEvent.Commit();
      case 'I' -> readRowChange(Operation.INSERT, message);
      case 'U' -> readRowChange(Operation.UPDATE, message);
      case 'D' -> readRowChange(Operation.DELETE, message);
      case 'T' -> {
        int relationCount = message.readInt();
        message.skipBytes(1);
        yield new ChangeEvent.Truncate(
            Stream.generate(() -> resolveRelation(message)).limit(relationCount).toList());
      }
      case 'M' ->
          new ChangeEvent.Message(
              ResponseBodies.readString(message.skipBytes(1 + Long.BYTES)),
              ByteBufUtil.getBytes(message.skipBytes(Integer.BYTES)));
      case 'R' -> {
        PublishedRelation relation = readRelation(message);
        relationsByOid.put(relation.oid(), relation);
        yield null;
      }
      default -> null;
    };
  }

  private PublishedRelation resolveRelation(ByteBuf message) {
    return Objects.requireNonNull(relationsByOid.get(message.readInt()));
  }

  private static PublishedRelation readRelation(ByteBuf message) {
    var relation =
        new PublishedRelation(
            message.readInt(),
            new TableName(ResponseBodies.readString(message), ResponseBodies.readString(message)),
            message.readByte() == 'f',
            new ArrayList<>(),
            new ArrayList<>());
    for (int remaining = message.readShort(); remaining > 0; remaining--) {
      boolean isKey = (message.readByte() & 1) != 0;
      relation.columns().add(ResponseBodies.readString(message));
      if (isKey) {
        relation.identity().add(relation.columns().getLast());
      }
      message.skipBytes(2 * Integer.BYTES);
    }
    return relation;
  }

  private ChangeEvent readRowChange(Operation operation, ByteBuf message) {
    PublishedRelation relation = resolveRelation(message);
    Map<String, @Nullable String> oldRow = readTuple(relation, message);
    return new ChangeEvent.RowChange(
        operation, relation, oldRow, message.isReadable() ? readTuple(relation, message) : oldRow);
  }

  private static Map<String, @Nullable String> readTuple(
      PublishedRelation relation, ByteBuf message) {
    var row = new LinkedHashMap<String, @Nullable String>();
    message.skipBytes(1 + Short.BYTES);
    for (String column : relation.columns()) {
      byte kind = message.readByte();
      if (kind != 'u') {
        row.put(
            column,
            kind == 'n' ? null : message.readString(message.readInt(), StandardCharsets.UTF_8));
      }
    }
    return row;
  }
}
