package io.kiloshard.sql.planner;

import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.rewrite.WhereClauses;
import io.kiloshard.sql.syntax.FromItem;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.util.ArrayList;
import java.util.List;

/**
 * Plans a statement with writes inside WITH that each shard can run whole, because no part needs
 * rows of another bucket. Triggers and foreign key actions then run in PostgreSQL's order.
 */
final class ColocatedWrites {
  private ColocatedWrites() {}

  static boolean isApplicable(Analysis analysis) {
    return analysis.writes().stream().anyMatch(write -> write != analysis.root())
        && analysis.lockingBlocks().isEmpty()
        && analysis.writes().stream().allMatch(write -> staysInBucket(analysis, write))
        && (analysis.writes().contains(analysis.root()) || onlyCountsRows(analysis.root()));
  }

  /** Tests for an UPDATE or DELETE that a shard can run on its own rows of a sharded table. */
  static boolean staysInBucket(Analysis analysis, Block write) {
    Source target = write.getSources().getFirst();
    var anchor = new Anchor(List.of(target));
    List<Block> entries =
        analysis.writes().stream()
            .filter(other -> other != write && other != analysis.root())
            .toList();
    return write.getStatement() instanceof Modification
        && target.isDistributed()
        && !analysis.hasFeature(Analysis.Feature.WRITES_HOME)
        && write.getNestedBlocks().stream()
            .map(Block.Nested::block)
            .noneMatch(
                block -> !entries.contains(block) && block.hasTrait(Block.Trait.NONDETERMINISTIC))
        && write.getSubtreeSources().stream()
            .filter(
                source ->
                    entries.stream().noneMatch(entry -> entry.getSubtreeSources().contains(source)))
            .allMatch(
                source ->
                    source.isWriteResult()
                        ? isJoinedByKey(source, target)
                        : anchor.coversSource(source) && isDeterministic(source));
  }

  static Step createStep(Analysis analysis, PlanBuilder builder) {
    var splicer = new Splicer(analysis.sql());
    var buckets = new ArrayList<BucketConstraint>();
    for (Block write : analysis.writes()) {
      Source target = write.getSources().getFirst();
      WhereClauses.addCondition(
          splicer, write, target.formatBucketFilter(builder.getParameterTypes().length + 1));
      buckets.add(target.getConstraint());
    }
    Span span = analysis.root().getStatement().span();
    return builder.createStep(
        span.getText(analysis.sql()),
        splicer.renderSpan(span),
        BucketConstraint.createUnion(buckets),
        ShardStatement.Access.WRITE);
  }

  private static boolean isDeterministic(Source source) {
    Block subquery = source.getSubquery();
    return subquery != null
        ? !subquery.hasTrait(Block.Trait.NONDETERMINISTIC)
        : !Anchor.isVolatileFunction(source)
            && !(source.getItem() instanceof FromItem.TableReference table && table.isSampled());
  }

  private static boolean isJoinedByKey(Source result, Source target) {
    return result.getBlock() == target.getBlock()
        && result.getLookups().stream()
            .anyMatch(
                lookup -> {
                  SourceColumn.Key key = lookup.column().getKey();
                  SourceColumn.Key partnerKey = lookup.partner().getKey();
                  return key != null
                      && partnerKey != null
                      && key.kind() == partnerKey.kind()
                      && lookup.partner().isKeyOf(target);
                });
  }

  /** Tests for a UNION ALL that has one row without columns for each row that a write returns. */
  private static boolean onlyCountsRows(Block root) {
    var query = (Query) root.getStatement();
    return query.body() instanceof QueryBody.SetOperation operation
        && operation.isUnionAll()
        && !query.hasRowLimit()
        && root.getNestedBlocks().stream()
            .map(Block.Nested::block)
            .filter(block -> block.getStatement() instanceof Query)
            .allMatch(
                operand ->
                    operand.getOutputs().isEmpty()
                        && operand.getDistinctTerms().isEmpty()
                        && !operand.hasTrait(Block.Trait.AGGREGATED)
                        && !operand.hasTrait(Block.Trait.NONDETERMINISTIC)
                        && operand.getSubtreeSources().size() == 1
                        && operand.getSources().stream().anyMatch(Source::isWriteResult));
  }
}
