package io.kiloshard.proxy.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.pgwire.value.RowComparator;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.rewrite.ParameterCasts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;

/** Describes a plan's steps through a session's gateway. */
final class ShardDescriber {
  private static final String DEFAULT_COLLATION = "\"default\"";
  private static final Set<String> BYTEWISE_COLLATIONS = Set.of("\"C\"", "\"POSIX\"");
  private static final Set<Integer> COLLATABLE_TYPES =
      Set.of(TypeOids.TEXT, TypeOids.VARCHAR, TypeOids.BPCHAR, TypeOids.NAME);

  /**
   * Every locale of the built-in provider sorts by code point, which is the order of UTF-8 bytes.
   */
  private static final String IS_DEFAULT_BYTEWISE =
      "(SELECT datlocprovider = 'b' OR datlocprovider = 'c' AND datcollate IN ('C', 'POSIX')"
          + " FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database())";

  private final ShardGateway gateway;

  ShardDescriber(ShardGateway gateway) {
    this.gateway = gateway;
  }

  CompletableFuture<List<ResultColumn>> describeColumns(ShardStatement query) {
    return gateway
        .describeStatement(query)
        .thenCompose(description -> probeColumns(query, requireNonNull(description.fields())));
  }

  /**
   * A RowDescription has neither type names nor collations. An outer join with none of the query's
   * rows yields one row of NULLs that has both. COALESCE reduces a domain to its base type, whose
   * values need not pass the constraints again.
   */
  private CompletableFuture<List<ResultColumn>> probeColumns(
      ShardStatement query, List<Description.Field> fields) {
    if (fields.isEmpty()) {
      return completedFuture(List.of());
    }
    var items = new StringJoiner(", ");
    var names = new StringJoiner(", ");
    for (int index = 0; index < fields.size(); index++) {
      Description.Field field = fields.get(index);
      String name = "c" + index;
      names.add(name);
      items.add(
          TypeOids.isUserDefined(field.typeOid())
              ? "pg_typeof(coalesce(" + name + ", NULL))::text"
              : "format_type(" + field.typeOid() + ", " + field.typeModifier() + ")");
      items.add("pg_collation_for(" + name + "::text)");
    }
    items.add(IS_DEFAULT_BYTEWISE);
    int[] types = query.parameterTypes();
    String sql =
        "SELECT %s FROM (SELECT) one LEFT JOIN (SELECT * FROM (%s) q LIMIT 0) q(%s) ON false"
            .formatted(items, ParameterCasts.replaceOperandsByNull(query.sql(), types), names);
    var probe =
        ShardStatement.of(
                ShardStatement.Access.READ,
                sql,
                Arrays.stream(types)
                    .map(oid -> oid == TypeOids.UNSPECIFIED ? TypeOids.TEXT : oid)
                    .toArray())
            .withEffects(Effects.READS_CATALOGS);
    return gateway
        .executeOnAnyShard(
            new ShardCall(probe, Parameters.ofText(new String[query.parameterTypes().length])))
        .thenApply(result -> createColumns(fields, result.rows().decodeRows().getFirst()));
  }

  private static List<ResultColumn> createColumns(
      List<Description.Field> fields, byte[][] probeRow) {
    boolean isDefaultBytewise = probeRow[probeRow.length - 1][0] == 't';
    var columns = new ArrayList<ResultColumn>();
    for (Description.Field field : fields) {
      String typeName = new String(probeRow[2 * columns.size()], UTF_8);
      byte[] collationName = probeRow[2 * columns.size() + 1];
      String collation =
          collationName == null ? DEFAULT_COLLATION : new String(collationName, UTF_8);
      columns.add(
          new ResultColumn(
              field.name(),
              field.typeOid(),
              typeName,
              collation.equals(DEFAULT_COLLATION) ? null : collation,
              RowComparator.isComparable(field.typeOid())
                  && (collation.equals(DEFAULT_COLLATION)
                      ? isDefaultBytewise || !COLLATABLE_TYPES.contains(field.typeOid())
                      : BYTEWISE_COLLATIONS.contains(collation))));
    }
    return columns;
  }
}
