package io.kiloshard.tests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decodes the shards' WAL as a consumer of docs/architecture.md would, and gives each of the
 * clients' row updates its commit timestamp.
 */
public final class LoggedCommits {
  private static final Pattern MESSAGE =
      Pattern.compile(
          "message: transactional: 1 prefix: kiloshard.timestamp, sz: \\d+ content:1 (.*)");
  private static final Pattern UPDATE =
      Pattern.compile(
          "table public.(\\w+): UPDATE: id\\[integer]:(\\d+) version\\[bigint]:(\\d+)(?: writer\\[bigint]:(-?\\d+))?");

  /**
   * A new version of a row.
   *
   * @param localId names the PostgreSQL transaction
   * @param writer names the client's transaction, or is null
   */
  public record RowVersion(
      String table, int id, long version, String writer, String localId, long timestamp) {}

  public final List<RowVersion> rowVersions = new ArrayList<>();

  /** How many messages of each type the shards have logged. */
  public final Map<String, Integer> messageCounts = new HashMap<>();

  private final TestCluster cluster;
  private final Map<String, Long> timestampsByTransactionId = new HashMap<>();

  public LoggedCommits(TestCluster cluster) {
    this.cluster = cluster;
  }

  public void createSlot(String nodeName) throws SQLException {
    try (Connection connection = cluster.openShardConnection(nodeName)) {
      Sql.queryRows(
          connection, "SELECT pg_create_logical_replication_slot('test', 'test_decoding')");
    }
  }

  /** Adds the transactions since {@link #createSlot}. */
  public void readSlot(String nodeName) throws SQLException {
    Map<String, List<String>> linesByXid = new LinkedHashMap<>();
    try (Connection connection = cluster.openShardConnection(nodeName)) {
      // The commit flushes those that have released their locks early.
      Sql.queryRows(connection, "SELECT pg_logical_emit_message(true, 'test', '')");
      for (List<String> row :
          Sql.queryRows(
              connection,
              "SELECT xid, data FROM pg_logical_slot_peek_changes('test', NULL, NULL)")) {
        linesByXid.computeIfAbsent(row.getFirst(), _ -> new ArrayList<>()).add(row.getLast());
      }
    }
    // A part's timestamp must come from its own shard's WAL, before the part.
    Map<String, Long> decidedTimestamps = new HashMap<>();
    linesByXid.forEach(
        (xid, lines) -> addTransaction(nodeName + "/" + xid, lines, decidedTimestamps));
  }

  private void addTransaction(
      String localId, List<String> lines, Map<String, Long> decidedTimestamps) {
    List<Matcher> messages = findMatches(MESSAGE, lines);
    List<Matcher> updates = findMatches(UPDATE, lines);
    boolean isImport = lines.stream().anyMatch(line -> line.startsWith("table kiloshard.imports:"));
    if (messages.isEmpty() && (updates.isEmpty() || isImport)) {
      return;
    }
    assertThat(messages).as("the messages of %s: %s", localId, lines).hasSize(1);
    long timestamp = applyMessage(messages.getFirst().group(1).split(" ", -1), decidedTimestamps);
    for (Matcher update : updates) {
      rowVersions.add(
          new RowVersion(
              update.group(1),
              Integer.parseInt(update.group(2)),
              Long.parseLong(update.group(3)),
              update.group(4),
              localId,
              timestamp));
    }
  }

  /** Returns the commit timestamp of the message's own transaction, or 0 if it has none. */
  private long applyMessage(String[] words, Map<String, Long> decidedTimestamps) {
    messageCounts.merge(
        words[0].equals("commit") && words.length > 2 ? "decision" : words[0], 1, Integer::sum);
    return switch (words[0]) {
      case "commit" -> {
        for (int index = 2; index < words.length; index++) {
          recordDecision(words[index], Long.parseLong(words[1]));
        }
        yield Long.parseLong(words[1]);
      }
      case "prepare" -> {
        assertThat(decidedTimestamps.get(words[2]))
            .as("the decided timestamp of %s", words[2])
            .isGreaterThanOrEqualTo(Long.parseLong(words[1]));
        yield decidedTimestamps.get(words[2]);
      }
      case "decide" -> {
        for (int index = 1; index < words.length; index += 2) {
          recordDecision(words[index + 1], Long.parseLong(words[index]));
          decidedTimestamps.put(words[index + 1], Long.parseLong(words[index]));
        }
        yield 0;
      }
      default -> throw new AssertionError("unknown message type " + words[0]);
    };
  }

  private void recordDecision(String transactionId, long timestamp) {
    assertThat(timestampsByTransactionId.computeIfAbsent(transactionId, _ -> timestamp))
        .as("the timestamp of %s", transactionId)
        .isEqualTo(timestamp);
  }

  private static List<Matcher> findMatches(Pattern pattern, List<String> lines) {
    return lines.stream().map(pattern::matcher).filter(Matcher::matches).toList();
  }
}
