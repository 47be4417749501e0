package io.kiloshard.proxy.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardStatement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DescribeCoalescerTest {
  private static final Description SHARED_DESCRIPTION = new Description(new int[0], null);
  private static final Description OWN_DESCRIPTION = new Description(new int[0], List.of());

  private final CompletableFuture<Void> timeout = new CompletableFuture<>();
  private final CompletableFuture<Description> firstRequest = new CompletableFuture<>();
  private final DescribeCoalescer coalescer = new DescribeCoalescer(_ -> timeout);

  DescribeCoalescerTest() {
    coalescer.describeStatement(createKey("shop", 1), () -> firstRequest);
  }

  @Test
  void sharesResultOnlyWhileRequestIsPending() {
    CompletableFuture<Description> follower = describeStatement("shop", 1);
    firstRequest.complete(SHARED_DESCRIPTION);

    assertThat(follower).isCompletedWithValue(SHARED_DESCRIPTION);
    assertThat(describeStatement("shop", 1)).isCompletedWithValue(OWN_DESCRIPTION);
  }

  @Test
  void separatesUsersAndCatalogVersions() {
    assertThat(describeStatement("reports", 1)).isCompletedWithValue(OWN_DESCRIPTION);
    assertThat(describeStatement("shop", 2)).isCompletedWithValue(OWN_DESCRIPTION);
  }

  @Test
  void sendsOwnRequestAfterFailure() {
    CompletableFuture<Description> follower = describeStatement("shop", 1);
    firstRequest.completeExceptionally(new SqlException(SqlState.QUERY_CANCELED, "cancelled"));

    assertThat(follower).isCompletedWithValue(OWN_DESCRIPTION);
  }

  @Test
  void sendsOwnRequestAfterTimeout() {
    CompletableFuture<Description> follower = describeStatement("shop", 1);
    timeout.complete(null);

    assertThat(follower).isCompletedWithValue(OWN_DESCRIPTION);
  }

  private CompletableFuture<Description> describeStatement(String user, long catalogVersion) {
    return coalescer.describeStatement(
        createKey(user, catalogVersion), () -> CompletableFuture.completedFuture(OWN_DESCRIPTION));
  }

  private static DescribeCoalescer.Key createKey(String user, long catalogVersion) {
    return new DescribeCoalescer.Key(
        ShardStatement.of(ShardStatement.Access.READ, "SELECT 1", new int[0]),
        new SessionSettings(user, Map.of()),
        catalogVersion);
  }
}
