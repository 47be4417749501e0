package io.kiloshard.bench.verify;

import io.kiloshard.core.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** The operations of one round, on one monotonic clock. Thread-safe. */
final class History {
  /** Bounds memory. Clients stop once this many operations and rows are recorded. */
  private static final long MAX_ENTRY_COUNT = 8_000_000;

  private final long originNanos = System.nanoTime();
  private final Queue<Operation> operations = new ConcurrentLinkedQueue<>();
  private final AtomicLong entryCount = new AtomicLong();

  long getElapsedNanos() {
    return System.nanoTime() - originNanos;
  }

  void addOperation(Operation operation) {
    operations.add(operation);
    entryCount.addAndGet(1L + operation.rows().size());
  }

  boolean isFull() {
    return entryCount.get() >= MAX_ENTRY_COUNT;
  }

  List<Operation> listOperations() {
    return List.copyOf(operations);
  }

  List<Operation> listOperations(OperationType type) {
    return operations.stream().filter(operation -> operation.type() == type).toList();
  }

  List<Operation> listAcknowledged(OperationType type) {
    return listOperations(type).stream().filter(Operation::isAcknowledged).toList();
  }

  /** Writes JSON Lines: a header, then one operation on each line. */
  void writeFile(Path file) throws IOException {
    try (var writer =
        Json.MAPPER.writer().withRootValueSeparator("\n").writeValues(file.toFile())) {
      writer.write(
          Map.of(
              "format_version",
              1,
              "start_time",
              Instant.now().minusNanos(getElapsedNanos()).toString()));
      writer.writeAll(operations);
    }
  }
}
