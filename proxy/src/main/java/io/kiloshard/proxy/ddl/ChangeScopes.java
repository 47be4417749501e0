package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.WriteScope;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whose cached pages a schema change invalidates. See journal/shared-page-cache.md. */
final class ChangeScopes {
  private static final Pattern TABLE_COMMAND =
      Pattern.compile("(?i)\\s*(CREATE|ALTER|DROP)\\s+(UNIQUE\\s+)?(TABLE|INDEX)\\b");

  private ChangeScopes() {}

  /** Returns null if {@code sql} may change any table's rows, output or privileges. */
  static @Nullable WriteScope findScope(String sql, Catalog before, Catalog after) {
    if (!TABLE_COMMAND.matcher(sql).lookingAt()) {
      return null;
    }
    return new WriteScope(
        Stream.concat(before.tables().stream(), after.tables().stream())
            .filter(
                table ->
                    Catalog.mayNameTable(sql, table)
                        || !before.findTable(table.name()).equals(after.findTable(table.name()))
                        || hasUserDefinedType(table))
            .map(Table::name)
            .distinct()
            .toList(),
        List.of(),
        true,
        null);
  }

  /** Such a type can contain the row type of the altered table. */
  private static boolean hasUserDefinedType(Table table) {
    return table.columns().stream().anyMatch(column -> TypeOids.isUserDefined(column.typeOid()));
  }
}
