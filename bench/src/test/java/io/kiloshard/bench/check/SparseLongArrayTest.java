package io.kiloshard.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SparseLongArrayTest {
  @Test
  void behavesAsAMapWithDefaultZero() {
    var array = new SparseLongArray();
    var expected = new HashMap<Integer, Long>();
    var random = new Random(1);
    for (long value = 1; value < 200_000; value++) {
      int index = random.nextInt(random.nextBoolean() ? 5000 : Integer.MAX_VALUE);
      assertThat(array.get(index)).isEqualTo(expected.getOrDefault(index, 0L));
      array.set(index, value);
      expected.put(index, value);
    }
    expected.forEach((index, value) -> assertThat(array.get(index)).isEqualTo(value));
  }
}
