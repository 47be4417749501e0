package io.kiloshard.core.shard;

import java.util.HexFormat;

/**
 * Identifies a distributed transaction.
 *
 * @param startMillis the proxy's clock; only used to choose a deadlock victim, and in status
 */
public record TransactionId(long startMillis, long random) implements Comparable<TransactionId> {
  private static final HexFormat HEX = HexFormat.of();

  public static TransactionId parse(String text) {
    return new TransactionId(
        HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32));
  }

  @Override
  public int compareTo(TransactionId other) {
    int order = Long.compare(startMillis, other.startMillis);
    return order != 0 ? order : Long.compare(random, other.random);
  }

  @Override
  public String toString() {
    return HEX.toHexDigits(startMillis) + HEX.toHexDigits(random);
  }
}
