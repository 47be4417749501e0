package io.kiloshard.bench.run;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** A latency distribution whose JSON form can be merged without losing percentiles. */
final class Latencies {
  private final Histogram micros;

  Latencies(int significantDigits) {
    micros = new Histogram(significantDigits);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  Latencies(byte[] encoded) throws DataFormatException {
    micros = Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0);
  }

  @JsonValue
  byte[] encode() {
    var buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoCompressedByteBuffer(buffer);
    return Arrays.copyOf(buffer.array(), length);
  }

  void recordNanos(long nanos) {
    micros.recordValue(nanos / 1000);
  }

  void addAll(Latencies other) {
    micros.add(other.micros);
  }

  long getCount() {
    return micros.getTotalCount();
  }

  double getMillisAtPercentile(double percentile) {
    return micros.getValueAtPercentile(percentile) / 1e3;
  }
}
