package io.kiloshard.proxy.session;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.pgwire.value.DataRows;
import io.kiloshard.proxy.ddl.CatalogReloader;
import io.kiloshard.proxy.engine.Operator;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.proxy.engine.UserTypeNames;
import io.kiloshard.proxy.engine.copy.CopyEngine;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.RoutedStatement;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.session.CatalogConfirmations.Confirmation;
import io.kiloshard.proxy.session.KnownOids.DefinitionUse;
import io.kiloshard.proxy.session.setting.SettingValues;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.command.Command;
import io.kiloshard.sql.copy.CopyOptions;
import io.kiloshard.sql.copy.CopyParser;
import io.kiloshard.sql.copy.CopyStatement;
import io.kiloshard.sql.rewrite.ParameterCasts;
import io.kiloshard.sql.syntax.Parser;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client's prepared statement. It is planned again when the schema or search path changes. */
public final class ClientStatement {
  /**
   * Indeterminate or inconsistent type, type mismatch, undefined or ambiguous function, and a field
   * of a type that has none.
   */
  private static final Set<String> TYPE_RESOLUTION_ERRORS =
      Set.of("42P18", "42P08", "42804", "42883", "42725", "42809");

  /** The result of {@code format_type} for an OID that no type has. */
  private static final String DROPPED_TYPE_NAME = "???";

  private static final List<String> TIME_SETTINGS = List.of("datestyle", "timezone");

  private final StatementText text;
  private final int[] declaredTypes;
  private @Nullable PreparedQuery plan;
  private @Nullable List<String> parameterTypeNames;
  private @Nullable Catalog plannedCatalog;
  private List<String> plannedSearchPath = List.of();
  private boolean looksUpOids;
  private boolean hasUserDefinedType;

  /** Null until a move of bucket 0 makes it relevant. */
  private @Nullable DefinitionUse definitionUse;

  /** The description that the client relies on, or null while a new plan may still change it. */
  private @Nullable Description fixedDescription;

  /** Tells whether the inferred parameter types are current. Null after the first execution. */
  private @Nullable Confirmation confirmation;

  /** The catalog and the search path under which the parameter types were inferred. */
  private @Nullable Catalog parsedCatalog;

  private String parsedSearchPath = "";

  /** The settings under which the literals must be read. Null once they depend on none. */
  private @Nullable SettingValues literalSettings;

  /** The text with the literals' values under those settings, after one of them has changed. */
  private StatementText convertedText;

  private StatementText plannedText;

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

  ClientStatement(StatementText text, int[] declaredTypes) {
    this.text = text;
    convertedText = text;
    plannedText = text;
    this.declaredTypes = declaredTypes;
  }

  public StatementText getText() {
    return text;
  }

  /** Returns the description, with which every later plan must then agree. */
  public Description pinDescription() {
    // FETCH and EXECUTE return whatever their name refers to at the time.
    if (fixedDescription == null || isLateBound()) {
      fixedDescription = requireNonNull(plan).getDescription();
    }
    return fixedDescription;
  }

  public int[] getParameterTypes() {
    return clientTypes;
  }

  private int[] getPlannedTypes() {
    return requireNonNull(plan).getDescription().parameterTypes();
  }

  /** Must be called when the client asks for the statement's description. */
  public void recordDescribe(Session session) {
    hasExposedParameterTypes = true;
    if (text.isQuery() && !text.mayLookUpTypes()) {
      session.getConfirmations().setDescribedStatement(this);
    }
  }

  /** Must be called when the current plan has been executed. */
  void recordExecution(Session session) {
    confirmation = null;
    // Drivers look up the types of a description before they encode values for it.
    if (!text.runsInProxy() && !text.mayLookUpTypes()) {
      session.getConfirmations().confirmCatalog(session, text, requireNonNull(plannedCatalog));
    }
  }

  /** Tests whether {@code completed} would confirm types that an uncommitted change can alter. */
  boolean needsShardCheck(Confirmation completed, StatementText executed, Catalog catalog) {
    return confirmation != null
        && confirmation.isSameAs(completed)
        && hasInferredType()
        && !TypeChanges.namesSameRelations(executed.sql(), text.sql(), catalog);
  }

