package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives the global unique keys of the next catalog their claim tables. */
final class GlobalKeyBuilder {
  private final Catalog catalog;
  private final ShardSchema before;
  private final ShardSchema after;
  private final Set<TableName> outdatedClaims = new HashSet<>();

  GlobalKeyBuilder(Catalog catalog, ShardSchema before, ShardSchema after) {
    this.catalog = catalog;
    this.before = before;
    this.after = after;
  }

  /** Returns the claim tables that must be created or emptied, and then filled. */
  Set<TableName> getOutdatedClaims() {
    return outdatedClaims;
  }

  /**
   * Keeps the claim table of an index that was already global, and names a new one otherwise.
   * REINDEX CONCURRENTLY can replace an index by one of the same name at any time.
   *
   * @param previousTable null unless the table had the same placement before the statement
   */
  GlobalUniqueKey defineKey(
      Relation relation,
      Relation.UniqueKey key,
      @Nullable Table root,
      @Nullable Table previousTable) {
    if (root != null) {
      return UniqueKeyRules.definePartitionKey(relation, after, key, root);
    }
    Relation previous = before.findRelation(relation.oid()).orElse(null);
    if (previous == null || previousTable == null) {
      return defineNewKey(relation, key);
    }
    // Filling the claims of a detached partition would block its former table for that time.
    if (previous.rootOid() != 0) {
      return defineNewKey(relation, key).withLacksClaims(true);
    }
    for (Relation.UniqueKey old : previous.uniqueKeys()) {
      for (GlobalUniqueKey oldGlobal : previousTable.globalUniqueKeys()) {
        if ((old.oid() == key.oid() || isReplacement(old, key, relation))
            && oldGlobal.name().equals(old.name())) {
          boolean keepsClaims = keepsClaims(previous, old, relation, key);
          if (!keepsClaims) {
            outdatedClaims.add(oldGlobal.claims());
          }
          return UniqueKeyRules.defineKey(relation, after, key, oldGlobal.claims())
              .withLacksClaims(keepsClaims && oldGlobal.lacksClaims());
        }
      }
    }
    return defineNewKey(relation, key);
  }

  private GlobalUniqueKey defineNewKey(Relation relation, Relation.UniqueKey key) {
    var claims =
        new TableName(
            GlobalUniqueKey.CLAIM_SCHEMA,
            "claims_" + catalog.version() + "_" + outdatedClaims.size());
    outdatedClaims.add(claims);
    return UniqueKeyRules.defineKey(relation, after, key, claims);
  }

  private boolean keepsClaims(
      Relation previous, Relation.UniqueKey old, Relation relation, Relation.UniqueKey key) {
    // The scope of the schemas can omit the partitions that the statement does not name.
    if (new PartitionChanges(before, after).hasReplacedAllRows(relation.oid())
        && catalog.tables().stream()
            .filter(table -> previous.name().equals(table.findPartitionRoot()))
            .allMatch(table -> before.findRelation(table.name()).isPresent())) {
      return false;
    }
    // A statement on the table itself can change the key's values without a rewrite.
    return old.oid() == key.oid()
        ? UniqueKeyRules.keepsClaims(old, key)
        : old.hasSameDefinition(key)
            && relation.oid() != after.targetOid()
            && previous.attributes().equals(relation.attributes())
            && previous.fileNode() == relation.fileNode();
  }

  private static boolean isReplacement(
      Relation.UniqueKey old, Relation.UniqueKey key, Relation relation) {
    return old.name().equals(key.name())
        && relation.uniqueKeys().stream().noneMatch(other -> other.oid() == old.oid());
  }
}
