package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalIndex;
import io.kiloshard.core.catalog.GlobalIndexSql;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.SchemaHistory;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.config.UserConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.StartTimes;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.BackfillTime;
import io.kiloshard.sql.ddl.ChangeKind;
import io.kiloshard.sql.ddl.CheckTime;
import io.kiloshard.sql.ddl.DdlStatement;
import io.kiloshard.sql.ddl.LockedTables;
import io.kiloshard.sql.ddl.RevokeGrantees;
import io.kiloshard.sql.ddl.SequenceRestarts;
import io.kiloshard.sql.ddl.TriggerGuard;
import io.kiloshard.sql.ddl.TriggerNotifications;
import io.kiloshard.sql.syntax.StatementSplitter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies one statement to every member shard, and stores the catalog that results from it. */
final class SchemaChanger {

  private final CatalogAccess access;
  private final SessionSettings settings;
  private final StartTimes startTimes;
  private final List<String> searchPath;
  private final Catalog catalog;
  private final ForeignRows foreignRows;
  private final Set<TableName> verifiedIdTables = new HashSet<>();
  private final List<DdlStatement.SchemaChange> followingChanges = new ArrayList<>();
  private boolean mayChangeMaterializedViews = true;
  private LockBlockers blockers;

  /** Null until it is derived from the statement. */
  private @Nullable SchemaScope scope;

  /** Set once the statement has run. */
  private @Nullable PartitionChanges partitionChanges;

  /** Creates a changer for a transaction that has locked {@code catalog}. */
  SchemaChanger(CatalogAccess access, QueryContext context, Catalog catalog) {
    this(access, context.getSettings(), context.getStartTimes(), context.getSearchPath(), catalog);
    mayChangeMaterializedViews = context.mayChangeMaterializedViews();
  }

  private SchemaChanger(
      CatalogAccess access,
      SessionSettings settings,
      StartTimes startTimes,
      List<String> searchPath,
      Catalog catalog) {
    this.access = access;
    this.settings = settings;
    this.startTimes = startTimes;
    this.searchPath = searchPath;
    this.catalog = catalog;
    foreignRows = new ForeignRows(access, catalog);
    blockers = new LockBlockers(access, List.of());
  }

  /**
   * Applies {@code change}.
   *
   * @param replayStatements what has the same effect on a new shard's schema
   */
  CompletableFuture<Result> applyChange(
      DdlStatement.SchemaChange change, List<String> replayStatements) {
    RevokeGrantees grantees = RevokeGrantees.parseGrantees(change.sql());
    if (grantees.names().isEmpty()) {
      return applyChange(change, replayStatements, /* isConcurrent= */ false);
    }
    return listWriterRoles(grantees.names())
        .thenCompose(
            roles -> {
              String sql = roles.isEmpty() ? change.sql() : grantees.addGrantees(roles);
              return applyChange(
                  new DdlStatement.SchemaChange(sql, change.kind()),
                  List.of(sql),
                  /* isConcurrent= */ false);
            });
  }

  /** With {@code isConcurrent}, the claims of a new global key are filled beside writes. */
  CompletableFuture<Result> applyChange(
      DdlStatement.SchemaChange change, List<String> replayStatements, boolean isConcurrent) {
    var outdatedClaims = new HashSet<TableName>();
    String guardedSql =
        TriggerNotifications.rewriteFunction(
            TriggerGuard.addGuard(change.sql(), catalog, searchPath));
    if (!guardedSql.equals(change.sql())) {
      return applyChange(
          new DdlStatement.SchemaChange(guardedSql, change.kind()), List.of(guardedSql));
    }
    return applyStatement(change, replayStatements, outdatedClaims)
        .thenCompose(
            result ->
                updateInternalObjects()
                    .thenCompose(
                        _ ->
                            new ClaimTables(access)
                                .rebuildTables(
                                    outdatedClaims, isConcurrent, this::applyInternalChange))
                    .thenCompose(_ -> updatePartitions(Objects.requireNonNull(partitionChanges)))
                    .thenCompose(
                        _ ->
                            Futures.runSequentially(
                                followingChanges,
                                next ->
                                    applyOwnChange(
                                        access, settings, access.gateway().getCatalog(), next)))
                    .thenApply(_ -> result));
  }

  private CompletableFuture<Void> updatePartitions(PartitionChanges changes) {
    return changes
        .updateEntryPartitions(access, settings)
        .thenCompose(_ -> changes.indexAttachedRows(access))
        .thenCompose(_ -> changes.claimDetachedRows(access));
  }

