package io.kiloshard.core.catalog;

import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What the recent versions of a catalog have changed, so that plans and bucket moves can outlast
 * unrelated DDL. See journal/ddl-under-load.md.
 *
 * @param baseVersion the last version that may have changed the meaning of any statement
 * @param versionsByName the tables that later versions have affected, without their schemas, and
 *     the last such version of each. Adding a column without a default does not count
 * @param layoutVersion the last version after which rows that a move had copied may be wrong. Later
 *     versions can add tables, which start empty
 * @param rows which of those rows are still right
 */
public record SchemaHistory(
    long baseVersion, Map<String, Long> versionsByName, long layoutVersion, RowHistory rows) {
  /** A statement that has not run for this many versions is planned again. */
  private static final int MAX_VERSION_COUNT = 16;

  public SchemaHistory {
    versionsByName = Collections.unmodifiableMap(new TreeMap<>(versionsByName));
    rows = Objects.requireNonNullElse(rows, RowHistory.startAt(layoutVersion));
  }

  /** Returns the history of a {@code version} that may have changed anything. */
  public static SchemaHistory startAt(long version) {
    return new SchemaHistory(version, Map.of(), version, RowHistory.startAt(version));
  }

  /** Adds a {@code version} that affects only the tables with one of {@code names}. */
  public SchemaHistory addVersion(long version, Collection<String> names) {
    long newBaseVersion = Math.max(baseVersion, version - MAX_VERSION_COUNT);
    var versions = new TreeMap<>(versionsByName);
    versions.values().removeIf(changeVersion -> changeVersion <= newBaseVersion);
    names.forEach(name -> versions.put(name, version));
    return new SchemaHistory(newBaseVersion, versions, version, RowHistory.startAt(version));
  }

  public SchemaHistory withLayout(long newLayoutVersion, RowHistory newRows) {
    return new SchemaHistory(baseVersion, versionsByName, newLayoutVersion, newRows);
  }

  /** Ignores the schema, because a new table can hide one that is later in a search path. */
  public boolean mayAffectTable(TableName table, long oldVersion) {
    return versionsByName.getOrDefault(table.name(), baseVersion) > oldVersion;
  }
}
