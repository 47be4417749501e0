package io.kiloshard.core.shard;

/**
 * The new version of a row, as a committed write returned it.
 *
 * @param data one DataRow message
 */
public record WrittenRow(RowFormat format, byte[] partitionValue, byte[] data) {}
