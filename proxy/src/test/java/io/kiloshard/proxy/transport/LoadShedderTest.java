package io.kiloshard.proxy.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.proxy.transport.LoadShedder.WaitPermit;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadShedderTest {
  @ParameterizedTest
  @CsvSource({"20, 50, 20", "50, 50, 32", "200, 50, 100", "200, 100, 200"})
  void limitsTheSessionsThatWaitForAFailover(int sessionCount, int percent, int expectedCount) {
    var shedder = new LoadShedder(new EmbeddedChannel().eventLoop(), percent, _ -> {});
    shedder.addSessions(sessionCount);
    var permits = new ArrayList<WaitPermit>();
    for (int index = 0; index < sessionCount; index++) {
      var permit = new WaitPermit();
      shedder.addBusySessions(1);
      if (shedder.permitsFailoverWait(permit)) {
        permits.add(permit);
      } else {
        shedder.addBusySessions(-1);
      }
    }
    assertThat(permits).hasSize(expectedCount);

    shedder.addBusySessions(sessionCount - expectedCount);
    assertThat(permits).allMatch(shedder::permitsFailoverWait);
  }
}
