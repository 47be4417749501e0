package io.kiloshard.core.catalog;

import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.RandomAccess;

/** An immutable list of tables with an index by name. */
final class TableList extends AbstractList<Table> implements RandomAccess {
  private final List<Table> tables;
  private final Map<TableName, Table> tablesByName;

  private TableList(List<Table> tables) {
    this.tables = List.copyOf(tables);
    tablesByName = HashMap.newHashMap(tables.size());
    tables.forEach(table -> tablesByName.putIfAbsent(table.name(), table));
  }

  static TableList copyOf(List<Table> tables) {
    return tables instanceof TableList indexed ? indexed : new TableList(tables);
  }

  Optional<Table> findTable(TableName name) {
    return Optional.ofNullable(tablesByName.get(name));
  }

  @Override
  public Table get(int index) {
    return tables.get(index);
  }

  @Override
  public int size() {
    return tables.size();
  }
}
