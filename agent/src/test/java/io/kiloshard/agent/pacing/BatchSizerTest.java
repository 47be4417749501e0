package io.kiloshard.agent.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchSizerTest {
  private final BatchSizer sizer = new BatchSizer();
  private BlockReads reads = new BlockReads(1_000_000, 90_000, Double.NaN);
  private long statementCount;

  @Test
  void shrinksBatchesOnlyWhileStatementsWaitForDisk() {
    int cachedConcurrency = sizer.getConcurrency();

    recordSample(1_000, 0, 0);
    assertThat(sizer.getBatchSize()).as("first sample").isEqualTo(BatchSizer.MAX_BATCH_SIZE);

    recordSample(10_000, 10_000, 1_100);
    assertThat(sizer.getBatchSize()).isEqualTo(10);
    assertThat(sizer.getConcurrency()).isGreaterThan(cachedConcurrency);

    recordSample(10_000, 1_000_000, 5_000);
    assertThat(sizer.getBatchSize())
        .as("a scan of the operating system's cache")
        .isEqualTo(BatchSizer.MAX_BATCH_SIZE);

    reads = new BlockReads(0, 0, Double.NaN);
    recordSample(1_000, 0, 0);
    assertThat(sizer.getBatchSize()).as("statistics reset").isEqualTo(BatchSizer.MAX_BATCH_SIZE);
  }

  @Test
  void isDiskBoundFromTheSecondSampleUntilReadTimeHalves() {
    recordSample(1_000, 0, 0);
    recordSample(10_000, 0, 1_500);
    assertThat(sizer.isDiskBound()).isFalse();
    recordSample(10_000, 0, 1_500);
    assertThat(sizer.isDiskBound()).isTrue();
    recordSample(10_000, 0, 700);
    assertThat(sizer.isDiskBound()).isTrue();
    recordSample(10_000, 0, 600);
    assertThat(sizer.isDiskBound()).isFalse();
  }

  @Test
  void fewSlowReadsOfAnIdleShardAreNotDiskBound() {
    for (int index = 0; index < 4; index++) {
      recordSample(5, 20, 50);
      assertThat(sizer.isDiskBound()).isFalse();
    }
  }

  @Test
  void readTimeWithoutDeviceReadsChangesNothing() {
    reads = new BlockReads(0, 0, 5_000);
    for (int index = 0; index < 4; index++) {
      recordSample(4_000, 4_000, 1_500);
      assertThat(sizer.isDiskBound()).isFalse();
      assertThat(sizer.getBatchSize()).isEqualTo(BatchSizer.MAX_BATCH_SIZE);
    }
  }

  private void recordSample(long addedStatementCount, long blockCount, double readMillis) {
    statementCount += addedStatementCount;
    reads =
        new BlockReads(
            reads.blockCount() + blockCount, reads.readMillis() + readMillis, reads.deviceMillis());
    sizer.recordSample(reads, statementCount);
  }
}
