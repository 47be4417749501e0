package io.kiloshard.bench.check;

import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.KeyType;
import io.kiloshard.bench.data.Timestamps;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** A reusable, parsed row of {@code orders}. */
public final class OrderRow {
  public long orderId;
  public long buyerId;
  public long merchantId;
  public long status;
  public long amountCents;
  public long createdMicros;

  /** Whether the other columns are those that were written with this row's keys. */
  boolean intact;

  private int position;

  /** Parses the body of a text DataRow. */
  public void parse(byte[] body, Dataset dataset) {
    position = Short.BYTES;
    orderId = readNumber(body);
    int buyerEnd = readValueEnd(body);
    position = Math.max(position, buyerEnd - KeyType.DIGIT_COUNT);
    buyerId = readDigits(body, buyerEnd);
    merchantId = readNumber(body);
    status = readNumber(body);
    amountCents = readNumber(body);
    int timestampEnd = readValueEnd(body);
    createdMicros = Timestamps.parseMicros(body, position, timestampEnd);
    position = timestampEnd;
    int noteEnd = readValueEnd(body);
    intact =
        amountCents == dataset.computeAmountCents(buyerId, merchantId, createdMicros)
            && dataset
                .getNote(amountCents)
                .equals(new String(body, position, noteEnd - position, StandardCharsets.ISO_8859_1))
            && (status == Dataset.CANCELLED_STATUS)
                == (isLoaded() && dataset.isCancelled(Dataset.extractOrderIndex(orderId)))
            && (!isLoaded()
                || createdMicros
                    == Dataset.computeCreatedMicros(Dataset.extractOrderIndex(orderId)));
  }

  boolean isLoaded() {
    return orderId < Dataset.MIN_GENERATED_ID;
  }

  boolean isOlderThan(long otherMicros, long otherOrderId) {
    return createdMicros < otherMicros || createdMicros == otherMicros && orderId < otherOrderId;
  }

  private int readValueEnd(byte[] body) {
    int length = ByteBuffer.wrap(body).getInt(position);
    position += Integer.BYTES;
    return position + Math.max(0, length);
  }

  private long readNumber(byte[] body) {
    return readDigits(body, readValueEnd(body));
  }

  private long readDigits(byte[] body, int end) {
    long value = 0;
    for (; position < end; position++) {
      value = value * 10 + body[position] - '0';
    }
    return value;
  }
}
