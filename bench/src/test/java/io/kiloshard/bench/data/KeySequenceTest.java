package io.kiloshard.bench.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeySequenceTest {
  @ParameterizedTest
  @ValueSource(ints = {100, 2001, 300_000, 1_000_000_000, 2_000_000_011})
  void listsExactlyTheOrdersOfEachKey(int orderCount) {
    var dataset = new Dataset(orderCount, orderCount);
    int startIndex = Math.max(0, orderCount - 100_000);
    var random = new Random(1);
    for (KeySequence keys : List.of(dataset.getBuyerSequence(), dataset.getMerchantSequence())) {
      Map<Integer, List<Integer>> indexesByKey =
          IntStream.range(startIndex, orderCount)
              .boxed()
              .collect(Collectors.groupingBy(keys::computeKey));
      indexesByKey.forEach(
          (key, indexes) -> {
            int endIndex = random.nextBoolean() ? orderCount : indexes.getLast();
            assertThat(listOrders(keys, key, startIndex, endIndex))
                .isEqualTo(indexes.reversed().stream().filter(index -> index < endIndex).toList());
          });
    }
  }

  @Test
  void listsAllOrdersOfASingleKey() {
    var dataset = new Dataset(1, 130, 1, KeyType.BIGINT, Variant.STANDARD, 1);
    assertThat(listOrders(dataset.getMerchantSequence(), 1, 0, 130)).hasSize(130);
  }

  @Test
  void givesTheLargestMerchantOrdersWithEqualTimes() {
    List<Integer> indexes =
        listOrders(new Dataset(1, 500_000).getMerchantSequence(), 1, 0, 500_000);
    long timeCount = indexes.stream().map(Dataset::computeCreatedMicros).distinct().count();
    assertThat((double) timeCount / indexes.size()).isBetween(0.85, 0.95);
  }

  private static List<Integer> listOrders(KeySequence keys, int key, int startIndex, int endIndex) {
    return IntStream.generate(keys.openCursor(key, endIndex)::readOrderIndex)
        .takeWhile(index -> index >= startIndex)
        .boxed()
        .toList();
  }
}
