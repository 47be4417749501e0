package io.kiloshard.cli.command;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Prints rows in aligned columns. */
final class TextTable {
  private static final int COLUMN_GAP = 2;

  private TextTable() {}

  /** Prints one row for each of {@code items} and a blank line, or nothing if there are none. */
  static <T> void printTable(
      PrintWriter output, List<String> header, List<T> items, Function<T, List<?>> getCells) {
    if (items.isEmpty()) {
      return;
    }
    List<List<String>> rows = new ArrayList<>(List.of(header));
    for (T item : items) {
      rows.add(
          getCells.apply(item).stream()
              .map(cell -> String.valueOf(cell).replaceAll("\\p{Cntrl}", " "))
              .toList());
    }
    int[] widths = new int[header.size()];
    Arrays.setAll(
        widths,
        column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow());
    String format =
        Arrays.stream(widths)
            .mapToObj(width -> "%-" + (width + COLUMN_GAP) + "s")
            .collect(Collectors.joining());
    rows.forEach(row -> output.println(format.formatted(row.toArray()).stripTrailing()));
    output.println();
  }
}
