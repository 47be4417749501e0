package io.kiloshard.metadata;

/** A record with the version to pass to {@link MetadataStore#replaceRecord}. */
public record Versioned<T>(T value, int version) {}
