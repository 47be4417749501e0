package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.TableName;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** An immutable list of relations with indexes by OID, name and top-level table. */
final class RelationList extends AbstractList<Relation> implements RandomAccess {
  private final List<Relation> relations;
  private final Map<Long, Relation> relationsByOid = new HashMap<>();
  private final Map<TableName, Relation> relationsByName = new HashMap<>();
  private final Map<Long, List<Relation>> partitionsByRootOid = new HashMap<>();

  private RelationList(List<Relation> relations) {
    this.relations = List.copyOf(relations);
    for (Relation relation : relations) {
      relationsByOid.put(relation.oid(), relation);
      relationsByName.put(relation.name(), relation);
      if (relation.rootOid() != 0) {
        partitionsByRootOid
            .computeIfAbsent(relation.rootOid(), _ -> new ArrayList<>())
            .add(relation);
      }
    }
  }

  static RelationList copyOf(List<Relation> relations) {
    return relations instanceof RelationList indexed ? indexed : new RelationList(relations);
  }

  Optional<Relation> findRelation(long oid) {
    return Optional.ofNullable(relationsByOid.get(oid));
  }

  Optional<Relation> findRelation(@Nullable TableName name) {
    return Optional.ofNullable(name).map(relationsByName::get);
  }

  List<Relation> listPartitions(long rootOid) {
    return partitionsByRootOid.getOrDefault(rootOid, List.of());
  }

  @Override
  public Relation get(int index) {
    return relations.get(index);
  }

  @Override
  public int size() {
    return relations.size();
  }
}
