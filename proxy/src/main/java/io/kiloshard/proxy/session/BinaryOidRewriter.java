package io.kiloshard.proxy.session;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.pgwire.value.DataRows;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Replaces the type OIDs inside binary arrays and composites by the home shard's, in place. A named
 * type's layout gives the OIDs of its parts. An anonymous record needs a mapping for each field.
 */
final class BinaryOidRewriter {
  static final int RECORD = 2249;
  static final int RECORD_ARRAY = 2287;

  private static final UserTypes.Layout RECORD_ARRAY_LAYOUT =
      new UserTypes.Layout(UserTypes.Kind.ARRAY, new int[] {RECORD});

  private final UserTypes types;
  private final Map<Integer, Integer> homeOids = new HashMap<>();
  private OptionalInt unmappedOid = OptionalInt.empty();

  BinaryOidRewriter(UserTypes types) {
    this.types = types;
  }

  static boolean mayContainUserOid(int typeOid) {
    return TypeOids.isUserDefined(typeOid) || isAnonymousRecord(typeOid);
  }

  static boolean isAnonymousRecord(int typeOid) {
    return typeOid == RECORD || typeOid == RECORD_ARRAY;
  }

  void addMapping(int shardOid, int homeOid) {
    homeOids.put(shardOid, homeOid);
  }

  /**
   * Rewrites the DataRow messages in {@code data}. Returns an OID that lacks a mapping, if any; the
   * data is then only partly rewritten.
   *
   * @param columnTypes zero for a column to skip
   */
  OptionalInt rewriteRows(byte[] data, int[] columnTypes) {
    unmappedOid = OptionalInt.empty();
    ByteBuffer rows = ByteBuffer.wrap(data);
    while (rows.hasRemaining()) {
      rows.position(rows.position() + DataRows.HEADER_BYTES);
      for (int typeOid : columnTypes) {
        rewriteNextValue(rows, typeOid);
      }
    }
    return unmappedOid;
  }

  /** Consumes a length and that many bytes. */
  private void rewriteNextValue(ByteBuffer input, int typeOid) {
    int length = input.getInt();
    if (length > 0) {
      if (mayContainUserOid(typeOid)) {
        rewriteValue(input.slice(input.position(), length), typeOid);
      }
      input.position(input.position() + length);
    }
  }

  private void rewriteValue(ByteBuffer value, int typeOid) {
    if (typeOid == RECORD) {
      for (int remaining = value.getInt(); remaining > 0; remaining--) {
        rewriteField(value, mapFieldOid(value.getInt(value.position())));
      }
      return;
    }
    UserTypes.Layout layout =
        typeOid == RECORD_ARRAY ? RECORD_ARRAY_LAYOUT : types.getLayout(typeOid);
    int[] partOids = layout.partOids();
    switch (layout.kind()) {
      case SCALAR -> {}
      case DOMAIN -> rewriteValue(value, partOids[0]);
      case COMPOSITE -> {
        for (int index = 0, count = value.getInt(); index < count; index++) {
          rewriteField(value, partOids[index]);
        }
      }
      case ARRAY -> {
        // The header is the dimension count, the flags, the element OID, and two words a dimension.
        int dimensionCount = value.getInt();
        value.position(2 * Integer.BYTES).putInt(partOids[0]);
        rewriteRemainingValues(value, dimensionCount * 2 * Integer.BYTES, partOids[0]);
      }
      case RANGE -> rewriteRemainingValues(value, Byte.BYTES, partOids[0]);
      case MULTIRANGE -> rewriteRemainingValues(value, Integer.BYTES, partOids[0]);
    }
  }

  private void rewriteField(ByteBuffer record, int typeOid) {
    rewriteNextValue(record.putInt(typeOid), typeOid);
  }

  private void rewriteRemainingValues(ByteBuffer value, int headerBytes, int typeOid) {
    value.position(value.position() + headerBytes);
    while (value.hasRemaining()) {
      rewriteNextValue(value, typeOid);
    }
  }

  private int mapFieldOid(int shardOid) {
    Integer homeOid =
        TypeOids.isUserDefined(shardOid) ? homeOids.get(shardOid) : (Integer) shardOid;
    if (homeOid == null) {
      unmappedOid = OptionalInt.of(shardOid);
      return TypeOids.UNSPECIFIED;
    }
    return homeOid;
  }
}
