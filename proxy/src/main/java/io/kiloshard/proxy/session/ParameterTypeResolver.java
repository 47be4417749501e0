package io.kiloshard.proxy.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.proxy.engine.UserTypeNames;
import io.kiloshard.proxy.engine.copy.CopyEngine;
import io.kiloshard.sql.rewrite.LiteralTemplate;
import io.kiloshard.sql.rewrite.ParameterCasts;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Makes the plans of one prepared statement read its parameters as the types that the client uses.
 */
final class ParameterTypeResolver {
  /**
   * Indeterminate or inconsistent type, type mismatch, undefined or ambiguous function, and a field
   * of a type that has none.
   */
  private static final Set<String> TYPE_RESOLUTION_ERRORS =
      Set.of("42P18", "42P08", "42804", "42883", "42725", "42809");

  /** The result of {@code format_type} for an OID that no type has. */
  private static final String DROPPED_TYPE_NAME = "???";

  private final StatementText text;
  private final int[] declaredTypes;

  /** The types for which the client encodes its values. A later plan can have other ones. */
  private int[] clientTypes = {};

  /** Whether {@link #clientTypes} can have been outdated already at the Parse. */
  private boolean hasOutdatedClientTypes;

  /** The user-defined {@link #clientTypes} that only a cast gives the plan, by parameter index. */
  private Map<Integer, String> clientTypeNames = Map.of();

  /** Whether the client has received the inferred parameter types, or encoded a value for one. */
  private boolean hasExposedParameterTypes;

  /** The declared types that shards do not infer, by parameter index. */
  private Map<Integer, String> castTypeNames = Map.of();

  /** The user-defined types of the parameters that the text does not use, by parameter index. */
  private SortedMap<Integer, String> unusedTypeNames = Collections.emptySortedMap();

  ParameterTypeResolver(StatementText text, int[] declaredTypes) {
    this.text = text;
    this.declaredTypes = declaredTypes;
  }

  int[] getDeclaredTypes() {
    return declaredTypes;
  }

  int[] getClientTypes() {
    return clientTypes;
  }

  /** Returns a copy of {@code types} in which the unused user-defined ones are text. */
  int[] replaceUnusedTypes(int[] types) {
    int[] shardTypes = types.clone();
    unusedTypeNames.keySet().forEach(index -> shardTypes[index] = TypeOids.TEXT);
    return shardTypes;
  }

  boolean declaresOids() {
    return Arrays.stream(declaredTypes).anyMatch(TypeOids::isUserDefined);
  }

  boolean hasUserDefinedClientType() {
    return Arrays.stream(clientTypes).anyMatch(TypeOids::isUserDefined);
  }

  boolean hasInferredType() {
    return !text.runsInProxy() && IntStream.range(0, clientTypes.length).anyMatch(this::isInferred);
  }

  boolean haveSameInferredTypes(int[] plannedTypes, int[] otherTypes) {
    return IntStream.range(0, plannedTypes.length)
        .allMatch(index -> !isInferred(index) || plannedTypes[index] == otherTypes[index]);
  }

  private boolean isInferred(int parameterIndex) {
    return parameterIndex >= declaredTypes.length
        || declaredTypes[parameterIndex] == TypeOids.UNSPECIFIED;
  }

  /** Must be called when the client receives the types. */
  void recordExposure() {
    hasExposedParameterTypes = true;
  }

  /** A binary value of an inferred type shows that the client relies on that type. */
  void recordFormats(Parameters parameters) {
    for (int index = 0; index < parameters.values().length; index++) {
      hasExposedParameterTypes |=
          isInferred(index) && parameters.getFormat(index) == Parameters.BINARY_FORMAT;
    }
  }

