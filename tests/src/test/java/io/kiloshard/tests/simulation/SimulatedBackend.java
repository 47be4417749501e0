package io.kiloshard.tests.simulation;

import static io.kiloshard.pgwire.client.ResponseBodies.readString;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.client.ResponseBodies;
import io.kiloshard.pgwire.server.BackendMessages;
import io.kiloshard.tests.simulation.SqlInterpreter.QueryResult;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The extended query protocol of one connection to a {@link SimulatedPostgres}. */
final class SimulatedBackend extends ByteToMessageDecoder {
  private static final int CANCEL_REQUEST_CODE = 80_877_102;
  private static final CompletableFuture<Void> DONE = CompletableFuture.allOf();

  private static final class Portal {
    final Supplier<CompletableFuture<QueryResult>> execution;
    CompletableFuture<QueryResult> result;
    int sentRowCount;

    Portal(Supplier<CompletableFuture<QueryResult>> execution) {
      this.execution = execution;
    }
  }

  final SqlInterpreter interpreter;

  private final SimulatedPostgres server;
  private final int pid;
  private final Channel channel;
  private final Queue<ByteBuf> messages = new ArrayDeque<>();
  private final Map<String, String> statementsByName = new HashMap<>();
  private final Map<String, Portal> portalsByName = new HashMap<>();
  private ByteBuf output = Unpooled.buffer();
  private boolean hasStarted;
  private boolean isBusy;
  private boolean skipsUntilSync;
  private boolean hasLostClient;

  SimulatedBackend(SimulatedPostgres server, int pid, Channel channel) {
    this.server = server;
    this.pid = pid;
    this.channel = channel;
    interpreter = new SqlInterpreter(server, pid);
  }

  void terminate() {
    server.backendsByPid.remove(pid);
    interpreter.terminate();
    channel.close();
  }

  /** A backend notices the loss of its client only after the messages that it has received. */
  @Override
  public void channelInactive(ChannelHandlerContext context) {
    hasLostClient = true;
    runNextMessage();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    failSimulation(failure);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (!hasStarted) {
      hasStarted = true;
      handleStartup(input.readSlice(input.getInt(input.readerIndex())).skipBytes(Integer.BYTES));
    }
    for (int size; (size = ResponseBodies.findMessageSize(input, input.readerIndex())) > 0; ) {
      messages.add(Unpooled.copiedBuffer(input.readSlice(size)));
    }
    runNextMessage();
  }

  private void handleStartup(ByteBuf body) {
    if (body.readInt() == CANCEL_REQUEST_CODE) {
      SimulatedBackend target = server.backendsByPid.get(body.readInt());
      if (target != null) {
        target.interpreter.cancelStatement();
      }
      terminate();
      return;
    }
    BackendMessages.writeAuthenticationOk(output);
    BackendMessages.writeBackendKeyData(output, pid, 0);
    sendReadyForQuery();
  }

  private void runNextMessage() {
    if (isBusy || !server.backendsByPid.containsKey(pid)) {
      return;
    }
    ByteBuf message = messages.poll();
    if (message == null) {
      if (hasLostClient) {
        terminate();
      }
      return;
    }
    isBusy = true;
    byte type = message.readByte();
    DONE.thenCompose(
            _ ->
                skipsUntilSync && type != 'S'
                    ? DONE
                    : runMessage(type, message.skipBytes(Integer.BYTES)))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                handleFailure(failure.getCause());
              }
              isBusy = false;
              server.loop.execute(this::runNextMessage);
            });
  }

  private CompletableFuture<Void> runMessage(byte type, ByteBuf body) {
    switch (type) {
      case 'P' -> {
        statementsByName.put(readString(body), readString(body));
        BackendMessages.writeParseComplete(output);
      }
      case 'B' -> {
        return interpreter.awaitStep().thenRun(() -> bindPortal(body));
      }
      case 'E' -> {
        return executePortal(portalsByName.get(readString(body)), body.readInt());
      }
      case 'D' -> BackendMessages.writeNoData(output);
      case 'C' -> {
        (body.readByte() == 'S' ? statementsByName : portalsByName).remove(readString(body));
        BackendMessages.writeCloseComplete(output);
      }
      case 'H' -> flushOutput();
      case 'S' -> {
        skipsUntilSync = false;
        return interpreter.endImplicitTransaction().thenRun(this::sendReadyForQuery);
      }
      default -> throw new UnsupportedOperationException("message of type " + (char) type);
    }
    return DONE;
  }

  private void bindPortal(ByteBuf body) {
    String portalName = readString(body);
    String sql = statementsByName.get(readString(body));
    body.skipBytes(body.readShort() * Short.BYTES);
    var parameters = new ArrayList<String>();
    for (int count = body.readShort(); count > 0; count--) {
      int length = body.readInt();
      parameters.add(length < 0 ? null : body.readString(length, UTF_8));
    }
    portalsByName.put(portalName, new Portal(interpreter.bindStatement(sql, parameters)));
    BackendMessages.writeBindComplete(output);
  }

  private CompletableFuture<Void> executePortal(Portal portal, int rowLimit) {
    if (portal.result == null) {
      portal.result = interpreter.awaitStep().thenCompose(_ -> portal.execution.get());
    }
    return portal.result.thenAccept(
        result -> {
          int rowCount = result.rows().size();
          int endIndex = rowLimit == 0 ? rowCount : portal.sentRowCount + rowLimit;
          writeRows(result.rows().subList(portal.sentRowCount, Math.min(endIndex, rowCount)));
          portal.sentRowCount = Math.min(endIndex, rowCount);
          if (rowLimit > 0 && endIndex <= rowCount) {
            BackendMessages.writePortalSuspended(output);
          } else {
            BackendMessages.writeCommandComplete(output, result.commandTag());
          }
        });
  }

  private void writeRows(List<List<String>> rows) {
    RowBatch batch =
        RowBatch.encodeRows(
            rows.stream()
                .map(row -> row.stream().map(text -> text.getBytes(UTF_8)).toArray(byte[][]::new))
                .toList());
    output.writeBytes(batch.data(), batch.offset(), batch.length());
  }

  private void handleFailure(Throwable failure) {
    if (failure instanceof SqlException error) {
      interpreter.abortStatement();
      skipsUntilSync = true;
      BackendMessages.writeErrorResponse(output, error);
      flushOutput();
    } else {
      failSimulation(failure);
    }
  }

  private void failSimulation(Throwable failure) {
    server.loop.execute(
        () -> {
          throw new AssertionError("the model of PostgreSQL has failed", failure);
        });
  }

  private void sendReadyForQuery() {
    BackendMessages.writeReadyForQuery(output, interpreter.getTransactionStatus());
    flushOutput();
  }

  private void flushOutput() {
    channel.writeAndFlush(output);
    output = Unpooled.buffer();
  }
}
