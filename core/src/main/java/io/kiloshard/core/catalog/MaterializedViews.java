package io.kiloshard.core.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.util.Optional;
import java.util.UUID;

/**
 * A materialized view is a table, together with a view in the same schema that holds its query. The
 * view's name links the two, and tells whether the table is populated.
 */
public final class MaterializedViews {
  private static final String POPULATED_PREFIX = "kiloshard_query_";
  private static final String UNPOPULATED_PREFIX = "kiloshard_empty_";
  private static final int MAX_SUFFIX_BYTES = 63 - POPULATED_PREFIX.length();

  private MaterializedViews() {}

  /** Returns the name, without a schema, of the view that holds the query of {@code tableName}. */
  public static String formatQueryName(String tableName, boolean isPopulated) {
    byte[] nameBytes = tableName.getBytes(UTF_8);
    return (isPopulated ? POPULATED_PREFIX : UNPOPULATED_PREFIX)
        + (nameBytes.length <= MAX_SUFFIX_BYTES ? tableName : UUID.nameUUIDFromBytes(nameBytes));
  }

  /** Returns the view that holds the query of {@code table}, if that is a materialized view. */
  public static Optional<TableName> findQuery(Catalog catalog, TableName table) {
    String populatedName = formatQueryName(table.name(), true);
    String unpopulatedName = formatQueryName(table.name(), false);
    return catalog.views().stream()
        .map(View::name)
        .filter(name -> name.schema().equals(table.schema()))
        .filter(name -> name.name().equals(populatedName) || name.name().equals(unpopulatedName))
        .findAny();
  }

  public static boolean isMaterialized(Catalog catalog, TableName table) {
    return !catalog.views().isEmpty() && findQuery(catalog, table).isPresent();
  }

  /** Takes a result of {@link #findQuery}. */
  public static boolean isPopulated(TableName query) {
    return query.name().startsWith(POPULATED_PREFIX);
  }

  public static SqlException createChangeError(TableName table) {
    return new SqlException(
            SqlState.WRONG_OBJECT_TYPE, "cannot change materialized view \"" + table.name() + '"')
        .withHint("Use REFRESH, ALTER or DROP MATERIALIZED VIEW.");
  }
}
