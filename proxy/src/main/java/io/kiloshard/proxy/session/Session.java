package io.kiloshard.proxy.session;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.ReplicaIdentityErrors;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.StartTimes;
import io.kiloshard.proxy.engine.ActivityAccess;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.notify.SessionNotifications;
import io.kiloshard.proxy.routing.SessionGateway;
import io.kiloshard.proxy.routing.StatementGroup;
import io.kiloshard.proxy.session.setting.SettingPolicy;
import io.kiloshard.proxy.session.setting.SettingResolver;
import io.kiloshard.proxy.session.setting.SettingValues;
import io.kiloshard.proxy.session.setting.TransactionalSettings;
import io.kiloshard.proxy.stream.BlockingCalls;
import io.kiloshard.proxy.transport.Futures;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The SQL-level state of one client connection. It is confined to the connection's event loop. */
public final class Session implements QueryContext {
  /** Exceeds the 10 s by which one ID server's IDs can be ahead of another's. */
  private static final long ID_ORDER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final long ID_ORDER_RETRY_MILLIS = 50;

  private final SessionServices services;
  private final SessionClient client;
  private final SessionGateway gateway;
  private final TransactionalSettings settings;
  private final StatementRegistry statements = new StatementRegistry();
  private final PortalRegistry portals = new PortalRegistry();
  private final SearchPath searchPath = new SearchPath();
  private final UserTypes userTypes = new UserTypes();
  private final KnownOids knownOids;
  private final CatalogConfirmations confirmations = new CatalogConfirmations();
  private final TemporaryRelations temporaryRelations = new TemporaryRelations(this);
  private final TransactionBlock transaction;
  private final AdvisoryLocks advisoryLocks;
  private final SessionNotifications notifications;
  private final ActivityQueries activity;
  private final ResultMemory.Account memoryAccount;
  private @Nullable SqlException cancellation;
  private boolean isClosed;

  private long fetchSize = ALL_ROWS;
  private boolean isFirstMessageOfTransaction;
  private boolean isChangingMaterializedView;

  /** Zero until a statement of the current protocol message needs it. */
  private long statementStartMicros;

  private Session(
      SessionServices services,
      SessionClient client,
      SessionGateway gateway,
      TransactionalSettings settings,
      ActionNotices notices) {
    activity = new ActivityQueries(this, notices);
    this.services = services;
    this.client = client;
    this.gateway = gateway;
    this.settings = settings;
    notifications =
        new SessionNotifications(
            services.notificationHub(), services.shardClient().getEventLoop(), client);
    transaction =
        new TransactionBlock(
            gateway,
            settings,
            portals,
            notifications,
            client,
            new CommitPreparation(this)::prepareCommit);
    knownOids = new KnownOids(gateway, client);
    advisoryLocks = new AdvisoryLocks(services.shardClient(), client);
    memoryAccount = services.resultMemory().createAccount();
    gateway.setClock(this::getStartTimes);
    services.shardClient().getLoadShedder().addSessions(1);
  }

  /** Opens a session for an authenticated {@code user}, with the parameters of its login. */
  public static CompletableFuture<Session> open(
      SessionServices services, SessionClient client, String user, Map<String, String> parameters) {
    var notices = new ActionNotices(client);
    var gateway =
        new SessionGateway(
            services.shardClient(), new SessionSettings(user, Map.of()), notices::handleNotice);
    SettingResolver resolver = services.settingResolver();
    return gateway.runStatement(
        () ->
            resolver
                .loadDefaults(gateway, user)
                .thenCompose(
                    defaults -> {
                      var settings = new TransactionalSettings(resolver, gateway, defaults);
                      return Futures.runSequentially(
                              resolver.addConfiguredDefaults(parameters).entrySet(),
                              entry -> settings.setValue(entry.getKey(), entry.getValue(), false))
                          .thenApply(
                              _ -> {
                                settings.finishLogin();
                                return new Session(services, client, gateway, settings, notices);
                              });
                    }));
  }

