package io.kiloshard.proxy.frontend;

import static java.util.Objects.requireNonNullElse;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.proxy.session.setting.SettingSyntax;
import io.kiloshard.sql.command.ReplicationParser;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The contents of a StartupMessage.
 *
 * @param settings run-time parameters by lower-case name, including those inside {@code options}
 * @param protocolOptions the requested protocol extensions, none of which is supported
 */
record StartupParameters(
    String user,
    String database,
    Map<String, String> settings,
    List<String> protocolOptions,
    boolean isReplication) {
  private static final Pattern OPTION =
      Pattern.compile("\\s*+(?:-c\\s*+|--)([^=\\s]++)=((?:\\\\.|[^\\s\\\\])*+)\\s*+");

  static StartupParameters decode(ByteBuf body) {
    var values = new LinkedHashMap<String, String>();
    for (String name = MessageDecoder.readString(body);
        !name.isEmpty();
        name = MessageDecoder.readString(body)) {
      values.put(name, MessageDecoder.readString(body));
    }
    String user = requireNonNullElse(values.remove("user"), "");
    if (user.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION, "no PostgreSQL user name specified in startup packet");
    }
    String replication = requireNonNullElse(values.remove("replication"), "off");
    boolean isReplication = replication.equals("database");
    if (!isReplication && SettingSyntax.parseBoolean("replication", replication)) {
      throw ReplicationParser.createPhysicalError();
    }
    String database = requireNonNullElse(values.remove("database"), "");
    Map<String, String> settings =
        parseOptions(requireNonNullElse(values.remove("options"), "").stripLeading());
    var protocolOptions = new ArrayList<String>();
    values.forEach(
        (name, value) -> {
          if (name.startsWith("_pq_.")) {
            protocolOptions.add(name);
          } else {
            settings.put(name.toLowerCase(Locale.ROOT), value);
          }
        });
    return new StartupParameters(
        user, database.isEmpty() ? user : database, settings, protocolOptions, isReplication);
  }

  private static Map<String, String> parseOptions(String options) {
    var settings = new LinkedHashMap<String, String>();
    Matcher matcher = OPTION.matcher(options);
    for (int offset = 0; offset < options.length(); offset = matcher.end()) {
      if (!matcher.region(offset, options.length()).lookingAt()) {
        throw new SqlException(
                SqlState.SYNTAX_ERROR, "invalid startup option: " + options.substring(offset))
            .withHint("Use -c name=value.");
      }
      settings.put(
          matcher.group(1).replace('-', '_').toLowerCase(Locale.ROOT),
          matcher.group(2).replaceAll("\\\\(.)", "$1"));
    }
    return settings;
  }
}
