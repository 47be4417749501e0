package io.kiloshard.agent.move;

import java.sql.SQLException;
import java.util.concurrent.ExecutionException;

/**
 * Decides when an attempt that has copied its rows passes the commit point. It does no I/O itself.
 */
final class Cutover {
  /** Writes are held only when catching up is this fast, or no longer gets faster. */
  private static final long MAX_LAG_MILLIS = 50;

  private static final long DRAIN_TIMEOUT_MILLIS = 250;
  private static final long RETRY_DELAY_MILLIS = 1000;

  /** A transaction gets 40001 once it has outlasted the drain timeout of this many tries. */
  private static final int MAX_BLOCKED_TRY_COUNT = 4;

  /** From this try on, every blocker gets 40001, or overlapping ones could block forever. */
  private static final int FIRST_FORCED_TRY = 30;

  /** The blocking operations on the source and the target. */
  interface Steps {
    /** Makes all commits so far durable on the target, and returns the milliseconds it took. */
    long catchUp() throws SQLException, InterruptedException, ExecutionException;

    /** Holds new writes. The hold can be lifted at any time until it is sealed. */
    void holdWrites();

    /** Returns whether all writers have ended and the hold is intact. */
    boolean waitForDrain(long timeoutMillis);

    /** Aborts the writers that have blocked {@code minBlockedCount} tries, this one included. */
    void abortBlockers(int minBlockedCount);

    /** Copies what the stream lacks, and checks that the target is ready to activate. */
    void prepareTarget() throws SQLException, InterruptedException, ExecutionException;

    /** Makes an intact hold permanent and extends it to reads. Returns false if it was lifted. */
    boolean sealHold();

    /** Commits the release, then has the target activate and requests redirected. */
    void commitRelease();

    void cancelHold();

    void sleep(long millis) throws InterruptedException;
  }

  private Cutover() {}

  static void run(Steps steps) throws SQLException, InterruptedException, ExecutionException {
    for (int tryNumber = 1; !tryRelease(steps, tryNumber >= FIRST_FORCED_TRY); tryNumber++) {
      steps.sleep(RETRY_DELAY_MILLIS);
    }
  }

  private static boolean tryRelease(Steps steps, boolean forced)
      throws SQLException, InterruptedException, ExecutionException {
    long previousLag = Long.MAX_VALUE;
    for (long lag = steps.catchUp();
        lag > MAX_LAG_MILLIS && lag < previousLag;
        lag = steps.catchUp()) {
      previousLag = lag;
    }
    steps.holdWrites();
    try {
      if (!drainWriters(steps, forced)) {
        return false;
      }
      steps.catchUp();
      steps.prepareTarget();
      if (!steps.sealHold()) {
        return false;
      }
      steps.commitRelease();
      return true;
    } finally {
      steps.cancelHold();
    }
  }

  private static boolean drainWriters(Steps steps, boolean forced) {
    if (steps.waitForDrain(DRAIN_TIMEOUT_MILLIS)) {
      return true;
    }
    steps.abortBlockers(forced ? 1 : MAX_BLOCKED_TRY_COUNT);
    return steps.waitForDrain(DRAIN_TIMEOUT_MILLIS);
  }
}
