package io.kiloshard.core.clock;

import io.netty.buffer.ByteBuf;

/**
 * What a proxy waits for before it uses an agent's reply. Once a client has seen a commit, every
 * later timestamp must be higher, so the commit's timestamp must have passed.
 *
 * @param timestamp the newest commit that the reply can reveal
 * @param nanos after how long it has passed at the latest, by the agent's clock
 * @param agentEarliest the agent's lower bound, if it has a clock, against which the proxy checks
 *     its own
 */
public record ReplyWait(long timestamp, int nanos, long agentEarliest) {
  public static final ReplyWait NONE = new ReplyWait(0, 0, ClusterClock.UNKNOWN);

  /** Returns the delay for a timer, or 0. Without a clock of its own, the agent's bound applies. */
  public long computeDelayNanos(ClusterClock clock) {
    clock.checkPeerTime(agentEarliest);
    if (nanos == 0) {
      return 0;
    }
    long remainingNanos = Math.clamp(timestamp + 1 - clock.getEarliest(), 0, nanos);
    return toTimerNanos(remainingNanos);
  }

  /** Timers run on a clock that a time daemon may speed up by a tenth. */
  static long toTimerNanos(long nanos) {
    return nanos + nanos / 8;
  }

  public void writeTo(ByteBuf output) {
    output.writeLong(agentEarliest).writeInt(nanos);
    if (nanos != 0) {
      output.writeLong(timestamp);
    }
  }

  public static ReplyWait readFrom(ByteBuf input) {
    long agentEarliest = input.readLong();
    int nanos = input.readInt();
    return new ReplyWait(nanos == 0 ? 0 : input.readLong(), nanos, agentEarliest);
  }
}
