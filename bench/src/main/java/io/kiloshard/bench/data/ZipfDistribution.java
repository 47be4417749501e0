package io.kiloshard.bench.data;

/** Draws keys from 1 to a maximum, with a probability close to {@code key^-exponent}. */
public final class ZipfDistribution {
  private final int keyCount;
  private final double inversePower;
  private final double range;

  /** Creates a distribution with an exponent other than 1. */
  public ZipfDistribution(int keyCount, double exponent) {
    this.keyCount = keyCount;
    inversePower = 1 / (1 - exponent);
    range = StrictMath.pow(keyCount + 1.0, 1 - exponent) - 1;
  }

  /** Returns the approximate probability of the keys below {@code key}. */
  double computeShareBelow(int key) {
    return (Math.pow(key, 1 / inversePower) - 1) / range;
  }

  /** Maps 64 random bits to a key, identically on every machine. */
  public int drawKey(long randomBits) {
    double uniform = (randomBits >>> 11) * 0x1.0p-53;
    return Math.min(keyCount, (int) StrictMath.pow(1 + uniform * range, inversePower));
  }
}
