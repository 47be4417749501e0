package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the declared effects of an analyzed statement. */
public final class EffectAnalyzer {

  /** These functions observe the timeouts, the locks or the transaction that a batch shares. */
  private static final Pattern UNBATCHABLE_NAMES =
      Pattern.compile(
          "current_setting|pg_settings|pg_sleep\\w*|pg_\\w*advisory_\\w+|\\w*advisory_lock\\w*|txid_\\w+|pg_current_(xact_id\\w*|snapshot)|pg_xact_status");

  private static final Pattern CONTAINER_START = Pattern.compile("\\s*[{(\\[\\\\]");

  private final Analysis analysis;
  private final ForeignKeyReach reach;

  /** The statement's views must be expanded. */
  public EffectAnalyzer(Analysis analysis) {
    this.analysis = analysis;
    reach = new ForeignKeyReach(analysis);
  }

  /** Tests whether a text with the identifiers {@code names} can have NOWAIT or SKIP LOCKED. */
  public static boolean observesLocks(Collection<String> names) {
    return names.contains("nowait") || names.containsAll(List.of("skip", "locked"));
  }

  /**
   * Returns the effects of the statement, or of a part of it.
   *
   * @param tokens the text that a shard will run
   * @param isReadOnly whether that text has none of the statement's writes and locking clauses
   */
  public Effects findEffects(List<Token> tokens, boolean isReadOnly) {
    var names = new HashSet<String>();
    Set<Effects.Flag> flags = EnumSet.of(Effects.Flag.PLANNED);
    for (Token token : tokens) {
      if (token.isIdentifier()) {
        names.add(token.value());
      } else if (token.kind() == TokenKind.STRING
          && CONTAINER_START.matcher(token.value()).lookingAt()) {
        flags.add(Effects.Flag.CONTAINER_LITERAL);
      }
    }
    List<Source> sources =
        analysis.root().getSubtreeSources().stream()
            .filter(source -> source.table != null && names.contains(source.table.name().name()))
            .toList();
    if (sources.stream().anyMatch(source -> !isInsertTarget(source))) {
      flags.add(Effects.Flag.SCANS_ROWS);
    }
    // A function that writes is volatile, so each of its statements has a snapshot of its own.
    if (sources.stream().anyMatch(this::isUnlockedSource)
        || analysis.routineCalls().readsTables() && !analysis.routineCalls().writesTables()) {
      flags.add(Effects.Flag.SCANS_UNLOCKED_ROWS);
    }
    if (analysis.writes().stream()
        .anyMatch(
            write ->
                write.getStatement() instanceof Insert insert
                    && !insert.getAssignments().isEmpty())) {
      flags.add(Effects.Flag.UPDATES_ON_CONFLICT);
    }
    if (!isReadOnly
        && !analysis.lockingBlocks().isEmpty()
        && (!analysis.writes().isEmpty()
            || analysis.root().getStatement() instanceof Query query && query.offset() != null)) {
      flags.add(Effects.Flag.LOCKS_OTHER_ROWS);
    }
    if (!isReadOnly && observesLocks(names)) {
      flags.add(Effects.Flag.OBSERVES_LOCKS);
    }
    if (!Collections.disjoint(names, analysis.catalog().timeChecks().typeNames())) {
      flags.add(Effects.Flag.CASTS_WITH_TIME_CHECK);
    }
    if (!isReadOnly && analysis.writes().stream().anyMatch(EffectAnalyzer::drawsManyValues)) {
      // A batch that times out is repeated, which would skip the values that it has drawn.
      flags.addAll(List.of(Effects.Flag.CALLS_NEXTVAL, Effects.Flag.UNBATCHABLE));
    }
    if (names.contains("nextval")
        || names.contains("setval")
        || analysis.routineCalls().mayAdvanceSequence()) {
      flags.add(Effects.Flag.CALLS_NEXTVAL);
    }
    if (Stream.concat(names.stream(), isReadOnly ? Stream.empty() : listDefaultNames())
        .anyMatch(UNBATCHABLE_NAMES.asMatchPredicate())) {
      flags.add(Effects.Flag.UNBATCHABLE);
    }

    if (analysis.hasFeature(Analysis.Feature.CALLS_ROUTINE)
        || !isReadOnly && (reach.mayFireOtherTriggers || callsRoutineInDefault(names))) {
      // A function's body can observe anything that a batch shares.
      flags.add(Effects.Flag.UNBATCHABLE);
    }
    if (dependsOnAnyTable(tokens, names)) {
      flags.add(Effects.Flag.DEPENDS_ON_ANY_TABLE);
    }
    // Without its read tables, a statement would wait for the reservations of unrelated ones.
    if (!isReadOnly
        && !reach.hasUnknownChecks
        && !analysis.routineCalls().readsTables()
        && needsEscrowFlag()) {
      flags.add(Effects.Flag.LOCKS_ESCROW_TABLES);
    }
    if (analysis.routineCalls().readsTables()) {
      flags.add(Effects.Flag.SCANS_ROWS);
      return new Effects(
          null,
          analysis.routineCalls().writesTables()
              ? null
              : isReadOnly ? List.of() : findWrittenTables(),
          flags);
    }
    return isReadOnly
        ? new Effects(listTables(sources, Set.of()), List.of(), flags)
        : new Effects(
            reach.hasUnknownChecks ? null : listTables(sources, reach.checkedTables),
            findWrittenTables(),
            flags);
  }

