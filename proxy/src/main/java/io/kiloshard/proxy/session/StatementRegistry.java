package io.kiloshard.proxy.session;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** A session's prepared statements by name. The unnamed statement has the empty name. */
public final class StatementRegistry {
  private static final int MAX_STATEMENT_COUNT = 10_000;
  private static final int MAX_SQL_CHARACTERS = 64 << 20;

  private final Map<String, ClientStatement> statements = new HashMap<>();
  private long sqlCharacterCount;

  public void addStatement(String name, ClientStatement statement) {
    if (statements.containsKey(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    }
    int sqlLength = statement.getText().sql().length();
    boolean isFull =
        statements.size() >= MAX_STATEMENT_COUNT
            || sqlCharacterCount + sqlLength > MAX_SQL_CHARACTERS;
    if (isFull && !name.isEmpty()) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can prepare at most %d statements with %d characters in total"
              .formatted(MAX_STATEMENT_COUNT, MAX_SQL_CHARACTERS));
    }
    statements.put(name, statement);
    sqlCharacterCount += sqlLength;
  }

  /** Returns the statement, or throws 26000. */
  public ClientStatement getStatement(String name) {
    ClientStatement statement = statements.get(name);
    if (statement == null) {
      throw new SqlException(
          SqlState.INVALID_STATEMENT_NAME, "prepared statement \"" + name + "\" does not exist");
    }
    return statement;
  }

  /** Returns an action that undoes all later changes of the unnamed statement. */
  public Runnable saveUnnamedStatement() {
    ClientStatement saved = statements.get("");
    return () -> {
      removeStatement("");
      if (saved != null) {
        addStatement("", saved);
      }
    };
  }

  public void removeStatement(String name) {
    ClientStatement statement = statements.remove(name);
    if (statement != null) {
      sqlCharacterCount -= statement.getText().sql().length();
    }
  }

  Collection<ClientStatement> listStatements() {
    return statements.values();
  }

  void removeNamedStatements() {
    statements.keySet().stream()
        .filter(name -> !name.isEmpty())
        .toList()
        .forEach(this::removeStatement);
  }
}