  /**
   * Returns the writer roles of {@code userNames} that hold a privilege, and so exist on every
   * shard. A REVOKE from a user also applies to them.
   */
  private CompletableFuture<List<String>> listWriterRoles(List<String> userNames) {
    var roles = new ArrayList<String>();
    return access
        .visitValues(
            access.executeBookkeeping(
                catalog.shardIds().getFirst(),
                """
                SELECT rolname FROM pg_catalog.pg_roles r
                 WHERE rolname OPERATOR(pg_catalog.=) ANY ($1::pg_catalog.name[])
                   AND EXISTS (SELECT FROM pg_catalog.pg_shdepend WHERE refobjid OPERATOR(pg_catalog.=) r.oid)
                """,
                SqlText.formatArray(userNames.stream().map(UserConfig::getWriterRole))),
            name -> {
              roles.add(new String(name, StandardCharsets.UTF_8));
              return CompletableFuture.allOf();
            })
        .thenApply(_ -> roles);
  }

  /**
   * Changes an internal object, under the newest catalog of the transaction. Such a statement reads
   * no time and qualifies its names.
   */
  static CompletableFuture<Result> applyInternalChange(
      CatalogAccess access, SessionSettings settings, DdlStatement.SchemaChange change) {
    return applyInternalChange(access, settings, change, null);
  }

  /** {@code scope} is null if the statement names its tables. */
  static CompletableFuture<Result> applyInternalChange(
      CatalogAccess access,
      SessionSettings settings,
      DdlStatement.SchemaChange change,
      @Nullable SchemaScope scope) {
    var changer =
        new SchemaChanger(
            access, settings, new StartTimes(0, 0), List.of(), access.gateway().getCatalog());
    changer.scope = scope;
    return changer.applyStatement(change, List.of(change.sql()), new HashSet<>());
  }

  /** Applies a statement that reads no time and qualifies its names to a user's object. */
  static CompletableFuture<Result> applyOwnChange(
      CatalogAccess access,
      SessionSettings settings,
      Catalog catalog,
      DdlStatement.SchemaChange change) {
    return new SchemaChanger(access, settings, new StartTimes(0, 0), List.of(), catalog)
        .applyChange(change, List.of(change.sql()));
  }

  private CompletableFuture<Result> applyInternalChange(DdlStatement.SchemaChange change) {
    return applyInternalChange(access, settings, change);
  }

  /** Adds to {@code outdatedClaims} the claim tables that the caller must fill. */
  private CompletableFuture<Result> applyStatement(
      DdlStatement.SchemaChange change,
      List<String> replayStatements,
      Set<TableName> outdatedClaims) {
    int firstShardId = catalog.shardIds().getFirst();
    CompletableFuture<ShardSchema> before =
        access
            .lockShardCatalogs(catalog.shardIds())
            .thenCompose(_ -> ClockRules.refuseRelativeLiterals(access, firstShardId, change.sql()))
            .thenCompose(_ -> readSchemaBefore(change))
            .thenCompose(
                schema -> foreignRows.findShards(change.kind(), schema).thenApply(_ -> schema));
    CompletableFuture<Result> result =
        before.thenCompose(
            schema ->
                drainTargets(change, schema)
                    .thenCompose(_ -> executeWithClientTime(change.sql(), schema)));
    CompletableFuture<ShardSchema> after =
        result.thenCompose(
            _ ->
                ShardSchema.readSchema(
                    access, firstShardId, change, Objects.requireNonNull(scope)));
    return after
        .thenCompose(
            schema ->
                findTablesWithForeignIds(
                        new CatalogBuilder(
                            catalog,
                            before.join(),
                            schema,
                            Objects.requireNonNull(scope),
                            change,
                            Set.of()))
                    .thenApply(
                        names ->
                            new CatalogBuilder(
                                catalog,
                                before.join(),
                                schema,
                                Objects.requireNonNull(scope),
                                change,
                                names)))
        .thenCompose(
            builder ->
                storeNextCatalog(change, builder, before.join(), after.join(), replayStatements)
                    .thenRun(() -> outdatedClaims.addAll(builder.getOutdatedClaims())))
        .thenApply(_ -> result.join());
  }

  private CompletableFuture<ShardSchema> readSchemaBefore(DdlStatement.SchemaChange change) {
    return (scope == null
            ? SchemaScope.findScope(access, catalog, change)
            : CompletableFuture.completedFuture(scope))
        .thenCompose(
            found ->
                ShardSchema.readSchema(access, catalog.shardIds().getFirst(), change, found)
                    .thenCompose(
                        schema -> {
                          boolean isComplete = !found.missesRowTypeUsers(change, schema);
                          scope = isComplete ? found : SchemaScope.ALL;
                          return isComplete
                              ? CompletableFuture.completedFuture(schema)
                              : readSchemaBefore(change);
                        }));
  }

