package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.sql.ddl.DdlStatement.SchemaChange;
import io.kiloshard.sql.ddl.ObjectKind;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whose cached pages a schema change invalidates. See journal/shared-page-cache.md. */
final class ChangeScopes {
  /** These affect a cached page only by changing its table's definition. */
  private static final Pattern INDEPENDENT_COMMAND =
      Pattern.compile(
          "(comment|grant) .*|create (?!extension ).*|(alter|drop) (view|sequence|statistics|function|trigger) .*");

  private ChangeScopes() {}

  /** Returns null if {@code change} may change any table's rows, output or privileges. */
  static @Nullable WriteScope findScope(SchemaChange change, Catalog before, Catalog after) {
    List<Token> tokens = Lexer.tokenize(change.sql());
    Set<String> names =
        tokens.stream().filter(Token::isIdentifier).map(Token::value).collect(Collectors.toSet());
    if (change.objectKind() != ObjectKind.TABLE && change.objectKind() != ObjectKind.INDEX) {
      String command = tokens.stream().limit(3).map(Token::value).collect(Collectors.joining(" "));
      if (INDEPENDENT_COMMAND.matcher(command).matches()
          && tokens.stream().noneMatch(token -> token.is(";"))) {
        names.clear();
      } else if (!tokens.getFirst().is("truncate")
          || names.contains("cascade")
          || before.tables().stream().anyMatch(table -> table.hasTrait(Table.Trait.TRIGGERS))) {
        return null;
      }
    }
    return new WriteScope(
        Stream.concat(before.tables().stream(), after.tables().stream())
            .filter(
                table ->
                    names.contains(table.name().name())
                        || !before.findTable(table.name()).equals(after.findTable(table.name()))
                        || table.hasTrait(Table.Trait.PARTITIONED)
                        || table.hasTrait(Table.Trait.PARTITION)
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
