package io.kiloshard.sql.plan;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Table;
import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The INSERT ... VALUES statements that store the rows of an INSERT ... SELECT.
 *
 * @param targetSql the table, with any column list and OVERRIDING clause
 * @param userTypeNames by column index. Without a cast, a shard would read such a binary value as
 *     one of the target column's type
 * @param literals the text of the untyped literals, by column index
 * @param untypedColumnIndexes literals such as 'today' become untyped parameters, as each
 *     repetition would need a probe
 * @param conflictKey null unless ON CONFLICT DO UPDATE can run in several chunks
 * @param arrayText a faster statement for large chunks, if there is one
 */
public record InsertChunks(
    Table table,
    String targetSql,
    SqlTemplate suffix,
    int[] clientTypes,
    int[] columnTypes,
    Map<Integer, String> userTypeNames,
    Map<Integer, String> literals,
    Set<Integer> untypedColumnIndexes,
    boolean updatesOnConflict,
    @Nullable ConflictKey conflictKey,
    @Nullable ArrayInsertText arrayText) {

  /** Tests whether the values of a column travel as text, because its type has no binary format. */
  public boolean usesTextFormat(int columnIndex) {
    return ResultColumn.lacksBinaryFormat(userTypeNames.getOrDefault(columnIndex, ""));
  }

  /** Renders {@code rowCount} rows, whose values follow the client's parameters. */
  public RenumberedSql renderChunk(int rowCount) {
    var rows = new ArrayList<SqlTemplate>(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      int firstNumber = clientTypes.length + rowIndex * columnTypes.length + 1;
      rows.add(
          new SqlTemplate(
              IntStream.range(0, columnTypes.length)
                  .mapToObj(index -> formatCell(index, firstNumber + index))
                  .collect(joining(", ", "(", ")"))));
    }
    return SqlTemplate.renderList(
        new SqlTemplate("INSERT INTO " + targetSql + " VALUES "), rows, suffix);
  }

  private String formatCell(int columnIndex, int parameterNumber) {
    String typeName = userTypeNames.get(columnIndex);
    return literals.getOrDefault(
        columnIndex, "$" + parameterNumber + (typeName == null ? "" : "::" + typeName));
  }
}