  /** Adopts {@code inferredTypes}, unless the client already encodes for the earlier ones. */
  void updateClientTypes(int[] inferredTypes) {
    if (!hasExposedParameterTypes) {
      clientTypes = inferredTypes.clone();
      for (int index = 0; index < Math.min(declaredTypes.length, clientTypes.length); index++) {
        if (TypeOids.isUserDefined(declaredTypes[index])) {
          clientTypes[index] = declaredTypes[index];
        }
      }
      return;
    }
    for (int index = 0; index < inferredTypes.length; index++) {
      if (isInferred(index) && clientTypes[index] != inferredTypes[index]) {
        if (!TypeChanges.keepsTextValue(clientTypes[index], inferredTypes[index])) {
          throw createChangedParameterError(index);
        }
        hasOutdatedClientTypes = true;
      }
    }
  }

  /** Makes the next plan omit the casts of {@link #restoreClientTypes}. */
  void clearClientCasts() {
    clientTypeNames = Map.of();
  }

  /** Tests whether a plan with {@code plannedTypes} would read a value as another type. */
  boolean hasRetypedValue(int[] plannedTypes, Parameters parameters) {
    return !Arrays.equals(clientTypes, plannedTypes)
        && listRetypedIndexes(plannedTypes, parameters).length > 0;
  }

  /** Text for an outdated type is read as the type that PostgreSQL would have inferred. */
  private boolean hasFinalUserType(int index) {
    return TypeOids.isUserDefined(clientTypes[index])
        && !(hasOutdatedClientTypes && isInferred(index));
  }

  private int[] listRetypedIndexes(int[] plannedTypes, Parameters parameters) {
    return IntStream.range(0, parameters.values().length)
        .filter(
            index ->
                parameters.values()[index] != null
                    && (parameters.getFormat(index) == Parameters.BINARY_FORMAT
                        || hasFinalUserType(index))
                    && !TypeChanges.keepsBinaryFormat(clientTypes[index], plannedTypes[index]))
        .toArray();
  }

  /**
   * Returns a plan from {@code planner} that reads each value as the client's type. A shard infers
   * a user-defined type anew for each plan, unless the parameter has a cast.
   */
  CompletableFuture<PreparedQuery> restoreClientTypes(
      Session session,
      int[] plannedTypes,
      Parameters parameters,
      Function<int[], CompletableFuture<PreparedQuery>> planner) {
    int[] indexes = listRetypedIndexes(plannedTypes, parameters);
    int[] types = plannedTypes.clone();
    int[] restoredTypes = new int[types.length];
    for (int index : indexes) {
      if (hasOutdatedClientTypes
          && isInferred(index)
          && !TypeChanges.keepsBinaryValue(clientTypes[index], types[index])) {
        throw createChangedParameterError(index);
      }
      types[index] = clientTypes[index];
      restoredTypes[index] = clientTypes[index];
    }
    checkOids(session);
    return UserTypeNames.queryNames(session, restoredTypes)
        .thenCompose(
            names -> {
              if (names.containsValue(DROPPED_TYPE_NAME)) {
                throw createChangedParameterError(indexes[0]);
              }
              var typeNames = new HashMap<>(clientTypeNames);
              typeNames.putAll(names);
              clientTypeNames = typeNames;
              return planner.apply(types);
            })
        .handle(
            (query, failure) -> {
              if (failure != null) {
                SqlException error = SqlException.from(failure);
                throw TYPE_RESOLUTION_ERRORS.contains(error.getSqlState())
                    ? createChangedParameterError(indexes[0])
                    : error;
              }
              int[] remaining =
                  listRetypedIndexes(query.getDescription().parameterTypes(), parameters);
              if (remaining.length > 0) {
                throw createChangedParameterError(remaining[0]);
              }
              return query;
            });
  }

  /** Closes the connection if the client's types have OIDs of a shard that has left the cluster. */
  void checkOids(Session session) {
    if (hasUserDefinedClientType()) {
      session.getKnownOids().checkDescriptions();
    }
  }

  /** Returns {@code sql} with the casts that give its parameters their user-defined types. */
  String addCasts(String sql) {
    var typeNames = new HashMap<>(castTypeNames);
    typeNames.putAll(clientTypeNames);
    return ParameterCasts.addCasts(sql, typeNames);
  }

