package io.kiloshard.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.testing.TestPostgres;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The proxy and the shards must compute the same bucket for every key. */
class BucketsTest {
  private static final int KEY_COUNT = 5000;
  private static TestPostgres server;

  private final Random random = new Random(1);

  @BeforeAll
  static void startServer() {
    server = TestPostgres.start();
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Test
  void hashesIntegersAsPostgresDoes() throws SQLException {
    var keys = new ArrayList<>(List.of(0L, -1L, Long.MIN_VALUE, Long.MAX_VALUE, 1L << 31));
    keys.addAll(generateKeys(() -> random.nextLong() >> random.nextInt(64)));
    assertSameBuckets(TypeOids.INT8, "int8", keys, Buckets::hashInteger);
    assertSameBuckets(
        TypeOids.INT4, "int4", generateKeys(() -> (long) random.nextInt()), Buckets::hashInteger);
  }

  @Test
  void hashesTextAsPostgresDoes() throws SQLException {
    List<String> keys =
        generateKeys(
            () -> {
              int[] codePoints =
                  random.ints(random.nextInt(40), 1, random.nextBoolean() ? 128 : 0xD800).toArray();
              return new String(codePoints, 0, codePoints.length);
            });
    assertSameBuckets(TypeOids.VARCHAR, "varchar", keys, Buckets::hashText);
  }

  @Test
  void hashesUuidsAsPostgresDoes() throws SQLException {
    assertSameBuckets(
        TypeOids.UUID,
        "uuid",
        generateKeys(() -> new UUID(random.nextLong(), random.nextLong())),
        Buckets::hashUuid);
  }

  private static <T> List<T> generateKeys(Supplier<T> generator) {
    return Stream.generate(generator).limit(KEY_COUNT).toList();
  }

  private <T> void assertSameBuckets(
      int typeOid, String typeName, List<T> keys, Function<T, Integer> hash) throws SQLException {
    var column = new Column("key", typeOid, typeName, true, null, null, Column.Generation.NONE);
    var table =
        new Table(
            new TableName("public", "t"),
            Table.Kind.SHARDED,
            "key",
            null,
            null,
            List.of(column),
            List.of(),
            false,
            false,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of());
    BucketSet selected = BucketSet.fromPredicate(_ -> random.nextBoolean());
    String sql =
        "SELECT %s, %s FROM unnest(?) t(key)"
            .formatted(
                table.formatBucketExpression("t"),
                table.formatBucketFilter("t", 1).replace("$1", "?"));
    try (Connection connection = server.openConnection();
        PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setBytes(1, selected.toBitmap());
      statement.setArray(2, connection.createArrayOf(typeName, keys.toArray()));
      ResultSet rows = statement.executeQuery();
      for (T key : keys) {
        assertThat(rows.next()).isTrue();
        assertThat(hash.apply(key)).as("bucket of %s", key).isEqualTo(rows.getInt(1));
        assertThat(selected.contains(hash.apply(key))).isEqualTo(rows.getBoolean(2));
      }
    }
  }
}
