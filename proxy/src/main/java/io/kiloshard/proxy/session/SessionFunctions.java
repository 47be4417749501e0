package io.kiloshard.proxy.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.id.IdClient;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.command.SessionCall;
import io.kiloshard.sql.rewrite.UntypedKeys;
import io.kiloshard.sql.syntax.Lexer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates a SELECT of ID, setting, notification and advisory lock functions. */
final class SessionFunctions {
  private static final int VOID_TYPE = 2278;

  private final Session session;
  private final List<SessionCall> calls;

  private SessionFunctions(Session session, List<SessionCall> calls) {
    this.session = session;
    this.calls = calls;
  }

  static CompletableFuture<PreparedQuery> planCalls(
      Session session, List<SessionCall> calls, int[] parameterTypes) {
    if (calls.getFirst().kind().usesSlot()) {
      return SlotFunctions.planCall(session, calls.getFirst(), parameterTypes);
    }
    var functions = new SessionFunctions(session, calls);
    List<Description.Field> fields = calls.stream().map(SessionFunctions::describeResult).toList();
    var expressions = new ArrayList<String>();
    for (SessionCall call : calls) {
      for (int index = 0; index < call.arguments().size(); index++) {
        expressions.add(getArgumentTemplate(call, index).formatted(call.arguments().get(index)));
      }
    }
    IdArgument idArgument = IdArgument.findArgument(calls);
    byte[][] constants =
        expressions.isEmpty()
            ? new byte[0][]
            : idArgument == null ? null : idArgument.evaluateLiteral();
    if (constants != null) {
      return completedFuture(
          new LocalQuery(
              new Description(parameterTypes, fields),
              parameters -> functions.evaluateCalls(constants, parameters)));
    }
    if (mayReadChangedSetting(calls)) {
      return ExpressionList.prepare(session, expressions, parameterTypes)
          .thenApply(
              arguments -> {
                int[] types = arguments.getDescription().parameterTypes();
                return new LocalQuery(
                    new Description(types, fields),
                    parameters -> functions.evaluateSeparately(types, parameters));
              });
    }
    return ExpressionList.prepare(session, expressions, parameterTypes)
        .thenApply(
            arguments ->
                new LocalQuery(
                    new Description(arguments.getDescription().parameterTypes(), fields),
                    parameters ->
                        evaluateArguments(arguments, idArgument, parameters)
                            .thenCompose(values -> functions.evaluateCalls(values, parameters))));
  }

  /** Tests whether a call after {@code set_config} has a function or a subquery in an argument. */
  private static boolean mayReadChangedSetting(List<SessionCall> calls) {
    return calls.stream()
        .dropWhile(call -> call.kind() != SessionCall.Kind.SET_CONFIG)
        .skip(1)
        .flatMap(call -> call.arguments().stream())
        .flatMap(argument -> Lexer.tokenize(argument).stream())
        .anyMatch(token -> token.is("("));
  }

  /** Evaluates each call's arguments after the calls before it. */
  private CompletableFuture<Result> evaluateSeparately(int[] types, Parameters parameters) {
    byte[][] row = new byte[calls.size()][];
    return Futures.runSequentially(
            IntStream.range(0, row.length).boxed().toList(),
            index ->
                planCalls(session, List.of(calls.get(index)), types)
                    .thenCompose(
                        query ->
                            query.execute(
                                session,
                                parameters.withResultFormats(parameters.getResultFormat(index))))
                    .thenAccept(result -> row[index] = result.rows().decodeRows().getFirst()[0]))
        .thenApply(_ -> Result.ofRows(RowBatch.encodeRows(List.<byte[][]>of(row))));
  }

  private static CompletableFuture<byte[][]> evaluateArguments(
      ExpressionList arguments, @Nullable IdArgument idArgument, Parameters parameters) {
    byte[][] values =
        idArgument == null
            ? null
            : idArgument.evaluateParameter(arguments.getDescription().parameterTypes(), parameters);
    return values != null
        ? completedFuture(values)
        : arguments.evaluateArguments(parameters.withResultFormats());
  }

