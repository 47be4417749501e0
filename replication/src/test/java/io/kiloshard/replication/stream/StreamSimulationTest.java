package io.kiloshard.replication.stream;

import static io.kiloshard.replication.stream.ChangeSequencer.TIMESTAMP_PREFIX;
import static io.kiloshard.replication.stream.ChangeSequencer.WATERMARK_PREFIX;
import static io.kiloshard.replication.stream.SimulatedShard.REFERENCE_OID;
import static io.kiloshard.replication.stream.SimulatedShard.SHARDED_OID;
import static io.kiloshard.replication.stream.SimulatedShard.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kiloshard.core.stream.ChangeLogCalls.Chunk;
import io.kiloshard.core.stream.ChangeLogCalls.Cursor;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs sequencers and a merger over random commits that overtake each other, with restarts of both.
 * The shards have no physical clock, so unrelated transactions often share a timestamp.
 */
class StreamSimulationTest {
  private static final int SEED_COUNT = 300;
  private static final int STEP_COUNT = 1500;
  private static final int SHARD_COUNT = 3;

  /** What the agent and the proxy do around the two classes. */
  enum Rule {
    WATERMARK_AWAITS_COMMITS,
    WATERMARK_AWAITS_PREPARED_PARTS,
    DECISION_PRECEDES_COMMIT,
    DECODING_RESUMES_AT_CHECKPOINT,
    PARTIAL_READ_LOWERS_WATERMARK,
    READER_RAISES_IDLE_CLOCKS
  }

