package io.kiloshard.metadata;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataStoreTest {
  private static TestEnsemble ensemble;
  private static MetadataStore store;

  @BeforeAll
  static void startEnsemble(@TempDir Path directory) {
    ensemble = new TestEnsemble(directory, 1);
    ensemble.startMembers(0);
    store = ensemble.connectStore();
  }

  @AfterAll
  static void stopEnsemble() {
    store.close();
    ensemble.close();
  }

  @Test
  void rejectsWritesWhosePreconditionFails() {
    assertThat(store.createRecord("jobs/a", "first")).isTrue();
    assertThat(store.createRecord("jobs/a", "second")).isFalse();
    assertThat(store.replaceRecord("jobs/a", "third", 0)).isTrue();
    assertThat(store.replaceRecord("jobs/a", "third", 0)).isFalse();
    assertThat(store.listRecords("jobs")).containsExactly("a");
  }

  @Test
  void losesNoConcurrentUpdate() {
    store.createRecord("counter", 0);
    try (var executor = Executors.newFixedThreadPool(4)) {
      for (int index = 0; index < 40; index++) {
        executor.execute(() -> store.updateRecord("counter", Integer.class, value -> value + 1));
      }
    }
    assertThat(store.readRecord("counter", Integer.class)).contains(new Versioned<>(40, 40));
  }

  @Test
  void notifiesWatcherOfEachNewRoutingVersionAndRestoresALostOne() {
    List<Long> versions = new CopyOnWriteArrayList<>();
    store.watchRoutingTable(table -> versions.add(table.version()));
    var shard = ShardInfo.createInitial(0, "shard-0", "identity", List.of());
    store.createRoutingTable(RoutingTable.createInitial(List.of(shard)));
    waitUntil("version 0 arrives", () -> versions.contains(0L));

    assertThat(store.updateRoutingTable(table -> table).version()).isZero();
    store.updateRoutingTable(table -> table.withShard(shard.withState(ShardInfo.State.ACTIVE)));
    waitUntil("version 1 arrives", () -> versions.equals(List.of(0L, 1L)));

    // A forced start can lower the version, which later changes then raise to the known one.
    for (long lostCount : List.of(1L, 0L)) {
      long version = versions.getLast();
      store.updateRecord(
          "routing",
          RoutingTable.class,
          table -> table.withShard(shard).withVersion(version - lostCount));
      waitUntil("the lost table is restored", () -> versions.getLast() == version + 1);
      assertThat(store.readRoutingTable().orElseThrow().shards())
          .containsExactly(shard.withState(ShardInfo.State.ACTIVE));
    }
  }

  @Test
  void storesTheLargestRecordAndNamesTheLimitForALargerOne() {
    String largest = "x".repeat(999_998);
    store.createRecord("large", largest);

    assertThatThrownBy(() -> store.replaceRecord("large", largest + "x", 0))
        .hasMessageContaining("exceeds the limit");
    assertThat(store.readRecord("large", String.class)).contains(new Versioned<>(largest, 0));
  }

  @Test
  void transfersLeadershipWhenLeaderLeaves() {
    Election first = store.joinElection("test", "first", new CountDownLatch(1)::await);
    waitUntil("the first candidate leads", first::isLeader);
    try (Election second = store.joinElection("test", "second", new CountDownLatch(1)::await)) {
      waitUntil("both are candidates", () -> store.listRecords("elections/test").size() == 2);
      assertThat(second.isLeader()).isFalse();
      first.close();
      waitUntil("the second candidate leads", second::isLeader);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"srvr", "conf", "dump"})
  void refusesFourLetterCommand(String command) throws Exception {
    NodeConfig member = ensemble.config.getNode("metadata-0");
    try (var socket = new Socket(member.host(), member.port())) {
      socket.getOutputStream().write(command.getBytes(UTF_8));

      assertThat(socket.getInputStream()).asString(UTF_8).startsWith(command + " is not executed");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "kiloshard:wrong"})
  void refusesClientWithoutClusterCredentials(String credentials) throws Exception {
    var client = new ZooKeeper(ensemble.config.getMetadataConnectString(), 4000, _ -> {});
    try {
      if (!credentials.isEmpty()) {
        client.addAuthInfo("digest", credentials.getBytes(UTF_8));
      }
      assertThatThrownBy(() -> client.getChildren("/", false)).isInstanceOf(KeeperException.class);
    } finally {
      client.close();
    }
  }
}
