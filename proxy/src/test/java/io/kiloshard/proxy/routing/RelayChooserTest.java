package io.kiloshard.proxy.routing;

import static io.kiloshard.proxy.routing.RelayChooser.NO_RELAY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayChooserTest {
  private static final int SHARD_COUNT = 64;
  private static final int BUSY_SHARD_ID = 7;

  private final RelayChooser chooser = new RelayChooser(/* proxyLoopCount= */ 300);

  @Test
  void usesTheRequestedRelaysInTurnUntilTheRequestEnds() {
    recordSkewedPages(chooser);

    assertThat(IntStream.range(0, 4).map(_ -> chooser.chooseRelay(BUSY_SHARD_ID, SHARD_COUNT)))
        .containsExactly(0, 1, 2, 0);
    assertThat(chooser.chooseRelay(BUSY_SHARD_ID + 1, SHARD_COUNT)).isEqualTo(NO_RELAY);

    chooser.recordPage(BUSY_SHARD_ID, 0);
    assertThat(chooser.chooseRelay(BUSY_SHARD_ID, SHARD_COUNT)).isEqualTo(NO_RELAY);
  }

  @Test
  void usesNoRelayOnceAllAgentsAreEquallyBusy() {
    recordSkewedPages(chooser);
    IntStream.range(0, 2_000).forEach(index -> chooser.recordPage(index % SHARD_COUNT, 3));

    assertThat(chooser.chooseRelay(BUSY_SHARD_ID, SHARD_COUNT)).isEqualTo(NO_RELAY);
  }

  @Test
  void usesNoRelayForFewProxies() {
    var smallChooser = new RelayChooser(/* proxyLoopCount= */ 8);
    recordSkewedPages(smallChooser);

    assertThat(smallChooser.chooseRelay(BUSY_SHARD_ID, SHARD_COUNT)).isEqualTo(NO_RELAY);
  }

  /** One agent has an eighth of the pages, and asks for three relays. */
  private static void recordSkewedPages(RelayChooser recorder) {
    for (int index = 0; index < 2_000; index++) {
      int shardId = index % 8 == 0 ? BUSY_SHARD_ID : index % SHARD_COUNT;
      recorder.recordPage(shardId, shardId == BUSY_SHARD_ID ? 3 : 0);
    }
  }
}
