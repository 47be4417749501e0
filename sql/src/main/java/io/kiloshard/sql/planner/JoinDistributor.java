package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Block.Trait;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.plan.ChooseExchangeNode;
import io.kiloshard.sql.plan.ExchangeStage.Share;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.planner.JoinKeys.JoinKey;
import io.kiloshard.sql.planner.exchange.PartitionHash;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses where the FROM and WHERE of a block run in an exchange. Either an anchor stays in place
 * and the other inputs are broadcast to it, or one input drives the block: it is repartitioned, and
 * so is each input that an equality ties to its key. See journal/exchange.md.
 */
final class JoinDistributor {
  /** A key filter pays if the partner is this much smaller than the rows that it filters. */
  private static final int MIN_FILTER_RATIO = 8;

  /** A whole table usually has a match for every row that refers to it. */
  private static final int MIN_WHOLE_TABLE_FILTER_RATIO = 256;

  /** The inputs that share a partitioning. Without keys, the one input is spread evenly. */
  record Repartition(List<JoinInput> inputs, List<JoinKey> keys) {
    static Repartition ofKeys(List<JoinKey> keys) {
      return new Repartition(keys.stream().map(JoinKey::input).toList(), keys);
    }
  }

  private final QueryPlanner planner;
  private final InputSizes sizes;
  private final Map<JoinInput, Intermediate> results = new HashMap<>();

  JoinDistributor(QueryPlanner planner, ChooseExchangeNode.Costs costs) {
    this.planner = planner;
    sizes = new InputSizes(planner, costs);
  }

  /** Adds the steps of the block's inputs, and returns its anchor, or null to run it once. */
  @Nullable Anchor distributeBlock(Block block) {
    if (block.getSubtreeSources().stream().anyMatch(Anchor::isVolatileFunction)
        || block.hasTrait(Trait.RECURSIVE)) {
      return null;
    }
    Anchor inPlace = chooseAnchor(block);
    List<JoinInput> moved = JoinInput.listInputs(block, inPlace == null ? Anchor.NONE : inPlace);
    long movedBytes = sizes.sumBytes(moved);
    if (movedBytes > sizes.getMaxBroadcastBytes()) {
      if (((Query) block.getStatement()).body() instanceof QueryBody.SetOperation operation) {
        Anchor partitioned = partitionOperands(block, operation);
        return partitioned != null ? partitioned : inPlace;
      }
      List<JoinInput> inputs = JoinInput.listInputs(block, Anchor.NONE);
      Repartition best = chooseRepartition(block, inputs);
      if (best != null && sumBroadcastBytes(inputs, best) < movedBytes) {
        return repartitionInputs(block, inputs, best);
      }
    }
    addInputs(block, moved, List.of());
    return inPlace;
  }

  InputSizes getSizes() {
    return sizes;
  }

  /** Tests whether no anchor of {@code block} leaves few enough bytes to broadcast. */
  boolean exceedsBroadcast(Block block) {
    return sumMovedBytes(block, Objects.requireNonNullElse(chooseAnchor(block), Anchor.NONE))
        > sizes.getMaxBroadcastBytes();
  }

  /** Returns the block's sources that share its best key, if that leaves too much to broadcast. */
  List<Source> listFirstJoin(Block block) {
    List<JoinInput> inputs = JoinInput.listInputs(block, Anchor.NONE);
    Repartition best = chooseRepartition(block, inputs);
    if (best == null || sumBroadcastBytes(inputs, best) <= sizes.getMaxBroadcastBytes()) {
      return List.of();
    }
    return block.getSources().stream()
        .filter(source -> best.inputs().contains(new JoinInput(source, source.getSubquery())))
        .toList();
  }

  /** Returns the anchor that leaves the fewest bytes to move. */
  private @Nullable Anchor chooseAnchor(Block block) {
    List<Anchor> candidates = Anchor.findCandidates(block);
    if (candidates.size() < 2) {
      return Anchor.chooseBest(block, candidates);
    }
    long minBytes =
        candidates.stream().mapToLong(anchor -> sumMovedBytes(block, anchor)).min().orElseThrow();
    return Anchor.chooseBest(
        block,
        candidates.stream().filter(anchor -> sumMovedBytes(block, anchor) == minBytes).toList());
  }

  private long sumMovedBytes(Block block, Anchor anchor) {
    return sizes.sumBytes(JoinInput.listInputs(block, anchor));
  }

  private long sumBroadcastBytes(List<JoinInput> inputs, Repartition repartition) {
    return sizes.sumBytes(
        inputs.stream().filter(input -> !repartition.inputs().contains(input)).toList());
  }

