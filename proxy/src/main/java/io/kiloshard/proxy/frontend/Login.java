package io.kiloshard.proxy.frontend;

import static io.kiloshard.pgwire.MessageFraming.CANCEL_REQUEST_CODE;
import static io.kiloshard.pgwire.MessageFraming.GSS_REQUEST_CODE;
import static io.kiloshard.pgwire.MessageFraming.TLS_REQUEST_CODE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.net.TlsHandshakes;
import io.kiloshard.pgwire.ScramKeys;
import io.kiloshard.pgwire.server.BackendMessages;
import io.kiloshard.pgwire.server.ScramServer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import org.jspecify.annotations.Nullable;

/** A connection's start-up phase: TLS negotiation, cancel requests and SCRAM authentication. */
final class Login {
  private static final int PROTOCOL_MAJOR_VERSION = 3;

  private final Channel channel;
  private final MessageInput input;
  private final MessageOutput output;
  private final ListenerContext context;
  private @Nullable StartupParameters parameters;
  private @Nullable ScramServer scram;
  private boolean hasSentChallenge;
  private int negotiationCount;

  Login(Channel channel, MessageInput input, MessageOutput output, ListenerContext context) {
    this.channel = channel;
    this.input = input;
    this.output = output;
    this.context = context;
  }

  /** Handles the messages received so far. Returns null until the client has authenticated. */
  @Nullable StartupParameters processInput() {
    while (channel.isActive()) {
      ByteBuf body = scram == null ? input.readStartupMessage() : input.readSaslMessage();
      if (body == null) {
        break;
      }
      if (scram == null) {
        handleStartupMessage(body);
      } else if (!hasSentChallenge) {
        sendChallenge(scram, body);
      } else {
        return verifyProof(scram, body);
      }
      output.flush();
    }
    return null;
  }

  private void handleStartupMessage(ByteBuf body) {
    int code = MessageDecoder.requireBytes(body, Integer.BYTES).readInt();
    switch (code) {
      case TLS_REQUEST_CODE -> negotiateEncryption(context.tls());
      case GSS_REQUEST_CODE -> negotiateEncryption(null);
      case CANCEL_REQUEST_CODE -> {
        MessageDecoder.requireBytes(body, 2 * Integer.BYTES);
        var key = new CancelKey(body.readInt(), body.readInt());
        input.releaseBuffer();
        // Clients wait for the close, so that the cancellation cannot reach their next statement.
        context.cancelRouter().routeCancel(key).whenComplete((_, _) -> channel.close());
      }
      default -> startAuthentication(code >>> 16, code & 0xFFFF, body);
    }
  }

  private void negotiateEncryption(@Nullable SslContext tls) {
    // Bytes that precede the handshake were not encrypted, so a third party may have injected them.
    if (input.hasBufferedBytes() || isEncrypted() || ++negotiationCount > 2) {
      throw MessageDecoder.createViolation("unexpected data in the encryption negotiation");
    }
    output.getBuffer().writeByte(tls == null ? 'N' : 'S');
    output.flush();
    if (tls != null) {
      channel
          .pipeline()
          .addFirst(
              tls.newHandler(channel.alloc(), TlsHandshakes.SHARED.createServerExecutor(channel)));
    }
  }

  private void startAuthentication(int majorVersion, int minorVersion, ByteBuf body) {
    if (majorVersion != PROTOCOL_MAJOR_VERSION) {
      throw SqlException.unsupported(
          "unsupported frontend protocol " + majorVersion + "." + minorVersion,
          "Use protocol 3.0.");
    }
    if (context.tls() != null && !isEncrypted()) {
      throw new SqlException(SqlState.INVALID_AUTHORIZATION, "this proxy requires TLS")
          .withHint("Connect with sslmode=verify-full.");
    }
    parameters = StartupParameters.decode(body);
    if (minorVersion > 0 || !parameters.protocolOptions().isEmpty()) {
      BackendMessages.writeNegotiateProtocolVersion(
          output.getBuffer(), parameters.protocolOptions());
    }
    scram = context.credentials().startExchange(parameters.user());
    BackendMessages.writeAuthenticationSasl(output.getBuffer());
  }

  private void sendChallenge(ScramServer exchange, ByteBuf body) {
    if (!MessageDecoder.readString(body).equals(ScramKeys.MECHANISM)) {
      throw MessageDecoder.createViolation(
          "client selected an invalid SASL authentication mechanism");
    }
    String clientFirst =
        MessageDecoder.requireBytes(body, Integer.BYTES).skipBytes(Integer.BYTES).toString(UTF_8);
    BackendMessages.writeAuthenticationSaslContinue(
        output.getBuffer(), exchange.handleClientFirst(clientFirst));
    hasSentChallenge = true;
  }

  private StartupParameters verifyProof(ScramServer exchange, ByteBuf body) {
    BackendMessages.writeAuthenticationSaslFinal(
        output.getBuffer(), exchange.handleClientFinal(body.toString(UTF_8)));
    BackendMessages.writeAuthenticationOk(output.getBuffer());
    String database = requireNonNull(parameters).database();
    if (!database.equals(ClusterConfig.DATABASE_NAME)) {
      throw new SqlException(
              SqlState.INVALID_DATABASE_NAME, "database \"" + database + "\" does not exist")
          .withHint("Connect to database \"" + ClusterConfig.DATABASE_NAME + "\".");
    }
    return parameters;
  }

  private boolean isEncrypted() {
    return channel.pipeline().get(SslHandler.class) != null;
  }
}