  /** Plans one statement. A zero in {@code declaredTypes} leaves that type to be inferred. */
  public CompletableFuture<ClientStatement> prepareStatement(
      StatementText text, int[] declaredTypes) {
    exemptIfCritical(text);
    var statement = new ClientStatement(text, declaredTypes);
    transaction.checkStatementAllowed(text);
    return runStatement(() -> statement.refreshPlan(this)).thenApply(_ -> statement);
  }

  /**
   * As {@link #prepareStatement}, but fails instead of sending a request in the transaction, which
   * an error would abort.
   */
  public CompletableFuture<ClientStatement> prepareOutsideTransaction(
      StatementText text, int[] declaredTypes) {
    gateway.setTransactionReserved(true);
    return Futures.callSafely(() -> prepareStatement(text, declaredTypes))
        .whenComplete((_, _) -> gateway.setTransactionReserved(false));
  }

  public Portal bindPortal(String name, ClientStatement statement, Parameters parameters) {
    transaction.checkStatementAllowed(statement.getText());
    statement.checkParameters(parameters);
    statement.recordBind();
    var portal = new Portal(this, statement, parameters, false);
    portal.register(name);
    return portal;
  }

  /**
   * Tries to run {@code deferred} concurrently. Returns how many of the first portals now have
   * their results. The others have had no effect.
   *
   * @param isBeforeCommit whether nothing but the commit follows the statements
   */
  @SuppressWarnings("ReferenceEquality") // A plan is valid for one instance of the catalog.
  public CompletableFuture<Integer> executeGroup(
      List<DeferredStatement> deferred, boolean isBeforeCommit) {
    // A cursor would be fetched under the group's lock timeout, and can fail the commit.
    if (!portals.getPortalNames().isEmpty()) {
      return CompletableFuture.completedFuture(0);
    }
    boolean mayCommit = isBeforeCommit && !notifications.hasUncommittedCommands();
    // The statement timeout starts again if the group fails, so the group gets a part of it.
    long statementMillis = getSettingValues().getStatementTimeoutMillis();
    long timeoutMillis =
        Math.min(
            StatementGroup.TIMEOUT_MILLIS,
            statementMillis > 0 ? statementMillis / 4 : Long.MAX_VALUE);
    return runStatement(
            () ->
                deferred.stream().allMatch(entry -> entry.catalog() == gateway.getPlanningCatalog())
                    ? new StatementGroup(
                            gateway, deferred.stream().map(DeferredStatement::routed).toList())
                        .execute(mayCommit, timeoutMillis)
                    : CompletableFuture.completedFuture(StatementGroup.Outcome.NONE))
        .thenApply(
            outcome -> {
              checkNotCancelled();
              for (int index = 0; index < outcome.results().size(); index++) {
                deferred.get(index).portal().setGroupResult(outcome.results().get(index));
              }
              return outcome.results().size();
            });
  }

  /** Starts the work for one protocol message, which an earlier cancellation must not affect. */
  public void clearCancellation() {
    cancellation = null;
  }

  /** Starts a protocol message, whose statements share one {@code statement_timestamp()}. */
  public void resetStatementTime() {
    statementStartMicros = 0;
    isFirstMessageOfTransaction = !transaction.isOpen();
  }

  /** Fails the running statement, and the later ones of its message, with {@code reason}. */
  public void cancelStatement(SqlException reason) {

    cancellation = reason;
    gateway.cancelStatement(reason);
    advisoryLocks.cancelAcquisition(reason);
  }

  /** Returns the error for the client, which is of class 08 if the statement's writes committed. */
  public SqlException translateError(SqlException error) {
    return gateway.hasCommittedWrites() && !error.getSqlState().startsWith("08")
        ? new SqlException(
                SqlState.OUTCOME_UNKNOWN,
                "the statement failed after a write had committed: " + error.getMessage())
            .withHint("Check the stored rows before you repeat the statement.")
        : ReplicaIdentityErrors.translateError(error);
  }

