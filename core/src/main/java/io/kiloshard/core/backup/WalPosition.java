package io.kiloshard.core.backup;

/**
 * Where one shard's part of a restore point is in the archive.
 *
 * @param chainMillis names a run of WAL without gaps
 * @param baseMillis names a base backup within that chain
 * @param segmentName the WAL segment in which the point ends
 * @param byteCount the length of that segment up to the point
 * @param checksum the CRC-32C of those bytes
 */
public record WalPosition(
    long chainMillis,
    long baseMillis,
    int segmentSize,
    String segmentName,
    int byteCount,
    long checksum) {}
