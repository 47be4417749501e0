package io.kiloshard.agent.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.shard.TransactionId;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WaitGraphTest {
  @Test
  void findsNoVictimInChain() {
    assertThat(findVictims(createLockWait(0, 1, 2), createLockWait(1, 2, 3))).isEmpty();
  }

  @Test
  void picksYoungestMemberOfEachCycleAndSparesItsWaiters() {
    assertThat(
            findVictims(
                createLockWait(0, 1, 2),
                createLockWait(1, 2, 1),
                createLockWait(0, 9, 1),
                createLockWait(2, 3, 4),
                createLockWait(3, 4, 3, 9)))
        .containsExactly(2L, 4L);
  }

  @Test
  void leavesLockCycleOnOneShardToPostgres() {
    assertThat(findVictims(createLockWait(0, 1, 2), createLockWait(0, 2, 1))).isEmpty();
  }

  @Test
  void countsPoolWaitOnlyWhenEveryBackendHolderIsBlocked() {
    var poolWait = new Wait(0, new TransactionId(5, 0), 5, true, true, createBlockers(1, 2));
    assertThat(findVictims(poolWait, createLockWait(1, 1, 5))).isEmpty();
    assertThat(findVictims(poolWait, createLockWait(1, 1, 5), createLockWait(1, 2, 5)))
        .containsExactly(5L);
  }

  @Test
  void followsSessionFromItsIdleTransactionToItsWaitingStatement() {
    var readOfSession1 = new Wait(0, new TransactionId(7, 0), 1, true, false, createBlockers(2));
    assertThat(findVictims(readOfSession1, createLockWait(0, 2, 1))).containsExactly(7L);
  }

  @Test
  void ignoresSessionOfBlockerThatEndsByItself() {
    var runningRead = new Wait.Blocker(new TransactionId(8, 0), Wait.Blocker.NO_SESSION);
    var lockTable = new Wait(1, new TransactionId(2, 0), 2, true, false, Set.of(runningRead));
    assertThat(findVictims(createLockWait(0, 1, 2), lockTable)).isEmpty();
  }

  @Test
  void sparesTransactionWhoseCommitHasBegun() {
    var committing = new Wait(1, new TransactionId(2, 0), 2, false, false, createBlockers(1));
    assertThat(findVictims(createLockWait(0, 1, 2), committing)).containsExactly(1L);
  }

  private static List<Long> findVictims(Wait... waits) {
    return WaitGraph.findVictims(List.of(waits)).stream()
        .map(TransactionId::startMillis)
        .sorted()
        .toList();
  }

  private static Wait createLockWait(int shardId, long waiter, long... blockers) {
    return new Wait(
        shardId, new TransactionId(waiter, 0), waiter, true, false, createBlockers(blockers));
  }

  private static Set<Wait.Blocker> createBlockers(long... startMillis) {
    return LongStream.of(startMillis)
        .mapToObj(millis -> new Wait.Blocker(new TransactionId(millis, 0), millis))
        .collect(Collectors.toSet());
  }
}
