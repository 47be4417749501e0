package io.kiloshard.core.shard;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The stored name of a prepared transaction. It names the shard that holds the decision. */
public record PreparedName(TransactionId transactionId, int decisionShardId) {
  /** The digit is the format version. */
  private static final String PREFIX = "kiloshard1:";

  private static final Pattern PATTERN = Pattern.compile(PREFIX + "([0-9a-f]{32}):([0-9]{1,9})");

  /** Returns nothing for a transaction that Kiloshard did not prepare. */
  public static Optional<PreparedName> parse(String name) {
    Matcher matcher = PATTERN.matcher(name);
    return matcher.matches()
        ? Optional.of(
            new PreparedName(
                TransactionId.parse(matcher.group(1)), Integer.parseInt(matcher.group(2))))
        : Optional.empty();
  }

  @Override
  public String toString() {
    return PREFIX + transactionId + ":" + decisionShardId;
  }
}
