package io.kiloshard.pgwire.client;

import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.ClientFirstMessage;
import com.ongres.scram.common.exception.ScramException;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.pgwire.ScramKeys;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Negotiates TLS and authenticates, then removes itself from the pipeline. */
final class LoginHandler extends ByteToMessageDecoder {
  private static final int MAX_BUFFERED_BYTES = 64 * 1024;
  private static final int AUTHENTICATION_OK = 0;
  private static final int MD5_PASSWORD = 5;
  private static final int SASL = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;

  private final Map<String, String> startupParameters;
  private final Password password;
  private final String nonce = UUID.randomUUID().toString();
  private final CompletableFuture<ServerSession> result;
  private final Map<String, String> serverParameters = new HashMap<>();

  /** Null without TLS, and once the server has accepted it. */
  private @Nullable ChannelHandler tlsHandler;

  private @Nullable ScramClient scram;
  private boolean awaitingServerProof;
  private int pid;
  private int secretKey;

  LoginHandler(
      Map<String, String> startupParameters,
      Password password,
      @Nullable ChannelHandler tlsHandler,
      CompletableFuture<ServerSession> result) {
    this.startupParameters = startupParameters;
    this.password = password;
    this.tlsHandler = tlsHandler;
    this.result = result;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.writeAndFlush(
        tlsHandler != null
            ? FrontendMessages.encodeTlsRequest()
            : FrontendMessages.encodeStartup(startupParameters));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    result.completeExceptionally(
        new SqlException(SqlState.UNAVAILABLE, "the server closed the connection during login"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    result.completeExceptionally(
        failure.getCause() instanceof SqlException error
            ? error
            : new SqlException(SqlState.UNAVAILABLE, failure.toString()));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused)
      throws GeneralSecurityException, ScramException {
    if (tlsHandler != null) {
      // Bytes after the answer would be plain text that is taken for protected data.
      if (input.readByte() != 'S' || input.isReadable()) {
        throw new SqlException(SqlState.PROTOCOL_VIOLATION, "the server does not accept TLS");
      }
      context.pipeline().addFirst(tlsHandler);
      tlsHandler = null;
      context.writeAndFlush(FrontendMessages.encodeStartup(startupParameters));
      return;
    }
    int size = ResponseBodies.findMessageSize(input, input.readerIndex());
    if (size > 0) {
      ByteBuf message = input.readSlice(size);
      handleMessage(context, message.readByte(), message.skipBytes(Integer.BYTES));
    } else if (input.readableBytes() > MAX_BUFFERED_BYTES) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "oversized message during login");
    }
  }

  private void handleMessage(ChannelHandlerContext context, byte type, ByteBuf body)
      throws GeneralSecurityException, ScramException {
    switch (type) {
      case 'R' -> handleAuthentication(context, body.readInt(), body);
      case 'S' ->
          serverParameters.put(ResponseBodies.readString(body), ResponseBodies.readString(body));
      case 'K' -> {
        pid = body.readInt();
        secretKey = body.readInt();
      }
      case 'Z' -> {
        context.pipeline().remove(this);
        result.complete(new ServerSession(context.channel(), pid, secretKey, serverParameters));
      }
      case 'E' -> throw ResponseBodies.readError(body);
      default -> {}
    }
  }

  private void handleAuthentication(ChannelHandlerContext context, int code, ByteBuf body)
      throws GeneralSecurityException, ScramException {
    String data = body.toString(StandardCharsets.UTF_8);
    switch (code) {
      case MD5_PASSWORD ->
          context.writeAndFlush(
              FrontendMessages.encodePassword(
                  password.computeMd5Response(
                      startupParameters.getOrDefault("user", ""), ByteBufUtil.getBytes(body))));
      case SASL -> {
        awaitingServerProof = true;
        context.writeAndFlush(
            FrontendMessages.encodeSaslResponse(
                ScramKeys.MECHANISM, new ClientFirstMessage("*", nonce).toString()));
      }
      case SASL_CONTINUE -> {
        scram = password.resumeExchange(nonce, data);
        context.writeAndFlush(
            FrontendMessages.encodeSaslResponse(null, scram.clientFinalMessage().toString()));
      }
      case SASL_FINAL -> {
        Objects.requireNonNull(scram, "the server skipped the SCRAM challenge")
            .serverFinalMessage(data);
        awaitingServerProof = false;
      }
      default -> {
        if (code != AUTHENTICATION_OK || awaitingServerProof) {
          throw SqlException.unsupported(
              "unexpected authentication request " + code,
              "Configure scram-sha-256 in the server's pg_hba.conf.");
        }
      }
    }
  }
}
