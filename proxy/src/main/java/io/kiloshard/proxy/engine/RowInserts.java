package io.kiloshard.proxy.engine;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.proxy.routing.RoutedCall;
import io.kiloshard.proxy.routing.RoutedStatement;
import io.kiloshard.sql.plan.InsertValuesNode;
import io.kiloshard.sql.plan.RenumberedSql;
import io.kiloshard.sql.plan.ValuesPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;

/** An INSERT ... VALUES as one call for each row, so that equal rows share a prepared statement. */
final class RowInserts {
  /** A shard runs more rows faster as one statement. */
  private static final int MAX_ROW_COUNT = 256;

  private record RowInsert(RenumberedSql text, ShardStatement statement) {}

  private final InsertValuesNode node;
  private final List<RowInsert> inserts = new ArrayList<>();

  /** {@code types} are those of {@link InsertArguments}. */
  RowInserts(InsertValuesNode node, int[] types) {
    this.node = node;
    var distinctStatements = new HashMap<ShardStatement, ShardStatement>();
    for (ValuesPlan.Row row : node.values().rows()) {
      RenumberedSql text = node.values().renderInsert(List.of(row));
      ShardStatement statement =
          node.invalidation().createStatement(Access.BATCHED_WRITE, text, types);
      inserts.add(
          new RowInsert(text, distinctStatements.computeIfAbsent(statement, _ -> statement)));
    }
  }

  /** A subquery or a function would see the earlier rows of its own statement. */
  static boolean isSplittable(InsertValuesNode node) {
    Effects effects = node.invalidation().effects();
    int rowCount = node.values().rows().size();
    return node.cellQueries().isEmpty()
        && node.table().canShareCommit()
        && rowCount <= MAX_ROW_COUNT
        && (rowCount == 1 || !readsOtherRows(effects));
  }

  /** {@code keyHashes} has the {@link ShardCall#keyHash} of each row. */
  Optional<RoutedStatement> routeRows(
      InsertArguments arguments, int[] buckets, long[] keyHashes, Catalog catalog) {
    if (node.values().updatesOnConflict() && mayRepeatKey(buckets, keyHashes)) {
      // Only a single statement fails when it updates a row twice.
      return Optional.empty();
    }
    boolean writesKeyedRow = !readsOtherRows(node.invalidation().effects());
    var calls = new ArrayList<RoutedCall>(buckets.length);
    for (int index = 0; index < buckets.length; index++) {
      RowInsert insert = inserts.get(index);
      ShardCall call =
          node.invalidation()
              .createCall(
                  insert.statement(), insert.text().selectParameters(arguments.parameters()));
      calls.add(
          new RoutedCall(buckets[index], call.withRouting(keyHashes[index], true), writesKeyedRow));
    }
    return RoutedStatement.createIfGroupable(calls, catalog);
  }

  private static boolean readsOtherRows(Effects effects) {
    return effects.hasFlag(Effects.Flag.SCANS_ROWS) || effects.readTables() == null;
  }

  private static boolean mayRepeatKey(int[] buckets, long[] keyHashes) {
    return Arrays.stream(keyHashes).anyMatch(hash -> hash == ShardCall.ANY_KEY)
        ? Arrays.stream(buckets).distinct().count() < buckets.length
        : Arrays.stream(keyHashes).distinct().count() < keyHashes.length;
  }
}
