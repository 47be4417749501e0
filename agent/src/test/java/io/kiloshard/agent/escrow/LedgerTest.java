package io.kiloshard.agent.escrow;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.catalog.EscrowColumn;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Compares a ledger with a row to which the transactions are applied one at a time. */
class LedgerTest {
  private static final List<EscrowColumn> COLUMNS =
      List.of(
          new EscrowColumn("available", 0, 30), new EscrowColumn("reserved", -5, Long.MAX_VALUE));

  private record Holder(Ledger.Share share, List<Increment> increments) {}

  private final Ledger ledger = new Ledger(COLUMNS);
  private final List<Holder> holders =
      IntStream.range(0, 5)
          .mapToObj(_ -> new Holder(new Ledger.Share(COLUMNS.size()), new ArrayList<>()))
          .toList();
  private final long[] row = {12, 3};

  @Property(tries = 400)
  void grantedIncrementsApplyInEveryCommitOrder(@ForAll long seed) {
    new LedgerTest().runSchedule(new Random(seed));
  }

  @Test
  void grantsAllOfTheStockAndNoMore() {
    Increment takeOne = Increment.createNeutral(COLUMNS.size());
    takeOne.deltas()[0] = -1;
    takeOne.requireRange(0, 1, Long.MAX_VALUE, 0);

    assertThat(
            IntStream.range(0, 13)
                .mapToObj(index -> ledger.tryReserve(row, holders.get(index % 5).share(), takeOne)))
        .startsWith(Collections.nCopies(12, Ledger.Verdict.GRANTED).toArray(Ledger.Verdict[]::new))
        .endsWith(Ledger.Verdict.UNCERTAIN);
  }

  @Test
  void leavesValuesNearAnOverflowToPostgres() {
    Increment addOne = Increment.createNeutral(COLUMNS.size());
    addOne.deltas()[1] = 1;

    assertThat(
            ledger.tryReserve(new long[] {0, Long.MAX_VALUE}, holders.getFirst().share(), addOne))
        .isEqualTo(Ledger.Verdict.UNCERTAIN);
  }

  private void runSchedule(Random random) {
    ledger.values = row.clone();
    for (int step = 0; step < 200; step++) {
      Holder holder = holders.get(random.nextInt(holders.size()));
      switch (random.nextInt(6)) {
        case 0 -> commitHolder(holder);
        case 1 -> releaseIncrements(holder, random.nextInt(holder.increments().size() + 1), false);
        default -> reserveIncrement(holder, drawIncrement(random));
      }
      assertThat(ledger.values).isEqualTo(row);
      checkGroup(random);
    }
  }

  private void reserveIncrement(Holder holder, Increment increment) {
    long[] ownView = row.clone();
    holder.increments().forEach(earlier -> applyIncrement(ownView, earlier));
    boolean matches = matchesGuards(ownView, increment);
    boolean isAlone = holders.stream().allMatch(other -> other.increments().isEmpty());

    Ledger.Verdict verdict = ledger.tryReserve(row, holder.share(), increment);

    assertThat(verdict == Ledger.Verdict.NO_MATCH).isEqualTo(!matches);
    if (isAlone) {
      assertThat(verdict == Ledger.Verdict.GRANTED).isEqualTo(applyIncrement(ownView, increment));
    }
    if (verdict == Ledger.Verdict.GRANTED) {
      holder.increments().add(increment);
    }
  }

  private void commitHolder(Holder holder) {
    holder.increments().forEach(increment -> assertThat(applyIncrement(row, increment)).isTrue());
    releaseIncrements(holder, 0, true);
  }

  private void releaseIncrements(Holder holder, int keptCount, boolean isCommitted) {
    while (holder.increments().size() > keptCount) {
      ledger.releaseIncrement(holder.share(), holder.increments().removeLast(), isCommitted);
    }
  }

  /** Commits prefixes of some transactions in a random order, one by one and combined. */
  private void checkGroup(Random random) {
    var order = new ArrayList<>(holders);
    Collections.shuffle(order, random);
    var sequence = new ArrayList<Increment>();
    for (Holder holder : order) {
      sequence.addAll(
          holder.increments().subList(0, random.nextInt(holder.increments().size() + 1)));
    }
    if (sequence.isEmpty()) {
      return;
    }
    Increment combined = Increment.combineSequence(sequence);
    long[] serial = row.clone();
    sequence.forEach(increment -> assertThat(applyIncrement(serial, increment)).isTrue());
    long[] grouped = row.clone();
    assertThat(applyIncrement(grouped, combined)).isTrue();
    assertThat(grouped).isEqualTo(serial);

    // After a write that the ledger did not see, the combined guard still equals the single ones.
    long[] overwritten = {random.nextInt(30), random.nextInt(30)};
    boolean matchesCombined = matchesGuards(overwritten, combined);
    boolean matchesEach = true;
    for (Increment increment : sequence) {
      matchesEach &= matchesGuards(overwritten, increment);
      applyIncrement(overwritten, increment);
    }
    assertThat(matchesCombined).isEqualTo(matchesEach);
  }

  private static Increment drawIncrement(Random random) {
    Increment increment = Increment.createNeutral(COLUMNS.size());
    for (int column = 0; column < COLUMNS.size(); column++) {
      increment.deltas()[column] = random.nextInt(3) == 0 ? 0 : random.nextInt(-6, 7);
      increment.requireRange(
          column,
          random.nextInt(3) == 0 ? random.nextInt(12) : Long.MIN_VALUE,
          random.nextInt(5) == 0 ? random.nextInt(10, 30) : Long.MAX_VALUE,
          random.nextBoolean() ? increment.deltas()[column] : 0);
    }
    return increment;
  }

  private static boolean matchesGuards(long[] values, Increment increment) {
    return IntStream.range(0, values.length)
        .allMatch(
            column ->
                values[column] >= increment.minValues()[column]
                    && values[column] <= increment.maxValues()[column]);
  }

  /** Returns whether the guards held before, and the constraints hold afterwards. */
  private static boolean applyIncrement(long[] values, Increment increment) {
    boolean isValid = matchesGuards(values, increment);
    for (int column = 0; column < values.length; column++) {
      values[column] += increment.deltas()[column];
      isValid &=
          values[column] >= COLUMNS.get(column).minValue()
              && values[column] <= COLUMNS.get(column).maxValue();
    }
    return isValid;
  }
}
