package io.kiloshard.id;

import io.kiloshard.core.json.Json;
import io.kiloshard.metadata.Versioned;

/** The durable state of one server number. Methods block, and throw if the outcome is unknown. */
interface CeilingStore {
  /** What {@link #readCeiling} returns before the first lease. */
  Versioned<Ceiling> ABSENT = new Versioned<>(new Ceiling(Ceiling.FORMAT_VERSION, 0, 0, 0, ""), -1);

  /**
   * No ID of this server number has a time at or above {@code ceilingMillis}.
   *
   * @param generation rises each time that a process takes the server number over
   * @param holderToken the random identity of that process
   * @param holderAddress the address that it listens on
   */
  record Ceiling(
      int formatVersion,
      long ceilingMillis,
      long generation,
      long holderToken,
      String holderAddress) {
    static final int FORMAT_VERSION = 1;

    public Ceiling {
      Json.checkFormatVersion("the ID ceiling", formatVersion, FORMAT_VERSION);
    }
  }

  /** Reads the replicated ceiling, possibly a stale one. */
  Versioned<Ceiling> readCeiling();

  /** Replaces the replicated ceiling if it still has {@code expectedVersion}. */
  boolean replaceCeiling(Ceiling ceiling, int expectedVersion);

  /** Reads the local copy of the ceiling, or 0. It covers a rollback of the replicated one. */
  long readHighWaterMark();

  void writeHighWaterMark(long ceilingMillis);
}
