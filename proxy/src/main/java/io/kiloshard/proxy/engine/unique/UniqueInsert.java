package io.kiloshard.proxy.engine.unique;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.proxy.engine.Operator;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.analysis.KeyColumns;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.plan.InsertText;
import io.kiloshard.sql.syntax.Insert;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the keys of an INSERT before its rows are written, so that all inserts of one key queue
 * at its claim. Under ON CONFLICT, a row whose key another shard key holds is diverted to the
 * holder's shard, whose own index then resolves the conflict. Thread-safe.
 *
 * @param arbiters the keys whose conflicts ON CONFLICT handles
 * @param maySkipRows whether something else than those keys can keep a row from being inserted
 */
record UniqueInsert(
    InsertText text,
    InsertVariants variants,
    KeyPredictor predictor,
    List<ClaimStore> stores,
    List<ClaimStore> arbiters,
    boolean maySkipRows) {

  static CompletableFuture<UniqueInsert> prepareInsert(
      QueryEngine engine, QueryContext context, InsertText text, List<ClaimStore> stores) {
    return findArbiterNames(context, text)
        .thenCompose(
            names -> {
              List<ClaimStore> arbiters =
                  stores.stream()
                      .filter(
                          store ->
                              names.isEmpty() || names.get().contains(store.getSql().key().name()))
                      .toList();
              boolean maySkipRows =
                  names.isEmpty()
                      || names.get().size() > 1
                      || text.getTable().hasTrait(Table.Trait.TRIGGERS);
              return KeyPredictor.preparePredictor(
                      engine,
                      context,
                      text,
                      stores.stream().map(store -> store.getSql().key()).toList())
                  .thenApply(
                      predictor ->
                          new UniqueInsert(
                              text,
                              new InsertVariants(engine, text),
                              predictor,
                              stores,
                              arbiters,
                              maySkipRows));
            });
  }

  /** Returns the indexes that PostgreSQL infers, or nothing if the clause applies to all. */
  private static CompletableFuture<Optional<List<String>>> findArbiterNames(
      QueryContext context, InsertText text) {
    if (text.getOnConflict() == null) {
      return completedFuture(Optional.of(List.of()));
    }
    String probe = text.formatArbiterProbe();
    if (probe == null) {
      return completedFuture(Optional.empty());
    }
    return context
        .getGateway()
        .executeOnAnyShard(ShardCall.ofCatalogRead("EXPLAIN (FORMAT JSON) " + probe))
        .thenApply(
            result -> {
              var names = new ArrayList<String>();
              Json.decode(result.rows().decodeRows().getFirst()[0], JsonNode.class)
                  .findPath("Conflict Arbiter Indexes")
                  .forEach(name -> names.add(name.asText()));
              return Optional.of(names);
            });
  }

  /** Returns the command tag. {@code whole} is the statement with all rows unchanged. */
  CompletableFuture<String> insertRows(
      QueryContext context,
      ClaimingWrite write,
      Operator whole,
      Parameters parameters,
      List<Map<Integer, Claim>> claimsByKey,
      boolean canSpeculate) {
    arbiters.forEach(write::trackArbiter);
    trackFreeableKeys(context, write);
    var execution = new Execution(this, context, write, whole, parameters, claimsByKey);
    return arbiters.stream()
        .filter(arbiter -> !predictor.unknownRows().get(stores.indexOf(arbiter)).isEmpty())
        .findFirst()
        .map(arbiter -> execution.insertWithUnknownKeys(arbiter, canSpeculate))
        .orElseGet(
            () -> {
              write.restrictUpdates();
              return execution.insertSegments(canSpeculate);
            });
  }

  /**
   * Tests for an arbiter whose value would change if a diverted row took its holder's shard key.
   */
  private boolean hasKeyDependentArbiter() {
    return arbiters.stream()
        .flatMap(arbiter -> arbiter.getSql().key().columns().stream())
        .anyMatch(name -> KeyColumns.dependsOnKey(text.getTable(), name));
  }

  private void trackFreeableKeys(QueryContext context, ClaimingWrite write) {
    Insert.OnConflict onConflict = text.getOnConflict();
    if (text.getRowCount() == 1) {
      return;
    }
    if (onConflict == null || onConflict.assignments().isEmpty()) {
      for (int index = 0; index < stores.size(); index++) {
        if (!predictor.unknownRows().get(index).isEmpty() && hasFreeingTrigger(context)) {
          write.trackFreeableKey(
              stores.get(index), /* isPredicted= */ false, /* isFreedByTrigger= */ true);
        }
      }
      return;
    }
    boolean isFreedByTrigger =
        WriteReach.changesRowsBeforeUpsert(context.getGateway().getCatalog(), text.getTable());
    for (int index = 0; index < stores.size(); index++) {
      GlobalUniqueKey key = stores.get(index).getSql().key();
      if (isFreedByTrigger
          || key.isAssignedImplicitly()
          || onConflict.assignments().stream()
              .anyMatch(assignment -> !Collections.disjoint(assignment.columns(), key.columns()))) {
        write.trackFreeableKey(
            stores.get(index), predictor.unknownRows().get(index).isEmpty(), isFreedByTrigger);
      }
    }
  }

  /** Tests whether a BEFORE INSERT trigger can delete the holder of a key. */
  private boolean hasFreeingTrigger(QueryContext context) {
    return text.getTable().hasTrait(Table.Trait.TRIGGERS)
        && WriteReach.changesRowsBeforeInsert(context.getGateway().getCatalog(), text.getTable());
  }

  /** The rows from {@code start} to before {@code end}. */
  private record RowRange(int start, int end) {}

  /** The state of one execution. */
  private static final class Execution {
    private final UniqueInsert plan;
    private final QueryContext context;
    private final ClaimingWrite write;
    private final Operator whole;
    private final Parameters parameters;
    private final List<Map<Integer, Claim>> claimsByKey;

    /** The rows that conflict with an existing row on an arbiter, and that row's shard key. */
    private final Map<Integer, String> holdersByRow = new HashMap<>();

    /** By constraint name, the error for a key that is known to be taken. */
    private final Map<String, SqlException> violations = new HashMap<>();

    /** The rows of an upsert with an earlier row's key. They fail unless a trigger skips them. */
    private final Set<Integer> repeatedRows = new HashSet<>();

    private final ExistingKeys existingKeys;
    private long affectedCount;

    Execution(
        UniqueInsert plan,
        QueryContext context,
        ClaimingWrite write,
        Operator whole,
        Parameters parameters,
        List<Map<Integer, Claim>> claimsByKey) {
      this.plan = plan;
      this.context = context;
      this.write = write;
      this.whole = whole;
      this.parameters = parameters;
      this.claimsByKey = claimsByKey;
      existingKeys = new ExistingKeys(context.getGateway());
    }

    CompletableFuture<String> insertWithUnknownKeys(ClaimStore arbiter, boolean canSpeculate) {
      return plan.predictor
          .predictShardKeys(context, parameters)
          .thenApply(shardKeys -> UnknownKeyGuard.findBuckets(arbiter, shardKeys))
          .thenCompose(
              buckets ->
                  canSpeculate && buckets.equals(BucketSet.ALL)
                      ? insertUnlessConflicting()
                      : insertWithGuard(arbiter, buckets, canSpeculate));
    }

    /** A guard would need every shard, so only a repetition after a conflict gets one. */
    private CompletableFuture<String> insertUnlessConflicting() {
      context.getGateway().makeWritesUndoable();
      return insertSegments(/* canSpeculate= */ true)
          .thenApply(
              commandTag -> {
                if (hasSkippedRowWithoutHolder() || !write.getUpdatedShardKeys().isEmpty()) {
                  throw existingKeys.rejectAttempt();
                }
                return commandTag;
              });
    }

    private CompletableFuture<String> insertWithGuard(
        ClaimStore arbiter, BucketSet buckets, boolean canSpeculate) {
      return UnknownKeyGuard.createGuard(context.getGateway(), arbiter, buckets)
          .thenCompose(
              guard ->
                  insertSegments(canSpeculate)
                      .thenCompose(
                          commandTag ->
                              guard
                                  .checkOutcome(
                                      hasSkippedRowWithoutHolder(), write.getUpdatedShardKeys())
                                  .thenApply(_ -> commandTag)));
    }

    /** DO NOTHING rightly skips each row whose known key an owned row holds. */
    private boolean hasSkippedRowWithoutHolder() {
      return affectedCount + (updatesOnConflict() ? 0 : holdersByRow.size())
          < plan.text.getRowCount();
    }

    CompletableFuture<String> insertSegments(boolean canSpeculate) {
      boolean skipsLocks =
          canSpeculate && plan.text.getOnConflict() != null && !updatesOnConflict();
      var allRows = new RowRange(0, plan.text.getRowCount());
      return Futures.runSequentially(
              !skipsLocks
                  ? List.<ClaimStore>of()
                  : plan.arbiters.isEmpty() ? plan.stores : plan.arbiters,
              store ->
                  existingKeys.findHolders(
                      store, listClaims(store, allRows), !plan.arbiters.isEmpty()))
          .thenCompose(
              _ -> {
                holdersByRow.putAll(existingKeys.getHoldersByRow());
                return existingKeys.runInsert(
                    write, () -> Futures.runSequentially(splitAtDuplicates(), this::insertSegment));
              })
          .thenApply(_ -> "INSERT 0 " + affectedCount);
    }

    /** Whether a row conflicts with an earlier one is known only once that has been written. */
    private List<RowRange> splitAtDuplicates() {
      var segments = new ArrayList<RowRange>();
      var keys = new HashSet<List<Object>>();
      int start = 0;
      for (int rowIndex = 0; rowIndex < plan.text.getRowCount(); rowIndex++) {
        var rowKeys = new ArrayList<List<Object>>();
        for (ClaimStore arbiter : plan.arbiters) {
          listClaims(arbiter, new RowRange(rowIndex, rowIndex + 1))
              .values()
              .forEach(claim -> rowKeys.add(List.of(arbiter, claim.digest())));
        }
        if (rowKeys.stream().anyMatch(keys::contains)) {
          segments.add(new RowRange(start, rowIndex));
          start = rowIndex;
          keys.clear();
        }
        keys.addAll(rowKeys);
      }
      segments.add(new RowRange(start, plan.text.getRowCount()));
      return segments;
    }

    private CompletableFuture<?> insertSegment(RowRange segment) {
      return Futures.runSequentially(plan.stores, store -> reserveKeys(store, segment))
          .thenCompose(
              _ ->
                  Futures.runSequentially(
                      plan.maySkipRows ? plan.arbiters : List.of(),
                      arbiter ->
                          requireNoCopies(
                              arbiter,
                              listFreeClaims(arbiter, segment)
                                  .filter(claim -> claim.shardKey() != null)
                                  .toList())))
          .thenCompose(_ -> Futures.runSequentially(splitAtDiversions(segment), this::writeRows))
          .thenCompose(
              _ ->
                  Futures.runSequentially(
                      plan.arbiters, arbiter -> checkOutcome(arbiter, segment)));
    }

    private CompletableFuture<?> reserveKeys(ClaimStore store, RowRange segment) {
      Map<Integer, Claim> claims = listClaims(store, segment);
      claims.keySet().removeAll(existingKeys.getHoldersByRow().keySet());
      claims
          .values()
          .removeIf(claim -> existingKeys.listHeldDigests(store).contains(claim.digest()));
      boolean isArbiter = plan.arbiters.contains(store);
      var distinct = new LinkedHashMap<UUID, Claim>();
      for (Map.Entry<Integer, Claim> entry : claims.entrySet()) {
        Claim claim = entry.getValue();
        if (distinct.putIfAbsent(claim.digest(), claim) != null) {
          recordViolation(store, claim);
        }
        if (isArbiter
            && updatesOnConflict()
            && write.findWrittenKey(store, claim.digest()).isPresent()) {
          if (!WriteReach.hasBeforeInsertTrigger(
              context.getGateway().getCatalog(), plan.text.getTable())) {
            throw InsertVariants.createRepetitionError();
          }
          repeatedRows.add(entry.getKey());
        }
      }
      return store
          .reserveKeys(
              context.getGateway(),
              List.copyOf(distinct.values()),
              isArbiter ? choosePurpose(distinct.size()) : ClaimAcquisition.Purpose.UNIQUE_CHECK)
          .thenCompose(
              holders -> {
                distinct.forEach(
                    (digest, claim) ->
                        write.recordReservation(
                            store,
                            claim.withShardKey(holders.getOrDefault(digest, claim.shardKey()))));
                claims.forEach(
                    (rowIndex, claim) -> {
                      String holder = holders.get(claim.digest());
                      if (holder != null && isArbiter) {
                        holdersByRow.putIfAbsent(rowIndex, holder);
                        write.expectUpdate(holder);
                      } else if (holder != null) {
                        recordViolation(store, claim);
                        recordHolder(store, claim, holder);
                      }
                    });
                return isArbiter
                    ? CompletableFuture.allOf()
                    : recordUnavailableKeys(store, holders);
              });
    }

    /**
     * A trigger can delete one of {@code holders} before the claims are checked. PostgreSQL sees
     * that only if it is the BEFORE trigger of an earlier row, which has the holder's bucket.
     */
    private CompletableFuture<Void> recordUnavailableKeys(
        ClaimStore store, Map<UUID, String> holders) {
      if (holders.isEmpty()
          || !plan.text.getTable().hasTrait(Table.Trait.TRIGGERS)
          || plan.text.getOnConflict() != null && updatesOnConflict()) {
        return CompletableFuture.allOf();
      }
      var lastRowByDigest = new HashMap<UUID, Integer>();
      listClaims(store, new RowRange(0, plan.text.getRowCount()))
          .forEach((rowIndex, claim) -> lastRowByDigest.put(claim.digest(), rowIndex));
      return (plan.hasFreeingTrigger(context)
              ? plan.predictor.predictShardKeys(context, parameters)
              : completedFuture(List.<@Nullable String>of()))
          .thenAccept(
              shardKeys -> {
                // A row with an unknown shard key, or an unknown global key, can be any row.
                if (!shardKeys.isEmpty()
                    && (shardKeys.stream().anyMatch(Objects::isNull)
                        || !plan.predictor
                            .unknownRows()
                            .get(plan.stores.indexOf(store))
                            .isEmpty())) {
                  return;
                }
                var firstRowByBucket = new HashMap<Integer, Integer>();
                for (int index = 0; index < shardKeys.size(); index++) {
                  firstRowByBucket.putIfAbsent(
                      store.findRowBucket(requireNonNull(shardKeys.get(index))), index);
                }
                holders.forEach(
                    (digest, holder) -> {
                      if (firstRowByBucket.getOrDefault(
                              store.findRowBucket(holder), Integer.MAX_VALUE)
                          > requireNonNull(lastRowByDigest.get(digest))) {
                        write.recordUnavailableKey(store, digest);
                      }
                    });
              });
    }

    private ClaimAcquisition.Purpose choosePurpose(int arbiterKeyCount) {
      if (arbiterKeyCount > 1) {
        return ClaimAcquisition.Purpose.ORDERED_INSERT;
      }
      // The update waits for escrow reservations, whose commits need the row lock.
      return updatesOnConflict() && plan.text.getTable().escrowColumns().isEmpty()
          ? ClaimAcquisition.Purpose.SINGLE_UPSERT
          : ClaimAcquisition.Purpose.INSERT;
    }

    /** The write still runs, because the row may be skipped or have an error that comes first. */
    private void recordViolation(ClaimStore store, Claim claim) {
      violations.computeIfAbsent(
          store.getSql().key().name(), _ -> store.getSql().createViolation(claim.keyValues()));
    }

    /** DO UPDATE can free the key. */
    private void recordHolder(ClaimStore store, Claim claim, String holder) {
      if (plan.text.getOnConflict() != null && updatesOnConflict()) {
        write.recordHolder(store, claim.digest(), holder);
      }
    }

    private boolean updatesOnConflict() {
      return !requireNonNull(plan.text.getOnConflict()).assignments().isEmpty();
    }

    private Map<Integer, String> findDiversions(RowRange range) {
      var diversions = new HashMap<Integer, String>();
      for (ClaimStore arbiter : plan.arbiters) {
        listClaims(arbiter, range)
            .forEach(
                (rowIndex, claim) -> {
                  String holder = holdersByRow.get(rowIndex);
                  if (holder != null && !holder.equals(claim.shardKey())) {
                    diversions.put(rowIndex, holder);
                  }
                });
      }
      return diversions;
    }

    private List<RowRange> splitAtDiversions(RowRange segment) {
      Set<Integer> divertedRows = findDiversions(segment).keySet();
      var bounds = new TreeSet<>(List.of(segment.end()));
      if (!divertedRows.isEmpty()
          && (plan.text.readsExcludedKeys() || plan.hasKeyDependentArbiter())) {
        divertedRows.forEach(rowIndex -> bounds.addAll(List.of(rowIndex, rowIndex + 1)));
      }
      repeatedRows.stream()
          .filter(rowIndex -> rowIndex >= segment.start())
          .forEach(rowIndex -> bounds.addAll(List.of(rowIndex, rowIndex + 1)));
      bounds.remove(segment.start());
      return bounds.stream()
          .map(
              end ->
                  new RowRange(Objects.requireNonNullElse(bounds.lower(end), segment.start()), end))
          .toList();
    }

    private CompletableFuture<String> executeRows(RowRange range) {
      Map<Integer, String> diversions = findDiversions(range);
      for (ClaimStore arbiter : plan.arbiters) {
        Map<Integer, Claim> claims = listClaims(arbiter, range);
        claims.keySet().retainAll(diversions.keySet());
        write.setDivertedKeys(arbiter, claims.values());
      }
      if (diversions.isEmpty() && range.end() - range.start() == plan.text.getRowCount()) {
        return write.executeWrite(whole, parameters);
      }
      if (range.end() - range.start() < plan.text.getRowCount()) {
        WriteReach.checkInsertInParts(context.getGateway().getCatalog(), plan.text.getTable());
      }
      if (repeatedRows.contains(range.start())) {
        return plan.variants.executeRepeatedRow(context, parameters, range.start());
      }
      return plan.variants.executeRows(
          context,
          write,
          parameters,
          new InsertVariants.Part(
              range.start(), range.end(), diversions, plan.hasKeyDependentArbiter()),
          plan.stores.getFirst()::findRowBucket);
    }

    private CompletableFuture<?> writeRows(RowRange range) {
      return executeRows(range)
          .handle(
              (commandTag, failure) -> {
                if (failure != null) {
                  SqlException error = SqlException.from(failure);
                  // During a move, an agent cannot tell a duplicate from an outdated copy.
                  throw error.hasSqlState(SqlState.SERIALIZATION_FAILURE)
                      ? violations.getOrDefault(error.getFields().get('n'), error)
                      : error;
                }
                return affectedCount += Result.ofCommand(commandTag).getAffectedRowCount();
              });
    }

    /** A shard's index also holds the rows of moving buckets, which must not decide a conflict. */
    private CompletableFuture<?> checkOutcome(ClaimStore arbiter, RowRange segment) {
      Predicate<Claim> wasInserted =
          claim -> write.findWrittenKey(arbiter, claim.digest()).orElse(false);
      List<Claim> skipped = listFreeClaims(arbiter, segment).filter(wasInserted.negate()).toList();
      if (!skipped.isEmpty() && !plan.maySkipRows) {
        throw arbiter.createOutdatedCopyError();
      }
      return requireNoCopies(arbiter, skipped)
          .thenCompose(_ -> requireOnlyHolders(arbiter, segment));
    }

    /** A copy beside a holder can have decided the condition of DO UPDATE. It is then locked. */
    private CompletableFuture<?> requireOnlyHolders(ClaimStore arbiter, RowRange segment) {
      if (!updatesOnConflict() || write.hasUpdatedAllHolders()) {
        return CompletableFuture.allOf();
      }
      List<Claim> unchanged =
          listClaims(arbiter, segment).entrySet().stream()
              .filter(entry -> holdersByRow.containsKey(entry.getKey()))
              .map(entry -> entry.getValue().withShardKey(holdersByRow.get(entry.getKey())))
              .filter(claim -> write.findWrittenKey(arbiter, claim.digest()).isEmpty())
              .filter(claim -> write.isReservedFor(arbiter, claim))
              .toList();
      return arbiter
          .hasCopyBesideHolder(context.getGateway().withoutValidation(), unchanged)
          .thenAccept(hasCopy -> rejectCopy(arbiter, hasCopy));
    }

    private static void rejectCopy(ClaimStore arbiter, boolean hasCopy) {
      if (hasCopy) {
        throw arbiter.createOutdatedCopyError();
      }
    }

    private CompletableFuture<?> requireNoCopies(ClaimStore arbiter, List<Claim> claims) {
      return arbiter
          .hasAnyCopy(context.getGateway(), claims)
          .thenAccept(hasCopy -> rejectCopy(arbiter, hasCopy));
    }

    private Stream<Claim> listFreeClaims(ClaimStore arbiter, RowRange range) {
      return listClaims(arbiter, range).entrySet().stream()
          .filter(entry -> !holdersByRow.containsKey(entry.getKey()))
          .map(Map.Entry::getValue);
    }

    private Map<Integer, Claim> listClaims(ClaimStore store, RowRange range) {
      Map<Integer, Claim> all = claimsByKey.get(plan.stores.indexOf(store));
      var claims = new LinkedHashMap<Integer, Claim>();
      IntStream.range(range.start(), range.end())
          .filter(all::containsKey)
          .forEach(rowIndex -> claims.put(rowIndex, all.get(rowIndex)));
      return claims;
    }
  }
}
