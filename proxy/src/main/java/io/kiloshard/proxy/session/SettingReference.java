package io.kiloshard.proxy.session;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.sql.lexer.Token;
import io.kiloshard.sql.lexer.TokenKind;
import io.kiloshard.sql.model.Span;
import io.kiloshard.sql.model.Splicer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** A {@code current_setting} call, inside a larger statement, of a value that no shard knows. */
record SettingReference(Span span, String name) {
  static List<SettingReference> findReferences(List<Token> tokens) {
    var references = new ArrayList<SettingReference>();
    for (int index = 1; index + 3 < tokens.size(); index++) {
      Token argument = tokens.get(index + 2);
      if (argument.kind() != TokenKind.STRING
          || !tokens.get(index).is("current_setting")
          || !tokens.get(index + 1).is("(")) {
        continue;
      }
      String name = argument.value().toLowerCase(Locale.ROOT);
      int firstIndex = index > 2 && tokens.get(index - 1).is(".") ? index - 2 : index;
      // Two more tokens are a cast or the missing_ok argument.
      int lastIndex = tokens.get(index + 3).is(")") ? index + 3 : index + 5;
      if (SettingCommands.isUnknownToShards(name)
          && lastIndex < tokens.size()
          && tokens.get(lastIndex).is(")")) {
        references.add(
            new SettingReference(
                new Span(tokens.get(firstIndex).start(), tokens.get(lastIndex).end()), name));
      }
    }
    return references;
  }

  /** Replaces each call by a subquery, which keeps the call's column name. */
  static String substituteValues(Session session, StatementText text) {
    if (text.settingReferences().isEmpty()) {
      return text.sql();
    }
    var splicer = new Splicer(text.sql());
    for (SettingReference reference : text.settingReferences()) {
      String value = requireNonNull(SettingCommands.findLocalValue(session, reference.name()));
      splicer.replace(
          reference.span(),
          "(SELECT " + SqlText.quoteLiteral(value) + "::text AS current_setting)");
    }
    return splicer.render(new Span(0, text.sql().length()));
  }
}
