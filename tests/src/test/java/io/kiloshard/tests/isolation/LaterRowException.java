package io.kiloshard.tests.isolation;

/** Reports that a statement has written a row which was committed while it waited. */
final class LaterRowException extends RuntimeException {
  private static final long serialVersionUID = 1;
}