  private boolean dependsOnAnyTable(List<Token> tokens, Set<String> names) {
    List<Source> sources = analysis.root().getSubtreeSources();
    return analysis.hasFeature(Analysis.Feature.CALLS_ROUTINE)
        || analysis.hasFeature(Analysis.Feature.PREFERS_HOME)
        || sources.stream()
            .anyMatch(source -> source.view != null || source.isHome && source.table == null)
        // The name of a table that is not read may be its row type.
        || analysis.catalog().tables().stream()
            .anyMatch(
                table ->
                    names.contains(table.name().name())
                        && sources.stream().noneMatch(source -> table.equals(source.table)))
        // A composite value whose field is selected may contain any row type.
        || IntStream.range(1, tokens.size())
            .anyMatch(index -> tokens.get(index).is(".") && tokens.get(index - 1).is(")"));
  }

  /** Adds {@link ShardStatement#lateralSql} to the statement, or a part of it, if that is exact. */
  public ShardStatement addLateralSql(ShardStatement statement) {
    return analysis.features().isEmpty()
            && LateralQueries.preservesColumnNames(analysis.sql(), analysis.root())
        ? LateralQueries.addLateralSql(statement)
        : statement;
  }

  /**
   * Tests whether a foreign key, trigger or function can reach sharded rows of another shard key.
   */
  public boolean crossesShardKeys() {
    return reach.crossesShardKeys || analysis.routineCalls().readsTables();
  }

  /** Returns the one shard key value of every sharded row that the statement touches, or null. */
  public BucketConstraint.@Nullable Key findSingleKey() {
    var keys = new HashSet<BucketConstraint.@Nullable Key>();
    analysis.root().getSubtreeSources().stream()
        .filter(source -> source.isDistributed() || source.isHome())
        .forEach(source -> keys.add(findShardKey(source)));
    return keys.size() == 1 && !crossesShardKeys() ? keys.iterator().next() : null;
  }

  /**
   * Tests for a write or lock of escrow rows, if some shard's statement cannot list their table.
   */
  private boolean needsEscrowFlag() {
    List<Source> written =
        listWrittenSources().stream().filter(source -> !source.isPlainInsertTarget()).toList();
    return listTables(written, reach.changedTables).stream()
            .flatMap(name -> analysis.catalog().findTable(name).stream())
            .anyMatch(table -> !table.escrowColumns().isEmpty())
        && (findWrittenTables() == null
            || analysis.writes().stream()
                .map(Block::findWrittenTable)
                .anyMatch(table -> table != null && table.kind() == Table.Kind.REFERENCE));
  }

