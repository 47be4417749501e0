package io.kiloshard.replication;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Reads the positions of sequences, which logical decoding omits. */
public final class SequencePositions {
  private SequencePositions() {}

  /** Returns a call of {@code setval} that repeats the position of each quoted name. */
  public static List<String> listSetvalCalls(Connection source, List<String> names)
      throws SQLException {
    List<String> queries =
        names.stream()
            .map(
                name ->
                    "SELECT format('pg_catalog.setval(%%L, %%s, %%L)', %s, last_value, is_called) FROM %s"
                        .formatted(SqlText.quoteLiteral(name), name))
            .toList();
    return queries.isEmpty()
        ? List.of()
        : Queries.queryColumn(source, String.class, String.join(" UNION ALL ", queries));
  }
}
