package io.kiloshard.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadScopeTest {
  @Test
  void commitAtTheStartOfAReadDoesNotPrecedeItOnAClockThatRuns10PercentFast() {
    assertThat(ReadScope.precedesStart(1_100_000, 1_000_000)).isFalse();
    assertThat(ReadScope.precedesStart(1_110_000, 1_000_000)).isTrue();
  }
}
