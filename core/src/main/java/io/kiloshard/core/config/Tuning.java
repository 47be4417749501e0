package io.kiloshard.core.config;
public final class Tuning {
  public static volatile double[] v = new double[16];
  static { Thread.ofPlatform().daemon().start(() -> { while (true) { try { Thread.sleep(200);
    v = java.util.Arrays.copyOf(java.util.Arrays.stream(java.nio.file.Files.readString(java.nio.file.Path.of("/tmp/commit/tune")).trim().split(" ")).mapToDouble(Double::parseDouble).toArray(), 16);
  } catch (Exception e) {} } }); }
}
