package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.routing.ShardGateway;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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
    return gateway
        .executeOnShard(shardId, call)
        .thenApply(
            result ->
                List.of(Json.decode(result.rows().decodeRows().getFirst()[0], String[].class)));
  }
}