  /**
   * Returns the choice that leaves the fewest bytes to broadcast, or null if no input can drive.
   */
  private @Nullable Repartition chooseRepartition(Block block, List<JoinInput> inputs) {
    if (block.getSelect() == null) {
      return null;
    }
    var candidates = new ArrayList<Repartition>();
    for (JoinInput driver : listDrivers(block)) {
      var joinKeys = new JoinKeys(block, addInput(inputs, driver));
      candidates.add(new Repartition(List.of(driver), List.of()));
      for (JoinKey key : joinKeys.listLeaders(driver)) {
        candidates.add(Repartition.ofKeys(joinKeys.findFollowers(key, _ -> true)));
      }
    }
    List<JoinKey> fullJoinKeys = new JoinKeys(block, inputs).findFullJoinKeys(block);
    if (!fullJoinKeys.isEmpty()
        && fullJoinKeys.stream().allMatch(key -> canReorder(block, key.input()))) {
      candidates.add(Repartition.ofKeys(fullJoinKeys));
    }
    return candidates.stream()
        .min(
            Comparator.<Repartition>comparingLong(choice -> sumBroadcastBytes(inputs, choice))
                .thenComparingInt(choice -> choice.inputs().size())
                .thenComparing(
                    choice -> choice.keys().stream().noneMatch(JoinDistributor::isTableKey))
                // Only the driver's rows of one key can be divided, and the larger side has the
                // frequent keys.
                .thenComparingLong(choice -> -sizes.estimateBytes(choice.inputs().getFirst())))
        .orElse(null);
  }

  /** Each row of the block derives from exactly one row of a driver. */
  private static List<JoinInput> listDrivers(Block block) {
    return block.getSources().stream()
        .filter(source -> !source.isNullable())
        .filter(
            source ->
                source.getSubquery() == null
                    ? source.getTable() != null
                    : !source.getSubquery().hasTrait(Trait.CORRELATED))
        .map(source -> new JoinInput(source, source.getSubquery()))
        .filter(input -> input.isDivisible() && canReorder(block, input))
        .toList();
  }

  private static boolean canReorder(Block block, JoinInput input) {
    Block subquery = input.subquery();
    return subquery == null || !isOrdered(subquery) || Anchor.ignoresInputOrder(block);
  }

  /** PostgreSQL passes the order of a sorted subquery on through the queries around it. */
  private static boolean isOrdered(Block query) {
    return !query.getSortTerms().isEmpty()
        || !Anchor.ignoresInputOrder(query)
            && query.getSources().stream()
                .map(Source::getSubquery)
                .anyMatch(inner -> inner != null && isOrdered(inner));
  }

  /** A shard key has many values, so it spreads the rows better than a column such as a country. */
  private static boolean isTableKey(JoinKey key) {
    SourceColumn column = findColumn(key);
    return column != null && column.getKey() != null;
  }

  private static @Nullable SourceColumn findColumn(JoinKey key) {
    Source source = key.input().source();
    return source == null
        ? null
        : (key.input().subquery() == null ? source.getReferencedColumns() : source.getColumns())
            .get(key.columnIndex());
  }

  private static List<JoinInput> addInput(List<JoinInput> inputs, JoinInput input) {
    var extended = new ArrayList<>(inputs);
    if (!inputs.contains(input)) {
      extended.add(input);
    }
    return extended;
  }

  /** An input whose key type has no common hash with the driver's is broadcast instead. */
  private @Nullable Anchor repartitionInputs(
      Block block, List<JoinInput> moved, Repartition choice) {
    JoinInput driver = choice.inputs().getFirst();
    List<JoinInput> inputs = addInput(moved, driver);
    addInputs(block, inputs, choice.inputs());
    List<JoinKey> keys = choice.keys();
    if (requireNonNull(driver.source()).isNullable()) {
      if (findHash(keys) == null) {
        return null;
      }
    } else if (!keys.isEmpty()) {
      keys =
          new JoinKeys(block, inputs)
              .findFollowers(
                  keys.getFirst(),
                  chain -> results.containsKey(chain.getLast().input()) && findHash(chain) != null);
    }
    PartitionHash hash = keys.size() < 2 ? null : findHash(keys);
    if (hash == null) {
      planner.getExchange().setPartitionKeys(getResult(driver), List.of());
      return createAnchor(block, new Repartition(List.of(driver), List.of()));
    }
    for (JoinKey key : keys) {
      planner
          .getExchange()
          .setPartitionKeys(
              getResult(key.input()), List.of(new PartitionHash.Key(key.columnIndex(), hash)));
    }
    return createAnchor(block, Repartition.ofKeys(keys));
  }

