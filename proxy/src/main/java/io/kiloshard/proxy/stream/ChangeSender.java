package io.kiloshard.proxy.stream;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.stream.Lsn;
import io.kiloshard.replication.stream.LoggedRelation.Attribute;
import io.kiloshard.replication.stream.PgOutputEncoder;
import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Sends one slot's stream to a consumer. Confined to one thread, which it blocks. */
public final class ChangeSender {
  private static final int FLUSH_BYTES = 64 << 10;
  private static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The client's connection. Each method may block, and may throw to end the stream. */
  public interface Consumer {
    /**
     * Returns when the socket has room for more.
     *
     * @param endLsn with {@code messages}, the client has every transaction that ends up to it
     */
    void sendMessages(byte[] messages, long endLsn);

    PgOutputEncoder.Oids resolveOids(TableName table, List<Attribute> attributes);

    boolean hasEndedStream();
  }

  private final LogReader reader;
  private final Consumer consumer;
  private final PgOutputEncoder encoder;
  private final Counter changeCounter;
  private final ByteBuf output = Unpooled.buffer();
  private long countedChangeCount;

  ChangeSender(
      LogReader reader, Set<String> publicationNames, Consumer consumer, Counter changeCounter) {
    this.reader = reader;
    this.consumer = consumer;
    this.changeCounter = changeCounter;
    encoder = new PgOutputEncoder(publicationNames, consumer::resolveOids, this::getOutput);
  }

  /** Returns when the consumer has ended the stream. {@code slotCheck} throws to fail it. */
  void sendChanges(Runnable slotCheck) throws InterruptedException {
    long announcedPosition = 0;
    long keepaliveNanos = Environment.getNanos();
    while (!consumer.hasEndedStream()) {
      slotCheck.run();
      reader.mergeChanges(encoder);
      // A subscriber's table synchronization and the slot's retention advance by these.
      if (reader.getPosition() > announcedPosition
          && Environment.getNanos() - keepaliveNanos >= 0) {
        announcedPosition = reader.getPosition();
        keepaliveNanos = Environment.getNanos() + KEEPALIVE_INTERVAL_NANOS;
        PgOutputEncoder.writeKeepalive(output, Lsn.ofEnd(announcedPosition), false);
      }
      flush(Lsn.ofEnd(reader.getPosition()));
    }
  }

  private ByteBuf getOutput() {
    if (output.readableBytes() >= FLUSH_BYTES) {
      flush(Lsn.ofEnd(encoder.getEndedTimestamp()));
    }
    return output;
  }

  private void flush(long endLsn) {
    if (output.isReadable()) {
      consumer.sendMessages(ByteBufUtil.getBytes(output), endLsn);
      output.clear().capacity(2 * FLUSH_BYTES);
      changeCounter.increment((double) (encoder.getChangeCount() - countedChangeCount));
      countedChangeCount = encoder.getChangeCount();
    }
  }
}
