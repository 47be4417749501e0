package io.kiloshard.core.shard;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The stored name of a prepared transaction. It names the shards that know the outcome.
 *
 * @param decisionShardIds either one shard, whose COMMIT is the commit point, or all shards of a
 *     one-round commit, which has committed once each of them has prepared
 */
public record PreparedName(TransactionId transactionId, List<Integer> decisionShardIds) {
  /** The digit is the format version. */
  private static final String PREFIX = "kiloshard1:";

  private static final Pattern PATTERN =
      Pattern.compile(PREFIX + "([0-9a-f]{32}):([0-9]{1,9}(?:,[0-9]{1,9})*)");

  /** Returns nothing for a transaction that Kiloshard did not prepare. */
  public static Optional<PreparedName> parse(String name) {
    Matcher matcher = PATTERN.matcher(name);
    return matcher.matches()
        ? Optional.of(
            new PreparedName(
                TransactionId.parse(matcher.group(1)),
                Arrays.stream(matcher.group(2).split(",")).map(Integer::valueOf).toList()))
        : Optional.empty();
  }

  public boolean isOneRound() {
    return decisionShardIds.size() > 1;
  }

  @Override
  public String toString() {
    return decisionShardIds.stream()
        .map(String::valueOf)
        .collect(Collectors.joining(",", PREFIX + transactionId + ":", ""));
  }
}
