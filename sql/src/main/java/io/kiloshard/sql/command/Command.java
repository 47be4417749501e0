package io.kiloshard.sql.command;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement that acts on the client's session or consists of several, so that the proxy runs it.
 */
public sealed interface Command {
  /** A statement with no effect. The tag is empty for an empty query. */
  record NoOperation(String commandTag) implements Command {}

  record DiscardAll() implements Command {}

  record DiscardTemporary() implements Command {}

  record ImportSnapshot(String name) implements Command {}

  record SetConstraints(String sql) implements Command {}

  record Listen(String channel) implements Command {}

  /** A null channel means all. */
  record Unlisten(@Nullable String channel) implements Command {}

  record Notify(String channel, String payload) implements Command {}

  /** Transaction control. */
  sealed interface TransactionCommand extends Command {}

  record Begin(TransactionModes modes, String commandTag) implements TransactionCommand {}

  record Commit(boolean chains) implements TransactionCommand {}

  record Rollback(boolean chains) implements TransactionCommand {}

  record Savepoint(String name) implements TransactionCommand {}

  record ReleaseSavepoint(String name) implements TransactionCommand {}

  record RollbackToSavepoint(String name) implements TransactionCommand {}

  record SetTransaction(TransactionModes modes) implements TransactionCommand {}

  /** Reads or changes run-time parameters. Names are in lower case. */
  sealed interface SettingCommand extends Command {}

  /** SET or RESET. The value has the form that {@code set_config} takes; null means the default. */
  record SetParameter(String name, @Nullable String value, boolean isLocal, String commandTag)
      implements SettingCommand {}

  record SetSessionCharacteristics(TransactionModes modes) implements SettingCommand {}

  record ResetAll() implements SettingCommand {}

  record Show(String name) implements SettingCommand {}

  record ShowAll() implements SettingCommand {}

  /** SQL-level prepared statements. */
  sealed interface StatementCommand extends Command {}

  record Prepare(String name, List<String> typeNames, String sql) implements StatementCommand {}

  /** Each argument is the text of an expression. */
  record Execute(String name, List<String> arguments) implements StatementCommand {}

  /** A null name means ALL. */
  record Deallocate(@Nullable String name) implements StatementCommand {}

  /** Forward-only SQL cursors. */
  sealed interface CursorCommand extends Command {}

  record Declare(String name, boolean isBinary, boolean isHoldable, String sql)
      implements CursorCommand {}

  /** FETCH or MOVE. A row count of {@link Long#MAX_VALUE} means ALL. */
  record Fetch(String name, long rowCount, boolean isMove) implements CursorCommand {}

  /** A null name means ALL. */
  record Close(@Nullable String name) implements CursorCommand {}

  /** How long a relation exists. */
  enum Lifetime {
    PERMANENT,
    SESSION,
    TRANSACTION
  }

  /**
   * Creates a temporary relation, or a table from a query.
   *
   * @param verb the words before the name, such as "CREATE TABLE"
   * @param definition the text after the name, without ON COMMIT and a table's query
   * @param hasData whether the table gets the rows of {@code query}
   */
  record CreateRelation(
      String verb,
      Lifetime lifetime,
      boolean ifNotExists,
      List<String> name,
      String definition,
      @Nullable String query,
      boolean hasData)
      implements Command {}

  /** Commands that become several statements on a table and a view. */
  sealed interface MaterializedViewCommand extends Command {}

  record CreateMaterializedView(CreateRelation table) implements MaterializedViewCommand {}

  record RefreshMaterializedView(List<String> name, boolean isConcurrent, boolean hasData)
      implements MaterializedViewCommand {}

  /** ALTER, DROP or COMMENT. {@code tableStatement} has the same effect on tables. */
  record ChangeMaterializedViews(List<List<String>> names, String tableStatement, String commandTag)
      implements MaterializedViewCommand {}
}
