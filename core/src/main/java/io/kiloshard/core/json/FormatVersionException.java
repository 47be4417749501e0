package io.kiloshard.core.json;

/** Refuses a stored record that a release with another format wrote. */
public final class FormatVersionException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  FormatVersionException(String recordName, int actual, int supported) {
    super(
        "%s has format version %d, but this release reads version %d"
            .formatted(recordName, actual, supported));
  }
}
