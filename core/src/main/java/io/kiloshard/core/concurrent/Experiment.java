package io.kiloshard.core.concurrent;
import java.util.concurrent.atomic.LongAdder;
/** Experiment: the variant changes every 500 ms, and each slice's count is logged. */
public final class Experiment {
  public static final String MODE = System.getenv().getOrDefault("EXPERIMENT", "");
  private static final LongAdder COUNT = new LongAdder();
  public static volatile int variant;
  static {
    Thread.ofPlatform().daemon().start(() -> {
      try {
        var random = new java.util.Random();
        var order = new java.util.ArrayList<>(MODE.equals("batch") ? java.util.List.of(0, 1, 2) : java.util.List.of(0, 1));
        while (true) {
          java.util.Collections.shuffle(order, random);
          var line = new StringBuilder();
          for (int next : order) {
            variant = next;
            Thread.sleep(100);
            long start = System.nanoTime();
            COUNT.reset();
            Thread.sleep(400);
            line.append(" " + next + "=" + (long) (COUNT.sum() * 1e9 / (System.nanoTime() - start)));
          }
          System.err.println("SLICES " + System.currentTimeMillis() + line);
        }
      } catch (InterruptedException e) { throw new IllegalStateException(e); }
    });
  }
  public static void count(String mode) { if (MODE.equals(mode)) COUNT.increment(); }
}
