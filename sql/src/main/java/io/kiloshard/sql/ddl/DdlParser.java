package io.kiloshard.sql.ddl;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.sql.ddl.DdlStatement.SchemaChange;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Classifies schema statements and removes Kiloshard's options from them. */
public final class DdlParser {
  private static final Set<String> COMMANDS =
      Set.of(
          "create",
          "alter",
          "do",
          "drop",
          "comment",
          "grant",
          "revoke",
          "truncate",
          "lock",
          "vacuum",
          "analyze",
          "analyse",
          "reindex");
  private static final Set<String> TABLE_OPTIONS =
      Set.of("shard_key", "parent", "reference", "keep_ids");

  private final String sql;
  private final TokenCursor cursor;

  private DdlParser(String sql) {
    this.sql = sql;
    cursor = new TokenCursor(sql);
  }

  public static boolean isDdl(List<Token> tokens) {
    return !tokens.isEmpty()
        && tokens.getFirst().kind() == TokenKind.WORD
        && COMMANDS.contains(tokens.getFirst().value());
  }

  public static DdlStatement parseDdl(String sql) {
    return sql.equals(DdlStatement.SuspendChecks.SQL)
        ? new DdlStatement.SuspendChecks()
        : new DdlParser(sql).parseStatement();
  }

  private DdlStatement parseLock(String lockSql) {
    while (!cursor.isAtEnd() && !cursor.isAt("in")) {
      cursor.next();
    }
    return new DdlStatement.Lock(
        lockSql, cursor.isAtEnd() || cursor.isAt("in", "access", "exclusive"));
  }

  private DdlStatement parseStatement() {
    String command = cursor.next().value().toUpperCase(Locale.ROOT);
    StatementRules.checkStatement(sql);
    if (PublicationStatement.parseStatement(sql) != null) {
      return new SchemaChange(sql, ChangeKind.CREATE_OBJECT);
    }
    return switch (command) {
      case "CREATE" -> parseCreate();
      case "ALTER" -> cursor.acceptTokens("table") ? parseAlterTable() : parseOtherObject(command);
      case "DO" -> DoBlockParser.parseBlock(cursor);
      case "DROP" -> parseDrop();
      case "COMMENT" ->
          Objects.requireNonNullElse(
              PlacementComment.parseComment(cursor), new SchemaChange(sql, ChangeKind.COMMENT));
      case "GRANT" -> new SchemaChange(sql, ChangeKind.GRANT);
      case "TRUNCATE" ->
          new DdlStatement.Truncate(
              new SchemaChange(
                  sql, hasTokens("cascade") ? ChangeKind.TRUNCATE_CASCADE : ChangeKind.TRUNCATE));
      case "LOCK" -> parseLock(command + sql.substring(cursor.getPreviousEnd()));
      case "REINDEX" -> parseReindex();
      case "VACUUM" -> new DdlStatement.Maintenance(sql, command);
      case "ANALYZE", "ANALYSE" -> new DdlStatement.Maintenance(sql, "ANALYZE");
      default -> new SchemaChange(sql, ChangeKind.OTHER);
    };
  }

  private DdlStatement parseCreate() {
    if (cursor.acceptTokens("table")) {
      return parseCreateTable();
    }
    boolean unique = cursor.acceptTokens("unique");
    DdlStatement globalIndex = cursor.isAt("index") ? parseGlobalIndex(new TokenCursor(sql)) : null;
    if (globalIndex != null) {
      return globalIndex;
    }
    if (cursor.acceptTokens("index", "concurrently")) {
      return parseConcurrentIndex(unique);
    }
    return cursor.isAt("index")
        ? new SchemaChange(sql, unique ? ChangeKind.CREATE_UNIQUE_INDEX : ChangeKind.CREATE_INDEX)
        : parseOtherObject("CREATE");
  }