  /** Plans {@code sql} with the casts and type names that the first plan has chosen. */
  CompletableFuture<PreparedQuery> planQuery(Session session, String sql, int[] parameterTypes) {
    String castSql = addCasts(sql);
    QueryEngine engine = session.getServices().queryEngine();
    return UnusedParameterQuery.planQuery(
        session,
        unusedTypeNames,
        parameterTypes,
        types ->
            text.isCopy()
                ? CopyEngine.prepareCopy(engine, session, castSql)
                : engine.prepare(session, castSql, types));
  }

  /** Only the first plan resolves the declared OIDs, which change when the home bucket moves. */
  CompletableFuture<PreparedQuery> planFirstQuery(Session session, String sql) {
    LiteralTemplate template = text.template();
    if (template != null && declaredTypes.length == 0 && sql.equals(text.sql())) {
      return TemplateQueries.planTemplate(
          session, template, () -> planQuery(session, sql, declaredTypes));
    }
    if (!declaresOids()) {
      return planQuery(session, sql, declaredTypes);
    }
    return UnusedParameterQuery.queryTypeNames(session, text.sql(), declaredTypes)
        .thenAccept(names -> unusedTypeNames = names)
        // A shard may be unable to infer a type, as in "$1 IS NULL".
        .thenCompose(
            _ ->
                castDeclaredTypes(
                    session, index -> ParameterCasts.lacksTypeContext(text.sql(), index + 1)))
        .thenCompose(_ -> planOrCastDeclaredTypes(session, sql))
        .thenCompose(query -> restoreDeclaredTypes(session, sql, query));
  }

  /**
   * Plans again with casts if a shard inferred a built-in type where a user-defined one was
   * declared.
   */
  private CompletableFuture<PreparedQuery> restoreDeclaredTypes(
      Session session, String sql, PreparedQuery query) {
    int[] inferredTypes = query.getDescription().parameterTypes();
    return castDeclaredTypes(session, index -> !TypeOids.isUserDefined(inferredTypes[index]))
        .thenCompose(
            hasNewCasts ->
                hasNewCasts ? planQuery(session, sql, declaredTypes) : completedFuture(query));
  }

  /**
   * A cast fails once its type has another name or has left the search path, so a parameter gets
   * one only if the statement is invalid without it.
   */
  private CompletableFuture<PreparedQuery> planOrCastDeclaredTypes(Session session, String sql) {
    // A transaction that has written describes its statements itself.
    return (session.getGateway().hasWritten()
            ? session.getGateway().runInSavepoint(() -> planQuery(session, sql, declaredTypes))
            : planQuery(session, sql, declaredTypes))
        .exceptionallyCompose(
            failure ->
                !TYPE_RESOLUTION_ERRORS.contains(SqlException.from(failure).getSqlState())
                    ? CompletableFuture.failedFuture(failure)
                    : castDeclaredTypes(session, _ -> true)
                        .thenCompose(_ -> planQuery(session, sql, declaredTypes))
                        .exceptionallyCompose(_ -> CompletableFuture.failedFuture(failure)));
  }

  /**
   * Adds casts for the parameters of user-defined types that {@code filter} accepts, and tells
   * whether there were any.
   */
  private CompletableFuture<Boolean> castDeclaredTypes(Session session, IntPredicate filter) {
    int[] indexes =
        IntStream.range(0, declaredTypes.length)
            .filter(index -> TypeOids.isUserDefined(declaredTypes[index]))
            .filter(filter)
            .toArray();
    if (indexes.length == 0) {
      return completedFuture(false);
    }
    return UserTypeNames.queryAllNames(session, declaredTypes)
        .thenApply(
            names -> {
              var typeNames = new HashMap<>(castTypeNames);
              Arrays.stream(indexes).forEach(index -> typeNames.put(index, names.get(index)));
              castTypeNames = typeNames;
              return true;
            });
  }

  private static SqlException createChangedParameterError(int index) {
    return TypeChanges.createCachedPlanError()
        .withField('D', "A schema change has altered the type of parameter $" + (index + 1) + '.')
        .withHint("Prepare the statement again.");
  }
}
