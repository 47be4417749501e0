package io.kiloshard.id;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.Address;
import io.kiloshard.metadata.Versioned;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The durable state of one server number. Methods block, and throw if the outcome is unknown. */
interface CeilingStore {
  /** What {@link #readCeiling} returns before the first lease. */
  Versioned<Ceiling> ABSENT =
      new Versioned<>(
          new Ceiling(
              Ceiling.FORMAT_VERSION,
              0,
              0,
              new Holder(0, new Address("", 0), Set.of(), null),
              Set.of()),
          -1);

  /**
   * One process of a server number.
   *
   * @param token its random identity
   * @param witnesses the servers whose confirmation lets it issue without ZooKeeper, as {@link
   *     PinnedWitnesses}
   * @param endpoint null in the record of an earlier release
   */
  record Holder(long token, Address address, Set<Address> witnesses, @Nullable Endpoint endpoint) {
    Holder withWitnesses(Set<Address> addresses) {
      return new Holder(token, address, addresses, endpoint);
    }
  }

  /**
   * No ID of this server number has a time at or above {@code ceilingMillis}.
   *
   * @param generation rises each time that a process takes the server number over
   * @param predecessorWitnesses the servers that may still confirm an earlier holder
   */
  record Ceiling(
      int formatVersion,
      long ceilingMillis,
      long generation,
      Holder holder,
      Set<Address> predecessorWitnesses) {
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

  /** Tests whether the local disk records that the holder with {@code token} has stopped. */
  boolean hasStopped(long token);
}