  private Anchor createAnchor(Block block, Repartition repartition) {
    var shares = new HashMap<Integer, Share>();
    var sources = new HashSet<Source>();
    var keyColumns = new HashSet<SourceColumn>();
    for (JoinInput input : repartition.inputs()) {
      shares.put(getResult(input).firstParameterIndex(), Share.PARTITIONS);
      if (input.source() != null) {
        sources.add(input.source());
      }
    }
    for (JoinKey key : repartition.keys()) {
      Source source = key.input().source();
      if (source != null && source.getBlock() == block && !source.isNullable()) {
        keyColumns.add(requireNonNull(findColumn(key)));
      }
    }
    JoinInput driver = repartition.inputs().getFirst();
    // Without key columns, no clause relies on finding all rows of one key in one task.
    if (driver.source() != null
        && !driver.source().isNullable()
        && (keyColumns.isEmpty() || !combinesRows(block) || sizes.getMaxBroadcastBytes() == 0)) {
      keyColumns.clear();
      shares.put(getResult(driver).firstParameterIndex(), Share.SLICES);
    }
    boolean rescansInputs = sources.stream().anyMatch(source -> isRescanned(source, block));
    return Anchor.ofPartitions(new Partitioning(shares, sources, keyColumns, rescansInputs));
  }

  private static boolean combinesRows(Block block) {
    return block.hasTrait(Trait.AGGREGATED)
        || block.hasWindows()
        || !block.getDistinctTerms().isEmpty();
  }

  /**
   * PostgreSQL hashes the rows of a plain EXISTS, and runs other correlated queries for each row.
   */
  private static boolean isRescanned(Source source, Block block) {
    Block reader = source.getBlock();
    return reader != block
        && (!reader.hasTrait(Trait.TESTED_FOR_EXISTENCE) || reader.hasTrait(Trait.AGGREGATED));
  }

  /** Rows that a set operation compares are equal in all columns, so any of them can be the key. */
  private @Nullable Anchor partitionOperands(Block block, QueryBody.SetOperation operation) {
    List<JoinInput> operands =
        block.getNestedBlocks().subList(0, operation.operands().size()).stream()
            .map(nested -> new JoinInput(null, nested.block()))
            .toList();
    if (!operands.stream()
            .allMatch(
                input ->
                    input.isDivisible()
                        && !requireNonNull(input.subquery()).hasTrait(Trait.CORRELATED))
        || operation.isUnionAll() && dependsOnOperandOrder(block, operands)) {
      return null;
    }
    addInputs(block, operands, operands);
    var keys = new ArrayList<PartitionHash.Key>();
    for (int index :
        IntStream.range(0, operation.isUnionAll() ? 0 : block.getOutputs().size()).toArray()) {
      PartitionHash hash =
          findHash(operands.stream().map(input -> new JoinKey(input, index)).toList());
      if (hash != null) {
        keys.add(new PartitionHash.Key(index, hash));
      }
    }
    if (keys.isEmpty() && !operation.isUnionAll()) {
      return null;
    }
    operands.forEach(input -> planner.getExchange().setPartitionKeys(getResult(input), keys));
    return createAnchor(block, new Repartition(operands, List.of()));
  }

  /** PostgreSQL returns the operands of an unsorted UNION ALL in turn, and clients rely on that. */
  private static boolean dependsOnOperandOrder(Block block, List<JoinInput> operands) {
    return block.getSortTerms().isEmpty()
        && (((Query) block.getStatement()).hasRowLimit()
            || operands.stream().anyMatch(input -> isOrdered(requireNonNull(input.subquery()))));
  }

  private @Nullable PartitionHash findHash(List<JoinKey> keys) {
    List<ResultColumn> columns =
        keys.stream().map(key -> getResult(key.input()).columns().get(key.columnIndex())).toList();
    return PartitionHash.findHash(columns);
  }

  private Intermediate getResult(JoinInput input) {
    return requireNonNull(results.get(input));
  }

  /**
   * Adds the smallest inputs first, so that their keys can filter the larger ones. A subquery
   * without a join is left to the step that reads it.
   */
  private void addInputs(Block block, List<JoinInput> inputs, List<JoinInput> required) {
    List<JoinKeys.Link> links = new JoinKeys(block, inputs).getLinks();
    for (JoinInput input :
        inputs.stream().sorted(Comparator.comparingLong(sizes::estimateBytes)).toList()) {
      boolean isJoined =
          links.stream()
              .anyMatch(
                  link ->
                      link.leader().input().equals(input) || link.follower().input().equals(input));
      if (!results.containsKey(input) && (isJoined || required.contains(input))) {
        Intermediate rows = createResult(input);
        addKeyFilter(rows, input, links);
        results.put(input, rows);
      }
    }
  }

