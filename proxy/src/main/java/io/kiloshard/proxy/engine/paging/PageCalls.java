package io.kiloshard.proxy.engine.paging;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.SortKey;
import io.kiloshard.pgwire.value.BinaryValues;
import io.kiloshard.pgwire.value.PartitionHashes;
import io.kiloshard.pgwire.value.ValueDecoder;
import io.kiloshard.proxy.engine.bucket.BucketResolver;
import io.kiloshard.proxy.engine.index.EntryLookup;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.plan.CacheablePage;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Creates the calls with which agents merge, and if possible cache, a sorted query. Immutable. */
final class PageCalls {
  private final PageQuery query;
  private final @Nullable EntryLookup entryLookup;
  private final @Nullable CacheablePage cacheable;

  PageCalls(
      ShardStatement unsortedQuery, List<SortKey> sortKeys, @Nullable CacheablePage cacheable) {
    this.cacheable = cacheable;
    entryLookup =
        cacheable == null || !cacheable.isCacheable()
            ? null
            : EntryLookup.planLookup(cacheable, sortKeys);
    String orderBy = PageStatements.formatOrderBy(sortKeys);
    var prefix =
        cacheable == null
            ? null
            : new PageQuery.Prefix(
                cacheable.prefixQuery().appendSql(orderBy),
                cacheable.table().name(),
                cacheable.projection());
    query = new PageQuery(unsortedQuery.appendSql(orderBy), List.copyOf(sortKeys), prefix);
  }

  PageCall createCall(Parameters parameters) {
    return new PageCall(
        query,
        parameters,
        cacheable == null || !cacheable.isCacheable() ? null : createLookup(cacheable, parameters));
  }

  /**
   * Returns the call that names only the partition, or null if only a shard can interpret its
   * value.
   */
  @Nullable PageCall createPartitionCall(Parameters parameters) {
    CacheablePage page = Objects.requireNonNull(cacheable);
    byte[] value =
        convertValue(
            new BucketResolver(query.statement().parameterTypes(), parameters),
            page.partitionValue(),
            page.partitionColumn().typeOid());
    if (value == null) {
      return null;
    }
    long hash =
        PartitionHashes.hashValue(
                page.partitionColumn(), page.partitionColumn().typeOid(), true, value)
            .orElseThrow();
    return new PageCall(
        query,
        parameters,
        new PageCall.Lookup(Parameters.EMPTY, hash, value, new byte[0][], false));
  }

  /** Returns null unless a global index can serve this execution. */
  IndexedPageSearch.@Nullable EntryQuery createEntryQuery(Parameters parameters) {
    if (cacheable == null || entryLookup == null) {
      return null;
    }
    PageCall.Lookup lookup = createLookup(cacheable, parameters);
    byte[] value = lookup == null ? null : lookup.partitionValue();
    return lookup == null || value == null
        ? null
        : new IndexedPageSearch.EntryQuery(
            entryLookup.getIndexName(),
            entryLookup.getBucket(value),
            limit -> entryLookup.createCall(value, lookup.cursor(), limit));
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
    KeyValue partition = page.partitionValue();
    byte[] partitionValue = values.getBytes(partition);
    OptionalLong hash =
        partitionValue == null
            ? OptionalLong.empty()
            : PartitionHashes.hashValue(
                page.partitionColumn(),
                values.getType(partition),
                values.isBinary(partition),
                partitionValue);
    Parameters prefixParameters = page.prefixSql().selectParameters(parameters);
    return hash.isEmpty() || mayDependOnClock(page.prefixQuery().parameterTypes(), prefixParameters)
        ? null
        : new PageCall.Lookup(
            prefixParameters,
            hash.getAsLong(),
            convertValue(values, partition, page.partitionColumn().typeOid()),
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
