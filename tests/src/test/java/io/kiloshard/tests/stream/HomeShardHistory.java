package io.kiloshard.tests.stream;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.ownership.Ownership;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.replication.PublishedRelation;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** The successive owners of bucket 0 and their table OIDs, read directly from the shards. */
final class HomeShardHistory {
  private record HomeShard(String nodeName, Map<String, Integer> oidsByTable) {}

  private final TestCluster cluster;
  private final List<HomeShard> homeShards = new CopyOnWriteArrayList<>();

  HomeShardHistory(TestCluster cluster) throws SQLException {
    this.cluster = cluster;
    recordHomeShard();
  }

  /** Must follow each command that can move bucket 0. */
  void recordHomeShard() throws SQLException {
    for (NodeConfig node : cluster.getConfig().getNodes(Role.SHARD)) {
      try (Connection shard = cluster.openShardConnection(node.name())) {
        if (ownsHomeBucket(shard)) {
          homeShards.add(new HomeShard(node.name(), readTableOids(shard)));
          return;
        }
      }
    }
    throw new AssertionError("no shard owns bucket 0");
  }

  int getLastIndex() {
    return homeShards.size() - 1;
  }

  /**
   * Asserts that {@code relation} has its OID from a shard that has owned bucket 0 during the
   * connection's life. {@code startIndex} is the {@link #getLastIndex} before that was opened.
   */
  void checkOid(int startIndex, PublishedRelation relation) {
    int lastIndex = getLastIndex();
    if (listOids(startIndex, lastIndex, relation).contains(relation.oid())) {
      return;
    }
    HomeShard last = homeShards.get(lastIndex);
    assertThat(isFormerOwner(last))
        .as("a move of bucket 0 from %s explains the OID of %s", last, relation)
        .isTrue();
    waitUntil("the next home shard is recorded", () -> getLastIndex() > lastIndex);
    assertThat(listOids(startIndex, getLastIndex(), relation))
        .as("the home shards' OIDs for %s", relation)
        .contains(relation.oid());
  }

  private List<Integer> listOids(int firstIndex, int lastIndex, PublishedRelation relation) {
    return IntStream.rangeClosed(firstIndex, lastIndex)
        .mapToObj(index -> homeShards.get(index).oidsByTable().get(relation.name().name()))
        .toList();
  }

  /** A node that is down or no longer configured counts as removed. */
  private boolean isFormerOwner(HomeShard homeShard) {
    try (Connection shard = cluster.openShardConnection(homeShard.nodeName())) {
      return !ownsHomeBucket(shard);
    } catch (SQLException | IllegalArgumentException e) {
      return true;
    }
  }

  private static boolean ownsHomeBucket(Connection shard) throws SQLException {
    String document = Sql.queryString(shard, "SELECT document FROM kiloshard.ownership");
    return Json.decode(document.getBytes(UTF_8), Ownership.class)
        .getOwned()
        .contains(Buckets.HOME_BUCKET);
  }

  private static Map<String, Integer> readTableOids(Connection shard) throws SQLException {
    return Sql.queryRows(
            shard, "SELECT relname, oid FROM pg_class WHERE relnamespace = 'public'::regnamespace")
        .stream()
        .collect(toMap(List::getFirst, row -> Integer.valueOf(row.getLast())));
  }
}
