package io.kiloshard.proxy.frontend;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.net.BusyPoller;
import io.kiloshard.core.shard.Result;
import io.kiloshard.pgwire.server.BackendMessages;
import io.kiloshard.proxy.activity.SessionActivity;
import io.kiloshard.proxy.session.Session;
import io.kiloshard.proxy.session.SessionClient;
import io.kiloshard.proxy.session.SessionServices;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.LoadShedder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One client's socket. It feeds messages to the login, then to the query protocol, in order. */
final class ClientConnection extends ChannelInboundHandlerAdapter implements SessionClient {

  private static final long LOGIN_TIMEOUT_SECONDS = 60;

  /** The parts that exist once the session is open. */
  private record Established(Session session, QueryProtocol protocol, ActivityTracker activity) {}

  private final Channel channel;
  private final ListenerContext context;
  private final SessionServices services;
  private final MessageInput input;
  private final MessageOutput output;
  private final CopyStream copyStream;
  private final Future<?> loginTimeout;
  private @Nullable Login login;
  private @Nullable CancelKey cancelKey;
  private String user = "";
  private @Nullable Established established;
  private @Nullable ReplicationProtocol replication;

  /** A message that has been read but waits for its look-ahead. */
  private @Nullable ClientMessage waitingMessage;

  /** Whether a message is being handled, on the stack or asynchronously. */
  private boolean isBusy;

  /** With TLS, a closed channel stays active until the socket accepts close_notify. */
  private boolean isTerminated;

