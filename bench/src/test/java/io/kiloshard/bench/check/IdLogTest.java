package io.kiloshard.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class IdLogTest {
  @Test
  void acceptsInterleavedRanges() {
    assertThat(IdLog.findDuplicate(List.of(createLog(1, 2, 3, 7), createLog(4, 5, 8)))).isEmpty();
  }

  @Test
  void findsDuplicateInsideRange() {
    assertThat(IdLog.findDuplicate(List.of(createLog(1, 2, 3, 4), createLog(3, 9)))).hasValue(3);
  }

  @Test
  void requiresAscendingOrderForEachServer() {
    long otherServerId = 1L << 19;
    IdLog log = createLog(5, otherServerId, 7);
    assertThat(log.recordIds(new long[] {6}, 1)).contains("ID 6 follows ID 7");
  }

  private static IdLog createLog(long... ids) {
    var log = new IdLog();
    assertThat(log.recordIds(ids, ids.length)).isNull();
    return log;
  }
}
