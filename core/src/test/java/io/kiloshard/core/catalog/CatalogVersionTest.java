package io.kiloshard.core.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.json.Json;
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

  @Test
  void absentSchemaVersionDefaultsToVersion() {
    String json = "{\"format_version\": 1, \"version\": 7, \"shard_ids\": [0], \"tables\": []}";

    assertThat(Json.decode(json.getBytes(UTF_8), Catalog.class).schemaVersion()).isEqualTo(7);
  }
}