  private Intermediate createResult(JoinInput input) {
    Source source = input.source();
    Block subquery = input.subquery();
    if (subquery == null) {
      return planner.getFetcher().fetchRows(requireNonNull(source));
    }
    Intermediate rows = planner.materializeQuery(subquery);
    if (source != null && source.getItem() instanceof FromItem.DerivedTable derived) {
      addConditions(rows, source, derived);
    }
    return rows;
  }

  /** Applies the outer query's conditions on a derived table before its rows leave the shard. */
  private void addConditions(Intermediate rows, Source source, FromItem.DerivedTable derived) {
    if (source.getFilters().isEmpty() || derived.alias() == null) {
      return;
    }
    String suffix =
        ") AS %s(%s) WHERE %s"
            .formatted(
                SqlText.quoteIdentifier(derived.getVisibleName()),
                source.getColumns().stream()
                    .map(column -> SqlText.quoteIdentifier(column.getName()))
                    .collect(joining(", ")),
                source.getFilters().stream()
                    .map(filter -> filter.span().getText(planner.getSql()))
                    .collect(joining(") AND (", "(", ")")));
    planner.getExchange().setRestriction(rows, sql -> "SELECT * FROM (" + sql + suffix);
  }

  /** Uses all equalities with the smallest partner that has its rows already. */
  private void addKeyFilter(Intermediate rows, JoinInput input, List<JoinKeys.Link> links) {
    List<JoinKeys.Link> usable =
        links.stream()
            .filter(link -> link.follower().input().equals(input) && canFilter(rows, link))
            .toList();
    JoinInput leader =
        usable.stream()
            .map(link -> link.leader().input())
            .min(Comparator.comparingLong(sizes::estimateBytes))
            .orElse(null);
    // Each task of a partitioned step would receive all keys.
    if (leader == null || rows.step().partitioning() != null) {
      return;
    }
    List<JoinKeys.Link> equalities =
        usable.stream().filter(link -> link.leader().input().equals(leader)).toList();
    Intermediate partner = getResult(leader);
    String keysSql =
        "SELECT %s FROM %s"
            .formatted(
                equalities.stream()
                    .map(link -> Intermediate.formatColumn(link.leader().columnIndex()))
                    .collect(joining(", ")),
                partner.formatRelation());
    KeyedFetch keyed =
        input.subquery() == null
            ? KeyedFetch.matchTable(
                requireNonNull(input.source()), planner.getBuilder().getParameterTypes())
            : null;
    List<String> names = ExchangeGraph.listNames(rows.columns());
    String suffix =
        ") q(%s) WHERE (%s) IN (%s)"
            .formatted(
                String.join(", ", names),
                equalities.stream()
                    .map(link -> "q." + names.get(link.follower().columnIndex()))
                    .collect(joining(", ")),
                keysSql);
    Step step =
        keyed != null
                && equalities.size() == 1
                && Objects.equals(
                    keyed.lookup().partner(), findColumn(equalities.getFirst().leader()))
            ? planner.createScatter(
                new Anchor(List.of(keyed.table())), writer -> keyed.renderQuery(writer, keysSql))
            : rows.step()
                .withQuery(
                    planner
                        .getBuilder()
                        .rewriteQuery(
                            rows.step().query(), sql -> "SELECT * FROM (" + sql + suffix));
    boolean isWholeTable =
        keyed == null
            && leader.subquery() == null
            && requireNonNull(leader.source()).formatFilters(planner.getSql()).isEmpty()
            && !planner.getExchange().hasKeyFilter(partner);
    long maxPartnerBytes =
        Math.min(
            sizes.estimateBytes(input)
                / (isWholeTable ? MIN_WHOLE_TABLE_FILTER_RATIO : MIN_FILTER_RATIO),
            sizes.getMaxBroadcastBytes());
    planner
        .getExchange()
        .setKeyFilter(rows, new ExchangeGraph.KeyFilter(step, partner, maxPartnerBytes));
  }

  /** With a common hash, the two types have an equality that either order of operands finds. */
  private boolean canFilter(Intermediate rows, JoinKeys.Link link) {
    Intermediate partner = results.get(link.leader().input());
    return partner != null
        && partner.firstParameterIndex() < rows.step().query().parameterTypes().length
        && PartitionHash.findHash(
                List.of(
                    rows.columns().get(link.follower().columnIndex()),
                    partner.columns().get(link.leader().columnIndex())))
            != null;
  }
}
