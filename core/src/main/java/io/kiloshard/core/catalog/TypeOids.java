package io.kiloshard.core.catalog;

import java.util.Map;
import java.util.Set;

/** The OIDs of built-in PostgreSQL types, which are the same on every server. */
public final class TypeOids {
  public static final int UNSPECIFIED = 0;
  public static final int BOOL = 16;
  public static final int BYTEA = 17;
  public static final int NAME = 19;
  public static final int INT8 = 20;
  public static final int INT2 = 21;
  public static final int INT4 = 23;
  public static final int TEXT = 25;
  public static final int OID = 26;
  public static final int FLOAT4 = 700;
  public static final int FLOAT8 = 701;
  public static final int UNKNOWN = 705;
  public static final int MONEY = 790;
  public static final int BPCHAR = 1042;
  public static final int VARCHAR = 1043;
  public static final int DATE = 1082;
  public static final int TIME = 1083;
  public static final int TIMESTAMP = 1114;
  public static final int TIMESTAMPTZ = 1184;
  public static final int INTERVAL = 1186;
  public static final int TIMETZ = 1266;
  public static final int NUMERIC = 1700;
  public static final int VOID = 2278;
  public static final int UUID = 2950;

  public static final int INT2_ARRAY = 1005;
  public static final int INT4_ARRAY = 1007;
  public static final int TEXT_ARRAY = 1009;
  public static final int VARCHAR_ARRAY = 1015;
  public static final int INT8_ARRAY = 1016;
  public static final int NUMERIC_ARRAY = 1231;
  public static final int UUID_ARRAY = 2951;

  private static final int FIRST_USER_OID = 16384;

  /** The date and time types, their ranges and multiranges, and the arrays of all these. */
  private static final Set<Integer> TIME_TYPES =
      Set.of(
          DATE,
          TIME,
          TIMETZ,
          TIMESTAMP,
          TIMESTAMPTZ,
          1115,
          1182,
          1183,
          1185,
          1270,
          3908,
          3909,
          3910,
          3911,
          3912,
          3913,
          4533,
          4534,
          4535,
          6152,
          6153,
          6155);

  /** The common scalar types. */
  private static final Map<Integer, Integer> ARRAY_TYPES =
      Map.ofEntries(
          Map.entry(BOOL, 1000),
          Map.entry(BYTEA, 1001),
          Map.entry(NAME, 1003),
          Map.entry(INT2, INT2_ARRAY),
          Map.entry(INT4, INT4_ARRAY),
          Map.entry(INT8, INT8_ARRAY),
          Map.entry(TEXT, TEXT_ARRAY),
          Map.entry(BPCHAR, 1014),
          Map.entry(VARCHAR, VARCHAR_ARRAY),
          Map.entry(FLOAT4, 1021),
          Map.entry(FLOAT8, 1022),
          Map.entry(TIMESTAMP, 1115),
          Map.entry(DATE, 1182),
          Map.entry(TIME, 1183),
          Map.entry(TIMESTAMPTZ, 1185),
          Map.entry(INTERVAL, 1187),
          Map.entry(NUMERIC, NUMERIC_ARRAY),
          Map.entry(UUID, UUID_ARRAY),
          // json, jsonb and inet
          Map.entry(114, 199),
          Map.entry(3802, 3807),
          Map.entry(869, 1041));

  private TypeOids() {}

  /** Returns the array type of a common scalar type, or {@link #UNSPECIFIED}. */
  public static int findArrayType(int typeOid) {
    return ARRAY_TYPES.getOrDefault(typeOid, UNSPECIFIED);
  }

  /** Tests for a built-in type that is or contains a date or time. */
  public static boolean holdsTime(int typeOid) {
    return TIME_TYPES.contains(typeOid);
  }

  /** Returns the largest value of int2 or int4, and that of int8 for any other type. */
  public static long getMaxValue(int typeOid) {
    return switch (typeOid) {
      case INT2 -> Short.MAX_VALUE;
      case INT4 -> Integer.MAX_VALUE;
      default -> Long.MAX_VALUE;
    };
  }

  /** User-defined types have a different OID on each shard. */
  public static boolean isUserDefined(int typeOid) {
    return Integer.compareUnsigned(typeOid, FIRST_USER_OID) >= 0;
  }
}