  void postponeConfirmation(Session session) {
    confirmation = session.getConfirmations().requestConfirmation(true);
  }

  /** Makes the inferred types final if a shard infers them without a lock wait. Never fails. */
  @SuppressWarnings("ReferenceEquality")
  CompletableFuture<?> checkTypesOnShard(Session session) {
    PreparedQuery checkedPlan = plan;
    ShardGateway background =
        session.getGateway().createBackgroundGateway().withSettings(Map.of("lock_timeout", "1"));
    return Futures.callSafely(() -> describeOnShard(session, background))
        .handle(
            (description, failure) -> {
              if (plan != checkedPlan || confirmation == null) {
                return false;
              }
              if (failure == null
                  ? hasSameInferredTypes(description)
                  : isStatementError(SqlException.from(failure))) {
                confirmation = null;
              } else if (failure == null) {
                confirmation = session.getConfirmations().createUnreachableConfirmation();
              }
              return true;
            });
  }

  private boolean hasSameInferredTypes(Description description) {
    int[] types = getPlannedTypes();
    return IntStream.range(0, types.length)
        .allMatch(
            index -> !isInferred(index) || types[index] == description.parameterTypes()[index]);
  }

  /** Tests for an error that a repetition of the description would get again. */
  private static boolean isStatementError(SqlException error) {
    return !(error instanceof StaleCatalogException)
        && Stream.of("0A", "22", "3F", "42").anyMatch(error.getSqlState()::startsWith);
  }

  private CompletableFuture<Description> describeOnShard(Session session, ShardGateway gateway) {
    int[] types = declaredTypes.clone();
    unusedTypeNames.keySet().forEach(index -> types[index] = TypeOids.TEXT);
    return gateway.describeStatement(
        ShardStatement.of(ShardStatement.Access.READ, formatSql(session), types));
  }

  /**
   * Makes the inferred types final, by waiting for the locks of the statement's tables and asking a
   * shard whether the catalog is current. No client repeats a PREPARE command after a type has
   * changed.
   */
  CompletableFuture<ClientStatement> confirmParameterTypes(Session session) {
    if (!hasInferredType()) {
      return completedFuture(this);
    }
    return session
        .runStatement(
            () ->
                (isPlanCurrent(session) ? completedFuture(plan) : refreshPlan(session))
                    .thenCompose(_ -> describeOnShard(session, session.getGateway()))
                    .thenCompose(description -> checkCatalogCurrent(session, description)))
        .thenApply(
            _ -> {
              confirmation = null;
              return this;
            });
  }

  /** Other types in {@code description} come from a change that not every shard has committed. */
  private CompletableFuture<?> checkCatalogCurrent(Session session, Description description) {
    ShardGateway gateway = session.getDetachedGateway();
    ShardCall call = ShardCall.ofCatalogRead("SELECT");
    return hasSameInferredTypes(description)
        ? gateway.executeOnAnyShard(call)
        : gateway.executeOnShards(gateway.getCatalog().shardIds(), call);
  }

  /** Must be called for each Bind. */
  void recordBind() {
    if (confirmation != null) {
      confirmation = confirmation.suspendForBind(hasInferredType());
    }
  }

  private boolean hasInferredType() {
    return !text.runsInProxy() && IntStream.range(0, clientTypes.length).anyMatch(this::isInferred);
  }

  private boolean isInferred(int parameterIndex) {
    return parameterIndex >= declaredTypes.length
        || declaredTypes[parameterIndex] == TypeOids.UNSPECIFIED;
  }

  /** Tests whether the plan can have been outdated already when the statement was parsed. */
  @SuppressWarnings("ReferenceEquality") // A plan is valid for one instance of the catalog.
  private boolean mayHaveParsedStaleCatalog(Session session) {
    Catalog catalog = session.getGateway().getPlanningCatalog();
    if (confirmation == null || parsedCatalog == catalog) {
      return false;
    }
    Catalog executedCatalog = confirmation.findExecutedCatalog();
    // Under another search path, new types need not be the result of a schema change.
    return executedCatalog == null && parsedSearchPath.equals(getSearchPathSetting(session))
        || TypeChanges.mayAffectStatement(
            text.sql(),
            requireNonNull(parsedCatalog),
            requireNonNullElse(executedCatalog, catalog));
  }

