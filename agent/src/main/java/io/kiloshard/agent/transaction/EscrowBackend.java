package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.escrow.EscrowPart;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardStatement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs the commands of an {@link EscrowPart} in its transaction's backend. */
record EscrowBackend(PinnedBackend backend) implements EscrowPart.OwnBackend {
  private static final ShardStatement SAVEPOINT = Command.createStatement("SAVEPOINT escrow");
  private static final ShardStatement ROLLBACK = Command.createStatement("ROLLBACK TO escrow");
  private static final ShardStatement RELEASE = Command.createStatement("RELEASE escrow");

  @Override
  public boolean isPinned() {
    return backend.getPid() != 0;
  }

  @Override
  public CompletableFuture<Void> runCommands(
      PendingRequest request, SessionSettings settings, List<Command> commands) {
    return backend.runInternal(request, settings, commands);
  }

  @Override
  public CompletableFuture<Void> runAndRollBack(PendingStatement statement, Command command) {
    SessionSettings settings = statement.request.settings();
    if (!isPinned()) {
      return runThenUndo(
          backend.runInternal(statement, settings, List.of(command)), backend::rollback);
    }
    return backend
        .runUncancellable(statement, List.of(new Command(SAVEPOINT)))
        .thenCompose(
            _ ->
                runThenUndo(
                    backend.runInternal(statement, settings, List.of(command)),
                    () ->
                        backend.runUncancellable(
                            statement, List.of(new Command(ROLLBACK), new Command(RELEASE)))));
  }

  private static CompletableFuture<Void> runThenUndo(
      CompletableFuture<Void> work, Supplier<CompletableFuture<Void>> undo) {
    return work.handle((_, _) -> undo.get()).thenCompose(undone -> undone).thenCompose(_ -> work);
  }
}
