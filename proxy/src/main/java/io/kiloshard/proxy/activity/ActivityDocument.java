package io.kiloshard.proxy.activity;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kiloshard.core.activity.ActivitySection;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.json.Json;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The JSON document that the functions in activity.sql read. A privileged user has the rights of
 * PostgreSQL's roles {@code pg_read_all_stats} and {@code pg_signal_backend}.
 */
public final class ActivityDocument {
  private static final String HIDDEN_QUERY = "<insufficient privilege>";

  private final String user;
  private final boolean isPrivileged;
  private final Set<Integer> permittedProcessIds = new HashSet<>();
  private final List<Integer> missingShardIds;
  private final byte[] json;

  ActivityDocument(
      ClusterState state,
      Set<ActivitySection> sections,
      String user,
      int processId,
      boolean isPrivileged) {
    this.user = user;
    this.isPrivileged = isPrivileged;
    missingShardIds = state.missingShardIds();
    ObjectNode root =
        Json.MAPPER
            .createObjectNode()
            .put("backend_pid", processId)
            .put("is_privileged", isPrivileged);
    if (sections.contains(ActivitySection.SESSIONS)) {
      addSessions(root, state);
    }
    if (sections.contains(ActivitySection.SIGNALS)) {
      addPermissions(root.putObject("signal_permissions"), state);
    }
    ArrayNode statements = root.putArray("statements");
    for (StatementTotals totals : state.statements()) {
      ObjectNode row = Json.MAPPER.valueToTree(totals);
      statements.add(
          mayAccess(totals.getKey().user())
              ? row
              : row.put("query", HIDDEN_QUERY).putNull("query_id"));
    }
    ArrayNode counters = root.putArray("counters");
    state.shardsById().values().forEach(shard -> counters.addAll(shard.counters()));
    json = Json.encode(root);
  }

  public byte[] getJson() {
    return json;
  }

  public List<Integer> getMissingShardIds() {
    return missingShardIds;
  }

  public boolean isPrivileged() {
    return isPrivileged;
  }

  public boolean maySignal(int processId) {
    return permittedProcessIds.contains(processId);
  }

  private boolean mayAccess(String owner) {
    return isPrivileged || owner.equals(user);
  }

  private void addPermissions(ObjectNode permissions, ClusterState state) {
    for (SessionActivity.Listing listing : state.sessionsByProxy().values()) {
      for (SessionActivity session : listing.sessions()) {
        permissions.put(Integer.toString(session.processId()), mayAccess(session.user()));
        if (mayAccess(session.user())) {
          permittedProcessIds.add(session.processId());
        }
      }
    }
  }

  private void addSessions(ObjectNode root, ClusterState state) {
    Map<Long, Integer> processIdsBySession = new HashMap<>();
    state
        .sessionsByProxy()
        .values()
        .forEach(
            listing ->
                listing
                    .sessions()
                    .forEach(
                        session ->
                            processIdsBySession.put(session.sessionId(), session.processId())));
    Map<Integer, ProcessState> processes = new HashMap<>();
    var rows = new SessionColumns();
    ArrayNode locks = root.putArray("locks");
    state
        .shardsById()
        .forEach(
            (shardId, shard) -> {
              var translator =
                  new ShardTranslator(
                      shardId,
                      state.routing().getShardName(shardId),
                      shard,
                      processIdsBySession,
                      processes);
              translator.recordWaits();
              translator
                  .listShardProcesses()
                  .forEach(row -> rows.addRow(isPrivileged ? row : hideDetails(row)));
              locks.addAll(translator.listLocks());
            });
    state
        .sessionsByProxy()
        .forEach(
            (proxyName, listing) -> {
              for (SessionActivity session : listing.sessions()) {
                ProcessState process =
                    processes.getOrDefault(session.processId(), new ProcessState());
                ObjectNode row = describeSession(session, process, state).put("proxy", proxyName);
                rows.addRow(mayAccess(session.user()) ? row : hideDetails(row));
              }
            });
    rows.writeTo(root.putObject("sessions"));
    ObjectNode blockingPids = root.putObject("blocking_pids");
    processes.forEach(
        (processId, process) -> {
          if (!process.blockerIds.isEmpty()) {
            process.blockerIds.forEach(blockingPids.putArray(processId.toString())::add);
          }
        });
  }

  private static ObjectNode hideDetails(ObjectNode row) {
    return row.retain("pid", "usename", "application_name").put("query", HIDDEN_QUERY);
  }

  private static ObjectNode describeSession(
      SessionActivity session, ProcessState process, ClusterState state) {
    ObjectNode row =
        Json.MAPPER
            .createObjectNode()
            .put("pid", session.processId())
            .put("usename", session.user())
            .put("application_name", session.applicationName())
            .put("client_addr", session.clientHost())
            .put("client_port", session.clientPort())
            .put("backend_start", session.connectionStartMicros())
            .put("xact_start", session.transactionStartMicros())
            .put("query_start", session.statementStartMicros())
            .put("state_change", session.stateStartMicros())
            .put("state", session.state())
            .put("query", session.query())
            .put("backend_type", "client backend");
    if (session.queryId() != 0) {
      row.put("query_id", session.queryId());
    }
    process.shardIds.addAll(session.shardIds());
    row.put(
        "shards",
        SqlText.formatArray(process.shardIds.stream().map(state.routing()::getShardName)));
    if (!session.state().equals(SessionActivity.ACTIVE)) {
      return row.put("wait_event_type", "Client").put("wait_event", "ClientRead");
    }
    for (int shardId : session.pendingShardIds()) {
      if (state.missingShardIds().contains(shardId)) {
        process.recordWait(shardId, ProcessState.AGENT_WAIT_TYPE, "unavailable_shard");
      }
    }
    ProcessState.Wait wait = process.wait;
    return wait == null
        ? row
        : row.put("wait_event_type", wait.type())
            .put("wait_event", wait.event())
            .put("wait_shard", state.routing().getShardName(wait.shardId()));
  }
}
