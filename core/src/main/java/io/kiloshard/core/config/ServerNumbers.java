package io.kiloshard.core.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Guards the numbers that ID servers and metadata nodes get from the order of their entries. */
public final class ServerNumbers {
  private ServerNumbers() {}

  /** Returns whether {@code file} has {@code number}, and fails if it has another one. */
  public static boolean checkStoredNumber(Path file, int number) throws IOException {
    String stored = Files.exists(file) ? Files.readString(file).strip() : "";
    if (!stored.isEmpty() && !stored.equals(Integer.toString(number))) {
      throw new IllegalArgumentException(
          ("the configuration changes this node's server number from %s to %d; restore the order of the"
                  + " entries with its role, or delete %s to accept the new number")
              .formatted(stored, number, file));
    }
    return !stored.isEmpty();
  }
}
