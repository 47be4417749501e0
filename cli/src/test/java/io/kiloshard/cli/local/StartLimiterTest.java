package io.kiloshard.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class StartLimiterTest {
  @Test
  void startsTheNextProcessOnlyAfterOneThatNeverListensHasExited() throws Exception {
    var limiter = new StartLimiter(1);
    var processes = new CopyOnWriteArrayList<Process>();
    StartLimiter.Launcher launcher =
        () -> {
          assertThat(processes).noneMatch(Process::isAlive);
          processes.add(new ProcessBuilder("sleep", "0.2").start());
          return Optional.of(processes.getLast());
        };
    try (var boundSocket = new Socket();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      boundSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Callable<Optional<Process>> start =
          () ->
              limiter.startProcess(
                  launcher, (InetSocketAddress) boundSocket.getLocalSocketAddress());
      for (Future<Optional<Process>> result : executor.invokeAll(List.of(start, start, start))) {
        assertThat(result.get()).isPresent();
      }
    }
  }
}
