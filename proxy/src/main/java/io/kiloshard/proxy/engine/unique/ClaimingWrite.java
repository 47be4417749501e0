package io.kiloshard.proxy.engine.unique;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.engine.Operator;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.transaction.EarlyClaims;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a write: runs its statements, and claims or releases the keys that they return.
 */
final class ClaimingWrite {
  private final ClaimKeysOperator plan;
  private final QueryContext context;
  private final RowBatchBuilder visibleRows = new RowBatchBuilder();

  /** For each key, the shard keys that its reserved claims hold. */
  private final Map<ClaimStore, Map<UUID, String>> reservations = new HashMap<>();

  /**
   * For each key of ON CONFLICT, the digests of the written rows, and whether they were inserted.
   */
  private final Map<ClaimStore, Map<UUID, Boolean>> writtenKeys = new HashMap<>();

  /** For each key, the shard keys of the rows that had its values before the statement. */
  private final Map<ClaimStore, Map<UUID, String>> earlierHolders = new HashMap<>();

  /** The shard keys of the rows that the statement has written so far. */
  private final Set<String> writtenShardKeys = new HashSet<>();

  /** Those of the rows that ON CONFLICT has updated. */
  private final Set<String> updatedShardKeys = new HashSet<>();

  /** The shard key of each row that ON CONFLICT can still update, or null if one is unknown. */
  private @Nullable List<String> expectedUpdates;

  /** For each key of ON CONFLICT, its digests in the rows that run in another row's bucket. */
  private final Map<ClaimStore, Set<UUID>> divertedKeys = new HashMap<>();

  /** The keys that a row of an INSERT can free for another. */
  private final Set<ClaimStore> freeableStores = new LinkedHashSet<>();

  /** Those of them whose holders {@link #recordHolder} has reported for all rows. */
  private final Set<ClaimStore> predictedStores = new HashSet<>();

  /** For each key, the digests that no trigger can free before an INSERT stores them. */
  private final Map<ClaimStore, Set<UUID>> unavailableKeys = new HashMap<>();

  private final Map<ClaimStore, KeyCycles> cycles = new HashMap<>();

  /** Whether a BEFORE trigger can free a key, even for a row that the statement does not return. */
  private boolean hasDeletingTrigger;

  ClaimingWrite(ClaimKeysOperator plan, QueryContext context) {
    this.plan = plan;
    this.context = context;
  }

  /** Saves the second visit of a claim that already holds the right shard key. */
  void recordReservation(ClaimStore store, Claim claim) {
    if (claim.shardKey() != null) {
      reservations
          .computeIfAbsent(store, _ -> new HashMap<>())
          .put(claim.digest(), claim.shardKey());
    }
  }

  boolean isReservedFor(ClaimStore store, Claim claim) {
    return Objects.equals(
        reservations.getOrDefault(store, Map.of()).get(claim.digest()), claim.shardKey());
  }

  /** Records that a row of shard key {@code holder} has the value with {@code digest}. */
  void recordHolder(ClaimStore store, UUID digest, String holder) {
    earlierHolders.computeIfAbsent(store, _ -> new HashMap<>()).put(digest, holder);
  }

  /** Makes the write fail if it stores {@code digest}, even if the holder is gone by then. */
  void recordUnavailableKey(ClaimStore store, UUID digest) {
    unavailableKeys.computeIfAbsent(store, _ -> new HashSet<>()).add(digest);
  }

  /**
   * Makes the write check that no row of an INSERT takes a key of {@code store} from a later one.
   */
  void trackFreeableKey(ClaimStore store, boolean isPredicted, boolean isFreedByTrigger) {
    freeableStores.add(store);
    if (isPredicted) {
      predictedStores.add(store);
    }
    hasDeletingTrigger |= isFreedByTrigger;
  }

  /** Makes each update by ON CONFLICT need an earlier call of {@link #expectUpdate}. */
  void restrictUpdates() {
    expectedUpdates = new ArrayList<>();
  }

  void expectUpdate(String shardKey) {
    if (expectedUpdates != null) {
      expectedUpdates.add(shardKey);
    }
  }

  /** Tests whether each row that ON CONFLICT could update has been updated. */
  boolean hasUpdatedAllHolders() {
    return expectedUpdates != null && expectedUpdates.isEmpty();
  }

  /** Makes the next {@link #executeWrite} fail if it inserts a row with one of {@code claims}. */
  void setDivertedKeys(ClaimStore arbiter, Collection<Claim> claims) {
    divertedKeys.put(arbiter, claims.stream().map(Claim::digest).collect(Collectors.toSet()));
  }

  /** Makes {@link #findWrittenKey} work for {@code store}. */
  void trackArbiter(ClaimStore store) {
    writtenKeys.put(store, new HashMap<>());
  }

  /**
   * Returns whether the row with that key was inserted or updated, or nothing if it was neither.
   */
  Optional<Boolean> findWrittenKey(ClaimStore arbiter, UUID digest) {
    return Optional.ofNullable(requireNonNull(writtenKeys.get(arbiter)).get(digest));
  }

