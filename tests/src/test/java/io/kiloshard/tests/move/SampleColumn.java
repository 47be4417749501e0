package io.kiloshard.tests.move;

import com.google.common.io.Resources;
import io.kiloshard.core.catalog.SqlText;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A column type with edge values. A row's variant number selects one of the expressions. */
record SampleColumn(String name, String type, List<String> expressions) {
  /** Returns a scalar and an array column for each line of values.txt. */
  static List<SampleColumn> readColumns() throws IOException {
    var columns = new ArrayList<SampleColumn>();
    for (String line :
        Resources.readLines(SampleColumn.class.getResource("values.txt"), StandardCharsets.UTF_8)) {
      if (line.startsWith("#")) {
        continue;
      }
      String[] fields = line.split(" ¦ ?", -1);
      String type = fields[0];
      List<String> values =
          Stream.of(fields).skip(1).map(text -> SqlText.quoteLiteral(text) + "::" + type).toList();
      columns.add(new SampleColumn("scalar_" + columns.size(), type, values));
      // An ARRAY of vectors is a two-dimensional array of their elements.
      if (!type.equals("int2vector")) {
        columns.add(
            new SampleColumn(
                "array_" + columns.size(),
                type + "[]",
                List.of(
                    "ARRAY[" + String.join(", ", values) + ", NULL]",
                    "array_fill(" + values.getFirst() + ", '{2,3}', '{-1,0}')",
                    "'{}'::" + type + "[]")));
      }
    }
    return columns;
  }

  /** Variant 0 is NULL. */
  String formatValue(int variant) {
    return variant == 0 ? "NULL" : expressions.get(variant % expressions.size());
  }

  /** Compares the stored bytes of {@code value} with those of a freshly evaluated sample. */
  String formatIdentityTest(String value, String variant) {
    return IntStream.range(0, expressions.size())
        .mapToObj(index -> " WHEN " + index + " THEN " + expressions.get(index))
        .collect(
            Collectors.joining(
                "",
                "record_image_eq(ROW(%s), ROW((CASE nullif(%s, 0) %% %d"
                    .formatted(value, variant, expressions.size()),
                " END)::" + type + "))"));
  }
}
