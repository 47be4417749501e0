package io.kiloshard.core.health;

import java.util.Locale;

/** The ways in which a machine can be slow. An earlier one also causes the later ones. */
public enum Slowness {
  /**
   * The delay is the share of time in which the agent's process was neither running nor runnable,
   * as under a hypervisor's steal. The usage is the share of the CPUs that the agent and its
   * servers have used.
   */
  PAUSED,

  /** The delay is the share of time in which a thread waited for a CPU. The usage is as above. */
  CPU,

  /** The delay is the milliseconds of one flushed write, and the usage the device's MB/s. */
  DISK,

  /**
   * The delay is the milliseconds of a TCP handshake, which the controller measures. The usage is
   * the MB/s of the machine's interfaces.
   */
  NETWORK;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
