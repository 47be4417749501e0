package io.kiloshard.core.shard;

import io.kiloshard.core.routing.BucketSet;

/**
 * The new version of a row, as a committed write returned it.
 *
 * @param buckets those of the write. A reader with stale routing may list only others
 * @param data one DataRow message
 */
public record WrittenRow(RowFormat format, BucketSet buckets, byte[] partitionValue, byte[] data) {}
