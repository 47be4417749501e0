package io.kiloshard.replication.stream;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code kiloshard.describe_publications()}, which every change of the catalog also
 * logs. A change is therefore published by the definitions of its own time.
 *
 * @param tables those that store rows and are in a publication
 */
public record StreamSchema(List<Integer> shardIds, List<PublishedTable> tables) {
  /**
   * A table and its placement.
   *
   * @param oid on this shard. A Relation message can have an outdated name, because a schema's
   *     rename does not wait for the transactions that write its tables
   * @param keyColumn the column of the replica identity that gives a row's bucket, or null if the
   *     table is not distributed
   * @param keyTypeOid the type of {@code keyColumn}, or 0 if its values are IDs that carry a bucket
   * @param globalKeyColumns the primary key, if equal values can lie on different shards
   * @param generatedColumns which are not published
   */
  public record PublishedTable(
      int oid,
      TableName name,
      Table.Kind kind,
      @Nullable String keyColumn,
      int keyTypeOid,
      List<String> globalKeyColumns,
      List<String> generatedColumns,
      List<Publication> publications) {}

  /**
   * How one publication publishes a table.
   *
   * @param operations the types of its {@code pgoutput} messages, out of {@code IUDT}
   * @param buckets the option's text
   * @param target the name under which the changes appear
   * @param partitionCount the number of tables with this target
   */
  public record Publication(
      String name, String operations, String buckets, TableName target, int partitionCount) {}
}