  private static String getSearchPathSetting(Session session) {
    return session.getSettingValues().getValue("search_path");
  }

  public boolean returnsRows() {
    return requireNonNull(plan).getDescription().fields() != null;
  }

  Analysis analyzeText(Session session) {
    return Analysis.analyzeStatement(
        text.sql(),
        Parser.parseStatement(text.sql()),
        session.getGateway().getCatalog(),
        session.getSearchPath());
  }

  /** Returns the SQL name of each parameter's type. */
  CompletableFuture<List<String>> loadParameterTypeNames(Session session) {
    hasExposedParameterTypes = true;
    if (parameterTypeNames != null) {
      return completedFuture(parameterTypeNames);
    }
    checkParameterOids(session);
    return UserTypeNames.queryAllNames(session, getParameterTypes())
        .thenApply(
            names -> {
              parameterTypeNames = names;
              return names;
            });
  }

  void checkParameters(Parameters parameters) {
    Description description = requireNonNull(plan).getDescription();
    int valueCount = parameters.values().length;
    int formatCount = parameters.resultFormats().length;
    List<Description.Field> fields = description.fields();
    if (valueCount != description.parameterTypes().length) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message supplies %d parameters, but prepared statement requires %d"
              .formatted(valueCount, description.parameterTypes().length));
    }
    if (formatCount > 1 && fields != null) {
      if (formatCount != fields.size()) {
        throw new SqlException(
            SqlState.PROTOCOL_VIOLATION,
            "bind message has %d result formats but query has %d columns"
                .formatted(formatCount, fields.size()));
      }
      pinDescription();
    }
  }

  /** Closes the connection if it knows the OIDs of a shard that has left the cluster. */
  private void recordOids(Session session) {
    if (looksUpOids) {
      session.getKnownOids().recordLookup();
    }
    if (hasUserDefinedType) {
      session.getKnownOids().recordDescription();
    }
  }

  private void checkParameterOids(Session session) {
    if (hasUserDefinedType
        && Arrays.stream(getParameterTypes()).anyMatch(TypeOids::isUserDefined)) {
      session.getKnownOids().checkDescriptions();
    }
  }

  CompletableFuture<Result> execute(Session session, Parameters parameters) {
    if (text.isDdl() && session.getTransaction().isReadOnly() && !text.isLock()) {
      throw new SqlException(
          SqlState.READ_ONLY_TRANSACTION,
          "cannot execute a schema statement in a read-only transaction");
    }
    return text.isDdl()
        ? session.getPortals().prepareForDdl().thenCompose(_ -> runPlan(session, parameters))
        : runPlan(session, parameters);
  }

  private CompletableFuture<Result> runPlan(Session session, Parameters parameters) {
    for (int index = 0; confirmation != null && index < parameters.values().length; index++) {
      hasExposedParameterTypes |=
          isInferred(index) && parameters.getFormat(index) == Parameters.BINARY_FORMAT;
    }
    return session
        .runStatement(
            () ->
                text.isCopy()
                    ? checkDescribedColumns(session)
                        .thenCompose(_ -> runAttempt(session, parameters))
                    : runAttempt(session, parameters))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                recordExecution(session);
              } else {
                session.getConfirmations().recordFailure();
              }
            });
  }

  private CompletableFuture<Result> runAttempt(Session session, Parameters parameters) {
    return plan != null && isPlanCurrent(session) && !hasRetypedBinaryValue(parameters)
        ? executePlan(plan, session, parameters)
        : (isPlanCurrent(session) ? completedFuture(plan) : refreshPlan(session))
            .thenCompose(_ -> restoreClientTypes(session, parameters))
            .thenCompose(newPlan -> executePlan(newPlan, session, parameters));
  }

  private boolean hasRetypedBinaryValue(Parameters parameters) {
    return !Arrays.equals(clientTypes, getPlannedTypes())
        && listRetypedBinaryIndexes(parameters).length > 0;
  }

  /** Lists the binary values that the plan would decode as another type than the client's. */
  private int[] listRetypedBinaryIndexes(Parameters parameters) {
    int[] plannedTypes = getPlannedTypes();
    return IntStream.range(0, parameters.values().length)
        .filter(
            index ->
                parameters.values()[index] != null
                    && parameters.getFormat(index) == Parameters.BINARY_FORMAT
                    && !TypeChanges.keepsBinaryFormat(clientTypes[index], plannedTypes[index]))
        .toArray();
  }

  /**
   * Returns a plan that decodes each binary value as the client's type. A shard infers a
   * user-defined type anew for each plan, unless the parameter has a cast.
   */
  private CompletableFuture<PreparedQuery> restoreClientTypes(
      Session session, Parameters parameters) {
    int[] indexes = listRetypedBinaryIndexes(parameters);
    if (indexes.length == 0) {
      return completedFuture(requireNonNull(plan));
    }
    int[] types = getPlannedTypes().clone();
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
    checkParameterOids(session);
    Catalog catalog = requireNonNull(plannedCatalog);
    return UserTypeNames.queryNames(session, restoredTypes)
        .thenCompose(
            names -> {
              if (names.containsValue(DROPPED_TYPE_NAME)) {
                throw createChangedParameterError(indexes[0]);
              }
              var typeNames = new HashMap<>(clientTypeNames);
              typeNames.putAll(names);
              clientTypeNames = typeNames;
              return createPlan(session, types);
            })
        .handle(
            (newPlan, failure) -> {
              if (failure != null) {
                SqlException error = SqlException.from(failure);
                throw TYPE_RESOLUTION_ERRORS.contains(error.getSqlState())
                    ? createChangedParameterError(indexes[0])
                    : error;
              }
              checkResultType(newPlan.getDescription());
              installPlan(session, catalog, newPlan);
              if (hasRetypedBinaryValue(parameters)) {
                throw createChangedParameterError(listRetypedBinaryIndexes(parameters)[0]);
              }
              return newPlan;
            });
  }

  /**
   * Drivers encode the rows of a binary COPY for the description of a query that they do not run.
   * Fails if that description may have been outdated, and has other columns now.
   */
  private CompletableFuture<?> checkDescribedColumns(Session session) {
    ClientStatement described = session.getConfirmations().getDescribedStatement();
    if (described == null
        || !described.mayHaveParsedStaleCatalog(session)
        || !isBinaryCopyIntoTableOf(described.text)) {
      return CompletableFuture.allOf();
    }
    var current = new ClientStatement(described.text, described.declaredTypes);
    return Futures.callSafely(() -> current.refreshPlan(session))
        .thenAccept(
            newPlan -> {
              if (!haveSameBinaryRows(described.pinDescription(), newPlan.getDescription())) {
                throw createCachedPlanError();
              }
            })
        .handle(
            (_, failure) -> {
              SqlException error = failure == null ? null : SqlException.from(failure);
              // The query can name a table that has been dropped.
              if (error == null || error.getSqlState().startsWith("42")) {
                return true;
              }
              if (!(error instanceof StaleCatalogException)) {
                session.getConfirmations().setDescribedStatement(null);
              }
              throw error;
            });
  }

  private boolean isBinaryCopyIntoTableOf(StatementText query) {
    CopyStatement copy = CopyParser.parseCopy(text.sql());
    return copy.isInput()
        && copy.options().format() == CopyOptions.Format.BINARY
        && SqlText.containsName(query.sql().toLowerCase(Locale.ROOT), copy.tableName().getLast());
  }

  private static boolean haveSameBinaryRows(Description before, Description after) {
    List<ColumnType> oldColumns = listColumnTypes(before);
    List<ColumnType> newColumns = listColumnTypes(after);
    return oldColumns.size() == newColumns.size()
        && IntStream.range(0, oldColumns.size())
            .allMatch(
                index ->
                    oldColumns.get(index).name().equals(newColumns.get(index).name())
                        && TypeChanges.keepsBinaryFormat(
                            oldColumns.get(index).typeOid(), newColumns.get(index).typeOid()));
  }

  /** See {@link Operator#routeStatement}. */
  CompletableFuture<Optional<RoutedStatement>> routeStatement(
      Session session, Parameters parameters) {
    return plan != null
            && isPlanCurrent(session)
            && !looksUpOids
            && !hasRetypedBinaryValue(parameters)
            && session.getKnownOids().isUnaffected()
        ? plan.routeStatement(session, parameters)
        : Operator.NOT_ROUTED;
  }

  /** As in PostgreSQL, a query fixes its transaction's snapshot even if it reads no table. */
  private CompletableFuture<Result> executePlan(
      PreparedQuery current, Session session, Parameters parameters) {
    recordOids(session);
    KnownOids knownOids = session.getKnownOids();
    Supplier<DefinitionUse> use = () -> classifyDefinitionUse(session);
    knownOids.checkDefinitionUse(use);
    session.getGateway().setDefinitionReadTest(() -> use.get() == DefinitionUse.EXCLUSIVE);
    CompletableFuture<Result> result = current.execute(session, parameters);
    if (looksUpOids) {
      // The execution can follow a redirect to another home shard.
      result =
          result.thenCompose(
              rows ->
                  Results.cleanUpOnFailure(
                      completedFuture(use)
                          .thenAccept(knownOids::checkDefinitionUse)
                          .thenApply(_ -> rows),
                      () -> Results.closeAll(List.of(rows))));
    }
    return session.getGateway().hasSingleSnapshot()
            && session.isInTransactionBlock()
            && text.command() == null
            && !text.isDdl()
        ? result.thenCompose(rows -> session.getGateway().takeSnapshot().thenApply(_ -> rows))
        : result;
  }

  private DefinitionUse classifyDefinitionUse(Session session) {
    if (definitionUse == null) {
      definitionUse =
          text.isQuery()
              ? KnownOids.classifyQuery(
                  analyzeText(session),
                  text.mayLookUpTypes()
                      && KnownOids.returnsOids(requireNonNull(plan).getDescription()))
              : DefinitionUse.NONE;
    }
    return definitionUse;
  }

  /** Rejects rows that do not match the description, as after DDL that bypassed the proxies. */
  void checkRows(Result result) {
    List<Description.Field> fields = requireNonNull(plan).getDescription().fields();
    RowBatch rows = result.rows();
    if (fields != null
        && rows.rowCount() > 0
        && DataRows.getShort(rows.data(), rows.offset() + DataRows.HEADER_BYTES - Short.BYTES)
            != fields.size()) {
      // A write may already have committed.
      String sqlState =
          result.commandTag().startsWith("SELECT")
              ? SqlState.FEATURE_NOT_SUPPORTED
              : SqlState.OUTCOME_UNKNOWN;
      throw CatalogReloader.createChangedColumnsError(sqlState);
    }
  }

  CompletableFuture<PreparedQuery> refreshPlan(Session session) {
    Catalog catalog = session.getGateway().getPlanningCatalog();
    // As in PostgreSQL, the parameters keep the types that were current at Parse.
    boolean infersTypes = plan == null || mayHaveParsedStaleCatalog(session);
    int[] parameterTypes = infersTypes ? declaredTypes : getPlannedTypes();
    clientTypeNames = Map.of();
    checkParameterOids(session);
    // Planning resolves the declared OIDs, and would report an outdated one as an unknown type.
    if (declaresOids()) {
      session.getKnownOids().recordLookup();
    }
    return createPlan(session, parameterTypes)
        .thenApply(
            newPlan -> {
              Description description = newPlan.getDescription();
              checkResultType(description);
              if (infersTypes) {
                updateClientTypes(description.parameterTypes());
                confirmation = session.getConfirmations().requestConfirmation(hasInferredType());
                parsedCatalog = catalog;
                parsedSearchPath = getSearchPathSetting(session);
              }
              installPlan(session, catalog, newPlan);
              return newPlan;
            });
  }

  private boolean declaresOids() {
    return Arrays.stream(declaredTypes).anyMatch(TypeOids::isUserDefined);
  }

  private void installPlan(Session session, Catalog catalog, PreparedQuery newPlan) {
    Description description = newPlan.getDescription();
    looksUpOids = declaresOids() || text.mayLookUpTypes() || KnownOids.returnsOids(description);
    hasUserDefinedType =
        description.hasUserDefinedType()
            || Arrays.stream(clientTypes).anyMatch(TypeOids::isUserDefined);
    recordOids(session);
    plan = newPlan;
    plannedText = convertedText;
    definitionUse = null;
    plannedCatalog = catalog;
    plannedSearchPath = session.getSearchPath();
  }

  // Catalogs that two transactions staged may be equal although their schemas differ.
  @SuppressWarnings("ReferenceEquality")
  private boolean isPlanCurrent(Session session) {
    return plannedCatalog == session.getGateway().getPlanningCatalog()
        && (text.runsInProxy() || session.isSearchPathResolved())
        && plannedSearchPath.equals(session.getSearchPath())
        && !text.mayReadProxySetting()
        && plannedText == convertedText
        && !haveTimeSettingsChanged(session)
        && !isLateBound();
  }

  private boolean isLateBound() {
    return text.command() instanceof Command.Fetch || text.command() instanceof Command.Execute;
  }

  private CompletableFuture<PreparedQuery> createPlan(Session session, int[] parameterTypes) {
    if (text.command() != null) {
      return CommandPlanner.planCommand(session, text.command(), parameterTypes);
    }
    if (!text.sessionCalls().isEmpty()) {
      return SessionFunctions.planCalls(session, text.sessionCalls(), parameterTypes);
    }
    return session.resolveSearchPath().thenCompose(_ -> planForShards(session, parameterTypes));
  }

  private CompletableFuture<PreparedQuery> planForShards(Session session, int[] parameterTypes) {
    if (text.isDdl() && text.mayReadProxySetting()) {
      throw SqlException.unsupported(
          "current_setting with a connection parameter or a computed name is not supported in a schema definition",
          "Call the function in the INSERT or UPDATE statement.");
    }
    SessionServices services = session.getServices();
    return text.isDdl()
        ? completedFuture(services.ddlEngine().prepare(text.sql()))
        : convertTimeLiterals(session, parameterTypes)
            .thenCompose(_ -> loadUnusedTypeNames(session))
            .thenCompose(_ -> castDeclaredTypes(session, this::needsOwnType))
            .thenCompose(_ -> planOrCastDeclaredTypes(session, parameterTypes))
            .thenCompose(query -> restoreDeclaredTypes(session, query))
            .thenApply(query -> BinaryOidQuery.wrapIfNeeded(query, session));
  }

  private boolean haveTimeSettingsChanged(Session session) {
    SettingValues current = session.getSettingValues();
    SettingValues parsed = literalSettings;
    if (parsed == null || parsed.equals(current)) {
      return false;
    }
    return TIME_SETTINGS.stream()
        .anyMatch(name -> !parsed.getValue(name).equals(current.getValue(name)));
  }

  /**
   * A shard reads the literals at each execution. PostgreSQL reads them at Parse, and again only
   * after a change of the search path or of the statement's tables.
   */
  private CompletableFuture<?> convertTimeLiterals(Session session, int[] parameterTypes) {
    if (text.isCopy()) {
      return CompletableFuture.allOf();
    }
    if (plannedCatalog == null
        || literalSettings != null && !haveTimeSettingsChanged(session)
        || !plannedSearchPath.equals(session.getSearchPath())
        || TypeChanges.mayAffectStatement(
            text.sql(), plannedCatalog, session.getGateway().getPlanningCatalog())) {
      literalSettings = session.getSettingValues();
      convertedText = text;
    }
    if (!haveTimeSettingsChanged(session)) {
      return CompletableFuture.allOf();
    }
    Map<String, String> settings =
        TIME_SETTINGS.stream()
            .collect(Collectors.toMap(name -> name, requireNonNull(literalSettings)::getValue));
    return TimeLiteralConverter.convertLiterals(session, settings, text.sql(), parameterTypes)
        .thenAccept(
            sql -> {
              convertedText = StatementText.parseStatement(sql);
              literalSettings = null;
            });
  }

  /** Only the first plan resolves the OIDs, which change when the home bucket moves. */
  private CompletableFuture<Void> loadUnusedTypeNames(Session session) {
    return plan != null
        ? CompletableFuture.allOf()
        : UnusedParameterQuery.queryTypeNames(session, text.sql(), declaredTypes)
            .thenAccept(names -> unusedTypeNames = names);
  }

  private String formatSql(Session session) {
    var typeNames = new HashMap<>(castTypeNames);
    typeNames.putAll(clientTypeNames);
    return ParameterCasts.addCasts(SettingCalls.supplyValues(session, convertedText), typeNames);
  }

  private CompletableFuture<PreparedQuery> planQuery(Session session, int[] parameterTypes) {
    String sql = formatSql(session);
    QueryEngine engine = session.getServices().queryEngine();
    return UnusedParameterQuery.planQuery(
        session,
        unusedTypeNames,
        parameterTypes,
        types ->
            text.isCopy()
                ? CopyEngine.prepareCopy(engine, session, sql)
                : engine.prepare(session, sql, types));
  }

  /**
   * Plans again with casts if a shard inferred a built-in type where a user-defined one was
   * declared.
   */
  private CompletableFuture<PreparedQuery> restoreDeclaredTypes(
      Session session, PreparedQuery query) {
    int[] inferredTypes = query.getDescription().parameterTypes();
    return castDeclaredTypes(session, index -> !TypeOids.isUserDefined(inferredTypes[index]))
        .thenCompose(
            hasNewCasts ->
                hasNewCasts ? planQuery(session, declaredTypes) : completedFuture(query));
  }

  /**
   * A cast fails once its type has another name or has left the search path, so a parameter gets
   * one only if the statement is invalid without it.
   */
  private CompletableFuture<PreparedQuery> planOrCastDeclaredTypes(
      Session session, int[] parameterTypes) {
    // A transaction that has written describes its statements itself.
    boolean needsSavepoint =
        plan == null
            && Arrays.stream(declaredTypes).anyMatch(TypeOids::isUserDefined)
            && session.getGateway().hasWritten();
    return (needsSavepoint
            ? session.getGateway().runInSavepoint(() -> planQuery(session, parameterTypes))
            : planQuery(session, parameterTypes))
        .exceptionallyCompose(
            failure ->
                !TYPE_RESOLUTION_ERRORS.contains(SqlException.from(failure).getSqlState())
                    ? CompletableFuture.failedFuture(failure)
                    : castDeclaredTypes(session, _ -> true)
                        .thenCompose(
                            hasNewCasts ->
                                hasNewCasts
                                    ? planQuery(session, parameterTypes)
                                    : CompletableFuture.failedFuture(failure))
                        .exceptionallyCompose(_ -> CompletableFuture.failedFuture(failure)));
  }

  /** Tests for a parameter whose type a shard may be unable to infer, as in {@code $1 IS NULL}. */
  private boolean needsOwnType(int index) {
    return ParameterCasts.lacksTypeContext(text.sql(), index + 1);
  }

  /**
   * Adds casts for the parameters of user-defined types that {@code filter} accepts, and tells
   * whether there were any. Only the first plan does that.
   */
  private CompletableFuture<Boolean> castDeclaredTypes(Session session, IntPredicate filter) {
    int[] indexes =
        IntStream.range(0, plan == null ? declaredTypes.length : 0)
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

  private void checkResultType(Description description) {
    if (fixedDescription != null
        && !isLateBound()
        && !listColumnTypes(fixedDescription).equals(listColumnTypes(description))) {
      throw createCachedPlanError();
    }
  }

  /** Adopts {@code inferredTypes}, unless the client already encodes for the earlier ones. */
  private void updateClientTypes(int[] inferredTypes) {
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

  private static SqlException createChangedParameterError(int index) {
    return createCachedPlanError()
        .withField('D', "A schema change has altered the type of parameter $" + (index + 1) + '.')
        .withHint("Prepare the statement again.");
  }

  /** Drivers recognize this error by its routine field, and then prepare the statement again. */
  private static SqlException createCachedPlanError() {
    return new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
        .withField('R', "RevalidateCachedQuery");
  }

  private record ColumnType(String name, int typeOid, int typeModifier) {}

  private static List<ColumnType> listColumnTypes(Description description) {
    List<Description.Field> fields = requireNonNullElse(description.fields(), List.of());
    return fields.stream()
        .map(field -> new ColumnType(field.name(), field.typeOid(), field.typeModifier()))
        .toList();
  }
}
