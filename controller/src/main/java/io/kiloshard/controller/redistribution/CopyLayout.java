package io.kiloshard.controller.redistribution;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.move.ExactText;
import io.kiloshard.core.placement.PlacementCutover;
import io.kiloshard.core.placement.PlacementPlan;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * The SQL that derives an attempt's copies from the rows {@code t} of the table.
 *
 * @param columnNames those with stored values
 * @param inexactColumns those whose ordinary text does not read back as the same value
 * @param toastableColumns those whose values can be larger than a page
 */
record CopyLayout(
    PlacementPlan plan,
    UUID attemptId,
    List<String> columnNames,
    Set<String> inexactColumns,
    List<String> toastableColumns) {

  /** In place of a bucket, for a row that every shard gets. */
  static final int ALL_SHARDS = Buckets.COUNT;

  /**
   * One table that the attempt fills.
   *
   * @param query see {@link #formatQuery}. It ends with a WHERE clause
   */
  record Projection(TableName copy, String columns, String query) {}

  static CopyLayout describeTable(Connection connection, PlacementPlan plan, UUID attemptId)
      throws SQLException {
    return new CopyLayout(
        plan,
        attemptId,
        listColumns(connection, plan.source(), "attgenerated <> 'v'"),
        Set.copyOf(
            listColumns(connection, plan.source(), "kiloshard.has_inexact_output(atttypid)")),
        listColumns(connection, plan.source(), "attgenerated <> 'v' AND typstorage <> 'p'"));
  }

  static List<String> listColumns(Connection connection, Table table, String condition)
      throws SQLException {
    return Queries.queryColumn(
        connection,
        String.class,
        "SELECT attname::text FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = ?::regclass AND attnum > 0 AND %s ORDER BY attnum"
            .formatted(condition),
        table.name().toSql());
  }

  TableName getRowCopy() {
    return PlacementCutover.getRowCopy(attemptId);
  }

  String formatValues() {
    return columnNames.stream()
        .map(
            name -> {
              String column = "t." + SqlText.quoteIdentifier(name);
              return inexactColumns.contains(name) ? ExactText.formatExactValue(column) : column;
            })
        .collect(joining(", "));
  }

  /** Returns an expression for the length of the text of a row's large values. */
  String formatRowBytes() {
    return toastableColumns.stream()
        .map(name -> " + coalesce(" + formatValueBytes(name) + ", 0)")
        .collect(joining("", "0::int8", ""));
  }

  /** The length of a string is in its header. Other values are printed only if they are toasted. */
  private String formatValueBytes(String columnName) {
    String template =
        switch (plan.source().findColumn(columnName).orElseThrow().typeOid()) {
          case TypeOids.TEXT, TypeOids.VARCHAR -> "pg_catalog.octet_length(%s)";
          case TypeOids.BYTEA -> "2::int8 * pg_catalog.octet_length(%s)";
          default ->
              """
              CASE WHEN pg_catalog.pg_column_size(%1$s) > 8192 OR pg_catalog.pg_column_compression(%1$s) IS NOT NULL
                   THEN pg_catalog.octet_length(pg_catalog.concat(%1$s)) END""";
        };
    return template.formatted("t." + SqlText.quoteIdentifier(columnName));
  }

  /** Returns the FROM and WHERE clauses for the table's rows in {@code buckets}. */
  String formatSourceRows(BucketSet buckets) {
    Table source = plan.source();
    // A row whose old key is NULL stays in the result, wherever it is.
    return "FROM %s t WHERE (%s) IS NOT FALSE"
        .formatted(source.name().toSql(), source.formatBucketCondition("t", buckets));
  }

  /** As {@link #formatSourceRows}, for the copied rows that belong to the owner of the buckets. */
  String formatTargetRows(BucketSet buckets) {
    Table target = plan.target();
    return "FROM %s t WHERE %s"
        .formatted(
            getRowCopy().toSql(),
            target.kind() == Table.Kind.REFERENCE
                ? "true"
                : target.formatBucketCondition("t", buckets));
  }

  /** Returns the projection of the rows, and then one for each key's claims. */
  List<Projection> listProjections(BucketSet sourceBuckets) {
    Table target = plan.target();
    String rows = formatSourceRows(sourceBuckets);
    String bucket =
        switch (target.kind()) {
          case SHARDED, CHILD -> target.formatBucketExpression("t");
          case REFERENCE -> Integer.toString(ALL_SHARDS);
          case UNSHARDED -> Integer.toString(Buckets.HOME_BUCKET);
        };
    var projections = new ArrayList<Projection>();
    projections.add(
        new Projection(
            getRowCopy(),
            columnNames.stream().map(SqlText::quoteIdentifier).collect(joining(", ")),
            "SELECT %s, %s %s".formatted(bucket, formatValues(), rows)));
    for (int index = 0; index < plan.claimKeys().size(); index++) {
      PlacementPlan.ClaimKey key = plan.claimKeys().get(index);
      projections.add(
          new Projection(
              PlacementCutover.getClaimCopy(attemptId, index),
              "digest, shard_key",
              "SELECT %s AS digest, %s AS shard_key %s"
                  .formatted(key.digest(), key.shardKey(), rows)));
    }
    return projections;
  }

  /**
   * Selects the bucket and the columns of the rows that match {@code suffix}, which starts with
   * AND.
   */
  String formatQuery(Projection projection, String suffix) {
    return projection.copy().equals(getRowCopy())
        ? projection.query() + suffix
        : "SELECT %s, * FROM (%s%s OFFSET 0) c WHERE digest IS NOT NULL"
            .formatted(formatClaimBucket("digest"), projection.query(), suffix);
  }

  static String formatClaimBucket(String digest) {
    return "pg_catalog.uuid_hash_extended(%s, 0) & %d".formatted(digest, Buckets.MASK);
  }
}