  /** Returns null for a CREATE INDEX without the option {@code global}. */
  private @Nullable DdlStatement parseGlobalIndex(TokenCursor scan) {
    boolean ifNotExists = false;
    boolean isOnly = false;
    List<String> table = List.of();
    while (!scan.isAtEnd() && !scan.isAt("with", "(")) {
      ifNotExists |= scan.acceptTokens("if", "not", "exists");
      if (scan.acceptTokens("on")) {
        isOnly = scan.acceptTokens("only");
        table = scan.expectQualifiedName();
      } else {
        scan.skipBalanced();
      }
    }
    int clauseStart = scan.peek().start();
    StorageOptions options =
        scan.acceptTokens("with") ? StorageOptions.parse(scan, Set.of("global")) : null;
    if (options == null || options.extracted().isEmpty()) {
      return null;
    }
    DdlStatement localIndex =
        parseDdl(
            sql.substring(0, clauseStart)
                + options.formatRemainingClause()
                + sql.substring(scan.getPreviousEnd()));
    return options.getBoolean("global")
        ? new DdlStatement.GlobalIndex(localIndex, table, ifNotExists, isOnly)
        : localIndex;
  }

  private DdlStatement parseReindex() {
    if (cursor.isAt("(")) {
      cursor.skipBalanced();
    }
    if (!cursor.isAtAny("index", "table", "schema", "database")) {
      return new DdlStatement.Maintenance(sql, "REINDEX");
    }
    String objectType = cursor.next().value();
    cursor.acceptTokens("concurrently");
    return switch (objectType) {
      case "index" -> new DdlStatement.Reindex(sql, cursor.expectQualifiedName());
      case "table" -> new DdlStatement.ReindexTables(sql, cursor.expectQualifiedName(), null);
      case "schema" -> new DdlStatement.ReindexTables(sql, null, cursor.expectIdentifier());
      default -> new DdlStatement.ReindexTables(sql, null, null);
    };
  }

  private DdlStatement parseDrop() {
    // A plain drop is atomic across shards, and its lock wait is bounded.
    if (!cursor.acceptTokens("index", "concurrently")) {
      return parseOtherObject("DROP");
    }
    var drop =
        new SchemaChange(
            "DROP INDEX" + sql.substring(cursor.getPreviousEnd()), ChangeKind.ALTER_INDEX);
    cursor.acceptTokens("if", "exists");
    List<String> indexName = cursor.expectQualifiedName();
    if (cursor.isAtAny(",", "cascade")) {
      throw SqlException.unsupported(
          "DROP INDEX CONCURRENTLY does not support several indexes or CASCADE",
          "Drop one index at a time.");
    }
    return new DdlStatement.ConcurrentDrop(drop, indexName);
  }

  private DdlStatement parseOtherObject(String command) {
    boolean replaces = cursor.acceptTokens("or", "replace");
    if (cursor.isAtAny(
            "table",
            "view",
            "index",
            "sequence",
            "schema",
            "type",
            "domain",
            "extension",
            "statistics",
            "function",
            "procedure",
            "routine",
            "aggregate",
            "trigger")
        || cursor.isAt("constraint", "trigger")
        || cursor.isAt("recursive", "view")
        || cursor.isAt("default", "privileges")) {
      return new SchemaChange(
          sql,
          replaces ? ChangeKind.ALTER_OBJECT : classifyCommand(command, cursor.peek().value()));
    }
    String objectType = cursor.expectIdentifier();
    if (cursor.isAtAny("table", "view", "sequence", "trigger")) {
      objectType += " " + cursor.next().value();
    }
    throw SqlException.unsupported(
        command + " " + objectType.toUpperCase(Locale.ROOT) + " is not supported across shards",
        "Use permanent tables, views, indexes, sequences, schemas, types, domains, functions and row triggers.");
  }

