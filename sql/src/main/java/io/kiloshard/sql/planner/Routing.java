package io.kiloshard.sql.planner;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Analysis.Feature;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.Source;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a whole statement can run. If {@code buckets} evaluates to at most one bucket, the
 * statement runs there unchanged. Otherwise it needs a {@link DistributedPlan}.
 */
record Routing(BucketConstraint buckets, Access access) {
  static Routing analyzeRouting(Analysis analysis) {
    List<Source> sources = analysis.root().getSubtreeSources();
    var parts = new ArrayList<BucketConstraint>();
    sources.stream().filter(Source::isDistributed).map(Source::getConstraint).forEach(parts::add);
    parts.addAll(analysis.routineCalls().getBuckets());
    Access access = chooseAccess(analysis);
    // Writers and lockers of a reference row queue on its home copy.
    boolean prefersHome = analysis.hasFeature(Feature.PREFERS_HOME) || access != Access.READ;
    if (sources.stream().anyMatch(Source::isHome)
        || analysis.hasFeature(Feature.WRITES_HOME)
        || (prefersHome && parts.isEmpty())) {
      parts.add(BucketConstraint.HOME);
    }
    return new Routing(BucketConstraint.createUnion(parts), access);
  }

  private static Access chooseAccess(Analysis analysis) {
    if (!analysis.lockingBlocks().isEmpty()
        || analysis.routineCalls().writesTables()
        || analysis.hasFeature(Feature.WRITES_HOME)) {

      return Access.WRITE;
    }
    if (analysis.writes().isEmpty()) {
      return Access.READ;
    }
    for (Block write : analysis.writes()) {
      Table table = write.findWrittenTable();
      if (table == null || !table.canShareCommit()) {
        return Access.WRITE;
      }
    }
    return Access.BATCHED_WRITE;
  }
}
