package io.kiloshard.proxy.engine;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class IntermediateMemoryTest {
  @Test
  void statementIsRefusedUntilAnotherReleasesItsShare() {
    var memory = new IntermediateMemory(100, 0);
    IntermediateMemory.Reservation first = memory.createReservation();
    IntermediateMemory.Reservation second = memory.createReservation();
    first.setSize(80);
    assertThatThrownBy(() -> second.setSize(30)).hasMessageContaining("no memory left");
    first.setSize(0);
    second.setSize(100);
    assertThatThrownBy(() -> second.setSize(101)).hasMessageContaining("intermediate_result_bytes");
  }
}