  ClientConnection(Channel channel, ListenerContext context, SessionServices services) {
    this.channel = channel;
    this.context = context;
    this.services = services;
    input = new MessageInput(channel, context.messageBudget());
    output = new MessageOutput(channel);
    copyStream = new CopyStream(input, output);
    login = new Login(channel, input, output, context);
    loginTimeout =
        channel
            .eventLoop()
            .schedule(() -> channel.close(), LOGIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void channelRead(ChannelHandlerContext handlerContext, Object bytes) {
    if (isTerminated || !channel.isActive()) {
      ((ByteBuf) bytes).release();
      return;
    }
    BusyPoller.reportRequest(this);
    input.appendBytes((ByteBuf) bytes);
    processInput();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext handlerContext) {
    // Netty raises this event inside a flush, where handling input would interleave replies.
    getEventLoop()
        .execute(
            () -> {
              output.checkWritable();
              processInput();
            });
  }

  @Override
  public void channelInactive(ChannelHandlerContext handlerContext) {
    loginTimeout.cancel(false);
    if (cancelKey != null) {
      context.connections().removeConnection(cancelKey);
    }
    if (established != null) {
      established.activity().close();
      established.session().close();
    }
    if (replication != null) {
      replication.close();
    }
    copyStream.failReads(SessionClient.createDisconnectError());
    output.checkWritable();
    output.flush();
    input.releaseBuffer();
    input.releaseBudget();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
    if (cause instanceof IOException || cause.getCause() instanceof IOException) {
      channel.close();
    } else {
      terminate(SqlException.from(cause));
    }
  }

  @Override
  public void terminate(SqlException reason) {
    isTerminated = true;
    context.metrics().recordError(reason);
    // A running statement may still commit, and only class 08 means that the outcome is unknown.
    SqlException error =
        isBusy && !isStreaming() ? reason.withField('C', SqlState.OUTCOME_UNKNOWN) : reason;
    BackendMessages.writeErrorResponse(output.getBuffer(), error.withSeverity("FATAL"));
    output.flush();
    channel.close();
  }

  @Override
  public void sendNotice(SqlException notice) {
    if (established == null
        || !established.session().getSettingValues().suppressesWarnings()
        || "INFO".equals(notice.getFields().get('V'))) {
      BackendMessages.writeNoticeResponse(output.getBuffer(), notice);
    }
  }

  @Override
  public void deliverNotifications() {
    if (established != null
        && established.session().getNotifications().isListening()
        && !isBusy
        && !isTerminated
        && established.protocol().isIdle()) {
      SqlException loss = established.protocol().getReplies().writeNotifications();
      if (loss == null) {
        output.flush();
      } else {
        terminate(loss);
      }
    }
  }

  @Override
  public void flushOutput() {
    output.flush();
  }

  @Override
  public int getProcessId() {
    return requireNonNull(cancelKey).processId();
  }

  @Override
  public CompletableFuture<Result> spoolResult(Result result) {
    return createSpool().spoolResult(result);
  }

  private ResultSpool createSpool() {
    return new ResultSpool(getEventLoop(), context.spoolStorage());
  }

  @Override
  public void startCopyIn(boolean isBinary, int columnCount) {
    if (channel.isActive()) {
      copyStream.startCopyIn(isBinary, columnCount);
    }
  }

  @Override
  public CompletableFuture<byte @Nullable []> readCopyData() {
    return copyStream.readData();
  }

  @Override
  public void startCopyOut(boolean isBinary, int columnCount) {
    copyStream.startCopyOut(isBinary, columnCount);
  }

  EventLoop getEventLoop() {
    return channel.eventLoop();
  }

  boolean isActive() {
    return channel.isActive();
  }

  private boolean isStreaming() {
    return replication != null && replication.isStreaming();
  }

  @Nullable CancelKey getCancelKey() {
    return cancelKey;
  }

  /** Cancels the running statement. As in PostgreSQL, an idle session ignores the request. */
  void cancelStatement(String cause) {
    if (isBusy && established != null) {
      var error = new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to " + cause);
      established.session().cancelStatement(error);
      if (!cause.equals(ActivityTracker.TIMEOUT_CAUSE)) {
        established.session().getGateway().cancelCommits(error);
      }
      copyStream.failReads(error);
      if (replication != null) {
        replication.cancelCommand(error);
      }
    }
  }

  String getClientHost() {
    return ((InetSocketAddress) channel.remoteAddress()).getHostString();
  }

  Optional<SessionActivity> describeActivity() {
    return Optional.ofNullable(established)
        .filter(_ -> !isTerminated)
        .map(
            parts ->
                parts.activity().describeActivity((InetSocketAddress) channel.remoteAddress()));
  }

  void terminateByAdministrator() {
    terminate(
        new SqlException(
            SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command"));
  }

  void closeIfUserRemoved() {
    if (!context.credentials().hasUser(user)) {
      terminate(
          new SqlException(
              SqlState.ADMIN_SHUTDOWN,
              "terminating connection because user \"" + user + "\" was removed"));
    }
  }

  void closeIfDrained() {
    if (context.connections().isDraining() && isStreaming()) {
      terminateByAdministrator();
    } else if (context.connections().isDraining()
        && established != null
        && established.protocol().isIdle()) {
      // The listener runs once the socket has accepted the last reply.
      channel
          .writeAndFlush(Unpooled.EMPTY_BUFFER)
          .addListener(
              _ -> {
                if (requireNonNull(established).protocol().isIdle()) {
                  terminateByAdministrator();
                }
              });
    }
  }

  private void processInput() {
    if (isTerminated) {
      return;
    }
    try {
      if (login != null) {
        StartupParameters parameters = login.processInput();
        if (parameters != null) {
          login = null;
          openSession(parameters);
        }
      } else if (isBusy) {
        copyStream.processInput();
      } else if (established != null) {
        processMessages(established);
      }
    } catch (RuntimeException e) {
      terminate(SqlException.from(e));
    }
  }

  private void openSession(StartupParameters parameters) {
    if (parameters.isReplication()) {
      services.slots().checkAccess(parameters.user());
    }
    CancelKey key = context.connections().addConnection(this);
    cancelKey = key;
    user = parameters.user();
    // A reload during the login has not seen this connection.
    closeIfUserRemoved();
    if (isTerminated) {
      return;
    }
    Session.open(services, this, parameters.user(), parameters.settings())
        .whenComplete(
            (session, failure) -> {
              if (failure != null) {
                terminate(SqlException.from(failure));
                return;
              }
              if (!channel.isActive()) {
                session.close();
                return;
              }
              loginTimeout.cancel(false);
              var activity = new ActivityTracker(this, session, context.metrics());
              var protocol =
                  new QueryProtocol(
                      session, input, output, copyStream, activity, this::createSpool);
              established = new Established(session, protocol, activity);
              if (parameters.isReplication()) {
                replication =
                    new ReplicationProtocol(this, session, output, copyStream, services.slots());
              }
              protocol.getReplies().reportSettings();
              BackendMessages.writeBackendKeyData(
                  output.getBuffer(), key.processId(), key.secretKey());
              protocol.writeReadyForQuery();
              processInput();
            });
  }

  private void processMessages(Established parts) {
    while (!isTerminated && channel.isWritable()) {
      deliverNotifications();
      ClientMessage message = isTerminated ? null : readMessage();
      if (message == null) {
        break;
      }
      if (message == ClientMessage.Signal.TERMINATE) {
        channel.close();
        return;
      }
      parts.activity().stopIdleTimeout();
      isBusy = true;
      CompletableFuture<Void> handled = dispatchMessage(parts.protocol(), message);
      if (!handled.isDone()) {
        LoadShedder shedder = services.shardClient().getLoadShedder();
        shedder.addBusySessions(1);
        handled.whenComplete(
            (_, failure) -> {
              shedder.addBusySessions(-1);
              resumeAfter(parts.protocol(), message, failure);
            });
        return;
      }
      handled.join();
      isBusy = false;
    }
    if (channel.isActive()) {
      // Not "before Sync": asyncpg ends a prepare with Flush, and may then stay idle.
      parts.activity().startIdleTimeout(parts.session().holdsTransaction());
      closeIfDrained();
    }
  }

  private @Nullable ClientMessage readMessage() {
    ClientMessage message = waitingMessage != null ? waitingMessage : input.readMessage();
    boolean mustWait =
        message != null && QueryProtocol.needsLookAhead(message) && input.peekMessage() == null;
    waitingMessage = mustWait ? message : null;
    return mustWait ? null : message;
  }

  /** Reports an immediate error here, so that a pipeline of failing messages does not recurse. */
  private CompletableFuture<Void> dispatchMessage(QueryProtocol protocol, ClientMessage message) {
    try {
      CompletableFuture<Void> command =
          replication == null ? null : replication.handleMessage(message);
      CompletableFuture<Void> handled =
          command == null
              ? protocol.handleMessage(message)
              : command.thenRun(protocol::writeReadyForQuery);
      return handled.isCompletedExceptionally()
          ? reportError(protocol, message, handled.exceptionNow())
          : handled;
    } catch (RuntimeException e) {
      return reportError(protocol, message, e);
    }
  }

  private void resumeAfter(
      QueryProtocol protocol, ClientMessage message, @Nullable Throwable failure) {
    if (failure == null) {
      isBusy = false;
      processInput();
      return;
    }
    Futures.callSafely(() -> reportError(protocol, message, failure))
        .whenComplete(
            (_, reportFailure) -> {
              if (reportFailure == null) {
                resumeAfter(protocol, message, null);
              } else {
                terminate(SqlException.from(reportFailure));
              }
            });
  }

  private CompletableFuture<Void> reportError(
      QueryProtocol protocol, ClientMessage message, Throwable failure) {
    SqlException error = SqlException.from(failure);
    context.metrics().recordError(error);
    return protocol.handleError(message, error);
  }
}
