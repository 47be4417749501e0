package io.kiloshard.core.cpu;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ProcessSchedulingTest {
  /**
   * Prints whether it could lower its own priority, and then exceeds the autogroups' rate limit.
   */
  static final class UnprivilegedProcess {
    private UnprivilegedProcess() {}

    public static void main(String[] arguments) {
      int pid = (int) ProcessHandle.current().pid();
      boolean hasIdlePolicy = ProcessScheduling.setIdlePolicy(pid, true);
      boolean hasIdleAutogroup = ProcessScheduling.setIdleAutogroup(pid, true);
      for (int index = 0; index < 10; index++) {
        ProcessScheduling.setIdleAutogroup(pid, false);
      }
      System.out.println("policy=" + hasIdlePolicy + " autogroup=" + hasIdleAutogroup);
    }
  }

  @Test
  void processWithoutPrivilegesLowersNoPriorityThatItCannotRestore() throws Exception {
    var command = new ArrayList<>(List.of("setsid", "--wait", "prlimit", "--nice=0"));
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("setpriv", "--bounding-set=-sys_nice,-sys_admin", "--inh-caps=-all"));
    }
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            UnprivilegedProcess.class.getName()));

    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(output).contains("policy=false autogroup=false");
    assertThat(process.waitFor()).isZero();
  }
}