  Set<String> getUpdatedShardKeys() {
    return updatedShardKeys;
  }

  /** Returns the command tag. */
  CompletableFuture<String> executeWrite(Operator write, Parameters parameters) {
    int columnCount = getOldKeysIndex() + (plan.returnsOldKeys() ? 1 : 0);
    return write
        .execute(context, parameters.withBinaryColumns(plan.getVisibleCount(), columnCount))
        .thenCompose(result -> Results.consumeBatches(result, this::acceptRows));
  }

  Result createResult(String commandTag) {
    return new Result(visibleRows.build(), commandTag, null);
  }

  private CompletableFuture<Void> acceptRows(RowBatch batch) {
    if (plan.getVisibleCount() > 0) {
      Results.appendWithinLimit(
          visibleRows,
          RowBatchBuilder.keepColumns(batch, plan.getVisibleCount()),
          plan.getMaxBytes());
    }
    List<byte[][]> rows = batch.decodeRows();
    if (plan.returnsOldKeys()) {
      rows.forEach(this::checkCycles);
    }
    if (!writtenKeys.isEmpty()) {
      rows.stream()
          .filter(row -> row[plan.getVisibleCount() + 1][0] != 't')
          .forEach(row -> recordUpdate(Claim.decodeText(row[plan.getVisibleCount()])));
    }
    divertedKeys.forEach((arbiter, digests) -> checkDivertedRows(arbiter, digests, rows));
    if (!earlierHolders.isEmpty() && !hasDeletingTrigger) {
      rows.forEach(this::checkEarlierHolders);
    }
    if (freeableStores.isEmpty() || rows.stream().skip(1).noneMatch(this::mayFreeKey)) {
      return Futures.runSequentially(plan.getStores(), store -> updateClaims(store, rows));
    }
    var holders = new HashMap<>(earlierHolders);
    return Futures.runSequentially(
            freeableStores.stream().filter(store -> !predictedStores.contains(store)).toList(),
            store -> readHolders(store, rows).thenAccept(found -> holders.put(store, found)))
        .thenCompose(
            _ -> Futures.runSequentially(plan.getStores(), store -> updateClaims(store, rows)))
        .thenRun(() -> holders.forEach((store, found) -> checkLaterRows(store, found, rows)));
  }

  /**
   * Returns the shard keys that the claims of {@code rows} name. Their rows may have other keys.
   */
  private CompletableFuture<Map<UUID, String>> readHolders(ClaimStore store, List<byte[][]> rows) {
    Set<UUID> digests =
        rows.stream()
            .map(row -> Claim.decodeColumns(row, getKeyIndex(store), null))
            .filter(Objects::nonNull)
            .map(Claim::digest)
            .collect(Collectors.toSet());
    return store
        .readClaims(context.getGateway().withoutValidation(), digests)
        .thenApply(
            versions -> {
              var holders = new HashMap<UUID, String>();
              versions.forEach(
                  (digest, version) ->
                      ClaimStore.listShardKeys(version)
                          .filter(Objects::nonNull)
                          .forEach(holder -> holders.put(digest, holder)));
              return holders;
            });
  }

  /**
   * Throws 0A000 if a row may have taken a key before a later row of its holder's shard key freed
   * it.
   */
  private void checkLaterRows(ClaimStore store, Map<UUID, String> holders, List<byte[][]> rows) {
    var laterShardKeys = new HashSet<String>();
    for (byte[][] row : rows.reversed()) {
      String shardKey = Claim.decodeText(row[plan.getVisibleCount()]);
      Claim claim = Claim.decodeColumns(row, getKeyIndex(store), shardKey);
      String holder = claim == null ? null : holders.get(claim.digest());
      // The shard's own index has checked the rows of one shard key in their order.
      if (holder != null && !holder.equals(shardKey) && laterShardKeys.contains(holder)) {
        throw SqlException.unsupported(
            "an INSERT is not supported across shards if one row takes a key of \"%s\" that a later row may have freed"
                .formatted(store.getSql().key().name()),
            "Write the row that frees the key first, or use separate statements.");
      }
      if (mayFreeKey(row)) {
        laterShardKeys.add(shardKey);
      }
    }
  }

  /** A shard's index can have a moving row's outdated copy beside the holder of its key. */
  private void recordUpdate(@Nullable String shardKey) {
    updatedShardKeys.add(shardKey);
    if (expectedUpdates != null && !expectedUpdates.remove(shardKey)) {
      throw writtenKeys.keySet().iterator().next().createOutdatedCopyError();
    }
  }

  private boolean mayFreeKey(byte[][] row) {
    return hasDeletingTrigger || row[plan.getVisibleCount() + 1][0] != 't';
  }

