package io.kiloshard.replication.stream;

import io.kiloshard.core.catalog.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table at the time of a change, without the OIDs that differ between shards.
 *
 * @param replicaIdentity as in {@code pg_class.relreplident}
 */
public record LoggedRelation(
    TableName name,
    boolean isReference,
    char replicaIdentity,
    List<Attribute> attributes,
    List<StreamSchema.Publication> publications) {
  /**
   * A column.
   *
   * @param typeOid 0 for a user-defined type, which has {@code baseTypeName} instead. An empty
   *     schema means {@code pg_catalog}
   */
  public record Attribute(
      String name,
      boolean isIdentity,
      int typeOid,
      @Nullable TableName baseTypeName,
      int typeModifier) {}
}
