package io.kiloshard.agent.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PreparedFootprintsTest {
  @Test
  void everyNameFitsAndCoversTheWrittenRows() {
    for (int seed = 0; seed < 5000; seed++) {
      var random = new Random(seed);
      var written = new ArrayList<Footprint>();
      random.longs(random.nextInt(20)).forEach(keyHash -> written.add(createKey(keyHash)));
      BucketSet buckets = BucketSet.of(random.ints(random.nextInt(60), 0, Buckets.COUNT).toArray());
      if (!buckets.isEmpty()) {
        written.add(new Footprint(TableSet.ALL, buckets, ShardCall.ANY_KEY));
      }
      List<Integer> shardIds = random.ints(random.nextInt(1, 9), 0, 999_999_999).boxed().toList();

      PreparedName name = createName(shardIds, written);

      assertThat(name.toString()).hasSizeLessThanOrEqualTo(PreparedName.MAX_LENGTH);
      assertThat(PreparedName.parse(name.toString())).contains(name);
      List<Footprint> decoded = PreparedFootprints.decodeFootprints(name, TableSet.ALL);
      assertThat(written)
          .as("seed %d", seed)
          .allMatch(rows -> decoded.stream().anyMatch(stored -> covers(stored, rows)));
    }
  }

  @Test
  void keysThatDoNotFitBecomeTheirBuckets() {
    List<Footprint> written = new Random(1).longs(16).mapToObj(this::createKey).toList();

    List<Footprint> decoded =
        PreparedFootprints.decodeFootprints(createName(List.of(1, 2), written), TableSet.ALL);

    assertThat(decoded).containsAll(written.subList(0, 10));
    assertThat(decoded.getLast().keyHash()).isEqualTo(ShardCall.ANY_KEY);
    assertThat(decoded.getLast().buckets().size()).isBetween(1, 6);
  }

  private static boolean covers(Footprint stored, Footprint rows) {
    return stored.buckets().containsAll(rows.buckets())
        && (stored.keyHash() == ShardCall.ANY_KEY || stored.keyHash() == rows.keyHash());
  }

  private Footprint createKey(long keyHash) {
    return new Footprint(TableSet.ALL, BucketSet.of((int) keyHash & Buckets.MASK), keyHash);
  }

  private static PreparedName createName(List<Integer> shardIds, List<Footprint> written) {
    var writes = new WriteSet();
    written.forEach(writes::addRows);
    var request =
        new End(
            0,
            Step.PREPARE,
            new TransactionId(1, 2),
            shardIds,
            0,
            TableSet.ALL,
            BucketSet.ALL,
            Map.of());
    return PreparedFootprints.createName(request, 1L << 60, writes);
  }
}
