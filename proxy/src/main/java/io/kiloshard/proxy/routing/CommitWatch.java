package io.kiloshard.proxy.routing;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.TableSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Records whether the buckets of some calls have had a commit since the start of the client's
 * statement. A write omits the commits that follow the start of its wait for a row.
 */
public final class CommitWatch {
  /** Whether the commits so far can have changed the result of the writes. */
  public enum Verdict {
    HARMLESS,
    CONFLICT,
    UNKNOWN
  }

  final ReadScope scope;
  boolean hasWrite;
  boolean hasCommit;
  private int pendingSnapshotCount;
  private boolean hasSlowWrite;
  private Runnable attemptRejecter = () -> {};
  private final Supplier<CompletableFuture<Verdict>> commitCheck;
  private CompletableFuture<Void> checks = CompletableFuture.allOf();
  private boolean hasConflict;

  /** For calls that only read. */
  public CommitWatch(TableName table) {
    this(table, () -> CompletableFuture.completedFuture(Verdict.UNKNOWN));
  }

  /**
   * Counts the transactions that have written both {@code table}, on any shard, and a table of the
   * call.
   *
   * @param commitCheck runs if there was a commit, as soon as all writes have their snapshots and
   *     one of them is slow. It must not fail
   */
  public CommitWatch(TableName table, Supplier<CompletableFuture<Verdict>> commitCheck) {
    this.commitCheck = commitCheck;
    TableSet tables = TableSet.of(List.of(table));
    scope = new ReadScope(tables, tables, 0, true);
  }

  /** Must complete before {@link #hasSeenCommit}. Fails if a check has found a conflict. */
  public CompletableFuture<Void> awaitChecks() {
    return checks.thenRun(
        () -> {
          if (hasConflict) {
            throw new ReadConflictException();
          }
        });
  }

  void recordWrite(Runnable rejecter) {
    pendingSnapshotCount++;
    attemptRejecter = rejecter;
  }

  void recordSnapshot(boolean isSlow) {
    hasSlowWrite |= isSlow;
    if (--pendingSnapshotCount == 0 && hasSlowWrite && hasCommit) {
      hasCommit = false;
      checks = CompletableFuture.allOf(checks, commitCheck.get().thenAccept(this::applyVerdict));
    }
  }

  private void applyVerdict(Verdict verdict) {
    hasCommit |= verdict == Verdict.UNKNOWN;
    if (verdict == Verdict.CONFLICT) {
      hasConflict = true;
      attemptRejecter.run();
    }
  }

  public boolean hasSeenCommit() {
    return hasCommit;
  }

  /** Whether one of the calls has written or locked rows. */
  public boolean hasSeenWrite() {
    return hasWrite;
  }
}
