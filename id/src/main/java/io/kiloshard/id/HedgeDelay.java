package io.kiloshard.id;

/**
 * The silence after which a second ID server is asked, estimated like TCP's retransmission timeout.
 * A delay below the network's round trip would send every request to several servers.
 */
final class HedgeDelay {
  private static final int MIN_MILLIS = 3;
  private static final int MAX_MILLIS = 100;

  private double meanMillis;
  private double deviationMillis;

  int getMillis() {
    return Math.clamp((long) Math.ceil(meanMillis + 4 * deviationMillis), MIN_MILLIS, MAX_MILLIS);
  }

  void recordRoundTrip(long roundTripNanos) {
    // The reply of a server that was paused says little about the network.
    double errorMillis = Math.min(roundTripNanos / 1e6, getMillis() + 1.0) - meanMillis;
    meanMillis += errorMillis / 32;
    deviationMillis += (Math.abs(errorMillis) - deviationMillis) / 32;
  }
}
