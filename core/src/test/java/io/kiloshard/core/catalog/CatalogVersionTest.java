package io.kiloshard.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogVersionTest {
  @Test
  void membershipChangeInvalidatesOnlyRequestsWithoutBuckets() {
    Catalog grown = Catalog.createInitial(List.of(0)).changeMembers(List.of(0, 1));

    assertThat(grown.getRequestVersion(BucketSet.ALL)).isEqualTo(1);
    assertThat(grown.getRequestVersion(BucketSet.EMPTY)).isEqualTo(2);
    assertThat(grown.changeSchema(List.of()).getRequestVersion(BucketSet.ALL)).isEqualTo(3);
  }
}
