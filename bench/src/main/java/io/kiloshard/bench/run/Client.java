package io.kiloshard.bench.run;

import io.kiloshard.bench.check.IdLog;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.pgwire.client.ClientConnector;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One simulated application connection. It reconnects when the server closes it. */
final class Client {
  private static final long RECONNECT_DELAY_MILLIS = 200;

  final IdLog idLog = new IdLog();
  final boolean isSpare;

  private final FaultScope faultScope;
  private final Generator generator;
  private final ClientConnector connector;
  private @Nullable ClientConnection connection;
  private @Nullable Operations operations;
  private @Nullable OperationClass operation;
  private long intendedStartNanos;

  Client(Generator generator, ClientConnector connector, boolean isSpare) {
    this.isSpare = isSpare;
    this.generator = generator;
    this.connector = connector;
    faultScope = new FaultScope(generator.options.affectedBuckets());
  }

  CompletableFuture<Void> connect() {
    return connector
        .connect(generator.loop)
        .thenAcceptAsync(
            session -> {
              connection =
                  new ClientConnection(
                      session.channel(),
                      generator.ledger.getDataset(),
                      generator.options.simpleProtocol(),
                      this::handleError);
              session.channel().pipeline().addLast(connection);
              operations =
                  new Operations(
                      connection,
                      generator.ledger,
                      generator.audit,
                      idLog,
                      faultScope,
                      generator.random,
                      this::handleCompletion);
            },
            generator.loop);
  }

  boolean isOpen() {
    return connection != null && connection.isOpen();
  }

  void startOperation(OperationClass next, long intendedNanos) {
    operation = next;
    intendedStartNanos = intendedNanos;
    faultScope.startOperation();
    Objects.requireNonNull(operations).startOperation(next);
  }

  private void handleCompletion(@Nullable String violation) {
    if (violation == null) {
      generator.recordLatency(
          Objects.requireNonNull(operation), intendedStartNanos, faultScope.isAffected());
    } else {
      generator.recorder.recordWrongAnswer(operation + ": " + violation);
    }
    finishOperation();
  }

  private void handleError(SqlException error) {
    Objects.requireNonNull(operations).recordFailure(error);
    if (operation == null) {
      // The rollback after a failed operation has failed too.
      close();
    } else if (error.hasSqlState(SqlState.PROTOCOL_VIOLATION)) {
      generator.recorder.recordWrongAnswer(operation + ": " + error.getMessage());
    } else {
      generator.recordError(operation, error, faultScope.isAffected());
    }
    finishOperation();
  }

  private void finishOperation() {
    operation = null;
    if (connection != null && connection.isOpen() && connection.isInTransaction()) {
      connection.execute(WorkloadStatement.ROLLBACK, () -> generator.finishOperation(this));
    } else {
      generator.finishOperation(this);
    }
  }

  void reconnect(Runnable onConnected) {
    Runnable attempt =
        () ->
            connect()
                .whenCompleteAsync(
                    (_, failure) -> {
                      if (failure == null) {
                        onConnected.run();
                      } else {
                        reconnect(onConnected);
                      }
                    },
                    generator.loop);
    generator.loop.schedule(attempt, RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  void close() {
    if (connection != null) {
      connection.close();
    }
  }
}
