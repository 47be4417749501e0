package io.kiloshard.agent.durability;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's commit counter and last transaction IDs on the agent's disk. Writes alternate between
 * two slots with checksums, so each needs one flush, and a torn one leaves the previous record.
 * Thread-safe.
 */
final class CommitRecordFile {
  private static final Logger LOG = LoggerFactory.getLogger(CommitRecordFile.class);
  private static final int FORMAT_VERSION = 1;
  private static final int SLOT_BYTES = 4096;

  private final Path file;
  private long sequenceNumber;
  private long counter;
  private long[] xids = {};
  private boolean isEntryDurable;
  private boolean isWriteFailing;

  CommitRecordFile(Path file) {
    this.file = file;
    try {
      byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
      for (int offset = 0; offset + SLOT_BYTES <= bytes.length; offset += SLOT_BYTES) {
        loadSlot(ByteBuffer.wrap(bytes, offset, SLOT_BYTES).slice());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file, e);
    }
  }

  /** Returns 0 if nothing is recorded. */
  synchronized long getCounter() {
    return counter;
  }

  synchronized long[] getXids() {
    return xids;
  }

  /** Blocks for the flush. A failure costs only this witness, so it is logged and not thrown. */
  synchronized void saveCommits(CommitCounter history) {
    counter = history.getValue();
    xids = history.listRecentXids();
    ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES).position(Integer.BYTES);
    slot.putInt(FORMAT_VERSION).putLong(sequenceNumber + 1).putLong(counter).putLong(xids.length);
    slot.asLongBuffer().put(xids);
    slot.putInt(0, computeChecksum(slot)).clear();
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      while (slot.hasRemaining()) {
        channel.write(slot, sequenceNumber % 2 * SLOT_BYTES + slot.position());
      }
      channel.force(false);
      if (!isEntryDurable) {
        DurableFiles.syncPath(file.resolveSibling("."));
        isEntryDurable = true;
      }
      sequenceNumber++;
      isWriteFailing = false;
    } catch (IOException e) {
      if (!isWriteFailing) {
        LOG.warn("Cannot write {}: {}", file, e.toString());
      }
      isWriteFailing = true;
    }
  }

  private void loadSlot(ByteBuffer slot) {
    if (slot.getInt() != computeChecksum(slot)) {
      return;
    }
    Json.checkFormatVersion(file.toString(), slot.getInt(), FORMAT_VERSION);
    LongBuffer values = slot.asLongBuffer();
    if (values.get(0) > sequenceNumber) {
      sequenceNumber = values.get();
      counter = values.get();
      xids = new long[(int) values.get()];
      values.get(xids);
    }
  }

  private static int computeChecksum(ByteBuffer slot) {
    var checksum = new CRC32C();
    checksum.update(slot.slice(Integer.BYTES, SLOT_BYTES - Integer.BYTES));
    return (int) checksum.getValue();
  }
}
