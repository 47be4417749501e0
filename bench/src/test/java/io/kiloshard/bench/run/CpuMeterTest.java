package io.kiloshard.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CpuMeterTest {
  @Test
  void countsRunningAndExitedChildren() throws IOException {
    String script = "(for ((i = 0; i < 200000; i++)); do :; done; echo; read); echo; read";
    Process parent = new ProcessBuilder("bash", "-c", script).start();
    try (var input = parent.outputWriter();
        var output = parent.inputReader()) {
      var meter = new CpuMeter(Map.of(parent.pid(), "shard"));
      output.readLine();
      long withRunningChild = meter.readCpuMicros().get("shard");
      input.append('\n').flush();
      output.readLine();

      assertThat(withRunningChild).isPositive();
      assertThat(meter.readCpuMicros().get("shard")).isGreaterThanOrEqualTo(withRunningChild);
    }
  }
}
