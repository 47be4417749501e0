package io.kiloshard.proxy.engine.paging;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.SortKey;
import io.kiloshard.pgwire.value.BinaryValues;
import io.kiloshard.pgwire.value.PartitionHashes;
import io.kiloshard.pgwire.value.ValueDecoder;
import io.kiloshard.proxy.engine.bucket.BucketResolver;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.plan.CacheablePage;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Creates the calls with which agents merge, and if possible cache, a sorted query. Immutable. */
final class PageCalls {
  private final PageQuery query;
  private final Set<Long> splitHashes;
  private final TimestampAdmission admission;
  private final @Nullable CacheablePage cacheable;

  PageCalls(
      ShardStatement unsortedQuery, List<SortKey> sortKeys, @Nullable CacheablePage cacheable) {
    this.cacheable = cacheable;
    admission =
        new TimestampAdmission(
            cacheable == null ? new int[0] : cacheable.prefixQuery().parameterTypes());
    CacheablePage.IndexQuery indexQuery = cacheable == null ? null : cacheable.indexQuery();
    splitHashes =
        indexQuery == null ? Set.of() : PartitionHashes.hashSplitValues(indexQuery.index());
    String orderBy = PageStatements.formatOrderBy(sortKeys);
    var prefix =
        cacheable == null
            ? null
            : new PageQuery.Prefix(
                cacheable.prefixQuery().appendSql(orderBy),
                cacheable.table().name(),
                cacheable.projection());
    query =
        new PageQuery(
            unsortedQuery.appendSql(orderBy),
            List.copyOf(sortKeys),
            prefix,
            indexQuery == null
                ? null
                : new PageQuery.Index(
                    indexQuery.statement().appendSql(orderBy), indexQuery.coverage()));
  }

  PageCall createCall(Parameters parameters, BucketSet buckets) {
    return new PageCall(
        query,
        parameters,
        cacheable == null || !cacheable.isCacheable() ? null : createLookup(cacheable, parameters),
        createIndexLookup(parameters, buckets, 0));
  }

  /**
   * Returns the call for the rows after the first {@code offset}, or null unless a global index has
   * them.
   */
  @Nullable PageCall createOffsetCall(Parameters parameters, BucketSet buckets, long offset) {
    PageQuery.Index index = query.index();
    PageCall.IndexLookup lookup =
        index != null && index.coverage() == PageQuery.Coverage.ROWS
            ? createIndexLookup(parameters, buckets, offset)
            : null;
    return lookup == null ? null : new PageCall(query, parameters, null, lookup);
  }

  /** Describes a call that has an index lookup. */
  ScatterPlan.Method describeIndexMethod() {
    CacheablePage.IndexQuery index = requireNonNull(requireNonNull(cacheable).indexQuery());
    return new ScatterPlan.Method(
        "page, %s global index %s"
            .formatted(
                index.coverage() == PageQuery.Coverage.ROWS ? "covered by" : "using",
                index.index().index().name()),
        "Index Query: " + requireNonNull(query.index()).statement().sql(),
        "Shard Query: " + query.statement().sql());
  }

  private PageCall.@Nullable IndexLookup createIndexLookup(
      Parameters parameters, BucketSet buckets, long offset) {
    if (cacheable == null || query.index() == null || !buckets.equals(BucketSet.ALL)) {
      return null;
    }
    OptionalLong hash =
        hashPartition(
            cacheable, new BucketResolver(query.statement().parameterTypes(), parameters));
    return hash.isEmpty() || splitHashes.contains(hash.getAsLong())
        ? null
        : new PageCall.IndexLookup(hash.getAsLong(), offset);
  }

  private static OptionalLong hashPartition(CacheablePage page, BucketResolver values) {
    return values.hashPartition(page.partitionColumn(), page.partitionValue());
  }

  private static byte @Nullable [] convertValue(
      BucketResolver values, KeyValue key, int columnTypeOid) {
    byte[] value = values.getBytes(key);
    int valueTypeOid = key instanceof KeyValue.Constant ? TypeOids.UNKNOWN : values.getType(key);
    return value == null
        ? null
        : BinaryValues.convertValue(columnTypeOid, valueTypeOid, values.isBinary(key), value);
  }

  /** Returns null if only a shard can interpret some value. */
  private PageCall.@Nullable Lookup createLookup(CacheablePage page, Parameters parameters) {
    var values = new BucketResolver(query.statement().parameterTypes(), parameters);
    byte[][] cursor = new byte[page.cursor().size()][];
    for (int index = 0; index < cursor.length; index++) {
      byte[] converted =
          convertValue(values, page.cursor().get(index), query.sortKeys().get(index).typeOid());
      if (converted == null) {
        return null;
      }
      cursor[index] = converted;
    }
    OptionalLong hash = hashPartition(page, values);
    Parameters prefixParameters = page.prefixSql().selectParameters(parameters);
    return hash.isEmpty()
            || mayDependOnClock(page.prefixQuery().parameterTypes(), prefixParameters)
            || !admission.admitArguments(prefixParameters)
        ? null
        : new PageCall.Lookup(
            prefixParameters,
            hash.getAsLong(),
            convertValue(values, page.partitionValue(), page.partitionColumn().typeOid()),
            cursor,
            page.includesCursor());
  }

  private static boolean mayDependOnClock(int[] types, Parameters parameters) {
    for (int index = 0; index < types.length; index++) {
      byte[] value = parameters.values()[index];
      if (value != null
          && !ValueDecoder.isInteger(types[index])
          && CacheablePage.mayDependOnClock(new String(value, ISO_8859_1))) {
        return true;
      }
    }
    return false;
  }
}
