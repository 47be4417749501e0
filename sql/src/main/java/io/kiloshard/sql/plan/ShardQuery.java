package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.EffectAnalyzer;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement and the buckets that it needs.
 *
 * @param parameterTypes the types of all parameters of the plan, to which {@code buckets} refers
 * @param usedParameters the zero-based indexes of the parameters in its text, or null if it takes
 *     the plan's parameters unchanged
 * @param singleUseParameters those that occur once, if the statement reads one table once
 */
public record ShardQuery(
    ShardStatement statement,
    BucketConstraint buckets,
    int[] parameterTypes,
    @Nullable BitSet usedParameters,
    BitSet singleUseParameters) {

  public ShardQuery(
      ShardStatement statement,
      BucketConstraint buckets,
      int[] parameterTypes,
      @Nullable BitSet usedParameters) {
    this(statement, buckets, parameterTypes, usedParameters, new BitSet());
  }

  /**
   * Creates the query of one step, with the parameters that it uses and its effects.
   *
   * @param filteredSql null for a step that runs on one shard
   */
  public static ShardQuery createQuery(
      String sql,
      @Nullable String filteredSql,
      int[] parameterTypes,
      BucketConstraint buckets,
      ShardStatement.Access access,
      @Nullable WriteScope writeScope,
      EffectAnalyzer effects) {
    List<Token> tokens = Lexer.tokenize(sql);
    BitSet usedParameters = Lexer.findParameters(tokens);
    // A shard cannot infer the type of a parameter that the step does not use.
    int[] types = new int[parameterTypes.length];
    Arrays.setAll(
        types, index -> usedParameters.get(index) ? parameterTypes[index] : TypeOids.TEXT);
    return new ShardQuery(
        effects.addLateralSql(
            new ShardStatement(
                sql,
                filteredSql,
                types,
                access,
                writeScope,
                effects.findEffects(tokens, access == ShardStatement.Access.READ))),
        buckets,
        parameterTypes,
        usedParameters);
  }

  /**
   * Returns the leading {@code parameters} that the statement declares, with NULL for unused ones.
   */
  public Parameters selectArguments(Parameters parameters) {
    if (usedParameters == null) {
      return parameters;
    }
    int count = statement.parameterTypes().length;
    short[] formats = new short[count];
    byte[][] values = new byte[count][];
    for (int index = usedParameters.nextSetBit(0);
        index >= 0;
        index = usedParameters.nextSetBit(index + 1)) {
      formats[index] = parameters.getFormat(index);
      values[index] = parameters.values()[index];
    }
    return new Parameters(formats, values, parameters.resultFormats());
  }
}