  /** Aborts the statement that failed with {@code error}. The future never fails. */
  public CompletableFuture<?> abortStatement(SqlException error) {
    return transaction
        .abortStatement()
        .thenCompose(_ -> services.ddlEngine().getReloader().reloadAfterError(this, error));
  }

  public void close() {
    isClosed = true;
    cancelStatement(SessionClient.createDisconnectError());
    portals.closePortals(_ -> true);
    memoryAccount.close();
    gateway.rollback();
    advisoryLocks.releaseAll();
    notifications.close();
    temporaryRelations.close();
    services.shardClient().getLoadShedder().addSessions(-1);
  }

  /** Whether a transaction block or a suspended portal may hold locks or backends. */
  public boolean holdsTransaction() {
    return transaction.isOpen() || transaction.hasRunQuery();
  }

  public StatementRegistry getStatements() {
    return statements;
  }

  public PortalRegistry getPortals() {
    return portals;
  }

  public TransactionBlock getTransaction() {
    return transaction;
  }

  public SessionNotifications getNotifications() {
    return notifications;
  }

  public SettingValues getSettingValues() {
    return settings.getCurrentValues();
  }

  @Override
  public SessionGateway getGateway() {
    return gateway;
  }

  @Override
  public SessionSettings getSettings() {
    SessionSettings shardSettings =
        notifications.extendSettings(
            temporaryRelations.extendSettings(
                settings.getCurrentValues().getShardSettings(transaction.isReadOnly())));
    return transaction.awaitsSafeSnapshot()
        ? shardSettings.withValues(Map.of(SettingPolicy.DEFAULT_DEFERRABLE, "on"))
        : shardSettings;
  }

  @Override
  public int getServerMajorVersion() {
    return settings.getCurrentValues().getServerMajorVersion();
  }

  @Override
  public List<String> getSearchPath() {
    return temporaryRelations.extendSearchPath(searchPath.getSchemas());
  }

  /** Returns the SQL of {@code text} with the values and names that only this session knows. */
  String resolveNames(StatementText text) {
    return temporaryRelations.resolveNames(SettingCalls.supplyValues(this, text));
  }

  @Override
  public boolean mayChangeMaterializedViews() {
    return isChangingMaterializedView
        || "off".equals(getSettingValues().findValue("check_function_bodies"));
  }

  void setChangingMaterializedView(boolean isChanging) {
    isChangingMaterializedView = isChanging;
  }

  boolean isSearchPathResolved() {
    return searchPath.isCurrent(gateway.getPlanningCatalog(), getSettingValues());
  }

  CompletableFuture<Void> resolveSearchPath() {
    return searchPath.resolveSchemas(gateway, getSettingValues(), temporaryRelations.hasSchemas());
  }

