package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.Effects;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Derives the declared effects of an analyzed statement. */
public final class EffectAnalyzer {
  private EffectAnalyzer() {}

  /** Returns effects that cover the statement and each part of it. Views must be expanded. */
  public static Effects findEffects(Analysis analysis) {
    List<Source> sources = analysis.root().getSubtreeSources();
    var written = new ArrayList<Source>();
    analysis.writes().forEach(write -> written.add(write.getSources().getFirst()));
    boolean hasCascades =
        written.stream()
            .map(Source::getTable)
            .anyMatch(table -> table != null && table.hasCascades());
    analysis.lockingBlocks().forEach(block -> written.addAll(block.getSubtreeSources()));
    // A foreign key check can read any table.
    return new Effects(
        analysis.writes().isEmpty() ? listTables(sources) : null,
        hasCascades ? null : listTables(written),
        Effects.UNKNOWN.flags());
  }

  /** Returns the one shard key value of every sharded row that the statement touches, or null. */
  public static BucketConstraint.@Nullable Key findSingleKey(Analysis analysis) {
    if (analysis.writes().stream()
        .map(Block::findWrittenTable)
        .anyMatch(table -> table == null || reachesOtherKeys(table))) {
      return null;
    }
    var keys = new HashSet<BucketConstraint.@Nullable Key>();
    analysis.root().getSubtreeSources().stream()
        .filter(source -> source.isDistributed() || source.isHome())
        .forEach(source -> keys.add(findShardKey(source)));
    return keys.size() == 1 ? keys.iterator().next() : null;
  }

  /** Tests whether a foreign key makes a write of {@code table} touch rows of another shard key. */
  public static boolean reachesOtherKeys(Table table) {
    return table.hasCascades() || table.kind() != Table.Kind.SHARDED;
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

  private static @Nullable List<TableName> listTables(List<Source> sources) {
    return sources.stream().anyMatch(source -> source.view != null)
        ? null
        : sources.stream()
            .map(Source::getTable)
            .filter(Objects::nonNull)
            .map(Table::name)
            .distinct()
            .toList();
  }
}
