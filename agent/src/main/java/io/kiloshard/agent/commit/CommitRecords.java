package io.kiloshard.agent.commit;

import io.kiloshard.agent.backend.Command;
import io.kiloshard.core.shard.InternalCall;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.TransactionId;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Creates the one bookkeeping statement that precedes each COMMIT, PREPARE or COMMIT PREPARED. It
 * logs the timestamp as a logical message, takes the commit counter's mark, and inserts any
 * decision row. Its result is the mark, then the transaction ID. See docs/architecture.md for the
 * messages.
 */
final class CommitRecords {
  /** The first word of each message. */
  private static final String FORMAT_VERSION = "1";

  private static final ShardStatement RECORD_IF_WRITTEN =
      Command.createStatement(
          InternalCall.createSql(
              """
              record_commit($1), pg_catalog.pg_current_xact_id()
               WHERE pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL
              """));
  private static final ShardStatement RECORD_DECISION =
      Command.createStatement(
          InternalCall.createSql(
              "record_decision($1, $2, $3, $4, $5), pg_catalog.pg_current_xact_id()"));

  /** For a superuser's transaction. The COMMIT PREPARED that follows flushes it. */
  private static final ShardStatement RECORD_DECISION_ASYNCHRONOUSLY =
      Command.createStatement(
          """
          INSERT INTO kiloshard.decisions (transaction_ids, timestamps, mark, shard_ids, commit_counters)
          VALUES ($2, $3, kiloshard.log_and_mark($1), $4, $5)
          RETURNING mark, pg_catalog.set_config('synchronous_commit', 'off', true)
          """);

  /** A prepared part and the timestamp at which its transaction has committed. */
  record DecidedPart(PreparedName name, long timestamp) {}

  private CommitRecords() {}

  /** {@code decisions} are the requests of the transactions that this commit decides. */
  static Command createCommitRecord(long timestamp, List<End> decisions) {
    String message = FORMAT_VERSION + " commit " + timestamp;
    if (decisions.isEmpty()) {
      return new Command(RECORD_IF_WRITTEN, Parameters.ofText(message));
    }
    List<TransactionId> ids = decisions.stream().map(End::transactionId).toList();
    var partnerCounters = new HashMap<Integer, Long>();
    for (End decision : decisions) {
      decision
          .partnerCounters()
          .forEach((shardId, counter) -> partnerCounters.merge(shardId, counter, Math::max));
    }
    return new Command(
        RECORD_DECISION,
        encodeDecision(
            joinElements(ids, " ", message + " ", ""),
            ids,
            Collections.nCopies(ids.size(), timestamp),
            partnerCounters));
  }

  static Command createPrepareRecord(PreparedName name) {
    return new Command(
        RECORD_IF_WRITTEN,
        Parameters.ofText(
            FORMAT_VERSION + " prepare " + name.proposal() + " " + name.transactionId()));
  }

  /**
   * Creates the statement of a transaction that precedes COMMIT PREPARED of {@code parts}. Only the
   * parts of a one-round commit need a decision row, because another shard may ask for it.
   */
  static Command createDecisionRecord(List<DecidedPart> parts, Map<Integer, Long> partnerCounters) {
    var message = new StringJoiner(" ").add(FORMAT_VERSION).add("decide");
    parts.forEach(part -> message.add(part.timestamp() + " " + part.name().transactionId()));
    List<DecidedPart> stored = parts.stream().filter(part -> part.name().isOneRound()).toList();
    return new Command(
        RECORD_DECISION_ASYNCHRONOUSLY,
        encodeDecision(
            message.toString(),
            stored.stream().map(part -> part.name().transactionId()).toList(),
            stored.stream().map(DecidedPart::timestamp).toList(),
            partnerCounters));
  }

  /** Creates a statement that decides nothing, and whose commit advances the commit counter. */
  static Command createEmptyRecord() {
    return new Command(
        RECORD_DECISION,
        encodeDecision(FORMAT_VERSION + " decide", List.of(), List.of(), Map.of()));
  }

  /**
   * Returns the ID of the committed or prepared transaction of {@code record}, or 0 if it has none.
   */
  static long findXid(Command record) {
    List<byte[][]> rows = record.getRows().decodeRows();
    return rows.isEmpty()
        ? 0
        : Long.parseLong(new String(rows.getFirst()[1], StandardCharsets.US_ASCII));
  }

  private static Parameters encodeDecision(
      String message,
      List<TransactionId> ids,
      List<Long> timestamps,
      Map<Integer, Long> partnerCounters) {
    return Parameters.ofText(
        message,
        formatArray(ids),
        formatArray(timestamps),
        formatArray(partnerCounters.keySet()),
        formatArray(partnerCounters.values()));
  }

  private static String formatArray(Collection<?> elements) {
    return joinElements(elements, ",", "{", "}");
  }

  private static String joinElements(
      Collection<?> elements, String delimiter, String prefix, String suffix) {
    var text = new StringJoiner(delimiter, prefix, suffix);
    elements.forEach(element -> text.add(element.toString()));
    return text.toString();
  }
}
