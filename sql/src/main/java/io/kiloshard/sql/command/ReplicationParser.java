package io.kiloshard.sql.command;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.stream.Lsn;
import io.kiloshard.sql.command.ReplicationCommand.SnapshotAction;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the commands of a replication connection, and refuses the unsupported options. */
public final class ReplicationParser {
  private static final Pattern COMMAND =
      Pattern.compile(
          "(?i)\\s*(identify_system|(create|drop|alter|read)_replication_slot|start_replication"
              + "|timeline_history|base_backup|upload_manifest)\\b");

  /** An LSN is no token of SQL. */
  private static final Pattern START =
      Pattern.compile("(?is)(.*?\\blogical\\s+)(\\p{XDigit}+/\\p{XDigit}+)(.*)");

  private static final String TRUE = "true|on|yes|1";
  private static final String BOOLEAN = TRUE + "|false|off|no|0";

  private ReplicationParser() {}

  /** Returns null if {@code text} is SQL. */
  public static @Nullable ReplicationCommand parseCommand(String text) {
    Matcher command = COMMAND.matcher(text);
    if (!command.lookingAt()) {
      return null;
    }
    String name = command.group(1).toUpperCase(Locale.ROOT);
    Matcher start = START.matcher(text);
    boolean isStart = name.equals("START_REPLICATION");
    if (isStart && !start.matches()) {
      throw createPhysicalError();
    }
    var cursor = new TokenCursor(isStart ? start.group(1) + start.group(3) : text);
    cursor.next();
    ReplicationCommand parsed =
        switch (name) {
          case "IDENTIFY_SYSTEM" -> new ReplicationCommand.IdentifySystem();
          case "CREATE_REPLICATION_SLOT" -> parseCreateSlot(cursor);
          case "DROP_REPLICATION_SLOT" ->
              new ReplicationCommand.DropSlot(cursor.expectIdentifier(), cursor.acceptAny("wait"));
          case "ALTER_REPLICATION_SLOT" -> {
            var alter = new ReplicationCommand.AlterSlot(cursor.expectIdentifier());
            parseOptions(cursor).forEach(ReplicationParser::checkSlotOption);
            yield alter;
          }
          case "START_REPLICATION" -> parseStart(cursor, Lsn.parse(start.group(2)));
          default -> throw createPhysicalError();
        };
    cursor.expectEnd();
    return parsed;
  }

  public static SqlException createPhysicalError() {
    return SqlException.unsupported(
        "physical replication is not supported, because each shard has its own WAL",
        "Use logical replication with replication=database, or the command: kiloshard backup.");
  }

  public static void checkPlugin(String plugin) {
    if (!plugin.equals("pgoutput")) {
      throw SqlException.unsupported(
          "output plugin \"" + plugin + "\" is not supported", "Use pgoutput.");
    }
  }

  private static ReplicationCommand parseCreateSlot(TokenCursor cursor) {
    String name = cursor.expectIdentifier();
    boolean isTemporary = cursor.acceptAny("temporary");
    if (cursor.isAt("physical")) {
      throw createPhysicalError();
    }
    cursor.expectTokens("logical");
    checkPlugin(cursor.expectIdentifier());
    Map<String, String> options = parseOptions(cursor);
    while (cursor.peek().isIdentifier()) {
      switch (cursor.expectIdentifier()) {
        case "export_snapshot" -> options.put("snapshot", "export");
        case "noexport_snapshot" -> options.put("snapshot", "nothing");
        case "use_snapshot" -> options.put("snapshot", "use");
        case String other -> options.put(other, "true");
      }
    }
    options.forEach(ReplicationParser::checkSlotOption);
    String action = options.getOrDefault("snapshot", "export").toUpperCase(Locale.ROOT);
    return new ReplicationCommand.CreateSlot(name, isTemporary, SnapshotAction.valueOf(action));
  }

  /** Every slot survives a failover. */
  private static void checkSlotOption(String name, String value) {
    switch (name) {
      case "snapshot" -> checkValue(name, value, "export|use|nothing");
      case "failover" -> checkValue(name, value, BOOLEAN);
      case "two_phase" -> refuseTwoPhase(value);
      default -> throw createUnknownOptionError(name);
    }
  }

  private static ReplicationCommand parseStart(TokenCursor cursor, long lsn) {
    cursor.expectTokens("slot");
    String slotName = cursor.expectIdentifier();
    cursor.expectTokens("logical");
    Map<String, String> options = parseOptions(cursor);
    options.forEach(ReplicationParser::checkPluginOption);
    for (String required : Set.of("proto_version", "publication_names")) {
      if (!options.containsKey(required)) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE, "option \"" + required + "\" missing");
      }
    }
    var names = new TokenCursor(options.getOrDefault("publication_names", ""));
    var publicationNames = new HashSet<String>();
    do {
      publicationNames.add(names.expectIdentifier());
    } while (names.acceptAny(","));
    names.expectEnd();
    return new ReplicationCommand.StartReplication(slotName, lsn, publicationNames);
  }

  /**
   * A client must also accept text values and whole transactions. No client can log a message or
   * set an origin.
   */
  private static void checkPluginOption(String name, String value) {
    switch (name) {
      case "publication_names" -> {}
      case "proto_version" -> checkValue(name, value, "[1-4]");
      case "binary", "messages" -> checkValue(name, value, BOOLEAN);
      case "streaming" -> checkValue(name, value, BOOLEAN + "|parallel");
      case "origin" -> checkValue(name, value, "any|none");
      case "two_phase" -> refuseTwoPhase(value);
      default -> throw createUnknownOptionError(name);
    }
  }

  private static void refuseTwoPhase(String value) {
    checkValue("two_phase", value, BOOLEAN);
    if (value.matches("(?i)" + TRUE)) {
      throw SqlException.unsupported(
          "option \"two_phase\" is not supported", "Transactions appear when they have committed.");
    }
  }

  private static void checkValue(String name, String value, String pattern) {
    if (!value.matches("(?i)" + pattern)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for option \"%s\": \"%s\"".formatted(name, value));
    }
  }

  private static SqlException createUnknownOptionError(String name) {
    return new SqlException(SqlState.SYNTAX_ERROR, "unrecognized option \"" + name + "\"");
  }

  /** An option without a value is true. */
  private static Map<String, String> parseOptions(TokenCursor cursor) {
    var options = new LinkedHashMap<String, String>();
    if (cursor.acceptAny("(")) {
      do {
        String name = cursor.expectIdentifier();
        if (options.put(name, cursor.isAtAny(",", ")") ? "true" : cursor.next().value()) != null) {
          throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
        }
      } while (cursor.acceptAny(","));
      cursor.expectTokens(")");
    }
    return options;
  }
}