  /**
   * Such a table gets a global unique key instead of the routing ID that {@code builder} chooses.
   */
  private CompletableFuture<Set<TableName>> findTablesWithForeignIds(CatalogBuilder builder) {
    var names = new HashSet<TableName>();
    return Futures.runSequentially(
            builder.listTablesWithNewRoutingId(),
            table ->
                RowCheck.requireRoutingIds(table)
                    .testRows(access, catalog.shardIds(), foreignRows)
                    .thenAccept(
                        passes -> {
                          if (passes) {
                            verifiedIdTables.add(table.name());
                          } else {
                            names.add(table.name());
                          }
                        }))
        .thenApply(_ -> names);
  }

  /** A writer locks a table and its claim tables in either order, so they are drained together. */
  private CompletableFuture<?> drainTargets(DdlStatement.SchemaChange change, ShardSchema before) {
    if (change.kind() == ChangeKind.CREATE_TABLE
        || change.kind() == ChangeKind.VALIDATE_CONSTRAINT) {
      return CompletableFuture.allOf();
    }
    var tables = new LinkedHashSet<TableName>();
    before.findRelation(before.targetOid()).ifPresent(target -> tables.add(target.name()));
    LockedTables.listNames(change.sql())
        .forEach(
            name ->
                catalog
                    .resolveTable(name, searchPath)
                    .ifPresent(table -> tables.add(table.name())));
    LockedTables.listDroppedIndexNames(change.sql())
        .forEach(
            name ->
                findIndexedTable(catalog, name, searchPath)
                    .ifPresent(table -> tables.add(table.name())));
    blockers = new LockBlockers(access, List.copyOf(tables));
    for (TableName name : blockers.tables()) {
      catalog.findTable(name).ifPresent(table -> tables.addAll(listDependentTables(table)));
    }
    return blockers
        .waitForVacuums(catalog.shardIds(), change)
        .thenCompose(_ -> access.drainTables(catalog.shardIds(), List.copyOf(tables)));
  }

  /** Returns the other tables that the statements on {@code table} declare or lock. */
  private List<TableName> listDependentTables(Table table) {
    Table root = catalog.getPartitionRoot(table);
    return Stream.of(
            Stream.of(root.name()),
            table.globalUniqueKeys().stream().map(GlobalUniqueKey::claims),
            root.globalIndexes().stream()
                .filter(_ -> root.hasTrait(Table.Trait.PARTITIONED))
                .map(GlobalIndex::entries))
        .flatMap(names -> names)
        .toList();
  }

  /** Returns the table of the index with the possibly qualified {@code indexName}. */
  static Optional<Table> findIndexedTable(
      Catalog catalog, List<String> indexName, List<String> searchPath) {
    String name = indexName.getLast();
    return (indexName.size() > 1 ? List.of(indexName.get(indexName.size() - 2)) : searchPath)
        .stream()
            .flatMap(
                schema ->
                    catalog.tables().stream().filter(table -> table.name().schema().equals(schema)))
            .filter(
                table ->
                    table.indexes().stream().anyMatch(index -> index.name().equals(name))
                        || table.globalUniqueKeys().stream()
                            .anyMatch(key -> key.name().equals(name)))
            .findFirst();
  }

  private String substituteTime(String sql, ShardSchema before) {
    return BackfillTime.substituteTime(
        sql, catalog, startTimes, before::hasTargetColumn, before.domainDefaults());
  }

  /**
   * Drops the objects of dropped global indexes and keys, and renames columns in trigger functions.
   */
  private CompletableFuture<?> updateInternalObjects() {
    Catalog next = access.gateway().getCatalog();
    var statements = new ArrayList<String>();
    for (GlobalIndexSql old : GlobalIndexSql.listIndexes(catalog).toList()) {
      Optional<GlobalIndexSql> current =
          GlobalIndexSql.listIndexes(next)
              .filter(sql -> sql.index().entries().equals(old.index().entries()))
              .findAny();
      if (current.isEmpty()) {
        statements.addAll(old.listDropStatements());
      } else if (old.index().hasOutbox()
          && !old.formatCreateFunction().equals(current.get().formatCreateFunction())) {
        statements.add(current.get().formatCreateFunction());
      }
    }
    var changes = new ArrayList<DdlStatement.SchemaChange>();
    statements.forEach(
        sql -> changes.add(new DdlStatement.SchemaChange(sql, ChangeKind.OTHER_RELATION_CHANGE)));
    listClaimTables(catalog)
        .distinct()
        .filter(
            name ->
                next.findTable(name).isPresent() && listClaimTables(next).noneMatch(name::equals))
        .forEach(
            name ->
                changes.add(
                    new DdlStatement.SchemaChange(
                        "DROP TABLE " + name.toSql(), ChangeKind.DROP_TABLE)));
    return Futures.runSequentially(changes, this::applyInternalChange);
  }

