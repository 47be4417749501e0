package io.kiloshard.core.shard;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The stored name of one prepared part of a transaction. It names the shards that know the outcome.
 *
 * @param decisionShardIds either one shard, whose COMMIT is the commit point, or all shards of a
 *     one-round commit, which has committed once each of them has prepared
 * @param proposal the lowest timestamp at which the part may commit
 * @param footprint the part's written keys and buckets in URL-safe Base64, or empty if unknown
 */
public record PreparedName(
    TransactionId transactionId, List<Integer> decisionShardIds, long proposal, String footprint) {
  /** PostgreSQL's limit for the name of a prepared transaction, in bytes. */
  public static final int MAX_LENGTH = 199;

  /**
   * The proposal and the commit timestamp of a transaction that was prepared under format version
   * 1, which has neither. It precedes every issued timestamp.
   */
  public static final long VERSION_1_TIMESTAMP = 1;

  private static final Pattern PATTERN =
      Pattern.compile(
          "kiloshard[12]:([0-9a-f]{32}):([0-9]{1,9}(?:,[0-9]{1,9})*)"
              + "(?::([12]?[0-9]{1,18})(?::([A-Za-z0-9_-]+))?)?");

  public PreparedName(TransactionId transactionId, List<Integer> decisionShardIds, long proposal) {
    this(transactionId, decisionShardIds, proposal, "");
  }

  /** Returns nothing for a transaction that Kiloshard did not prepare. */
  public static Optional<PreparedName> parse(String name) {
    Matcher matcher = PATTERN.matcher(name);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    return Optional.of(
            new PreparedName(
                TransactionId.parse(matcher.group(1)),
                Arrays.stream(matcher.group(2).split(",")).map(Integer::valueOf).toList(),
                matcher.group(3) == null ? VERSION_1_TIMESTAMP : Long.parseLong(matcher.group(3)),
                Objects.requireNonNullElse(matcher.group(4), "")))
        .filter(parsed -> parsed.toString().equals(name));
  }

  public boolean isOneRound() {
    return decisionShardIds.size() > 1;
  }

  /** The digit of the prefix is the format version. */
  @Override
  public String toString() {
    String shardIds =
        decisionShardIds.stream().map(String::valueOf).collect(Collectors.joining(","));
    return proposal == VERSION_1_TIMESTAMP
        ? "kiloshard1:" + transactionId + ":" + shardIds
        : "kiloshard2:"
            + transactionId
            + ":"
            + shardIds
            + ":"
            + proposal
            + (footprint.isEmpty() ? "" : ":" + footprint);
  }
}
