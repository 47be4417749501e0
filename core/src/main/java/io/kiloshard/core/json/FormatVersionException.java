package io.kiloshard.core.json;

/** Refuses a stored record that a release with another format wrote. */
public final class FormatVersionException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  FormatVersionException(String recordName, int actual, int oldest, int newest) {
    super(
        "%s has format version %d, but this release reads version %s"
            .formatted(recordName, actual, oldest == newest ? newest : oldest + " to " + newest));
  }
}
