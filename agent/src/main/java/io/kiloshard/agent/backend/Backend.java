package io.kiloshard.agent.backend;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.pgwire.client.FrontendMessages;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a PostgreSQL backend. It runs one exchange at a time: any number of commands,
 * usually with one Sync at the end. If the connection is lost, the exchange never completes and the
 * loss listener is called instead. Confined to the event loop.
 */
public final class Backend {
  /** PostgreSQL ignores a cancel request that arrives between two messages. */
  private static final long CANCEL_REPEAT_MILLIS = 100;

  private static final long MIN_IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final int MAX_PROFILE_STATEMENT_COUNT = 24;

  private static final ShardStatement ROLLBACK = Command.createStatement("ROLLBACK");

  long idleSinceNanos;
  boolean hasBeenLeased;
  final BackendAffinity affinity;
  final PlanSettings planSettings;

  private final Channel channel;
  private final int pid;
  private final BackendProcess process;
  private final Supplier<CompletableFuture<Void>> cancelSender;
  private final Consumer<String> lossListener;
  private final CommandEncoder encoder = new CommandEncoder();
  private final ResponseDecoder decoder = new ResponseDecoder(this);

  /** PostgreSQL defines a custom parameter when it is first set, for the life of the backend. */
  private final Set<String> customParameterNames = new HashSet<>();

  /** The backends that one scatter opened would otherwise exit together, and occupy all CPUs. */
  private final long idleTimeoutNanos =
      Environment.getRandom().nextLong(MIN_IDLE_TIMEOUT_NANOS, 2 * MIN_IDLE_TIMEOUT_NANOS);

  private SessionSettings settings;
  private CompletableFuture<Outcome> exchange =
      CompletableFuture.completedFuture(new Outcome(0, null));
  private @Nullable CompletableFuture<Void> lastCancel;
  private boolean cancellable;
  private byte transactionStatus = 'I';
  private boolean closed;
  private boolean isRetired;

  Backend(
      Channel channel,
      int pid,
      String user,
      Supplier<CompletableFuture<Void>> cancelSender,
      Consumer<String> lossListener) {
    this.channel = channel;
    this.pid = pid;
    process = new BackendProcess(channel, pid);
    affinity = new BackendAffinity(process, pid);
    this.cancelSender = cancelSender;
    this.lossListener = lossListener;
    settings = new SessionSettings(user, Map.of());
    planSettings = new PlanSettings(settings);
    channel.pipeline().addLast(decoder);
    channel.closeFuture().addListener(_ -> reportLoss(decoder.describeClose()));
  }

  public int getPid() {
    return pid;
  }

  public BackendProcess getProcess() {
    return process;
  }

  public SessionSettings getSettings() {
    return settings;
  }

  public boolean isInTransaction() {
    return transactionStatus != 'I';
  }

  public boolean isInValidTransaction() {
    return transactionStatus == 'T';
  }

  /** Sends {@code commands} in one write. PostgreSQL skips those after the first that fails. */
  public CompletableFuture<Outcome> runExchange(List<Command> commands) {
    return startExchange(commands, /* staysOpen= */ false);
  }

  /**
   * The same without a Sync, which saves BEGIN and COMMIT. After a success, the implicit
   * transaction stays open, and the next exchange must end it. After an error, it has been rolled
   * back.
   */
  public CompletableFuture<Outcome> runOpenExchange(List<Command> commands) {
    return startExchange(commands, /* staysOpen= */ true);
  }

  /** Ends the transaction block, if any. A statement timeout applies to ROLLBACK too. */
  public CompletableFuture<Void> rollBack() {
    return isInTransaction()
        ? runExchange(List.of(new Command(ROLLBACK))).thenCompose(_ -> rollBack())
        : CompletableFuture.allOf();
  }

  private CompletableFuture<Outcome> startExchange(List<Command> commands, boolean staysOpen) {
    if (!exchange.isDone()) {
      throw new IllegalStateException("backend " + pid + " is already running an exchange");
    }
    exchange = new CompletableFuture<>();
    cancellable = false;
    lastCancel = null;
    decoder.beginExchange(commands, staysOpen);
    ByteBuf output = channel.alloc().ioBuffer(1024);
    encoder.encodeExchange(output, commands, staysOpen);
    channel.writeAndFlush(output, channel.voidPromise());
    return exchange;
  }

  /** Runs an exchange that commits no write, and so may be cancelled, also by an overflow. */
  public CompletableFuture<Outcome> runCancellableExchange(List<Command> commands) {
    CompletableFuture<Outcome> outcome = runExchange(commands);
    cancellable = true;
    return outcome;
  }

  /** Runs an exchange whose error fails the future. */
  public CompletableFuture<Void> runCommands(List<Command> commands) {
    return runExchange(commands)
        .thenAccept(
            outcome -> {
              if (outcome.error() != null) {
                throw outcome.error();
              }
            });
  }

