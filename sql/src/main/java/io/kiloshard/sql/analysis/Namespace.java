package io.kiloshard.sql.analysis;

import io.kiloshard.sql.syntax.FromItem;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that a part of FROM provides.
 *
 * @param columns what an unqualified star expands to
 * @param isOpaque whether there may be more columns, as in a system view or a function's result
 */
record Namespace(
    List<Relation> relations, List<SourceColumn> columns, boolean isOpaque, List<Source> sources) {
  static final Namespace EMPTY = new Namespace(List.of(), List.of(), false, List.of());

  /** A name that can qualify columns. The schema is set for a user table without an alias. */
  record Relation(
      @Nullable String schema, String name, List<SourceColumn> columns, boolean isOpaque) {
    boolean matchesQualifier(List<String> qualifier) {
      return name.equals(qualifier.getLast())
          && (qualifier.size() == 1
              || (schema == null ? isOpaque : schema.equals(qualifier.get(qualifier.size() - 2))));
    }
  }

  static Namespace of(Relation relation, List<Source> sources) {
    return new Namespace(List.of(relation), relation.columns(), relation.isOpaque(), sources);
  }

  static @Nullable SourceColumn findColumn(List<SourceColumn> columns, String name) {
    for (SourceColumn column : columns) {
      if (column.name.equals(name)) {
        return column;
      }
    }
    return null;
  }

  @Nullable Relation findRelation(List<String> qualifier) {
    return relations.stream()
        .filter(relation -> relation.matchesQualifier(qualifier))
        .findFirst()
        .orElse(null);
  }

  /** Records a star or a whole-row reference. An empty qualifier covers every source. */
  void markReadAsWhole(List<String> qualifier) {
    findSources(qualifier).forEach(source -> source.isReadAsWhole = true);
  }

  /** Returns the tables and views that {@code qualifier} names, or all sources if it is empty. */
  List<Source> findSources(List<String> qualifier) {
    return sources.stream()
        .filter(
            source ->
                qualifier.isEmpty()
                    || (source.item instanceof FromItem.TableReference table
                        && table.getVisibleName().equals(qualifier.getLast())))
        .toList();
  }

  Namespace appendNamespace(Namespace right) {
    return new Namespace(
        concatenateLists(relations, right.relations),
        concatenateLists(columns, right.columns),
        isOpaque || right.isOpaque,
        concatenateLists(sources, right.sources));
  }

  private static <T> List<T> concatenateLists(List<T> left, List<T> right) {
    return left.isEmpty() ? right : Stream.concat(left.stream(), right.stream()).toList();
  }
}
