package io.kiloshard.proxy.engine.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalIndexSql;
import io.kiloshard.core.catalog.IndexVerification;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.move.ExactText;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.proxy.engine.bucket.RowsByBucket;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.CheckSuspension;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares a global index with its table while both are written. It scans each side one shard at a
 * time, and counts only the differences that remain when both sides are read again.
 */
public final class IndexVerifier {
  private static final int CONFIRMATION_COUNT = 3;
  private static final int MAX_SAMPLE_COUNT = 10;

  /** An entry that exists or should exist. {@code text} has the entry table's row type. */
  private record Entry(int entryBucket, int rowBucket, String text) {}

  /** A condition on the entry {@code e}, and the bucket that can evaluate it. */
  private record Condition(String sql, ToIntFunction<Entry> bucketFunction) {
    Condition append(String suffix) {
      return new Condition(sql + suffix, bucketFunction);
    }

    Condition negate() {
      return new Condition("NOT (" + sql + ")", bucketFunction);
    }
  }

  /** The result of scanning one side. */
  private static final class Tally {
    long scannedCount;
    long differenceCount;
    final List<String> samples = new ArrayList<>();
  }

  private final ShardGateway gateway;
  private final GlobalIndexSql sql;
  private final Table entryTable;

  private IndexVerifier(ShardGateway gateway, GlobalIndexSql sql) {
    this.gateway = gateway.withSettings(ExactText.SETTINGS);
    this.sql = sql;
    entryTable = gateway.getCatalog().findTable(sql.index().entries()).orElseThrow();
  }

  /** Fails with {@link StaleCatalogException} if the gateway's catalog is or becomes outdated. */
  public static CompletableFuture<IndexVerification.Report> verifyIndex(
      ShardGateway gateway, String indexName) {
    var cursor = new TokenCursor(indexName);
    List<String> name = cursor.expectQualifiedName();
    if (!cursor.isAtEnd() || name.size() > 2) {
      throw new SqlException(SqlState.SYNTAX_ERROR, indexName + " is not the name of an index");
    }
    // The description reveals a stale catalog.
    return gateway
        .describeStatement(ShardStatement.of(Access.READ, "SELECT"))
        .thenCompose(
            _ -> new IndexVerifier(gateway, findIndex(gateway.getCatalog(), name)).compareSides());
  }