  private static String getArgumentTemplate(SessionCall call, int index) {
    return switch (call.kind()) {
      case NEXT_ID -> "kiloshard.get_bucket(%s) AS " + UntypedKeys.ID_BUCKET_ALIAS;
      case NEXT_IDS -> "(%s)::int4";
      case PG_NOTIFY -> "(%s)::text";
      case SET_CONFIG -> index < 2 ? "(%s)::text" : "(%s)::bool";
      case CURRENT_SETTING -> index < 1 ? "(%s)::text" : "(%s)::bool";
      default -> call.arguments().size() == 1 ? "(%s)::int8" : "(%s)::int4";
    };
  }

  private static Description.Field describeResult(SessionCall call) {
    String name = call.columnName();
    return switch (call.kind()) {
      case NEXT_ID, NEXT_IDS -> LocalQuery.createField(name, TypeOids.INT8, Long.BYTES);
      case SET_CONFIG, CURRENT_SETTING, PG_LISTENING_CHANNELS ->
          LocalQuery.createField(name, TypeOids.TEXT, -1);
      case PG_BACKEND_PID -> LocalQuery.createField(name, TypeOids.INT4, Integer.BYTES);
      case PG_NOTIFY, PG_ADVISORY_LOCK, PG_ADVISORY_LOCK_SHARED, PG_ADVISORY_UNLOCK_ALL ->
          LocalQuery.createField(name, VOID_TYPE, Integer.BYTES);
      case PG_TRY_ADVISORY_LOCK,
          PG_TRY_ADVISORY_LOCK_SHARED,
          PG_ADVISORY_UNLOCK,
          PG_ADVISORY_UNLOCK_SHARED ->
          LocalQuery.createField(name, TypeOids.BOOL, 1);
      default -> throw new IllegalStateException(call.kind() + " is a slot function");
    };
  }

  private CompletableFuture<Result> evaluateCalls(byte[][] argumentValues, Parameters parameters) {
    String settingName = calls.getFirst().requiredSetting();
    if (settingName == null) {
      return evaluateRow(argumentValues, parameters);
    }
    var findSetting =
        ShardCall.ofCatalogRead("SELECT FROM pg_catalog.pg_settings WHERE name = $1", settingName);
    return session
        .getGateway()
        .withoutTransaction()
        .executeOnAnyShard(findSetting)
        .thenCompose(
            found ->
                found.rows().rowCount() == 0
                    ? completedFuture(found)
                    : evaluateRow(argumentValues, parameters));
  }

  private CompletableFuture<Result> evaluateRow(byte[][] argumentValues, Parameters parameters) {
    if (calls.getFirst().kind() == SessionCall.Kind.NEXT_IDS) {
      int count =
          argumentValues[0] == null ? 0 : Integer.parseInt(new String(argumentValues[0], UTF_8));
      return session
          .getServices()
          .idClient()
          .fetchIds(count)
          .thenApply(ids -> new IdRows(ids, parameters.getResultFormat(0)).readBatch());
    }
    if (calls.getFirst().kind() == SessionCall.Kind.PG_LISTENING_CHANNELS) {
      return completedFuture(
          Result.ofRows(
              RowBatch.encodeRows(
                  session.getNotifications().listChannels().stream()
                      .map(channel -> new byte[][] {channel.getBytes(UTF_8)})
                      .toList())));
    }
    byte[][] row = new byte[calls.size()][];
    CompletableFuture<Void> evaluated = CompletableFuture.allOf();
    int argumentIndex = 0;
    for (int index = 0; index < row.length; index++) {
      int columnIndex = index;
      SessionCall call = calls.get(index);
      var arguments = new ArrayList<String>();
      while (arguments.size() < call.arguments().size()) {
        byte[] value = argumentValues[argumentIndex++];
        arguments.add(value == null ? null : new String(value, UTF_8));
      }
      // All functions but set_config and pg_notify return NULL for a NULL argument.
      if (call.kind() == SessionCall.Kind.SET_CONFIG
          || call.kind() == SessionCall.Kind.PG_NOTIFY
          || !arguments.contains(null)) {
        evaluated =
            evaluated
                .thenCompose(_ -> evaluateCall(call.kind(), arguments))
                .thenAccept(
                    value -> {
                      // A repetition would count a lock twice, or read a changed setting.
                      session.getGateway().recordIrreversibleEffect();
                      row[columnIndex] =
                          encodeValue(value, parameters.getResultFormat(columnIndex));
                    });
      }
    }
    return evaluated.thenApply(_ -> Result.ofRows(RowBatch.encodeRows(List.<byte[][]>of(row))));
  }

