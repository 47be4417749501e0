package io.kiloshard.proxy.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.stream.Lsn;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.stream.BlockingCalls;
import io.kiloshard.proxy.stream.ReplicationSlots;
import io.kiloshard.proxy.stream.SlotHolder;
import io.kiloshard.sql.command.ReplicationParser;
import io.kiloshard.sql.command.SessionCall;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Evaluates the SQL functions that create, advance or drop a replication slot. */
record SlotFunctions(Session session, SessionCall call) {
  private static final int PG_LSN_TYPE = 3220;

  /** A function with two results gives two columns in {@code SELECT * FROM}, and else a record. */
  static CompletableFuture<PreparedQuery> planCall(
      Session session, SessionCall call, int[] parameterTypes) {
    var functions = new SlotFunctions(session, call);
    List<String> expressions =
        IntStream.range(0, call.arguments().size())
            .mapToObj(
                index ->
                    (index < 2 ? "(%s)::text" : "(%s)::bool")
                        .formatted(call.arguments().get(index)))
            .toList();
    return ExpressionList.prepare(session, expressions, parameterTypes)
        .thenApply(
            arguments ->
                new LocalQuery(
                    new Description(
                        arguments.getDescription().parameterTypes(), functions.listFields()),
                    parameters ->
                        arguments
                            .evaluateArguments(parameters.withResultFormats())
                            .thenCompose(values -> functions.evaluateCall(values, parameters))));
  }

  private boolean hasTwoColumns() {
    return call.isInFrom() && call.kind() != SessionCall.Kind.PG_DROP_REPLICATION_SLOT;
  }

  private List<Description.Field> listFields() {
    if (hasTwoColumns()) {
      String name = call.kind() == SessionCall.Kind.PG_REPLICATION_SLOT_ADVANCE ? "end_lsn" : "lsn";
      return List.of(
          LocalQuery.createField("slot_name", TypeOids.NAME, 64),
          LocalQuery.createField(name, PG_LSN_TYPE, Long.BYTES));
    }
    return List.of(
        call.kind() == SessionCall.Kind.PG_DROP_REPLICATION_SLOT
            ? LocalQuery.createField(call.columnName(), TypeOids.VOID, Integer.BYTES)
            : LocalQuery.createField(call.columnName(), TypeOids.TEXT, -1));
  }

  private CompletableFuture<Result> evaluateCall(byte[][] values, Parameters parameters) {
    ReplicationSlots slots = session.getServices().slots();
    slots.checkAccess(session.getSettings().getUser());
    if (Arrays.asList(values).contains(null)) {
      return CompletableFuture.completedFuture(createResult(new byte[listFields().size()][]));
    }
    List<String> arguments = Arrays.stream(values).map(value -> new String(value, UTF_8)).toList();
    session.getGateway().recordIrreversibleEffect();
    var calls = new BlockingCalls(session.getServices().shardClient().getEventLoop());
    return calls
        .runOffLoop(() -> runFunction(slots, calls, arguments))
        .thenApply(lsn -> createResult(encodeRow(arguments.getFirst(), lsn, parameters)));
  }

  /** Returns the slot's position, or 0 after a drop. */
  private long runFunction(ReplicationSlots slots, BlockingCalls calls, List<String> arguments)
      throws InterruptedException {
    String name = arguments.getFirst();
    if (call.kind() == SessionCall.Kind.PG_DROP_REPLICATION_SLOT) {
      slots.dropSlot(name, null);
      return 0;
    }
    if (call.kind() == SessionCall.Kind.PG_REPLICATION_SLOT_ADVANCE) {
      return slots.advanceSlot(name, Lsn.parse(arguments.get(1)));
    }
    ReplicationParser.checkPlugin(arguments.get(1));
    // The first slot waits for all write transactions, and so would wait for its own.
    if (arguments.stream().skip(2).limit(2).anyMatch("t"::equals)
        || calls.awaitOnLoop(
            () -> CompletableFuture.completedFuture(session.getGateway().hasWritten()))) {
      throw SqlException.unsupported(
          "this function cannot create a temporary or two-phase slot, or follow a write in its transaction",
          "Use CREATE_REPLICATION_SLOT on a replication connection.");
    }
    var holder = new SlotHolder(slots, session.getClient().getProcessId());
    try {
      return holder.createSlot(
          name,
          /* isTemporary= */ false,
          () ->
              calls.awaitOnLoop(
                  () -> {
                    session.checkNotCancelled();
                    return CompletableFuture.allOf();
                  }),
          timestamp -> timestamp);
    } finally {
      holder.close();
    }
  }

  private byte[][] encodeRow(String name, long lsn, Parameters parameters) {
    if (!hasTwoColumns()) {
      String text = lsn == 0 ? "" : "(%s,%s)".formatted(name, Lsn.format(lsn));
      return new byte[][] {text.getBytes(UTF_8)};
    }
    return new byte[][] {
      name.getBytes(UTF_8),
      parameters.getResultFormat(1) == Parameters.BINARY_FORMAT
          ? ByteBuffer.allocate(Long.BYTES).putLong(lsn).array()
          : Lsn.format(lsn).getBytes(UTF_8)
    };
  }

  private static Result createResult(byte[][] row) {
    return Result.ofRows(RowBatch.encodeRows(List.<byte[][]>of(row)));
  }
}
