package io.kiloshard.agent;

import io.kiloshard.agent.move.OwnershipStore;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardDatabase;
import io.kiloshard.agent.schema.SchemaMigrator;
import io.kiloshard.agent.schema.ShardRoles;
import io.kiloshard.agent.schema.ShardSchema;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.shard.AcceptDataLoss;
import io.kiloshard.core.shard.InitializeShard;
import io.kiloshard.metadata.MetadataException;
import io.kiloshard.metadata.MetadataStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs a {@link ShardSupervisor} for each shard whose primary this agent serves. Thread-safe. */
final class AssignedShards implements AutoCloseable {
  private static final long ACTIVATION_TIMEOUT_MILLIS = 500;
  private static final long ACTIVATION_POLL_MILLIS = 20;
  private static final String CLAIMS_METHOD = "shard.read_claims";
  private static final Duration CLAIMS_TIMEOUT = Duration.ofSeconds(10);

  private final AgentContext context;
  private final Map<Integer, ShardSupervisor> supervisors = new HashMap<>();
  private boolean closed;

  AssignedShards(AgentContext context) {
    this.context = context;
  }

  /** Registers the requests that prepare a shard which cannot be activated yet. */
  void registerControlMethods() {
    context
        .getControlMethods()
        .registerMethod(InitializeShard.METHOD, InitializeShard.class, this::initializeShard)
        .registerMethod(CLAIMS_METHOD, RoutingTable.class, this::readClaims)
        .registerMethod(AcceptDataLoss.METHOD, AcceptDataLoss.class, this::acceptDataLoss);
  }

  boolean areAllActive() {
    return listAssignedShards().stream().allMatch(shard -> context.findShard(shard.id()) != null);
  }

  @Override
  public synchronized void close() {
    closed = true;
    supervisors.values().forEach(ShardSupervisor::close);
  }

  private List<ShardInfo> listAssignedShards() {
    return context.getRoutingTable().shards().stream()
        .filter(shard -> shard.getPrimaryNode().agentName().equals(context.getName()))
        .toList();
  }

  synchronized void assignShards() {
    if (closed) {
      return;
    }
    var unassigned = new HashMap<>(supervisors);
    for (ShardInfo shard : listAssignedShards()) {
      ShardSupervisor supervisor = unassigned.remove(shard.id());
      if (supervisor == null || !supervisor.hasSamePrimary(shard)) {
        if (supervisor != null) {
          supervisor.close();
        }
        supervisors.put(shard.id(), new ShardSupervisor(context, shard));
      }
    }
    unassigned.values().forEach(ShardSupervisor::close);
    supervisors.keySet().removeAll(unassigned.keySet());
  }

  /** Waits for the activation too, so that the controller can prepare one shard at a time. */
  private Empty initializeShard(InitializeShard request) throws SQLException, InterruptedException {
    try (Connection connection =
        new ShardDatabase(context.getConfig(), request.shard().getPrimaryNode()).openConnection()) {
      // After a loss of the metadata, a shard must not become active before its election.
      if (Queries.queryValue(connection, Boolean.class, "SELECT pg_is_in_recovery()")) {
        throw new SqlException(SqlState.UNAVAILABLE, request.shard().primary() + " is in recovery");
      }
      ShardSchema.initializeShard(connection, request);
    }
    retryActivation(request.shard());
    for (long millis = 0;
        millis < ACTIVATION_TIMEOUT_MILLIS && context.findShard(request.shard().id()) == null;
        millis += ACTIVATION_POLL_MILLIS) {
      Thread.sleep(ACTIVATION_POLL_MILLIS);
    }
    return new Empty();
  }

  private Empty acceptDataLoss(AcceptDataLoss request) throws SQLException {
    RoutingTable table = readCurrentOwners();
    ShardInfo shard =
        listAssignedShards().stream()
            .filter(assigned -> assigned.primary().equals(request.nodeName()))
            .findAny()
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.UNDEFINED_OBJECT,
                        request.nodeName() + " is not the primary of a shard"));
    try {
      storeAcceptance(shard, table);
    } catch (SQLException e) {
      if (!SqlState.ADMIN_SHUTDOWN.equals(e.getSQLState())) {
        throw e;
      }
      // An overlapping command has activated the shard, which terminates all older backends.
      storeAcceptance(shard, table);
    }
    retryActivation(shard);
    return new Empty();
  }

  private void storeAcceptance(ShardInfo shard, RoutingTable table) throws SQLException {
    var database = new ShardDatabase(context.getConfig(), shard.getPrimaryNode());
    try (Connection connection = database.openConnection();
        Connection autocommitConnection = database.openConnection()) {
      // refuseIncompleteRows needs the mover's role, which a stale disk of an older format lacks.
      if (ShardSchema.isStale(connection)
          && OwnershipStore.hasIncompleteBuckets(connection, table)) {
        SchemaMigrator.migrateSchema(connection);
        ShardRoles.synchronizeRoles(connection, context.getRoleConfig());
      }
      connection.setAutoCommit(false);
      ShardSchema.acceptDataLoss(connection, shard);
      // Until the commit below, no agent serves the disk and no other acceptance proceeds.
      ShardSchema.rollBackPreparedSchemaChanges(autocommitConnection);
      OwnershipStore.refuseIncompleteRows(
          connection, database.createMoverDataSource(), shard.name(), table);
      ShardSchema.markCatalogForRepair(connection);
      OwnershipStore.adoptMoves(connection, table);
      connection.commit();
    }
  }

  /**
   * Returns the stored routing table, with the moves that no controller has published yet. The
   * agent's own table can be outdated, or come from the configuration.
   */
  private RoutingTable readCurrentOwners() {
    MetadataStore store = context.getMetadataStore();
    RoutingTable table =
        (store.isConnected() ? store.readRoutingTable() : Optional.<RoutingTable>empty())
            .orElseThrow(
                () -> new MetadataException("accepting a data loss needs the routing table"));
    context.updateRoutingTable(table);
    var replies =
        table.shards().stream()
            .map(shard -> shard.getPrimaryNode().agentAddress())
            .distinct()
            .map(
                agent ->
                    context
                        .getControlClient()
                        .callAsync(
                            agent.toSocketAddress(),
                            CLAIMS_METHOD,
                            table,
                            BucketOwner[].class,
                            CLAIMS_TIMEOUT))
            .toList();
    return table.withOwners(
        replies.stream().flatMap(reply -> Arrays.stream(reply.join())).toList());
  }

  /** Returns what this agent's shards own or have released, also if they are not being served. */
  private List<BucketOwner> readClaims(RoutingTable table) throws SQLException {
    context.updateRoutingTable(table);
    var claims = new ArrayList<BucketOwner>();
    for (ShardInfo shard : listAssignedShards()) {
      if (shard.state() != ShardInfo.State.CREATING) {
        try (Connection connection =
            new ShardDatabase(context.getConfig(), shard.getPrimaryNode()).openConnection()) {
          claims.addAll(OwnershipStore.readClaims(connection));
        }
      }
    }
    return claims;
  }

  private synchronized void retryActivation(ShardInfo shard) {
    ShardSupervisor supervisor = supervisors.get(shard.id());
    if (supervisor != null) {
      supervisor.retryNow();
    }
  }
}