  /** Sends cancel requests until the current cancellable exchange ends. */
  public void cancelExchange() {
    if (cancellable && lastCancel == null) {
      sendCancel(exchange);
    }
  }

  /** Closes a portal at the start of the next exchange. */
  public void closePortalLater(int portalId) {
    encoder.closePortalLater(portalId);
  }

  /** Discards all session state, such as settings and advisory locks. */
  public CompletableFuture<Void> resetSession() {
    invalidateStatements(_ -> true);
    planSettings.markUnknown();
    settings = new SessionSettings(settings.getUser(), Map.of());
    return runCommands(List.of(Command.ofUnprepared("DISCARD ALL")));
  }

  /** Makes the pool close the backend when it is released. */
  public void retire() {
    isRetired = true;
  }

  public boolean isRetired() {
    return isRetired;
  }

  /**
   * Must follow the commands that set {@code target}, for the session or for a transaction. Appends
   * what removes the prepared statements and plans of other settings.
   *
   * @return whether there were any
   */
  public boolean adoptSettings(List<Command> commands, SessionSettings target) {
    recordCustomParameters(target);
    if (planSettings.isValidFor(target)) {
      return false;
    }
    // A prepared statement keeps the types of its parameters and results when it is planned again.
    invalidateStatements(statement -> statement.access() != Access.TRANSACTION_CONTROL);
    planSettings.appendDiscard(commands, target);
    return true;
  }

  /** Records that a statement under {@code target} may compile a function for its search path. */
  public void recordSearchPath(SessionSettings target, long sessionId) {
    planSettings.recordSearchPath(target, sessionId);
  }

  /** Tests whether a session other than {@code sessionId} may have compiled such a function. */
  public boolean hasRecordedOtherSession(long sessionId) {
    return planSettings.hasRecordedOtherSession(sessionId);
  }

  public boolean hasUsedOtherSearchPath(SessionSettings target) {
    return planSettings.hasUsedOtherSearchPath(target);
  }

  /** Makes the next {@link #adoptSettings} remove all plans. */
  public void invalidatePlans() {
    planSettings.markUnknown();
  }

  private void recordCustomParameters(SessionSettings target) {
    for (String name : target.getValues().keySet()) {
      // No client can set an internal parameter, so none must see it as undefined.
      if (name.contains(".") && !name.startsWith("kiloshard.")) {
        customParameterNames.add(name);
      }
    }
  }

  Set<String> getCustomParameterNames() {
    return customParameterNames;
  }

  /**
   * On failure the previous settings remain, because the changes share one transaction. The
   * timeouts among those settings belong to another session, so they cause a retry.
   */
  CompletableFuture<Void> applySettings(SessionSettings target) {
    var commands = new ArrayList<>(SettingCommands.changeSession(settings, target));
    adoptSettings(commands, target);
    return runCommands(commands)
        .thenRun(() -> settings = target)
        .exceptionallyCompose(
            failure -> {
              SqlException error = SqlException.from(failure);
              return error.hasTimeoutSqlState()
                  ? applySettings(target)
                  : CompletableFuture.failedFuture(error);
            });
  }

  BackendProfile createProfile() {
    return new BackendProfile(
        settings.getUser(),
        settings.getValues(),
        encoder.listRecentStatements(MAX_PROFILE_STATEMENT_COUNT));
  }

  boolean hasIdleTimedOut(long nowNanos) {
    return nowNanos - idleSinceNanos > idleTimeoutNanos;
  }

  void invalidateStatements(Predicate<ShardStatement> isAffected) {
    encoder.invalidateStatements(isAffected);
  }

  void close() {
    closed = true;
    channel.close();
  }

  void reportLoss(String reason) {
    if (!closed) {
      close();
      lossListener.accept("lost backend " + pid + ": " + reason);
    }
  }

  /** After an error, PostgreSQL ignores all messages up to a Sync. */
  void sendSync() {
    ByteBuf output = channel.alloc().ioBuffer();
    FrontendMessages.writeSync(output);
    channel.writeAndFlush(output, channel.voidPromise());
  }

  byte getTransactionStatus() {
    return transactionStatus;
  }

  void endExchange(Outcome outcome, byte newTransactionStatus) {
    if (closed) {
      return;
    }
    transactionStatus = newTransactionStatus;
    cancellable = false;
    encoder.endExchange();
    if (lastCancel == null) {
      exchange.complete(outcome);
    } else {
      // A cancel request that is still in transit would hit the next exchange.
      lastCancel.thenRun(() -> exchange.complete(outcome));
    }
  }

  private void sendCancel(CompletableFuture<Outcome> target) {
    if (target.isDone() || !cancellable || closed) {
      return;
    }
    lastCancel = cancelSender.get();
    lastCancel.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            reportLoss("a cancel request failed: " + failure.getMessage());
          } else {
            channel
                .eventLoop()
                .schedule(() -> sendCancel(target), CANCEL_REPEAT_MILLIS, TimeUnit.MILLISECONDS);
          }
        });
  }
}