  private CompletableFuture<?> evaluateCall(SessionCall.Kind kind, List<String> arguments) {
    AdvisoryLocks locks = session.getAdvisoryLocks();
    IdClient idClient = session.getServices().idClient();
    var exclusiveKey = new AdvisoryLocks.LockKey(arguments, false);
    var sharedKey = new AdvisoryLocks.LockKey(arguments, true);
    return switch (kind) {
      case NEXT_ID ->
          arguments.isEmpty()
              ? idClient.fetchIds(1).thenApply(ids -> ids[0])
              : idClient.fetchRowId(Integer.parseInt(arguments.getFirst()));
      case NEXT_IDS, PG_LISTENING_CHANNELS ->
          throw new IllegalStateException(kind + " returns a set");
      case PG_NOTIFY -> {
        session
            .getNotifications()
            .addNotification(
                Objects.requireNonNullElse(arguments.get(0), ""),
                Objects.requireNonNullElse(arguments.get(1), ""));
        yield completedFuture("");
      }
      case SET_CONFIG ->
          setConfig(arguments.get(0), arguments.get(1), "t".equals(arguments.get(2)));
      case CURRENT_SETTING ->
          readSetting(arguments.getFirst(), arguments.size() == 2 && arguments.get(1).equals("t"));
      case PG_BACKEND_PID -> completedFuture(session.getClient().getProcessId());
      case PG_ADVISORY_LOCK -> locks.acquireLock(exclusiveKey, true, session).thenApply(_ -> "");
      case PG_ADVISORY_LOCK_SHARED ->
          locks.acquireLock(sharedKey, true, session).thenApply(_ -> "");
      case PG_TRY_ADVISORY_LOCK -> locks.acquireLock(exclusiveKey, false, session);
      case PG_TRY_ADVISORY_LOCK_SHARED -> locks.acquireLock(sharedKey, false, session);
      case PG_ADVISORY_UNLOCK -> locks.releaseLock(exclusiveKey);
      case PG_ADVISORY_UNLOCK_SHARED -> locks.releaseLock(sharedKey);
      case PG_ADVISORY_UNLOCK_ALL -> locks.releaseAll().thenApply(_ -> "");
      default -> throw new IllegalStateException(kind + " is a slot function");
    };
  }

  private CompletableFuture<String> setConfig(
      @Nullable String name, @Nullable String value, boolean isLocal) {
    if (name == null) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
    }
    return SettingCommands.setValue(session, name.toLowerCase(Locale.ROOT), value, isLocal)
        .thenCompose(_ -> readSetting(name, true));
  }

  private CompletableFuture<String> readSetting(String name, boolean allowsMissing) {
    return session
        .runStatement(() -> SettingCommands.readValue(session, name.toLowerCase(Locale.ROOT)))
        .exceptionallyCompose(
            failure ->
                allowsMissing && SqlException.from(failure).hasSqlState(SqlState.UNDEFINED_OBJECT)
                    ? completedFuture(null)
                    : failedFuture(failure));
  }

  private static byte @Nullable [] encodeValue(@Nullable Object value, short format) {
    boolean isBinary = format == Parameters.BINARY_FORMAT;
    return switch (value) {
      case null -> null;
      case Boolean flag when isBinary -> new byte[] {(byte) (flag ? 1 : 0)};
      case Boolean flag -> new byte[] {(byte) (flag ? 't' : 'f')};
      case Integer number when isBinary ->
          ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
      case Long number when isBinary -> ByteBuffer.allocate(Long.BYTES).putLong(number).array();
      default -> value.toString().getBytes(UTF_8);
    };
  }
}
