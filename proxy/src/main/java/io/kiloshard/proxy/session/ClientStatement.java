package io.kiloshard.proxy.session;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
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
import io.kiloshard.proxy.engine.UserTypeNames;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.RoutedStatement;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.session.CatalogConfirmations.Confirmation;
import io.kiloshard.proxy.session.KnownOids.DefinitionUse;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.command.Command;
import io.kiloshard.sql.syntax.Parser;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A client's prepared statement. It is planned again when the schema or search path changes. */
public final class ClientStatement {

  private final StatementText text;
  private final ParameterTypeResolver types;
  private final TimeLiteralConverter timeLiterals;
  private @Nullable StatementPlan plan;
  private @Nullable List<String> parameterTypeNames;

  /** Null until a move of bucket 0 makes it relevant. */
  private @Nullable DefinitionUse definitionUse;

  /** The description that the client relies on, or null while a new plan may still change it. */
  private @Nullable Description fixedDescription;

  /** Tells whether the inferred parameter types are current. Null after the first execution. */
  private @Nullable Confirmation confirmation;

  /** The catalog and the search path under which the parameter types were inferred. */
  private @Nullable Catalog parsedCatalog;

  private String parsedSearchPath = "";

  ClientStatement(StatementText text, int[] declaredTypes) {
    this.text = text;
    types = new ParameterTypeResolver(text, declaredTypes);
    timeLiterals = new TimeLiteralConverter(text);
  }

  /** Returns a statement with the same text and declared types, as a new Parse creates it. */
  ClientStatement copyUnplanned() {
    return new ClientStatement(text, types.getDeclaredTypes());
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
    return types.getClientTypes();
  }

  /** Must be called when the client asks for the statement's description. */
  public void recordDescribe(Session session) {
    types.recordExposure();
    if (text.isQuery() && !text.mayLookUpTypes()) {
      session.getConfirmations().setDescribedStatement(this);
    }
  }

  /** Must be called when the current plan has been executed. */
  void recordExecution(Session session) {
    confirmation = null;
    // Drivers look up the types of a description before they encode values for it.
    if (!text.runsInProxy() && !text.mayLookUpTypes()) {
      session.getConfirmations().confirmCatalog(session, text, requireNonNull(plan).catalog());
    }
  }

  /** Tests whether {@code completed} would confirm types that an uncommitted change can alter. */
  boolean needsShardCheck(Confirmation completed, StatementText executed, Catalog catalog) {
    return confirmation != null
        && confirmation.isSameAs(completed)
        && types.hasInferredType()
        && !TypeChanges.namesSameRelations(executed.sql(), text.sql(), catalog);
  }

  void postponeConfirmation(Session session) {
    confirmation = session.getConfirmations().requestConfirmation(true);
  }