  private static GlobalIndexSql findIndex(Catalog catalog, List<String> name) {
    List<GlobalIndexSql> matches =
        GlobalIndexSql.listIndexes(catalog)
            .filter(
                found -> name.size() == 1 || found.table().name().schema().equals(name.getFirst()))
            .filter(found -> found.index().name().equals(name.getLast()))
            // During a rebuild, the index that pages use is verified.
            .collect(
                Collectors.toMap(
                    found -> found.table().name(),
                    found -> found,
                    (first, second) -> second.index().isReady() ? second : first))
            .values()
            .stream()
            .toList();
    String text = '"' + String.join(".", name) + '"';
    if (matches.size() != 1) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          matches.isEmpty()
              ? "global index " + text + " does not exist"
              : "several schemas have a global index " + text + "; qualify its name");
    }
    if (!matches.getFirst().index().isReady() || !matches.getFirst().index().hasOutbox()) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "the build of global index " + text + " is incomplete; run REINDEX INDEX");
    }
    return matches.getFirst();
  }

  private CompletableFuture<IndexVerification.Report> compareSides() {
    var hasRow = new Condition(sql.formatRowTest(), Entry::rowBucket);
    var hasEntry = new Condition(sql.formatEntryTest(), Entry::entryBucket);
    // A difference is expected while the row's change is in the outbox.
    String isApplied = " AND NOT " + sql.formatOutboxTest();
    var rows = new Tally();
    var entries = new Tally();
    return scanSide(
            sql.table(),
            sql.formatExpectedEntries(),
            hasRow.append(isApplied),
            hasEntry.negate(),
            rows)
        .thenCompose(
            _ ->
                scanSide(
                    entryTable,
                    sql.formatStoredEntries(),
                    hasEntry,
                    hasRow.negate().append(isApplied),
                    entries))
        .thenApply(
            _ ->
                new IndexVerification.Report(
                    rows.scannedCount,
                    entries.scannedCount,
                    rows.differenceCount,
                    entries.differenceCount,
                    rows.differenceCount + entries.differenceCount == 0,
                    Stream.concat(rows.samples.stream(), entries.samples.stream()).toList()));
  }

  /**
   * {@code query} selects entries from {@code table}, which it names {@code t}, and ends with a
   * condition.
   */
  private CompletableFuture<Void> scanSide(
      Table table, String query, Condition isPresent, Condition lacksCounterpart, Tally tally) {
    UnaryOperator<String> wrapQuery =
        inner ->
            "SELECT %s, e.bucket, e::text FROM (%s) e"
                .formatted(entryTable.formatBucketExpression("e"), inner);
    var call =
        new ShardCall(
            new ShardStatement(
                wrapQuery.apply(query),
                wrapQuery.apply(query + " AND " + table.formatBucketFilter("t", 1)),
                new int[0],
                Access.READ),
            Parameters.EMPTY);
    return Futures.runSequentially(
        gateway.splitByShard(BucketSet.ALL),
        buckets ->
            gateway
                .scatterCall(buckets, _ -> call)
                .thenCompose(
                    parts ->
                        Results.consumeBatches(
                            Results.concatenate(parts.stream().map(ShardResult::result).toList()),
                            batch -> countDifferences(batch, isPresent, lacksCounterpart, tally))));
  }

  private CompletableFuture<Void> countDifferences(
      RowBatch batch, Condition isPresent, Condition lacksCounterpart, Tally tally) {
    tally.scannedCount += batch.rowCount();
    CompletableFuture<List<Entry>> suspects =
        CompletableFuture.completedFuture(
            batch.decodeRows().stream()
                .map(
                    row ->
                        new Entry(
                            parseInteger(row[0]), parseInteger(row[1]), new String(row[2], UTF_8)))
                .toList());
    for (int round = 0; round < CONFIRMATION_COUNT; round++) {
      suspects =
          suspects
              .thenCompose(entries -> filterEntries(entries, lacksCounterpart))
              .thenCompose(entries -> filterEntries(entries, isPresent));
    }
    return suspects.thenAccept(
        entries -> {
          tally.differenceCount += entries.size();
          entries.stream()
              .limit(MAX_SAMPLE_COUNT - (long) tally.samples.size())
              .map(Entry::text)
              .forEach(tally.samples::add);
        });
  }

  private CompletableFuture<List<Entry>> filterEntries(List<Entry> entries, Condition condition) {
    if (entries.isEmpty()) {
      return CompletableFuture.completedFuture(entries);
    }
    return findMatches(gateway, entries, condition)
        .exceptionallyCompose(
            failure ->
                // A key can have outlived a constraint of its domain, and is parsed again here.
                SqlException.from(failure).mayBeDomainViolation()
                    ? gateway.runAtomically(
                        transaction ->
                            CheckSuspension.suspendChecks(transaction)
                                .thenCompose(_ -> findMatches(transaction, entries, condition)))
                    : CompletableFuture.failedFuture(failure))
        .thenApply(
            result ->
                result.rows().decodeRows().stream()
                    .map(row -> entries.get(parseInteger(row[0])))
                    .toList());
  }

  /** Returns a row with the index of each of {@code entries} that meets {@code condition}. */
  private CompletableFuture<Result> findMatches(
      ShardGateway reader, List<Entry> entries, Condition condition) {
    String query =
        "SELECT ($2::text::int4[])[e.ordinality] FROM pg_catalog.unnest($1::text::%s[]) WITH ORDINALITY e WHERE %s"
            .formatted(entryTable.name().toSql(), condition.sql());
    var indexesByBucket =
        new RowsByBucket(entries.stream().mapToInt(condition.bucketFunction()).toArray());
    return reader
        .scatterCall(
            indexesByBucket.getBuckets(),
            share -> {
              int[] indexes = indexesByBucket.findRows(share);
              return ShardCall.ofText(
                  Access.READ,
                  query,
                  SqlText.formatArray(
                      IntStream.of(indexes).mapToObj(index -> entries.get(index).text())),
                  SqlText.formatArray(IntStream.of(indexes).mapToObj(Integer::toString)));
            })
        .thenCompose(
            parts ->
                Results.collectRows(
                    Results.concatenate(parts.stream().map(ShardResult::result).toList()),
                    Integer.MAX_VALUE));
  }

  private static int parseInteger(byte[] text) {
    return Integer.parseInt(new String(text, UTF_8));
  }
}
