package io.kiloshard.cli.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;

/** Sends the POSIX signals that {@link ProcessHandle} cannot. */
public final class Signals {
  private Signals() {}

  /** Sends {@code signal}, such as "INT", ignoring processes that have exited. */
  public static void sendSignal(String signal, List<Long> pids) {
    if (pids.isEmpty()) {
      return;
    }
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
    pids.forEach(pid -> command.add(pid.toString()));
    try {
      new ProcessBuilder(command).redirectError(Redirect.DISCARD).start().onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends {@code signal} to process {@code pid} and then to its descendants. */
  public static void signalProcessTree(String signal, long pid) {
    sendSignal(signal, listProcessTree(pid));
  }

  /** Returns {@code pid}, followed by the pids of its descendants. */
  public static List<Long> listProcessTree(long pid) {
    List<Long> pids = new ArrayList<>(List.of(pid));
    ProcessHandle.of(pid).stream()
        .flatMap(ProcessHandle::descendants)
        .forEach(descendant -> pids.add(descendant.pid()));
    return pids;
  }
}
