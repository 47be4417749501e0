package io.kiloshard.bench.data;

import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;

/** Converts between microseconds since the Unix epoch and the text of a timestamptz. */
public final class Timestamps {
  private Timestamps() {}

  public static String formatMicros(long micros) {
    return Instant.EPOCH
        .plus(micros, ChronoUnit.MICROS)
        .toString()
        .replace('T', ' ')
        .replace("Z", "+00");
  }

  /** Parses ISO output without allocating, since every row of every page has a timestamp. */
  public static long parseMicros(byte[] text, int start, int end) {
    long day =
        LocalDate.of(
                readPair(text, start) * 100 + readPair(text, start + 2),
                readPair(text, start + 5),
                readPair(text, start + 8))
            .toEpochDay();
    long seconds =
        day * 86_400
            + readPair(text, start + 11) * 3600L
            + readPair(text, start + 14) * 60L
            + readPair(text, start + 17);
    long fraction = 0;
    int index = start + 19;
    if (index < end && text[index] == '.') {
      for (long scale = 100_000; ++index < end && text[index] >= '0'; scale /= 10) {
        fraction += (text[index] - '0') * scale;
      }
    }
    if (index < end) {
      long offsetSeconds =
          readPair(text, index + 1) * 3600L
              + (index + 3 < end ? readPair(text, index + 4) * 60L : 0);
      seconds += text[index] == '-' ? offsetSeconds : -offsetSeconds;
    }
    return seconds * 1_000_000 + fraction;
  }

  private static int readPair(byte[] text, int index) {
    return (text[index] - '0') * 10 + text[index + 1] - '0';
  }
}