  @Override
  public StartTimes getStartTimes() {
    long transactionMicros = transaction.getStartMicros();
    if (statementStartMicros == 0 && !isFirstMessageOfTransaction) {
      statementStartMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Environment.getInstant());
    }
    return new StartTimes(transactionMicros, Math.max(transactionMicros, statementStartMicros));
  }

  @Override
  public long getFetchSize() {
    return fetchSize;
  }

  void setFetchSize(long rowCount) {
    fetchSize = rowCount;
  }

  @Override
  public byte[] describeSession() {
    return Json.encode(SessionDescription.describeSession(this));
  }

  @Override
  public CompletableFuture<byte[]> describeChangeStream() {
    return new BlockingCalls(services.shardClient().getEventLoop())
        .runOffLoop(() -> Json.encode(services.slots().describeSlots()));
  }

  @Override
  public ActivityAccess getActivity() {
    return activity;
  }

  @Override
  public boolean isReadOnly() {
    return transaction.isReadOnly();
  }

  @Override
  public boolean isInTransactionBlock() {
    return transaction.isOpen();
  }

  @Override
  public CompletableFuture<long[]> allocateIds(int count, long previousId) {
    return reserveIds(count, previousId, Environment.getNanos());
  }

  /** Prefetched ranges come from several ID servers, whose IDs have no common order. */
  private CompletableFuture<long[]> reserveIds(int count, long previousId, long startNanos) {
    return services
        .idClient()
        .reserveRowIds(count)
        .thenCompose(
            ids -> {
              Arrays.sort(ids);
              if (count == 0 || ids[0] > previousId) {
                return CompletableFuture.completedFuture(ids);
              }
              checkNotCancelled();
              if (Environment.getNanos() - startNanos > ID_ORDER_TIMEOUT_NANOS) {
                throw new SqlException(
                        SqlState.UNAVAILABLE,
                        "no ID server issues IDs above those of the statement's earlier rows")
                    .withHint("The statement was not applied. Retry it later.");
              }
              return services
                  .shardClient()
                  .scheduleDelay(ID_ORDER_RETRY_MILLIS)
                  .thenCompose(_ -> reserveIds(count, previousId, startNanos));
            });
  }

  @Override
  public void startCopyIn(boolean isBinary, int columnCount) {
    gateway.recordIrreversibleEffect();
    client.startCopyIn(isBinary, columnCount);
  }

  @Override
  public CompletableFuture<byte @Nullable []> readCopyData() {
    return client.readCopyData();
  }

  @Override
  public void startCopyOut(boolean isBinary, int columnCount) {
    gateway.recordIrreversibleEffect();
    client.startCopyOut(isBinary, columnCount);
  }

  /**
   * Runs {@code attempt} with the current settings and catalog. See {@link
   * SessionGateway#runStatement}.
   */
  <T> CompletableFuture<T> runStatement(Supplier<CompletableFuture<T>> attempt) {
    return advisoryLocks.runIfLocksHeld(() -> gateway.runStatement(() -> startAttempt(attempt)));
  }

  /** Applications retry neither migrations nor loads, and a rejected unlock would leak its lock. */
  void exemptIfCritical(StatementText text) {
    if (text.isDdl() || text.isCopy() || advisoryLocks.hasHeldLock()) {
      gateway.exemptFromSlowShardLimit();
    }
  }

  @Override
  public @Nullable SqlException findCancellation() {
    return cancellation;
  }

  @Override
  public boolean isDisconnected() {
    return isClosed;
  }

  @Override
  public void sendNotice(SqlException notice) {
    client.sendNotice(notice);
    client.flushOutput();
  }

  /** Throws if the running statement has been cancelled or the client has disconnected. */
  void checkNotCancelled() {
    // An error would tell the client that writes which have committed were not applied.
    if (cancellation != null && !gateway.hasCommittedWrites()) {
      throw cancellation;
    }
  }

  private <T> CompletableFuture<T> startAttempt(Supplier<CompletableFuture<T>> attempt) {
    checkNotCancelled();
    gateway.setSettings(getSettings());
    gateway.setReadsFromStandby(getSettingValues().readsFromStandby());
    portals.recordSettings(getSettingValues());
    portals.recordChanges(gateway.takeChangedTables());
    knownOids.selectShard();
    return attempt.get();
  }

  SessionServices getServices() {
    return services;
  }

  SessionClient getClient() {
    return client;
  }

  TransactionalSettings getTransactionalSettings() {
    return settings;
  }

  ResultMemory.Account getMemoryAccount() {
    return memoryAccount;
  }

  UserTypes getUserTypes() {
    return userTypes;
  }

  CatalogConfirmations getConfirmations() {
    return confirmations;
  }

  KnownOids getKnownOids() {
    return knownOids;
  }

  TemporaryRelations getTemporaryRelations() {
    return temporaryRelations;
  }

  AdvisoryLocks getAdvisoryLocks() {
    return advisoryLocks;
  }
}