  private List<Source> listWrittenSources() {
    var written = new ArrayList<Source>();
    analysis.writes().forEach(write -> written.add(write.getSources().getFirst()));
    analysis.lockingBlocks().forEach(block -> written.addAll(block.getSubtreeSources()));
    return written;
  }

  private @Nullable List<TableName> findWrittenTables() {
    List<Source> written = listWrittenSources();
    // A row of a partition also has the name of its partitioned table.
    boolean hasOtherNames =
        written.stream()
            .map(Source::getTable)
            .anyMatch(table -> table != null && table.hasUnknownPartitionEffects());
    return reach.hasUnknownChanges || hasOtherNames
        ? null
        : listTables(written, reach.changedTables);
  }

  private boolean callsRoutineInDefault(Set<String> names) {
    return (names.contains("default")
            || analysis.writes().stream().anyMatch(write -> write.statement instanceof Insert))
        && listDefaultNames().anyMatch(name -> analysis.catalog().findRoutine(name).isPresent());
  }

  /** Returns the identifiers in the column defaults of the written tables. */
  private Stream<String> listDefaultNames() {
    return analysis.writes().stream()
        .map(Block::findWrittenTable)
        .filter(Objects::nonNull)
        .flatMap(table -> table.columns().stream())
        .map(Column::defaultExpression)
        .filter(Objects::nonNull)
        .flatMap(expression -> Lexer.tokenize(expression).stream())
        .filter(Token::isIdentifier)
        .map(Token::value);
  }

  /** Tests for an INSERT ... SELECT whose table has a default from the home shard's sequence. */
  private static boolean drawsManyValues(Block write) {
    Table table = write.findWrittenTable();
    return write.statement instanceof Insert insert
        && insert.source() != null
        && !(insert.source().body() instanceof QueryBody.Values)
        && table != null
        && !table.isDistributed()
        && table.columns().stream()
            .anyMatch(
                column ->
                    column.isIdentity()
                        || Objects.toString(column.defaultExpression(), "").contains("nextval("));
  }

  /** The subqueries in the VALUES of a sharded table run as statements of their own. */
  private boolean isUnlockedSource(Source source) {
    Table target = analysis.findTarget();
    return !source.isLocked()
        && analysis.writes().stream()
            .noneMatch(write -> write.getSources().getFirst().equals(source))
        && !(target != null
            && target.isDistributed()
            && analysis.root().getStatement() instanceof Insert insert
            && insert.source() != null
            && insert.source().body() instanceof QueryBody.Values
            && source.getItem().span().start() < insert.sourceSpan().end());
  }

  private static boolean isInsertTarget(Source source) {
    return source.block.statement instanceof Insert;
  }

  private static BucketConstraint.@Nullable Key findShardKey(Source source) {
    Table table = source.table;
    // A routing ID gives the bucket of its row, but not the shard key.
    boolean isIdShardKey =
        table != null && table.kind() == Table.Kind.CHILD && table.routingId() == null;
    for (BucketConstraint constraint : source.constraints) {
      if (constraint instanceof BucketConstraint.Key key
          && (key.kind() != KeyKind.ID || isIdShardKey)) {
        return key;
      }
    }
    return null;
  }

  private static List<TableName> listTables(List<Source> sources, Set<TableName> otherTables) {
    return Stream.concat(
            sources.stream()
                .map(Source::getTable)
                .filter(Objects::nonNull)
                .flatMap(table -> table.listDeclaredNames().stream()),
            otherTables.stream())
        .distinct()
        .toList();
  }

  /** Returns the effects of the whole statement. */
  public Effects findStatementEffects() {
    return findEffects(Lexer.tokenize(analysis.sql()), false);
  }
}
