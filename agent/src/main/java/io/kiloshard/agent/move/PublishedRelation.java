package io.kiloshard.agent.move;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.pgwire.client.ResponseBodies;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A table as {@code pgoutput} (protocol version 1) describes it.
 *
 * @param identity the columns whose old values an update or a delete has
 */
public record PublishedRelation(
    int oid, TableName name, boolean hasFullIdentity, List<String> columns, List<String> identity) {

  /**
   * Text values by column. Unchanged TOAST values are left out. An insert or delete has one row.
   */
  public record Rows(Map<String, @Nullable String> oldRow, Map<String, @Nullable String> newRow) {}

  /** Reads a Relation message after its type byte. */
  public static PublishedRelation readRelation(ByteBuf message) {
    var relation =
        new PublishedRelation(
            message.readInt(),
            new TableName(ResponseBodies.readString(message), ResponseBodies.readString(message)),
            message.readByte() == 'f',
            new ArrayList<>(),
            new ArrayList<>());
    for (int remaining = message.readShort(); remaining > 0; remaining--) {
      boolean isKey = (message.readByte() & 1) != 0;
      relation.columns.add(ResponseBodies.readString(message));
      if (isKey) {
        relation.identity.add(relation.columns.getLast());
      }
      message.skipBytes(2 * Integer.BYTES);
    }
    return relation;
  }

  /** Reads an Insert, Update or Delete message after its OID. */
  public Rows readRows(ByteBuf message) {
    // An update has a single tuple when its key is unchanged.
    Map<String, @Nullable String> oldRow = readTuple(message);
    return new Rows(oldRow, message.isReadable() ? readTuple(message) : oldRow);
  }

  private Map<String, @Nullable String> readTuple(ByteBuf message) {
    var row = new LinkedHashMap<String, @Nullable String>();
    message.skipBytes(1 + Short.BYTES);
    for (String column : columns) {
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
