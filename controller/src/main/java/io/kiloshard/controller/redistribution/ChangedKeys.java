package io.kiloshard.controller.redistribution;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Index;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.replication.ChangeEvent;
import io.kiloshard.replication.ChangedRows;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the identities of a table's changed rows from the streams of all shards. Thread-safe.
 */
final class ChangedKeys {
  /** Keeps each condition within the value lists of {@link ChangedRows}, for index lookups. */
  private static final int CHARACTERS_PER_CONDITION = 256 << 10;

  private static final int CHARACTERS_PER_VALUE = 16;

  /** About 500,000 integer keys, which take a third of the controller's heap. */
  private static final long MAX_CHARACTER_COUNT = 12 << 20;

  private final Table table;
  private final Set<String> unsearchableColumns;
  private final Set<List<@Nullable String>> keys = new HashSet<>();
  private List<String> identity = List.of();
  private boolean isPrimaryKey;
  private long characterCount;

  /** The values of {@code unsearchableColumns} cannot be compared with their decoded text. */
  ChangedKeys(Table table, Set<String> unsearchableColumns) {
    this.table = table;
    this.unsearchableColumns = unsearchableColumns;
  }

  synchronized void addChange(ChangeEvent.RowChange change) throws SQLException {
    if (identity.isEmpty()) {
      List<String> primaryKey = table.findPrimaryKey().map(Index::getColumnNames).orElse(List.of());
      List<String> decoded = change.relation().identity();
      isPrimaryKey = !primaryKey.isEmpty() && decoded.containsAll(primaryKey);
      identity = isPrimaryKey ? primaryKey : decoded;
    }
    var newRow = new HashMap<>(change.oldRow());
    newRow.putAll(change.newRow());
    addKey(change.oldRow());
    addKey(newRow);
    if (characterCount > MAX_CHARACTER_COUNT) {
      throw new SQLException("too many rows of table " + table.name() + " changed at once");
    }
  }

  private void addKey(Map<String, @Nullable String> row) {
    var key = new ArrayList<@Nullable String>(identity.size());
    identity.forEach(name -> key.add(row.get(name)));
    if (keys.add(key)) {
      for (String value : key) {
        characterCount += CHARACTERS_PER_VALUE + Objects.requireNonNullElse(value, "").length();
      }
    }
  }

  /**
   * Returns conditions on {@code t} that together match all old and new versions of the rows since
   * the last call. No row matches two of them.
   */
  synchronized List<String> takeConditions() {
    List<Column> keyColumns =
        identity.stream()
            .filter(name -> isPrimaryKey && isSearchable(name))
            .map(name -> table.findColumn(name).orElseThrow())
            .filter(column -> !TypeOids.isUserDefined(column.typeOid()))
            .toList();
    List<ChangedRows> groups =
        Stream.generate(() -> new ChangedRows(identity, this::isSearchable, keyColumns))
            .limit(Math.ceilDiv(characterCount, CHARACTERS_PER_CONDITION))
            .toList();
    var usedGroups = new HashSet<ChangedRows>();
    var row = new HashMap<String, @Nullable String>();
    for (List<@Nullable String> key : keys) {
      for (int index = 0; index < key.size(); index++) {
        row.put(identity.get(index), key.get(index));
      }
      ChangedRows group = groups.get(groups.getFirst().computeHash(row) % groups.size());
      group.addRow(row);
      usedGroups.add(group);
    }
    var conditions = new ArrayList<String>();
    usedGroups.forEach(group -> conditions.add(group.formatCondition()));
    keys.clear();
    characterCount = 0;
    return conditions;
  }

  private boolean isSearchable(String name) {
    return ChangedRows.hasFastComparison(table.findColumn(name).orElseThrow())
        || !unsearchableColumns.contains(name)
            && table.indexes().stream().anyMatch(index -> index.getColumnNames().contains(name));
  }
}