  private ChangeKind classifyCommand(String command, String objectType) {
    if (command.equals("CREATE")) {
      return switch (objectType) {
        case "view" -> ChangeKind.CREATE_VIEW;
        case "schema" ->
            cursor.peek(2).kind() == TokenKind.END
                ? ChangeKind.EMPTY_SCHEMA
                : ChangeKind.CREATE_OBJECT;
        case "extension" -> ChangeKind.OTHER;
        default -> ChangeKind.CREATE_OBJECT;
      };
    }
    return switch (objectType) {
      case "table" -> hasTokens("cascade") ? ChangeKind.DROP_TABLE_CASCADE : ChangeKind.DROP_TABLE;
      case "index" ->
          hasTokens("cascade") ? ChangeKind.OTHER_RELATION_CHANGE : ChangeKind.ALTER_INDEX;
      case "sequence" ->
          command.equals("ALTER") ? ChangeKind.ALTER_SEQUENCE : ChangeKind.ALTER_OBJECT;
      case "view", "statistics", "function", "trigger" -> ChangeKind.ALTER_OBJECT;
      case "domain" -> ChangeKind.ALTER_DOMAIN;
      case "schema" ->
          command.equals("DROP") && !hasTokens("cascade")
              ? ChangeKind.EMPTY_SCHEMA
              : ChangeKind.OTHER;
      default -> ChangeKind.OTHER;
    };
  }

  /** Tests whether the statement contains {@code sequence}. */
  private boolean hasTokens(String... sequence) {
    var scan = new TokenCursor(sql);
    while (!scan.isAtEnd() && !scan.isAt(sequence)) {
      scan.next();
    }
    return !scan.isAtEnd();
  }

  private DdlStatement parseCreateTable() {
    cursor.acceptTokens("if", "not", "exists");
    String table = parseTableName();
    ChangeKind kind =
        cursor.isAt("partition", "of") ? ChangeKind.ALTER_TABLE : ChangeKind.CREATE_TABLE;
    var change = new SchemaChange(sql, kind, table, null, Set.of());
    while (!cursor.isAtEnd()) {
      if (cursor.isAt("as")) {
        // Each shard would insert its own part of the result.
        if (!hasTokens("with", "no", "data")) {
          throw SqlException.unsupported(
              "CREATE TABLE AS is not supported in a DO block",
              "Run it as a statement of its own.");
        }
        break;
      }
      int clauseStart = cursor.peek().start();
      if (cursor.acceptTokens("with")) {
        StorageOptions options = StorageOptions.parse(cursor, TABLE_OPTIONS);
        if (options.extracted().isEmpty()) {
          continue;
        }
        String shardSql =
            sql.substring(0, clauseStart)
                + options.formatRemainingClause()
                + sql.substring(cursor.getPreviousEnd());
        change = new SchemaChange(shardSql, kind, table, createPlacement(options, false), Set.of());
      } else {
        cursor.skipBalanced();
      }
    }
    return change;
  }

  private DdlStatement parseAlterTable() {
    cursor.acceptTokens("if", "exists");
    cursor.acceptTokens("only");
    List<String> tableName = cursor.expectQualifiedName();
    String table = formatTableName(tableName);
    cursor.acceptTokens("*");
    if (cursor.acceptTokens("detach", "partition")) {
      cursor.expectQualifiedName();
      String detachSql = sql.substring(0, cursor.getPreviousEnd());
      if (cursor.acceptTokens("concurrently") && cursor.isAtEnd()) {
        return new DdlStatement.ConcurrentDetach(
            new SchemaChange(detachSql, ChangeKind.ALTER_TABLE, table, null, Set.of()), tableName);
      }
    }
    var splicer = new Splicer(sql);
    var escrowOptions = new HashMap<String, Boolean>();
    Placement placement = null;
    var convertedColumns = new HashSet<String>();
    var actionKinds = EnumSet.noneOf(ChangeKind.class);
    do {
      int actionStart = cursor.peek().start();
      ChangeKind actionKind =
          cursor.isAt("add")
              ? ChangeKind.EXTEND_TABLE
              : cursor.isAt("validate") ? ChangeKind.VALIDATE_CONSTRAINT : ChangeKind.ALTER_TABLE;
      if (placement == null && cursor.isAt("set", "(")) {
        cursor.next();
        StorageOptions options = StorageOptions.parse(cursor, TABLE_OPTIONS);
        if (!options.extracted().isEmpty()) {
          placement = createPlacement(options, true);
          splicer.replaceSpan(
              new Span(actionStart, cursor.getPreviousEnd()), formatLockingAction("SET ", options));
        }
      } else if (cursor.acceptTokens("alter")) {
        cursor.acceptTokens("column");
        String column = cursor.expectIdentifier();
        if (cursor.isAt("set", "(") || cursor.isAt("reset", "(")) {
          boolean isSet = cursor.next().is("set");
          String action = sql.substring(actionStart, cursor.getPreviousEnd());
          StorageOptions options = StorageOptions.parse(cursor, Set.of("escrow"));
          if (!options.extracted().isEmpty()) {
            escrowOptions.put(column, isSet && options.getBoolean("escrow"));
            splicer.replaceSpan(
                new Span(actionStart, cursor.getPreviousEnd()),
                formatLockingAction(action, options));
          }
        } else if (cursor.isAt("set", "default") || cursor.isAt("drop", "default")) {
          actionKind = ChangeKind.CHANGE_DEFAULT;
        } else if (skipToUsingClause()) {
          convertedColumns.add(column);
        }
      }
      while (skipToUsingClause()) {
        cursor.next();
      }
      actionKinds.add(actionKind);
    } while (cursor.acceptTokens(","));
    ChangeKind kind =
        actionKinds.size() == 1 ? actionKinds.iterator().next() : ChangeKind.ALTER_TABLE;
    return new SchemaChange(
        splicer.renderSpan(new Span(0, sql.length())),
        hasTokens("drop") && hasTokens("cascade") ? ChangeKind.OTHER_RELATION_CHANGE : kind,
        table,
        placement,
        convertedColumns,
        escrowOptions);
  }

