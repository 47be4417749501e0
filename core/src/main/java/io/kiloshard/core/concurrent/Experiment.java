package io.kiloshard.core.concurrent;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;

/** Temporary switches, which benchmarks/commit-slices writes to the file $EXPERIMENT_FILE. */
public final class Experiment {
  private static volatile Map<String, Integer> values = Map.of();

  static {
    String file = System.getenv("EXPERIMENT_FILE");
    if (file != null) {
      Thread.ofPlatform().daemon().start(() -> pollFile(Path.of(file)));
    }
  }

  private Experiment() {}

  public static int getValue(String name) {
    return values.getOrDefault(name, 0);
  }

  private static void pollFile(Path file) {
    while (true) {
      try (InputStream input = Files.newInputStream(file)) {
        var properties = new Properties();
        properties.load(input);
        var parsed = new HashMap<String, Integer>();
        properties.forEach((name, value) -> parsed.put((String) name, Integer.valueOf((String) value)));
        values = parsed;
        Thread.sleep(40);
      } catch (IOException | InterruptedException e) {
        return;
      }
    }
  }
}
