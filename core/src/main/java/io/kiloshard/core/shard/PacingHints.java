package io.kiloshard.core.shard;

/**
 * What a request loses by waiting for a larger batch. See journal/pacing-hints.md.
 *
 * @param isMultiRound whether the client's statement needs several requests in sequence
 * @param hasIdleSessions whether most of the proxy's sessions are idle, so that a delay does not
 *     lower the clients' request rate
 */
public record PacingHints(boolean isMultiRound, boolean hasIdleSessions) {
  public static final PacingHints NONE = new PacingHints(false, false);
  public static final PacingHints MULTI_ROUND = new PacingHints(true, false);
}
