package io.kiloshard.controller.redistribution;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.controller.placement.ClusterLoad;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.placement.PlacementPlan;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.routing.ShardNode;
import io.kiloshard.core.shard.ShardCapacity;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DiskCheckTest {
  private static final long GIGABYTE = 1L << 30;

  @Test
  void needsEachShardsShareOfTheTable() {
    DiskCheck check = createCheck(Table.Kind.SHARDED, "other-host");

    assertThatCode(() -> check.checkEstimate(createLoad(100), 110 * GIGABYTE, 0))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> check.checkEstimate(createLoad(100), 130 * GIGABYTE, 0))
        .hasFieldOrPropertyWithValue("sqlState", "53100")
        .hasMessageContaining("volume of shard-0, which has 102400 MB");
  }

  @Test
  void addsTheCopiesOnOneVolumeAndCountsAReferenceTableWhole() {
    for (DiskCheck check :
        List.of(
            createCheck(Table.Kind.SHARDED, "host"),
            createCheck(Table.Kind.REFERENCE, "other-host"))) {
      assertThatThrownBy(() -> check.checkEstimate(createLoad(100), 70 * GIGABYTE, 0))
          .hasFieldOrPropertyWithValue("sqlState", "53100");
    }
  }

  @Test
  void stopsACopyThatOutgrowsItsEstimate() {
    DiskCheck check = createCheck(Table.Kind.SHARDED, "other-host");
    check.checkRemainingSpace(createLoad(100));
    check.checkRemainingSpace(createLoad(21));

    assertThatThrownBy(() -> check.checkRemainingSpace(createLoad(19)))
        .hasFieldOrPropertyWithValue("sqlState", "53100");
  }

  private static DiskCheck createCheck(Table.Kind kind, String secondHost) {
    var table =
        new Table(
            new TableName("public", "items"),
            kind,
            "id",
            null,
            null,
            List.of(),
            List.of(),
            false,
            false,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of());
    BucketSet evenBuckets = BucketSet.fromPredicate(bucket -> bucket % 2 == 0);
    var plan =
        new PlacementPlan(
            table,
            table,
            Map.of(0, evenBuckets, 1, BucketSet.ALL.subtract(evenBuckets)),
            List.of());
    return new DiskCheck(plan, List.of(createShard(0, "host"), createShard(1, secondHost)));
  }

  private static ShardInfo createShard(int id, String host) {
    var address = new Address(host, 1);
    var node = new ShardNode("shard-" + id, address, null, "agent", address);
    return ShardInfo.createInitial(id, node.name(), "identity", List.of(node));
  }

  private static ClusterLoad createLoad(long freeGigabytes) {
    var report =
        new ShardCapacity(
            1, List.of(), 0, new ShardCapacity.Volume("data", freeGigabytes * GIGABYTE), 0, 0);
    return new ClusterLoad(new double[0], 0, Map.of(0, report, 1, report));
  }
}
