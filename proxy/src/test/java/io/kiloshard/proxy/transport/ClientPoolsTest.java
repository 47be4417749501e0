package io.kiloshard.proxy.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientPoolsTest {
  private static final int MIN_WAITER_COUNT = 4;

  private final ClientPools pools = new ClientPools();

  @ParameterizedTest
  @CsvSource({"3, 3", "6, 4", "100, 50", "1000, 872"})
  void slowShardsGetTheirShareOfEachPool(int sessionCount, int expectedCount) {
    openSessions("idle", 5_000);
    List<ClientPools.Member> sessions = openSessions("shop", sessionCount);

    assertThat(startSlowWaits(sessions, /* hasHealthyTraffic= */ true)).isEqualTo(expectedCount);
    sessions.forEach(session -> session.finishStatement(/* isInTransaction= */ false));
    assertThat(startSlowWaits(sessions, /* hasHealthyTraffic= */ true)).isEqualTo(expectedCount);
  }

  @Test
  void poolThatNeedsOnlyTheSlowShardQueues() {
    assertThat(startSlowWaits(openSessions("shop", 100), /* hasHealthyTraffic= */ false))
        .isEqualTo(100);
  }

  @Test
  void closedSessionsNeitherWaitNorEnlargeThePool() {
    List<ClientPools.Member> sessions = openSessions("shop", 100);
    for (ClientPools.Member closed : openSessions("shop", 100)) {
      closed.recordRequest(/* isForSlowShard= */ true);
      closed.close();
      closed.recordRequest(/* isForSlowShard= */ true);
    }

    assertThat(startSlowWaits(sessions, /* hasHealthyTraffic= */ true)).isEqualTo(50);
  }

  private List<ClientPools.Member> openSessions(String applicationName, int count) {
    var key = new ClientPools.Key("10.0.0.1", "app", applicationName);
    return Stream.generate(() -> pools.addSession(key)).limit(count).toList();
  }

  private static int startSlowWaits(List<ClientPools.Member> sessions, boolean hasHealthyTraffic) {
    int waiterCount = 0;
    for (ClientPools.Member session : sessions) {
      for (int count = 0; hasHealthyTraffic && count < 20; count++) {
        session.recordRequest(/* isForSlowShard= */ false);
        session.finishStatement(/* isInTransaction= */ false);
      }
      if (session.permitsSlowWait(MIN_WAITER_COUNT)) {
        session.recordRequest(/* isForSlowShard= */ true);
        waiterCount++;
      }
    }
    return waiterCount;
  }
}
