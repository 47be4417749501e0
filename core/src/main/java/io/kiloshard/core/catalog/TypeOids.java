package io.kiloshard.core.catalog;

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
  public static final int NUMERIC = 1700;
  public static final int UUID = 2950;

  public static final int INT2_ARRAY = 1005;
  public static final int INT4_ARRAY = 1007;
  public static final int TEXT_ARRAY = 1009;
  public static final int VARCHAR_ARRAY = 1015;
  public static final int INT8_ARRAY = 1016;
  public static final int NUMERIC_ARRAY = 1231;
  public static final int UUID_ARRAY = 2951;

  private static final int FIRST_USER_OID = 16384;

  private static final Set<Integer> OBJECT_REFERENCES =
      Set.of(
          24, 1008, 2202, 2203, 2204, 2205, 2206, 2207, 2208, 2209, 2210, 2211, 3734, 3735, 3769,
          3770, 4089, 4090, 4096, 4097, 4191, 4192);

  private TypeOids() {}

  /** User-defined types have a different OID on each shard. */
  public static boolean isUserDefined(int typeOid) {
    return Integer.compareUnsigned(typeOid, FIRST_USER_OID) >= 0;
  }

  /**
   * Tests for {@code regclass}, its relatives and their arrays, whose binary form is valid on one
   * shard only.
   */
  public static boolean isObjectReference(int typeOid) {
    return OBJECT_REFERENCES.contains(typeOid);
  }
}
