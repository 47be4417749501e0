package io.kiloshard.bench.verify;

/** Evidence from a history that a promise of docs/guarantees.md does not hold. */
public record Violation(Promise promise, String description) {
  /** The promises. */
  public enum Promise {
    P1_IDS,
    P2_WRITES,
    P3_TRANSACTIONS,
    P4_PAGING,
    P5_ANSWERS,
    P6_FAULTS,
    P7_ISOLATION,
    P9_STREAM
  }

  /** Returns the promise and the description up to its first colon, without numbers. */
  String getKind() {
    return promise + ": " + description.replaceAll("(?s):.*| ?\\[.*| \\d+.*", "");
  }

  @Override
  public String toString() {
    return promise + ": " + description;
  }
}
