package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.engine.unique.ClaimRepair;
import io.kiloshard.proxy.engine.unique.ClaimStore;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Finds what {@link DataLossRepair} cannot repair without knowing the lost commits. */
final class DataLossReport {
  private static final String WARNINGS_QUERY =
      """
      SELECT to_json(ARRAY(
        SELECT kiloshard.describe_violated_foreign_keys(name::regclass) FROM json_array_elements_text($1) name
        UNION ALL SELECT kiloshard.describe_unattached_sequences() WHERE $2))
      """;

  private DataLossReport() {}

  /**
   * Checks the present state of the shard of {@code nodeName}, so a repeated call loses nothing.
   */
  static CompletableFuture<List<String>> listWarnings(
      ShardGateway gateway, RoutingTable routingTable, String nodeName) {
    int shardId =
        routingTable.shards().stream()
            .filter(shard -> shard.nodes().stream().anyMatch(node -> node.name().equals(nodeName)))
            .findAny()
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.UNDEFINED_OBJECT, "no shard has a node named " + nodeName))
            .id();
    List<String> referenceTableNames =
        gateway.getCatalog().tables().stream()
            .filter(table -> table.kind() == Table.Kind.REFERENCE)
            .map(table -> table.name().toSql())
            .toList();
    ShardCall call =
        ShardCall.ofText(
            ShardStatement.Access.MAINTENANCE,
            WARNINGS_QUERY,
            CatalogAccess.formatJson(referenceTableNames),
            Boolean.toString(routingTable.getOwner(Buckets.HOME_BUCKET).shardId() == shardId));
    var warnings = new ArrayList<String>();
    return gateway
        .executeOnShard(shardId, call)
        .thenAccept(
            result ->
                warnings.addAll(
                    List.of(Json.decode(result.rows().decodeRows().getFirst()[0], String[].class))))
        .thenCompose(
            _ -> reportDuplicates(gateway, routingTable.getBuckets(shardId), warnings::add))
        .thenApply(_ -> warnings);
  }

  private static CompletableFuture<Void> reportDuplicates(
      ShardGateway gateway, BucketSet buckets, Consumer<String> listener) {
    Catalog catalog = gateway.getCatalog();
    return Futures.runSequentially(
        catalog.tables().stream()
            .filter(table -> !table.hasTrait(Table.Trait.PARTITION))
            .flatMap(
                table ->
                    table.globalUniqueKeys().stream()
                        .map(key -> new ClaimStore(catalog, table, key)))
            .toList(),
        store ->
            gateway.runAtomically(
                transaction ->
                    new ClaimRepair(store, transaction)
                        .reportDuplicates(buckets, listener)
                        .thenApply(_ -> Result.ofCommand(""))));
  }
}