  /** Makes the inferred types final if a shard infers them without a lock wait. Never fails. */
  @SuppressWarnings("ReferenceEquality")
  CompletableFuture<?> checkTypesOnShard(Session session) {
    StatementPlan checkedPlan = plan;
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
                  : TypeChanges.isStatementError(SqlException.from(failure))) {
                confirmation = null;
              } else if (failure == null) {
                confirmation = session.getConfirmations().createUnreachableConfirmation();
              }
              return true;
            });
  }

  private boolean hasSameInferredTypes(Description description) {
    return types.haveSameInferredTypes(
        requireNonNull(plan).getParameterTypes(), description.parameterTypes());
  }

  private CompletableFuture<Description> describeOnShard(Session session, ShardGateway gateway) {
    return gateway.describeStatement(
        ShardStatement.of(
            ShardStatement.Access.READ,
            types.addCasts(formatSql(session)),
            types.replaceUnusedTypes(types.getDeclaredTypes())));
  }

  private String formatSql(Session session) {
    return session.resolveNames(timeLiterals.getConvertedText());
  }

  /**
   * Makes the inferred types final, by waiting for the locks of the statement's tables and asking a
   * shard whether the catalog is current. No client repeats a PREPARE command after a type has
   * changed.
   */
  CompletableFuture<ClientStatement> confirmParameterTypes(Session session) {
    if (!types.hasInferredType()) {
      return completedFuture(this);
    }
    return session
        .runStatement(
            () ->
                refreshPlanIfOutdated(session)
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
      confirmation = confirmation.suspendForBind(types.hasInferredType());
    }
  }

  /** Tests whether the plan can have been outdated already when the statement was parsed. */
  @SuppressWarnings("ReferenceEquality") // A plan is valid for one instance of the catalog.
  boolean mayHaveParsedStaleCatalog(Session session) {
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
    types.recordExposure();
    if (parameterTypeNames != null) {
      return completedFuture(parameterTypeNames);
    }
    types.checkOids(session);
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

  CompletableFuture<Result> execute(Session session, Parameters parameters) {
    if (text.isDdl() && session.getTransaction().isReadOnly() && !text.isLock()) {
      throw new SqlException(
          SqlState.READ_ONLY_TRANSACTION,
          "cannot execute a schema statement in a read-only transaction");
    }
    session.exemptIfCritical(text);
    return text.isDdl()
        ? session.getPortals().prepareForDdl().thenCompose(_ -> runPlan(session, parameters))
        : runPlan(session, parameters);
  }

  private CompletableFuture<Result> runPlan(Session session, Parameters parameters) {
    if (confirmation != null) {
      types.recordFormats(parameters);
    }
    return session
        .runStatement(
            () ->
                text.isCopy()
                    ? BinaryCopyCheck.checkDescribedColumns(session, text)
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
    return plan != null
            && isPlanCurrent(session)
            && !types.hasRetypedValue(plan.getParameterTypes(), parameters)
        ? executePlan(plan, session, parameters)
        : refreshPlanIfOutdated(session)
            .thenCompose(_ -> restoreClientTypes(session, parameters))
            .thenCompose(_ -> executePlan(requireNonNull(plan), session, parameters));
  }

  private CompletableFuture<?> restoreClientTypes(Session session, Parameters parameters) {
    StatementPlan current = requireNonNull(plan);
    if (!types.hasRetypedValue(current.getParameterTypes(), parameters)) {
      return CompletableFuture.allOf();
    }
    return types
        .restoreClientTypes(
            session,
            current.getParameterTypes(),
            parameters,
            restoredTypes -> createPlan(session, restoredTypes))
        .thenAccept(
            query -> {
              checkResultType(query.getDescription());
              installPlan(session, current.catalog(), query);
            });
  }

  private CompletableFuture<?> refreshPlanIfOutdated(Session session) {
    return isPlanCurrent(session) ? CompletableFuture.allOf() : refreshPlan(session);
  }

  /** See {@link Operator#routeStatement}. */
  CompletableFuture<Optional<RoutedStatement>> routeStatement(
      Session session, Parameters parameters) {
    return plan != null
            && isPlanCurrent(session)
            && !plan.looksUpOids()
            && !types.hasRetypedValue(plan.getParameterTypes(), parameters)
            && session.getKnownOids().isUnaffected()
        ? plan.query().routeStatement(session, parameters)
        : Operator.NOT_ROUTED;
  }

  /** As in PostgreSQL, a query fixes its transaction's snapshot even if it reads no table. */
  private CompletableFuture<Result> executePlan(
      StatementPlan current, Session session, Parameters parameters) {
    current.recordOids(session.getKnownOids());
    KnownOids knownOids = session.getKnownOids();
    Supplier<DefinitionUse> use = () -> classifyDefinitionUse(session);
    knownOids.checkDefinitionUse(use);
    session.getGateway().setDefinitionReadTest(() -> use.get() == DefinitionUse.EXCLUSIVE);
    CompletableFuture<Result> result = current.query().execute(session, parameters);
    if (current.looksUpOids()) {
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
    int[] parameterTypes =
        infersTypes ? types.getDeclaredTypes() : requireNonNull(plan).getParameterTypes();
    types.clearClientCasts();
    types.checkOids(session);
    // Planning resolves the declared OIDs, and would report an outdated one as an unknown type.
    if (types.declaresOids()) {
      session.getKnownOids().recordLookup();
    }
    return createPlan(session, parameterTypes)
        .thenApply(
            newPlan -> {
              Description description = newPlan.getDescription();
              checkResultType(description);
              if (infersTypes) {
                types.updateClientTypes(description.parameterTypes());
                confirmation =
                    session.getConfirmations().requestConfirmation(types.hasInferredType());
                parsedCatalog = catalog;
                parsedSearchPath = getSearchPathSetting(session);
              }
              installPlan(session, catalog, newPlan);
              return newPlan;
            });
  }

  private void installPlan(Session session, Catalog catalog, PreparedQuery newPlan) {
    Description description = newPlan.getDescription();
    var installed =
        new StatementPlan(
            newPlan,
            timeLiterals.getConvertedText(),
            catalog,
            session.getSearchPath(),
            types.declaresOids() || text.mayLookUpTypes() || KnownOids.returnsOids(description),
            description.hasUserDefinedType() || types.hasUserDefinedClientType());
    installed.recordOids(session.getKnownOids());
    plan = installed;
    definitionUse = null;
  }

  // Catalogs that two transactions staged may be equal although their schemas differ.
  @SuppressWarnings("ReferenceEquality")
  private boolean isPlanCurrent(Session session) {
    return plan != null
        && plan.catalog() == session.getGateway().getPlanningCatalog()
        && (text.runsInProxy() || session.isSearchPathResolved())
        && plan.searchPath().equals(session.getSearchPath())
        && !text.mayReadProxySetting()
        && plan.text() == timeLiterals.getConvertedText()
        && !timeLiterals.haveSettingsChanged(session)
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
    return text.isDdl()
        ? completedFuture(session.getServices().ddlEngine().prepare(session.resolveNames(text)))
        : timeLiterals
            .updateText(session, plan, parameterTypes)
            .thenCompose(
                _ ->
                    plan == null
                        ? types.planFirstQuery(session, formatSql(session))
                        : types.planQuery(session, formatSql(session), parameterTypes))
            .thenApply(query -> BinaryOidQuery.wrapIfNeeded(query, session))
            .thenApply(query -> NotifyingQuery.wrapIfNeeded(query, session, text.sql()));
  }

  private void checkResultType(Description description) {
    if (fixedDescription != null
        && !isLateBound()
        && !TypeChanges.haveSameColumns(fixedDescription, description)) {
      throw TypeChanges.createCachedPlanError();
    }
  }
}
