package io.kiloshard.agent.recovery;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.runtime.TransactionControl;
import io.kiloshard.agent.snapshot.ConstructedSnapshots;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.shard.OldTransactions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** Lists the transactions that have been open for a second, and their blockers, for status. */
public final class OldTransactionReporter {
  /** A shard that does not answer must not hide the others. */
  private static final long TIMEOUT_MILLIS = 500;

  private static final long MIN_AGE_MILLIS = 1000;
  private static final int MAX_ENTRY_COUNT = 20;

  private static final String QUERY =
      """
      SELECT pid, (1000 * extract(epoch FROM now() - xact_start))::int8, usename, state,
             pg_blocking_pids(pid), query
      FROM pg_stat_activity
      WHERE backend_type = 'client backend' AND xact_start IS NOT NULL AND pid <> ALL (?)""";

  private OldTransactionReporter() {}

  public static void install(AgentContext agent) {
    agent
        .getControlMethods()
        .registerMethod(OldTransactions.METHOD, Empty.class, _ -> listTransactions(agent));
  }

  private static OldTransactions listTransactions(AgentContext agent) throws InterruptedException {
    List<ShardRuntime> shards =
        agent.listShards().stream()
            .filter(shard -> shard.getService(TransactionControl.class).hasLongTransaction())
            .toList();
    var executor = Executors.newVirtualThreadPerTaskExecutor();
    var results =
        executor.invokeAll(
            shards.stream().map(OldTransactionReporter::createTask).toList(),
            TIMEOUT_MILLIS,
            TimeUnit.MILLISECONDS);
    executor.shutdown();
    Map<Integer, List<OldTransactions.Entry>> entriesByShard = new HashMap<>();
    for (int index = 0; index < shards.size(); index++) {
      if (results.get(index).state() == Future.State.SUCCESS) {
        entriesByShard.put(shards.get(index).getShardId(), results.get(index).resultNow());
      }
    }
    return new OldTransactions(entriesByShard);
  }

  private static Callable<List<OldTransactions.Entry>> createTask(ShardRuntime shard) {
    return () -> {
      Map<Integer, String> idsByPid = new HashMap<>();
      shard
          .getService(TransactionControl.class)
          .listBackends()
          .forEach(use -> idsByPid.put(use.pid(), use.transactionId().toString()));
      idsByPid.put(0, "prepared");
      // These transactions last for seconds after a late read, and belong to no client.
      List<Integer> holderPids = shard.getService(ConstructedSnapshots.class).listHolderPids();
      List<OldTransactions.Entry> running =
          shard.withConnection(
              connection ->
                  queryEntries(
                      connection, holderPids, pid -> idsByPid.getOrDefault(pid, "pid " + pid)));
      return Stream.concat(
              running.stream(),
              shard.getService(TransactionControl.class).listWithoutBackend().stream())
          .filter(entry -> entry.ageMillis() >= MIN_AGE_MILLIS)
          .sorted(Comparator.comparingLong(OldTransactions.Entry::ageMillis).reversed())
          .limit(MAX_ENTRY_COUNT)
          .toList();
    };
  }

  private static List<OldTransactions.Entry> queryEntries(
      Connection connection, List<Integer> omittedPids, Function<Integer, String> idFormatter)
      throws SQLException {
    var entries = new ArrayList<OldTransactions.Entry>();
    try (var query = connection.prepareStatement(QUERY)) {
      query.setArray(1, connection.createArrayOf("int4", omittedPids.toArray()));
      var rows = query.executeQuery();
      while (rows.next()) {
        entries.add(
            new OldTransactions.Entry(
                idFormatter.apply(rows.getInt(1)),
                rows.getLong(2),
                rows.getString(3),
                rows.getString(4),
                Arrays.stream((Integer[]) rows.getArray(5).getArray())
                    .map(idFormatter)
                    .distinct()
                    .toList(),
                rows.getString(6)));
      }
    }
    return entries;
  }
}
