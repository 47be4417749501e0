package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Parameters;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A column of a step's result, as a shard describes it.
 *
 * @param typeName the type as SQL, with its modifier
 * @param collation the collation as SQL, or null for the database's default
 * @param isComparable whether the proxy's merge reproduces the column's sort order
 */
public record ResultColumn(
    String name, int typeOid, String typeName, @Nullable String collation, boolean isComparable) {
  /** The text of these types is slow to convert or depends on the session's settings. */
  private static final Set<Integer> BINARY_TYPES =
      Set.of(
          TypeOids.BYTEA,
          TypeOids.INT2,
          TypeOids.INT4,
          TypeOids.INT8,
          TypeOids.FLOAT4,
          TypeOids.FLOAT8,
          TypeOids.TIMESTAMP,
          TypeOids.DATE,
          TypeOids.TIMESTAMPTZ,
          TypeOids.INTERVAL,
          TypeOids.NUMERIC,
          TypeOids.UUID);

  /** Tests whether equal values stay equal under every implicit cast and every collation. */
  public boolean hasStableEquality() {
    return (collation == null || isComparable)
        && !(TypeOids.isUserDefined(typeOid) && typeName.matches("(.*\\.)?citext|.*\\[]"));
  }

  /** Tests for the types of the extensions isn, seg and intarray that have only a text format. */
  public static boolean lacksBinaryFormat(String typeName) {
    return typeName.matches("(.*\\.)?(ean13|is[bms]n(13)?|upc|seg|query_int)(\\[])?");
  }

  /** Tests whether values travel between steps in binary format. Others travel as text. */
  public boolean isBinary() {
    return BINARY_TYPES.contains(typeOid);
  }

  /** Returns the element type of the array parameter that carries the column to later steps. */
  public int getElementType() {
    return isBinary() ? typeOid : TypeOids.TEXT;
  }

  public int getArrayType() {
    return TypeOids.findArrayType(getElementType());
  }

  public static List<Integer> listElementTypes(List<ResultColumn> columns) {
    return columns.stream().map(ResultColumn::getElementType).toList();
  }

  /** Returns the formats in which a shard must send the rows for later steps. */
  public static short[] listFormats(List<ResultColumn> columns) {
    short[] formats = new short[columns.size()];
    for (int index = 0; index < formats.length; index++) {
      formats[index] =
          columns.get(index).isBinary() ? Parameters.BINARY_FORMAT : Parameters.TEXT_FORMAT;
    }
    return formats;
  }
}
