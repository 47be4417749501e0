package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.syntax.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Names the index that would send a scattered statement to one or two shards. */
public final class IndexAdvisor {
  private IndexAdvisor() {}

  /** Is empty if the statement needs no such index, has one, or compares no column for equality. */
  public static Optional<String> suggestIndex(Analysis analysis) {
    return analysis.root().getSubtreeSources().stream()
        .filter(source -> source.isDistributed() && source.getTable() != null)
        .filter(source -> source.getConstraint().equals(BucketConstraint.ALL))
        .flatMap(source -> suggestIndex(source, Objects.requireNonNull(source.getTable())).stream())
        .findFirst();
  }

  private static Optional<String> suggestIndex(Source source, Table table) {
    List<String> equalColumns = listEqualColumns(source);
    if (equalColumns.isEmpty()
        || table.globalUniqueKeys().stream()
            .anyMatch(key -> equalColumns.containsAll(key.columns()))
        || table.globalIndexes().stream()
            .anyMatch(index -> equalColumns.contains(index.columns().getFirst()))) {
      return Optional.empty();
    }
    // An index that exists on each shard tells which column is selective.
    String firstColumn =
        table.indexes().stream()
            .flatMap(index -> index.getColumnNames().stream().limit(1))
            .filter(equalColumns::contains)
            .findFirst()
            .orElse(equalColumns.getFirst());
    List<String> keyColumns =
        Stream.concat(Stream.of(firstColumn), listSortColumns(source).stream()).distinct().toList();
    String target =
        "ON %s %s".formatted(table.name().toSql(), SqlText.formatColumnList(keyColumns.stream()));
    return Optional.of(
        keyColumns.size() == 1
            ? "CREATE UNIQUE INDEX " + target
            : "CREATE INDEX CONCURRENTLY "
                + target
                + formatIncludeClause(source, table, keyColumns)
                + " WITH (global = true)");
  }

  private static List<String> listEqualColumns(Source source) {
    var names = new ArrayList<String>();
    for (Expression filter : source.getFilters()) {
      Comparison comparison = Comparison.matchExpression(filter);
      if (comparison != null && comparison.direction() == 0) {
        comparison.columns().stream()
            .map(source.getBlock()::findColumn)
            .filter(Objects::nonNull)
            .forEach(column -> names.add(column.getName()));
      }
    }
    return names;
  }

  private static List<String> listSortColumns(Source source) {
    var names = new ArrayList<String>();
    for (Term term : source.getBlock().getSortTerms()) {
      SourceColumn column = term.column();
      if (column == null || !source.equals(column.getSource())) {
        break;
      }
      names.add(column.getName());
    }
    return names;
  }

  private static String formatIncludeClause(Source source, Table table, List<String> keyColumns) {
    Stream<String> readColumns =
        source.isReadAsWhole()
            ? table.columns().stream().map(Column::name)
            : source.getReferencedColumns().stream().map(SourceColumn::getName);
    List<String> names = readColumns.filter(name -> !keyColumns.contains(name)).toList();
    return names.isEmpty() ? "" : " INCLUDE " + SqlText.formatColumnList(names.stream());
  }
}
