package io.kiloshard.proxy.engine.bucket;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.pgwire.value.ArrayValues;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.plan.ShardQuery;
import java.util.Arrays;
import java.util.List;

/**
 * Removes the keys of other shards from an IN list or an {@code = ANY} array, so that each key
 * costs one index lookup instead of one on every shard. No row of the shard can equal a removed
 * key.
 */
public interface KeyPruner {
  KeyPruner NONE = (arguments, _) -> arguments;

  /** Returns the statement's {@code arguments} for the owner of {@code share}. */
  Parameters pruneKeys(Parameters arguments, BucketSet share);

  /**
   * Whether the pruned arguments select only rows of their share, which then needs no bucket
   * filter.
   */
  default boolean isExact() {
    return false;
  }

  /** A pruner that decodes every key of its statement. */
  record Exact(KeyPruner pruner) implements KeyPruner {
    @Override
    public Parameters pruneKeys(Parameters arguments, BucketSet share) {
      return pruner.pruneKeys(arguments, share);
    }

    @Override
    public boolean isExact() {
      return true;
    }
  }

  static KeyPruner createPruner(ShardQuery query, Parameters parameters) {
    var resolver = new BucketResolver(query.parameterTypes(), parameters);
    return switch (query.buckets()) {
      case BucketConstraint.Union(List<BucketConstraint> parts) ->
          createForList(query, resolver, parts);
      case BucketConstraint.KeyArray(KeyKind kind, KeyValue.Parameter array)
          when isPrunable(query, array) ->
          createForArray(resolver, kind, array);
      default -> NONE;
    };
  }

  private static boolean isPrunable(ShardQuery query, KeyValue.Parameter key) {
    return query.singleUseParameters().get(key.index())
        && key.index() < query.statement().parameterTypes().length;
  }

  private static KeyPruner createForList(
      ShardQuery query, BucketResolver resolver, List<BucketConstraint> parts) {
    int[] bucketsByParameter = new int[query.statement().parameterTypes().length];
    Arrays.fill(bucketsByParameter, BucketResolver.NO_BUCKET);
    int decodedCount = 0;
    for (BucketConstraint part : parts) {
      if (part instanceof BucketConstraint.Key(KeyKind kind, KeyValue.Parameter key)
          && isPrunable(query, key)) {
        bucketsByParameter[key.index()] = resolver.findKeyBucket(kind, key);
        decodedCount += bucketsByParameter[key.index()] == BucketResolver.MANY_BUCKETS ? 0 : 1;
      }
    }
    KeyPruner pruner =
        (arguments, share) -> {
          byte[][] values = arguments.values().clone();
          for (int index = 0; index < bucketsByParameter.length; index++) {
            if (bucketsByParameter[index] >= 0 && !share.contains(bucketsByParameter[index])) {
              values[index] = null;
            }
          }
          return new Parameters(arguments.formats(), values, arguments.resultFormats());
        };
    return decodedCount == parts.size() ? new Exact(pruner) : pruner;
  }

  private static KeyPruner createForArray(
      BucketResolver resolver, KeyKind kind, KeyValue.Parameter array) {
    byte[] value = resolver.getBytes(array);
    boolean isBinary = resolver.isBinary(array);
    int elementType = ArrayValues.getElementType(resolver.getType(array));
    List<byte[]> elements = value == null ? null : ArrayValues.decodeElements(isBinary, value);
    if (value == null
        || elements == null
        || elements.isEmpty()
        || elementType == TypeOids.UNSPECIFIED) {
      return NONE;
    }
    int[] buckets =
        elements.stream()
            .mapToInt(element -> BucketResolver.hashKey(kind, elementType, isBinary, element))
            .toArray();
    if (Arrays.stream(buckets).anyMatch(bucket -> bucket < 0)) {
      return NONE;
    }
    var elementsByBucket = new RowsByBucket(buckets);
    KeyPruner pruner =
        (arguments, share) -> {
          byte[][] values = arguments.values().clone();
          values[array.index()] =
              ArrayValues.replaceElements(
                  isBinary,
                  value,
                  Arrays.stream(elementsByBucket.findRows(share)).mapToObj(elements::get).toList());
          return new Parameters(arguments.formats(), values, arguments.resultFormats());
        };
    return new Exact(pruner);
  }
}
