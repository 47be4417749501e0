package io.kiloshard.agent.backend;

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
  private boolean hasIdlePriority;

  BackendProcess(Channel channel, int pid) {
    this.channel = channel;
    this.pid = pid;
  }

  /** Returns a clock that advances while the backend computes, or always if it is remote. */
  public long readCpuNanos() {
    return findServerPid().isPresent() ? ProcessScheduling.readCpuNanos(pid) : System.nanoTime();
  }

  public void lowerPriority() {
    hasIdlePriority =
        hasIdlePriority
            || (findServerPid().isPresent() && ProcessScheduling.setIdlePolicy(pid, true));
  }

  /** Has no effect if the agent lacks the privilege. The pool then closes the backend. */
  public void restorePriority() {
    hasIdlePriority = hasIdlePriority && !ProcessScheduling.setIdlePolicy(pid, false);
  }

  boolean hasIdlePriority() {
    return hasIdlePriority;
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
