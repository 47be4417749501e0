package io.kiloshard.proxy.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DescribeBalancerTest {
  private static final int HOME_SHARD_ID = 0;
  private static final Optional<Description> HOME = createDescription(20_000);
  private static final Optional<Description> ALTERNATE = createDescription(30_000);

  private final CompletableFuture<Void> timeout = new CompletableFuture<>();
  private final DescribeBalancer balancer = new DescribeBalancer(_ -> timeout);
  private final List<CompletableFuture<Optional<Description>>> homeRequests = new ArrayList<>();

  DescribeBalancerTest() {
    describeStatement(1, completedFuture(ALTERNATE));
  }

  @Test
  void answersBurstWithHomeOidsAfterOneMoreHomeRequest() {
    var results =
        Stream.generate(() -> describeStatement(1, completedFuture(ALTERNATE))).limit(100).toList();
    assertThat(homeRequests).hasSize(1);

    homeRequests.get(0).complete(HOME);
    homeRequests.get(1).complete(HOME);

    assertThat(homeRequests).hasSize(2);
    for (var result : results) {
      assertThat(result.resultNow()).usingRecursiveComparison().isEqualTo(HOME);
    }
  }

  @Test
  void discardsOidsOfEarlierSchemaVersion() {
    describeStatement(1, completedFuture(ALTERNATE));
    homeRequests.get(0).complete(HOME);
    homeRequests.get(1).complete(HOME);
    describeStatement(1, completedFuture(ALTERNATE));

    assertThat(describeStatement(1, completedFuture(ALTERNATE))).isCompleted();
    assertThat(describeStatement(2, completedFuture(ALTERNATE))).isNotDone();
  }

  @Test
  void usesHomeShardWhenAlternateFails() {
    var error = new SqlException(SqlState.OVERLOADED, "overloaded");
    var result = describeStatement(1, CompletableFuture.failedFuture(error));

    homeRequests.get(0).completeExceptionally(error);
    homeRequests.get(1).complete(HOME);

    assertThat(result).isCompletedWithValue(HOME);
  }

  @Test
  void usesHomeShardWhenOtherRequestsTimeOut() {
    var result = describeStatement(1, new CompletableFuture<>());

    timeout.complete(null);
    homeRequests.get(1).complete(HOME);

    assertThat(result).isCompletedWithValue(HOME);
  }

  private CompletableFuture<Optional<Description>> describeStatement(
      long schemaVersion, CompletableFuture<Optional<Description>> alternateReply) {
    return balancer.tryDescribe(
        new DescribeBalancer.Route(schemaVersion, HOME_SHARD_ID, 1),
        shardId -> {
          if (shardId != HOME_SHARD_ID) {
            return alternateReply;
          }
          homeRequests.add(new CompletableFuture<>());
          return homeRequests.getLast();
        });
  }

  private static Optional<Description> createDescription(int tableOid) {
    int enumOid = tableOid + 1;
    return Optional.of(
        new Description(
            new int[] {TypeOids.INT8, enumOid},
            List.of(new Description.Field("status", tableOid, (short) 2, enumOid, (short) 4, -1))));
  }
}