  private static Stream<TableName> listClaimTables(Catalog catalog) {
    return catalog.tables().stream()
        .flatMap(table -> table.globalUniqueKeys().stream())
        .map(GlobalUniqueKey::claims);
  }

  private CompletableFuture<Void> storeNextCatalog(
      DdlStatement.SchemaChange change,
      CatalogBuilder builder,
      ShardSchema before,
      ShardSchema after,
      List<String> replayStatements) {
    TemporaryRules.checkDependencies(after);
    partitionChanges = new PartitionChanges(before, after);
    followingChanges.addAll(
        new MaterializedViewRules(catalog, before, after, change.kind(), mayChangeMaterializedViews)
            .listFollowingChanges());
    Catalog next = builder.buildCatalog();
    List<String> identityStatements = builder.listIdentityStatements();
    List<String> statements =
        Stream.concat(replayStatements.stream(), identityStatements.stream()).toList();
    // A new shard replays the log as the owner, for whom another role's ineffective GRANT works.
    if (!statements.isEmpty() && !after.isOwner()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "only a migration user, in the role kiloshard, may change the schema or its privileges");
    }
    DdlLogEntry entry =
        statements.isEmpty()
            ? null
            : DdlLogEntry.createEntry(next.version(), settings, before.settings(), statements);
    // A row check deletes foreign rows, which requires a replica identity.
    return Futures.runSequentially(identityStatements, this::executeOnMembers)
        .thenCompose(
            _ ->
                Futures.runSequentially(
                    builder.listTablesWithNewRoutingId(), this::requireRoutingIds))
        .thenCompose(
            _ ->
                Futures.runSequentially(
                    builder.getRowChecks(),
                    check -> check.verifyRows(access, next.shardIds(), foreignRows)))
        .thenCompose(
            _ -> {
              var impact = new ChangeImpact(change, catalog, next);
              SchemaHistory history = impact.createHistory();
              if (!foreignRows.hasDeletedRows()) {
                history =
                    new MoveImpact(change.kind(), catalog, next, before, after)
                        .addRowHistory(history, builder.getOutdatedClaims());
              }
              return access.storeCatalog(
                  next.shardIds(), next.withHistory(history), impact.findPageScope(), entry);
            });
  }

  private CompletableFuture<Void> requireRoutingIds(Table table) {
    return verifiedIdTables.contains(table.name())
        ? foreignRows.deleteRows(table.name())
        : RowCheck.requireRoutingIds(table).verifyRows(access, catalog.shardIds(), foreignRows);
  }

  /** Runs the statements that replace {@code sql}, and returns the result of the first. */
  private CompletableFuture<Result> executeWithClientTime(String sql, ShardSchema before) {
    String timedSql = substituteTime(CheckTime.rewriteChecks(sql), before);
    List<String> statements =
        timedSql.equals(sql) ? List.of(sql) : StatementSplitter.splitStatements(timedSql);
    return executeChange(statements.getFirst())
        .thenCompose(
            results ->
                Futures.runSequentially(
                        statements.subList(1, statements.size()), this::executeOnMembers)
                    .thenApply(_ -> results.getFirst()))
        .exceptionally(
            failure -> {
              SqlException error = SqlException.from(failure);
              if (error.hasSqlState(SqlState.FOREIGN_KEY_VIOLATION)) {
                before
                    .findRelation(before.targetOid())
                    .flatMap(relation -> catalog.findTable(relation.name()))
                    .ifPresent(
                        table ->
                            PlacementRules.checkAddedForeignKeys(sql, table, catalog, searchPath));
              }
              throw sql.startsWith(timedSql) ? error : error.withoutPosition();
            });
  }

  private CompletableFuture<List<Result>> executeChange(String sql) {
    String restartingSql = SequenceRestarts.addRestarts(sql);
    if (restartingSql.equals(sql)) {
      return executeOnMembers(sql);
    }
    return access
        .pinOwners(BucketSet.of(Buckets.HOME_BUCKET))
        .thenCompose(
            owners ->
                Futures.mapConcurrently(
                    catalog.shardIds(),
                    shardId ->
                        foreignRows.executeChange(
                            shardId, owners.containsKey(shardId) ? sql : restartingSql)));
  }

  private CompletableFuture<List<Result>> executeOnMembers(String sql) {
    return Futures.mapConcurrently(
        catalog.shardIds(),
        shardId ->
            foreignRows
                .executeChange(shardId, sql)
                .exceptionallyCompose(failure -> blockers.describeFailure(shardId, failure)));
  }
}
