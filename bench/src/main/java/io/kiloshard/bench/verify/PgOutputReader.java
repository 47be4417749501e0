package io.kiloshard.bench.verify;

import io.kiloshard.pgwire.client.ResponseBodies;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Assembles the transactions of one {@code pgoutput} session on tables with bigint columns. It
 * shares no code with the publisher that it checks.
 */
final class PgOutputReader {
  /** The kinds of change, with their message types in {@link #CHANGE_MESSAGE_TYPES}. */
  enum ChangeKind {
    INSERT,
    UPDATE,
    DELETE
  }

  /** Each change is (table, kind, columns...), with ordinals, and with 0 for NULL. */
  record Transaction(long endLsn, List<long[]> changes) {}

  private static final String CHANGE_MESSAGE_TYPES = "IUD";

  private final Map<Integer, PublishedTable> tablesByOid = new HashMap<>();
  private @Nullable List<long[]> changes;

  boolean isInTransaction() {
    return changes != null;
  }

  /** Returns the transaction that {@code message} commits, or null. */
  @Nullable Transaction readMessage(ByteBuf message) {
    char type = (char) message.readByte();
    switch (type) {
      case 'B' -> changes = new ArrayList<>();
      case 'R' -> {
        int oid = message.readInt();
        message.skipBytes(message.bytesBefore((byte) 0) + 1);
        tablesByOid.put(oid, PublishedTable.parseTableName(ResponseBodies.readString(message)));
      }
      case 'I', 'U', 'D' -> Objects.requireNonNull(changes).add(readChange(type, message));
      case 'C' -> {
        long endLsn = message.skipBytes(1 + Long.BYTES).readLong();
        var transaction = new Transaction(endLsn, Objects.requireNonNull(changes));
        changes = null;
        return transaction;
      }
      default -> throw new IllegalStateException("unexpected pgoutput message type " + type);
    }
    return null;
  }

  /** Returns the message's last tuple: the old row of a delete, and otherwise the new row. */
  private long[] readChange(char type, ByteBuf message) {
    PublishedTable table = Objects.requireNonNull(tablesByOid.get(message.readInt()));
    long[] change;
    do {
      change = new long[2 + message.skipBytes(1).readShort()];
      change[0] = table.ordinal();
      change[1] = CHANGE_MESSAGE_TYPES.indexOf(type);
      for (int index = 2; index < change.length; index++) {
        if (message.readByte() == 't') {
          change[index] =
              Long.parseLong(message.readString(message.readInt(), StandardCharsets.UTF_8));
        }
      }
    } while (message.isReadable());
    return change;
  }
}
