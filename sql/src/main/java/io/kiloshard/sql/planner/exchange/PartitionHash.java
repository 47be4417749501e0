package io.kiloshard.sql.planner.exchange;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.ExchangeCall;
import io.kiloshard.sql.plan.ResultColumn;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A hash function of PostgreSQL that gives equal values the same result on every shard.
 *
 * @param template the call, with a placeholder for the value
 */
public record PartitionHash(String template) {
  private static final int JSONB = 3802;
  private static final int INET = 869;
  private static final Set<Integer> INTEGERS = Set.of(TypeOids.INT2, TypeOids.INT4, TypeOids.INT8);

  /** Calls the function of the element type's hash operator class. */
  private static final String BY_OPERATOR_CLASS = "hash_array(ARRAY[%s])";

  /**
   * The types of one entry compare with each other as its function hashes them. User-defined types
   * are absent: an enum hashes by OID, which differs between shards, and others may have no hash.
   */
  private static final List<Map.Entry<Set<Integer>, String>> FAMILIES =
      List.of(
          Map.entry(INTEGERS, "hashint8(%s::pg_catalog.int8)"),
          Map.entry(
              Set.of(TypeOids.INT2, TypeOids.INT4, TypeOids.INT8, TypeOids.NUMERIC),
              "hash_numeric(%s::pg_catalog.numeric)"),
          Map.entry(Set.of(TypeOids.TEXT, TypeOids.VARCHAR), "hashtext(%s::pg_catalog.text)"),
          Map.entry(Set.of(TypeOids.UUID), "uuid_hash(%s)"),
          Map.entry(Set.of(TypeOids.BPCHAR), "hashbpchar(%s)"));

  private static final Set<Integer> OTHER_TYPES =
      Set.of(
          TypeOids.BOOL,
          TypeOids.BYTEA,
          TypeOids.FLOAT4,
          TypeOids.FLOAT8,
          TypeOids.DATE,
          TypeOids.TIME,
          TypeOids.TIMESTAMP,
          TypeOids.TIMESTAMPTZ,
          TypeOids.INTERVAL,
          INET,
          JSONB);

  /** A column of a stage, by its zero-based index, and its hash. */
  public record Key(int columnIndex, PartitionHash hash) {}

  /** Returns the hash that agrees with the equality between any two columns, or null. */
  public static @Nullable PartitionHash findHash(List<ResultColumn> columns) {
    ResultColumn first = columns.getFirst();
    if (!columns.stream()
        .allMatch(column -> Objects.equals(column.collation(), first.collation()))) {
      return null;
    }
    List<Integer> typeOids = columns.stream().map(ResultColumn::typeOid).distinct().toList();
    for (Map.Entry<Set<Integer>, String> family : FAMILIES) {
      if (family.getKey().containsAll(typeOids)) {
        return new PartitionHash(family.getValue());
      }
    }
    return typeOids.size() == 1 && OTHER_TYPES.contains(first.typeOid())
        ? new PartitionHash(BY_OPERATOR_CLASS)
        : null;
  }

  /**
   * Returns the int4 partition of a row, given its columns as SQL. It is never NULL. It hashes
   * twice, because a hash join in one partition would otherwise fill only a few of its buckets.
   */
  public static String formatPartition(List<Key> keys, List<String> columns) {
    var terms = new StringJoiner("::pg_catalog.int8 + ");
    for (Key key : keys) {
      String hash = key.hash().template().formatted(columns.get(key.columnIndex()));
      terms.add("coalesce(pg_catalog." + hash + ", 0)");
    }
    return "pg_catalog.hashint8(%s) & %d".formatted(terms, ExchangeCall.PARTITION_COUNT - 1);
  }
}
