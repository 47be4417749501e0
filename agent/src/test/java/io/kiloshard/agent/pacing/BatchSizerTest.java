package io.kiloshard.agent.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchSizerTest {
  @Test
  void shrinksBatchesOnlyWhileStatementsWaitForDisk() {
    var sizer = new BatchSizer();
    int cachedConcurrency = sizer.getConcurrency();

    sizer.recordSample(90_000, 1_000);
    assertThat(sizer.getBatchSize()).as("first sample").isEqualTo(BatchSizer.MAX_BATCH_SIZE);

    sizer.recordSample(90_250, 2_000);
    assertThat(sizer.getBatchSize()).isEqualTo(4);
    assertThat(sizer.getConcurrency()).isGreaterThan(cachedConcurrency);

    sizer.recordSample(90_255, 3_000);
    assertThat(sizer.getBatchSize())
        .as("reads from the page cache")
        .isEqualTo(BatchSizer.MAX_BATCH_SIZE);

    sizer.recordSample(0, 4_000);
    assertThat(sizer.getBatchSize()).as("statistics reset").isEqualTo(BatchSizer.MAX_BATCH_SIZE);
  }
}
