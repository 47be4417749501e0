package io.kiloshard.bench.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Sends a dataset's rows through one connection, while it generates them. */
final class DatasetCopier {
  private static final int MESSAGE_BYTES = 64 << 10;
  private static final long MICROS_PER_SECOND = 1_000_000;

  private final Connection connection;
  private final Dataset dataset;
  private final StringBuilder text = new StringBuilder();

  // Consecutive orders share the second of their creation time.
  private long lastSecond = -1;
  private String lastSecondText = "";

  DatasetCopier(Connection connection, Dataset dataset) {
    this.connection = connection;
    this.dataset = dataset;
  }

  void copyOrders(IntStream orderIndexes) throws SQLException {
    copyRows("orders", orderIndexes, (_, orderIndex) -> appendOrder(orderIndex));
  }

  void copyQuantities(String table, IntStream keys, long quantity) throws SQLException {
    copyRows(table, keys, (row, key) -> row.append(key).append('\t').append(quantity));
  }

  private void copyRows(String table, IntStream rows, ObjIntConsumer<StringBuilder> rowWriter)
      throws SQLException {
    var iterator = rows.iterator();
    if (!iterator.hasNext()) {
      return;
    }
    CopyIn copy =
        connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + table + " FROM STDIN");
    long rowCount = 0;
    for (; iterator.hasNext(); rowCount++) {
      rowWriter.accept(text, iterator.nextInt());
      text.append('\n');
      if (text.length() >= MESSAGE_BYTES || !iterator.hasNext()) {
        copy.writeToCopy(text.toString().getBytes(US_ASCII), 0, text.length());
        text.setLength(0);
      }
    }
    long copiedCount = copy.endCopy();
    if (copiedCount != rowCount) {
      throw new IllegalStateException(
          "COPY reported %d rows for %s instead of %d".formatted(copiedCount, table, rowCount));
    }
  }

  private void appendOrder(int orderIndex) {
    int buyerId = dataset.computeBuyerId(orderIndex);
    int merchantId = dataset.computeMerchantId(orderIndex);
    long createdMicros = Dataset.computeCreatedMicros(orderIndex);
    long amountCents = dataset.computeAmountCents(buyerId, merchantId, createdMicros);
    text.append(dataset.computeOrderId(orderIndex, buyerId)).append('\t');
    text.append(dataset.getKeyType().formatKey(buyerId)).append('\t');
    text.append(merchantId).append('\t');
    text.append(dataset.isCancelled(orderIndex) ? Dataset.CANCELLED_STATUS : 0).append('\t');
    text.append(amountCents).append('\t');
    appendTimestamp(createdMicros);
    text.append('\t').append(dataset.getNote(amountCents));
    if (dataset.getVariant().hasLongTail()) {
      text.append('\t').append(Dataset.formatOrderNumber(dataset.computeOrderNumber(orderIndex)));
    }
  }

  private void appendTimestamp(long micros) {
    if (micros / MICROS_PER_SECOND != lastSecond) {
      lastSecond = micros / MICROS_PER_SECOND;
      lastSecondText = Timestamps.formatMicros(lastSecond * MICROS_PER_SECOND).replace("+00", "");
    }
    // The leading 1 keeps the fraction's zeros, and then becomes the decimal point.
    int pointIndex = text.append(lastSecondText).length();
    text.append(MICROS_PER_SECOND + micros % MICROS_PER_SECOND).setCharAt(pointIndex, '.');
    text.append("+00");
  }
}