  @Test
  void deliversEachTransactionOnceWholeAndInOrder() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      new Simulation(seed, null).run();
    }
  }

  @ParameterizedTest
  @EnumSource
  void failsWithoutRule(Rule rule) {
    assertThat(IntStream.range(0, SEED_COUNT).boxed())
        .anyMatch(seed -> catchThrowable(new Simulation(seed, rule)::run) != null);
  }

  /** A transaction's rows on one shard, until they commit there. */
  private static final class Part {
    final SimulatedShard shard;
    final List<ByteBuf> rows = new ArrayList<>();
    String id;
    long proposal;
    long timestamp;
    boolean isPrepared;
    boolean isDecisionLogged;

    Part(SimulatedShard shard) {
      this.shard = shard;
    }
  }

  private static final class Simulation implements ChangeMerger.Sink {
    private final int seed;
    private final Random random;
    private final Rule removedRule;
    private final List<SimulatedShard> shards =
        Stream.generate(SimulatedShard::new).limit(SHARD_COUNT).toList();
    private final List<Part> unfinishedParts = new ArrayList<>();
    private final Map<Long, List<String>> expected = new TreeMap<>();
    private final TreeMap<Long, List<String>> received = new TreeMap<>();
    private final List<ChangeMerger.Input> inputs = new ArrayList<>();
    private final Cursor[] cursors = new Cursor[SHARD_COUNT];
    private final ChunkCodec.Reader[] decoders = new ChunkCodec.Reader[SHARD_COUNT];
    private ChangeMerger merger;
    private List<String> openTransaction;
    private long lastEndedTimestamp;
    private long highestReadTimestamp;
    private int nextNumber;

    Simulation(int seed, Rule removedRule) {
      this.seed = seed;
      this.removedRule = removedRule;
      random = new Random(seed);
    }

    void run() {
      restartMerger(0);
      for (int step = 0; step < STEP_COUNT; step++) {
        int index = random.nextInt(SHARD_COUNT);
        SimulatedShard shard = shards.get(index);
        switch ((Integer) random.nextInt(100)) {
          case Integer roll when roll < 8 -> beginTransaction();
          case Integer roll when roll < 35 -> advancePart();
          case Integer roll when roll < 43 -> logWatermark(shard);
          // A move's copy has no timestamp.
          case Integer roll when roll < 45 ->
              shard.commit(List.of(createRow('I', SHARDED_OID, "moved", "")), null, null);
          case Integer roll when roll < 82 -> shard.decodeNext(random.nextBoolean());
          case Integer roll when roll < 84 ->
              shard.restartDecoding(removedRule == Rule.DECODING_RESUMES_AT_CHECKPOINT);
          case Integer roll when roll < 85 ->
              restartMerger(random.nextLong(merger.getPosition() + 1));
          default -> readLog(index);
        }
      }
      drain();
      assertThat(received.keySet()).as("seed %d", seed).isEqualTo(expected.keySet());
    }

    private void drain() {
      while (!unfinishedParts.isEmpty()) {
        advancePart();
      }
      for (int round = 0; round < 4; round++) {
        for (SimulatedShard shard : shards) {
          logWatermark(shard);
          while (shard.decodeNext(true)) {}
        }
        for (int step = 0; step < 300; step++) {
          readLog(step % SHARD_COUNT);
        }
      }
    }

    private void beginTransaction() {
      int kind = random.nextInt(10);
      List<Part> parts =
          shards.stream().filter(_ -> kind < 3 || random.nextInt(3) == 0).map(Part::new).toList();
      if (parts.isEmpty()) {
        return;
      }
      String id = "t" + nextNumber++;
      var changes = new ArrayList<String>();
      if (kind == 0) {
        addRow(parts, 'I', REFERENCE_OID, id, changes);
      }
      writeKeys(parts, id + "a", changes);
      if (kind == 1) {
        parts.forEach(part -> part.rows.add(SimulatedShard.createTruncate()));
        changes.add("T " + id);
        writeKeys(parts, id + "b", changes);
      }
      parts.forEach(part -> part.proposal = ++part.shard.clock);
      long timestamp = parts.stream().mapToLong(part -> part.proposal).max().orElseThrow();
      // Another transaction's rows would make the position of a TRUNCATE among them ambiguous.
      if (expected.containsKey(timestamp) && (kind == 1 || hasTruncate(expected.get(timestamp)))) {
        return;
      }
      for (Part part : parts) {
        part.id = id;
        part.timestamp = timestamp;
        part.isPrepared = parts.size() > 1;
        unfinishedParts.add(part);
      }
      expected.computeIfAbsent(timestamp, _ -> new ArrayList<>()).addAll(changes);
    }

    private static boolean hasTruncate(List<String> changes) {
      return changes.stream().anyMatch(change -> change.startsWith("T"));
    }

    /** Deletes existing rows, and inserts their keys again, usually on another shard. */
    private void writeKeys(List<Part> parts, String prefix, List<String> changes) {
      for (int index = random.nextInt(1, 5); index > 0; index--) {
        if (random.nextBoolean()) {
          addRow(
              List.of(parts.get(random.nextInt(parts.size()))),
              'D',
              SHARDED_OID,
              prefix + index,
              changes);
        }
        addRow(
            List.of(parts.get(random.nextInt(parts.size()))),
            'I',
            SHARDED_OID,
            prefix + index,
            changes);
      }
    }

    private void addRow(
        List<Part> parts, char operation, int oid, String key, List<String> changes) {
      String value = random.nextInt(20) == 0 ? "a value of several chunks".repeat(5) : "";
      parts.forEach(part -> part.rows.add(createRow(operation, oid, key, value)));
      changes.add(operation + " " + key);
    }

    private void advancePart() {
      if (unfinishedParts.isEmpty()) {
        return;
      }
      Part part = unfinishedParts.get(random.nextInt(unfinishedParts.size()));
      part.shard.clock = Math.max(part.shard.clock, part.timestamp);
      if (part.isPrepared
          && !part.isDecisionLogged
          && removedRule != Rule.DECISION_PRECEDES_COMMIT) {
        part.shard.commit(
            List.of(), TIMESTAMP_PREFIX, "1 decide " + part.timestamp + " " + part.id);
        part.isDecisionLogged = random.nextInt(10) > 0;
        return;
      }
      unfinishedParts.remove(part);
      part.shard.commit(
          part.rows,
          TIMESTAMP_PREFIX,
          part.isPrepared
              ? "1 prepare " + part.proposal + " " + part.id
              : "1 commit " + part.timestamp);
    }

    /** The message can be late, and so follow commits above it. */
    private void logWatermark(SimulatedShard shard) {
      long watermark = ++shard.clock;
      for (Part part : unfinishedParts) {
        Rule rule =
            part.isPrepared ? Rule.WATERMARK_AWAITS_PREPARED_PARTS : Rule.WATERMARK_AWAITS_COMMITS;
        if (part.shard == shard && rule != removedRule) {
          watermark =
              Math.min(watermark, (part.isDecisionLogged ? part.timestamp : part.proposal) - 1);
        }
      }
      if (watermark > 0) {
        shard.commit(List.of(), WATERMARK_PREFIX, Long.toString(watermark));
      }
    }

    private void restartMerger(long position) {
      merger = new ChangeMerger(position, 2000);
      openTransaction = new ArrayList<>();
      lastEndedTimestamp = position;
      inputs.clear();
      for (int index = 0; index < SHARD_COUNT; index++) {
        inputs.add(merger.addInput(index));
        cursors[index] = Cursor.after(position);
        decoders[index] = new ChunkCodec.Reader();
      }
    }

    private void readLog(int index) {
      SimulatedShard shard = shards.get(index);
      if (removedRule != Rule.READER_RAISES_IDLE_CLOCKS) {
        shard.clock = Math.max(shard.clock, highestReadTimestamp);
      }
      List<Chunk> unread =
          shard.chunks.stream()
              .filter(chunk -> chunk.cursor().compareTo(cursors[index]) > 0)
              .toList();
      List<Chunk> read = unread.stream().limit(random.nextInt(1, 4)).toList();
      var changes = new ArrayList<LoggedChange>();
      for (Chunk chunk : read) {
        changes.addAll(decoders[index].decodeChunk(chunk.data()));
        cursors[index] = chunk.cursor();
        highestReadTimestamp = Math.max(highestReadTimestamp, chunk.cursor().timestamp());
      }
      long partialWatermark =
          cursors[index].timestamp() - (removedRule == Rule.PARTIAL_READ_LOWERS_WATERMARK ? 0 : 1);
      inputs
          .get(index)
          .addChanges(changes, read.size() == unread.size() ? shard.watermark : partialWatermark);
      merger.mergeChanges(this);
      expected.keySet().stream()
          .filter(timestamp -> timestamp <= merger.getPosition())
          .forEach(
              timestamp ->
                  assertThat(received.containsKey(timestamp)).as("seed %d", seed).isTrue());
    }

    @Override
    public void addChange(LoggedChange change) {
      openTransaction.add(
          change.operation() == LoggedChange.TRUNCATE
              ? "T"
              : change.operation() + " " + SimulatedShard.readRow(change).getFirst());
    }

    @Override
    public void endTransaction(long timestamp) {
      assertThat(timestamp).isGreaterThan(lastEndedTimestamp);
      lastEndedTimestamp = timestamp;
      assertThat(groupByKey(openTransaction))
          .as("seed %d, timestamp %d", seed, timestamp)
          .isEqualTo(groupByKey(expected.get(timestamp)));
      assertThat(received.computeIfAbsent(timestamp, _ -> openTransaction))
          .isEqualTo(openTransaction);
      openTransaction = new ArrayList<>();
    }

    /** Keeps the order that matters: that of each key's changes, and relative to a TRUNCATE. */
    private static Map<String, String> groupByKey(List<String> changes) {
      var operationsByKey = new HashMap<String, String>();
      int truncateCount = 0;
      for (String change : changes) {
        if (change.startsWith("T")) {
          operationsByKey.put("truncates", Integer.toString(++truncateCount));
        } else {
          operationsByKey.merge(
              change.substring(2), change.charAt(0) + "@" + truncateCount, String::concat);
        }
      }
      return operationsByKey;
    }
  }
}
