package io.kiloshard.sql.analysis;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.FunctionCall;
import io.kiloshard.sql.syntax.Expression.LiteralKind;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Classifies by name the functions of PostgreSQL and its trusted extensions. {@link RoutineCalls}
 * handles the user's.
 */
public final class Functions {
  /** The transaction-local setting in which an UPDATE passes a row's old keys to RETURNING. */
  public static final String OLD_KEYS_SETTING = "kiloshard.old_keys";

  /**
   * The function of schema kiloshard that tells an upsert's inserted rows from its updated ones.
   */
  public static final String IS_INSERTED_ROW = "is_inserted_row";

  private static final Pattern AGGREGATES =
      Pattern.compile(
          "any_value|avg|bit_(and|or|xor)|bool_(and|or)|corr|count|covar_(pop|samp)|every|max|min"
              + "|regr_\\w+|stddev(_pop|_samp)?|sum|var_(pop|samp)|variance|xmlagg|grouping"
              + "|\\w+_agg(_unique)?(_strict)?|json_(array|object)agg");

  private static final Pattern VOLATILE =
      Pattern.compile(
          "random(_normal)?|gen_random_uuid|uuidv[47]|clock_timestamp|timeofday"
              + "|array_(sample|shuffle)|pg_sleep\\w*"
              + "|uuid_generate_v[14]\\w*|gen_random_bytes|gen_salt|normal_rand|pgp_(pub|sym)_encrypt\\w*");

  private static final Pattern SET_RETURNING =
      Pattern.compile(
          "generate_(series|subscripts)|unnest|regexp_(matches|split_to_table)|string_to_table"
              + "|jsonb?_(array_elements|each)(_text)?|jsonb?_object_keys|jsonb?_\\w+_recordset"
              + "|jsonb_path_query(_tz)?|ts_(debug|parse|token_type)|aclexplode"
              + "|each|skeys|svals|normal_rand|pgp_armor_headers|_pg_expandarray|(pg|txid)_snapshot_xip");

  /**
   * Sequences, advisory locks and the transaction IDs that clients see are those of the home
   * bucket.
   */
  private static final Pattern HOME_WRITERS =
      Pattern.compile(
          "nextval|setval|pg_(try_)?advisory_xact_lock(_shared)?"
              + "|txid_(current(_snapshot)?|status)|pg_(current_(xact_id|snapshot)|xact_status)");

  /** These read object identifiers or server state, which differ between shards. */
  private static final Pattern HOME_READERS =
      Pattern.compile(
          "pg_(?!sleep)\\w+|to_reg\\w+|has_\\w+_privilege|current_setting|format_type|\\w+_description");

  private static final Pattern SHARD_LOCAL =
      Pattern.compile(
          "pg_backend_pid|pg_current_wal_\\w+|pg_(postmaster_start|conf_load)_time|pg_relation_filenode");

  /** Backends are shared between clients, so nothing may outlive a transaction in one. */
  private static final Pattern SESSION_STATE =
      Pattern.compile(
          "set_config|setseed|currval|lastval|pg_notify|pg_listening_channels|pg_(try_)?advisory_(un)?lock\\w*"
              + "|pg_(cancel|terminate)_backend|pg_stat_statements_reset|pg_logical_emit_message|pg_export_snapshot|set_limit|isn_weak");

  /** These reach rows that the planner cannot see, or store data that no move would copy. */
  private static final Pattern HIDDEN_ACCESS =
      Pattern.compile(
          "(query|table|schema|database|cursor)_to_xml\\w*|ts_stat|ts_rewrite|lo_(import|export)"
              + "|lo_(creat|create|from_bytea|get|put|open|unlink)"
              + "|loread|lowrite|crosstab\\d?|connectby|pg_tablespace_size");

  private Functions() {}

  /** Tests for an aggregate call or GROUPING. An aggregate with OVER is a window call instead. */
  public static boolean isAggregate(FunctionCall call) {
    return call.window() == null && (!call.orderBy().isEmpty() || isAggregateName(call.getName()));
  }

  public static boolean isAggregateName(String name) {
    return AGGREGATES.matcher(name).matches();
  }

  /** Tests for a call whose result can differ between two evaluations in one statement. */
  public static boolean isVolatile(Expression expression) {
    return expression instanceof FunctionCall call && isVolatileName(call.getName());
  }

  public static boolean isVolatileName(String name) {
    return VOLATILE.matcher(name).matches() || isHomeWriterName(name);
  }

  /** Tests for a call of a set-returning function. */
  public static boolean returnsSet(Expression expression) {
    return expression instanceof FunctionCall call
        && SET_RETURNING.matcher(call.getName()).matches();
  }

  public static boolean writesHome(FunctionCall call) {
    return isHomeWriterName(call.getName());
  }

  public static boolean isHomeWriterName(String name) {
    return HOME_WRITERS.matcher(name).matches();
  }

  static boolean isShardLocal(FunctionCall call) {
    return SHARD_LOCAL.matcher(call.getName()).matches()
        && !call.names().equals(List.of("kiloshard", "pg_backend_pid"));
  }

  static boolean readsHome(FunctionCall call) {
    return isHomeReaderName(call.getName());
  }

  public static boolean isHomeReaderName(String name) {
    return HOME_READERS.matcher(name).matches();
  }

  /** Tests for a read or a transaction-local write of {@link #OLD_KEYS_SETTING}. */
  static boolean accessesOldKeys(FunctionCall call) {
    List<Expression> arguments = call.arguments();
    return !arguments.isEmpty()
        && isLiteral(arguments.getFirst(), LiteralKind.STRING, OLD_KEYS_SETTING)
        && (call.names().equals(List.of("pg_catalog", "current_setting"))
            || call.names().equals(List.of("pg_catalog", "set_config"))
                && isLiteral(arguments.getLast(), LiteralKind.BOOLEAN, "true"));
  }

  private static boolean isLiteral(Expression expression, LiteralKind kind, String value) {
    return expression instanceof Expression.Literal literal
        && literal.kind() == kind
        && literal.value().equals(value);
  }

  /** Throws 0A000 for a function that a shard must not run for a client. */
  public static void checkAllowed(String name) {
    ServerState.checkFunction(name);
    if (SESSION_STATE.matcher(name).matches()) {
      throw SqlException.unsupported(
          "function " + name + " is not supported here, because it uses connection state",
          "Call set_config, pg_notify and session advisory locks alone in a SELECT, with constants or"
              + " parameters. Use RETURNING instead of currval and lastval.");
    }
    if (HIDDEN_ACCESS.matcher(name).matches()) {
      throw SqlException.unsupported(
          "function " + name + " is not supported, because it would reach only one shard",
          "Run the query directly, and store large objects in bytea columns.");
    }
  }
}