  /** Such a row would be stored with another row's shard key, or in its bucket. */
  private void checkDivertedRows(ClaimStore arbiter, Set<UUID> digests, List<byte[][]> rows) {
    for (byte[][] row : digests.isEmpty() ? List.<byte[][]>of() : rows) {
      Claim claim = Claim.decodeColumns(row, getKeyIndex(arbiter), null);
      if (claim != null
          && digests.contains(claim.digest())
          && row[plan.getVisibleCount() + 1][0] == 't') {
        throw SqlException.unsupported(
            "an upsert is not supported across shards if it frees a key of \"%s\" with which a later row of another shard key conflicts"
                .formatted(arbiter.getSql().key().name()),
            "Insert one row in each statement.");
      }
    }
  }

  /**
   * PostgreSQL checks a row before it writes the next, which therefore cannot free a key for it.
   */
  private void checkEarlierHolders(byte[][] row) {
    String shardKey = Claim.decodeText(row[plan.getVisibleCount()]);
    writtenShardKeys.add(shardKey);
    for (ClaimStore store : plan.getStores()) {
      Claim claim = Claim.decodeColumns(row, getKeyIndex(store), shardKey);
      String holder =
          claim == null ? null : earlierHolders.getOrDefault(store, Map.of()).get(claim.digest());
      if (claim != null && holder != null && !writtenShardKeys.contains(holder)) {
        throw store.getSql().createViolation(claim.keyValues());
      }
    }
  }

  /** The claims of such rows have no conflict, because all the old keys are free by then. */
  private void checkCycles(byte[][] row) {
    String[] oldDigests = requireNonNull(Claim.decodeText(row[getOldKeysIndex()])).split(",", -1);
    for (int index = 0; index < plan.getStores().size(); index++) {
      ClaimStore store = plan.getStores().get(index);
      Claim claim = Claim.decodeColumns(row, getKeyIndex(store), null);
      if (claim != null
          && !oldDigests[index].isEmpty()
          && cycles
              .computeIfAbsent(store, _ -> new KeyCycles(plan.getMaxBytes()))
              .addChange(UUID.fromString(oldDigests[index]), claim.digest())) {
        throw store.getSql().createViolation(claim.keyValues());
      }
    }
  }

  private int getOldKeysIndex() {
    return plan.getVisibleCount() + 2 + 2 * plan.getStores().size();
  }

  private int getKeyIndex(ClaimStore store) {
    return plan.getVisibleCount() + 2 + 2 * plan.getStores().indexOf(store);
  }

  private CompletableFuture<?> updateClaims(ClaimStore store, List<byte[][]> rows) {
    int firstIndex = plan.getVisibleCount();
    int keyIndex = getKeyIndex(store);
    Map<UUID, String> reserved = reservations.computeIfAbsent(store, _ -> new HashMap<>());
    Map<UUID, Boolean> written = writtenKeys.get(store);
    var claims = new ArrayList<Claim>();
    for (byte[][] row : rows) {
      Claim claim = Claim.decodeColumns(row, keyIndex, Claim.decodeText(row[firstIndex]));
      if (claim == null) {
        continue;
      }
      if (written != null) {
        written.put(claim.digest(), row[firstIndex + 1][0] == 't');
      }
      // A reservation serves one row. After that, or after another row's claim, it is void.
      if (!Objects.equals(reserved.remove(claim.digest()), claim.shardKey())) {
        claims.add(claim);
      }
    }
    if (plan.isDelete()) {
      return store.releaseClaims(context.getGateway(), claims);
    }
    // Another writer of an early claim's key may have locked it, and be waiting for this
    // transaction.
    EarlyClaims earlyClaims = context.getGateway().getEarlyClaims();
    claims.removeIf(
        claim -> earlyClaims.holdsKey(store.createKey(claim.digest(), claim.shardKey())));
    Set<UUID> unavailable = unavailableKeys.getOrDefault(store, Set.of());
    return store
        .claimWrittenKeys(context.getGateway(), claims)
        .thenApply(
            duplicate ->
                duplicate.or(
                    () ->
                        claims.stream()
                            .filter(claim -> unavailable.contains(claim.digest()))
                            .findFirst()))
        .thenCompose(
            duplicate -> {
              if (duplicate.isEmpty()) {
                return CompletableFuture.allOf();
              }
              if (written != null && written.getOrDefault(duplicate.get().digest(), false)) {
                throw createUnknownKeyError(store);
              }
              // A conflict on an arbiter precedes the violation, since the row is then not
              // inserted.
              return Futures.runSequentially(
                      listLaterArbiters(store), arbiter -> updateClaims(arbiter, rows))
                  .thenRun(
                      () -> {
                        throw store.getSql().createViolation(duplicate.get().keyValues());
                      });
            });
  }

  private List<ClaimStore> listLaterArbiters(ClaimStore store) {
    return plan.getStores().stream()
        .skip(plan.getStores().indexOf(store) + 1L)
        .filter(writtenKeys::containsKey)
        .toList();
  }

  private static SqlException createUnknownKeyError(ClaimStore store) {
    return SqlException.unsupported(
        "ON CONFLICT cannot resolve a conflict on \"%s\" across shards, because the key is volatile, generated from the shard key, or can be set by a trigger"
            .formatted(store.getSql().key().name()),
        "Pass the key's values as parameters.");
  }
}
