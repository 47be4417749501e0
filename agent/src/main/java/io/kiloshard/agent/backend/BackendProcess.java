package io.kiloshard.agent.backend;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.cpu.ProcessScheduling;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import java.io.IOException;
import java.util.Optional;

/** The operating system's view of a backend, which is available if it runs on this host. */
public final class BackendProcess {
  private static final int UNKNOWN_PID = -1;
  private static final int NO_PID = 0;

  private final Channel channel;
  private final int pid;
  private int serverPid = UNKNOWN_PID;
  private boolean hasIdlePolicy;
  private boolean hasIdleAutogroup;

  BackendProcess(Channel channel, int pid) {
    this.channel = channel;
    this.pid = pid;
  }

  /** Returns a clock that advances while the backend computes, or always if it is remote. */
  public long readCpuNanos() {
    return findServerPid().isPresent()
        ? ProcessScheduling.readCpuNanos(pid)
        : Environment.getNanos();
  }

  /** A later call repeats what Linux has refused. */
  public void lowerPriority() {
    if (findServerPid().isEmpty()) {
      return;
    }
    hasIdlePolicy = hasIdlePolicy || ProcessScheduling.setIdlePolicy(pid, true);
    // Each backend starts a session, and so has an autogroup of its own.
    hasIdleAutogroup = hasIdleAutogroup || ProcessScheduling.setIdleAutogroup(pid, true);
  }

  /** Has no effect if the agent lacks the privilege. The backend then serves only reports. */
  public void restorePriority() {
    hasIdlePolicy = hasIdlePolicy && !ProcessScheduling.setIdlePolicy(pid, false);
    hasIdleAutogroup =
        hasIdleAutogroup && (hasIdlePolicy || !ProcessScheduling.setIdleAutogroup(pid, false));
  }

  boolean hasIdlePriority() {
    return hasIdlePolicy || hasIdleAutogroup;
  }

  /** Is empty unless the backend's PID is valid here, and not one of another host or namespace. */
  Optional<Integer> findServerPid() {
    if (serverPid == UNKNOWN_PID) {
      serverPid = readServerPid();
    }
    return serverPid == NO_PID ? Optional.empty() : Optional.of(serverPid);
  }

  private int readServerPid() {
    if (!(channel instanceof EpollDomainSocketChannel socket)) {
      return NO_PID;
    }
    try {
      int peerPid = socket.peerCredentials().pid();
      return ProcessHandle.of(pid)
          .flatMap(ProcessHandle::parent)
          .filter(parent -> parent.pid() == peerPid)
          .map(_ -> peerPid)
          .orElse(NO_PID);
    } catch (IOException closed) {
      return NO_PID;
    }
  }
}
