package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** How a column's value gives a bucket. Equal values of one kind share a bucket across tables. */
public enum KeyKind {
  INTEGER(TypeOids.INT8),
  TEXT(TypeOids.TEXT),
  UUID(TypeOids.UUID),
  /** A global ID, which carries its bucket. */
  ID(TypeOids.INT8);

  private final int typeOid;

  KeyKind(int typeOid) {
    this.typeOid = typeOid;
  }

  /** Returns null if the column does not determine its row's bucket. */
  public static @Nullable KeyKind findForColumn(Table table, String columnName) {
    if (!table.isDistributed()) {
      return null;
    }
    if (!columnName.equals(table.shardKey())) {
      return columnName.equals(table.routingId()) ? ID : null;
    }
    if (table.kind() == Table.Kind.CHILD) {
      return ID;
    }
    return switch (table.getShardKeyColumn().typeOid()) {
      case TypeOids.INT2, TypeOids.INT4, TypeOids.INT8 -> INTEGER;
      case TypeOids.UUID -> UUID;
      default -> TEXT;
    };
  }

  public int getTypeOid() {
    return typeOid;
  }

  public int getArrayTypeOid() {
    return switch (this) {
      case INTEGER, ID -> TypeOids.INT8_ARRAY;
      case TEXT -> TypeOids.TEXT_ARRAY;
      case UUID -> TypeOids.UUID_ARRAY;
    };
  }

  /**
   * Tests whether a cast to {@code typeName} either keeps a key of this kind unchanged or fails.
   */
  boolean isPreservedByCast(String typeName) {
    return switch (typeName) {
      case "int2", "int4", "int8", "numeric" -> typeOid == TypeOids.INT8;
      case "text", "varchar" -> this == TEXT;
      case "uuid" -> this == UUID;
      default -> false;
    };
  }
}
