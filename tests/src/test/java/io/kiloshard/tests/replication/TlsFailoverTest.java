package io.kiloshard.tests.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.Setting;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.TestCertificates;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsFailoverTest extends FailoverFixture {
  private static final int TIMEOUT_MILLIS = 4000;

  @Test
  void replacesASilentPrimaryAfterOneTimeout(@TempDir Path directory) throws Exception {
    cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(2)
            .withStandbys(1)
            .withTls(TestCertificates.createCertificate(directory, "host"))
            .withSetting(Setting.FAILOVER_TIMEOUT_MILLIS, TIMEOUT_MILLIS)
            .start();
    waitForShard(FIRST, false);

    cluster.pauseNode(FIRST);
    long startNanos = System.nanoTime();
    Polling.waitUntil(
        "the standby is elected",
        () ->
            (cluster.readLog("controller-0") + cluster.readLog("controller-1"))
                .contains("Elected " + SECOND));
    long detectionMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    cluster.resumeNode(FIRST);

    assertThat(detectionMillis).isLessThan(TIMEOUT_MILLIS * 7 / 4);
  }
}