  /** SET WITHOUT OIDS changes nothing, but takes the exclusive lock that keeps writers out. */
  private static String formatLockingAction(String action, StorageOptions options) {
    return "SET WITHOUT OIDS"
        + (options.remaining().isEmpty()
            ? ""
            : ", " + action + "(" + String.join(", ", options.remaining()) + ")");
  }

  /** Advances within one ALTER TABLE action, and returns false at the action's end. */
  private boolean skipToUsingClause() {
    while (!cursor.isAtEnd() && !cursor.isAtAny(",", "using")) {
      cursor.skipBalanced();
    }
    return cursor.isAt("using");
  }

  private DdlStatement parseConcurrentIndex(boolean unique) {
    boolean ifNotExists = cursor.acceptTokens("if", "not", "exists");
    String name = cursor.isAt("on") ? null : cursor.expectIdentifier();
    cursor.expectTokens("on");
    cursor.acceptTokens("only");
    String table = parseTableName();
    String definition = sql.substring(cursor.getPreviousEnd());
    if (cursor.acceptTokens("using")) {
      cursor.next();
    }
    cursor.expectTokens("(");
    var columns = new ArrayList<String>();
    do {
      if (cursor.peek().isIdentifier() && !cursor.peek(1).is("(") && !cursor.peek(1).is(".")) {
        columns.add(cursor.next().value());
      }
      while (!cursor.isAtAny(",", ")")) {
        cursor.skipBalanced();
      }
    } while (cursor.acceptTokens(","));
    if (cursor.acceptTokens(")", "include")) {
      columns.addAll(cursor.expectIdentifierList());
    }
    return new DdlStatement.ConcurrentIndex(name, unique, ifNotExists, table, definition, columns);
  }

  private String parseTableName() {
    return formatTableName(cursor.expectQualifiedName());
  }

  private static String formatTableName(List<String> nameParts) {
    return nameParts.stream().map(SqlText::quoteIdentifier).collect(Collectors.joining("."));
  }

  private static Placement createPlacement(StorageOptions options, boolean replacesExisting) {
    // The options replace the whole placement, so keep_ids = false would make the table unsharded.
    if (replacesExisting && options.extracted().keySet().equals(Set.of("keep_ids"))) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "option keep_ids requires option shard_key");
    }
    return new Placement(
        options.extracted().get("shard_key"),
        options.extracted().get("parent"),
        options.getBoolean("reference"),
        options.getBoolean("keep_ids"),
        replacesExisting);
  }
}
