package io.kiloshard.agent.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement.Access;
import org.junit.jupiter.api.Test;

class RecentReadsTest {
  private static final long SHARED_BUFFER_BYTES = 1 << 20;

  private final RecentReads reads = new RecentReads();

  @Test
  void keepsRepeatedReadsAndForgetsTheOldest() {
    for (int key = 1; key <= 100; key++) {
      reads.recordRead(createCall(Integer.toString(key), "x"), SHARED_BUFFER_BYTES);
      reads.recordRead(createCall("hot", "x"), SHARED_BUFFER_BYTES);
    }

    assertThat(reads.containsRead(createCall("hot", "x"))).isTrue();
    assertThat(reads.containsRead(createCall("50", "x"))).isTrue();
    assertThat(reads.containsRead(createCall("30", "x"))).isFalse();
    assertThat(reads.containsRead(createCall("5", "0x"))).isFalse();
    assertThat(reads.containsRead(ShardCall.ofText(Access.READ, "SELECT $2, $1", "50", "x")))
        .isFalse();
  }

  private static ShardCall createCall(String first, String second) {
    return ShardCall.ofText(Access.READ, "SELECT $1, $2", first, second);
  }
}
