package io.kiloshard.core.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Guards the numbers that ID servers and metadata nodes get from the order of their entries. */
public final class ServerNumbers {
  public static final int ID_NUMBER_COUNT = 8;

  private ServerNumbers() {}

  /** Returns the numbers of the ID servers, in the order of their entries. */
  public static List<Integer> listIdNumbers(ClusterConfig config) {
    int firstNumber = config.getInt(Setting.FIRST_ID_SERVER_NUMBER);
    return IntStream.range(0, config.getNodes(Role.ID_SERVER).size())
        .mapToObj(index -> (firstNumber + index) % ID_NUMBER_COUNT)
        .toList();
  }

  /** The numbers before those of a restored cluster belong to its predecessors. */
  public static List<Integer> listPredecessorIdNumbers(ClusterConfig config) {
    return IntStream.range(0, config.getInt(Setting.FIRST_ID_SERVER_NUMBER)).boxed().toList();
  }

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
