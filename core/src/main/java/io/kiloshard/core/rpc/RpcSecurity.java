package io.kiloshard.core.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.crypto.Hmac;
import io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of a handshake: the secret that both ends prove, the TLS contexts if TLS is enabled,
 * and the versions to offer.
 */
public record RpcSecurity(
    String secret,
    @Nullable SslContext clientTls,
    @Nullable SslContext serverTls,
    VersionRange versions) {
  public RpcSecurity(
      String secret, @Nullable SslContext clientTls, @Nullable SslContext serverTls) {
    this(secret, clientTls, serverTls, VersionRange.SUPPORTED);
  }

  /** Loads the TLS files, so call it at start-up. */
  public static RpcSecurity from(ClusterConfig config) {
    return new RpcSecurity(
        config.deriveSecret("rpc"),
        config.tls().createInternalClientContext(),
        config.tls().createInternalServerContext());
  }

  /** Computes the proof of one side. {@code side} prevents reflection of the peer's proof. */
  byte[] computeProof(String side, byte[] clientHello, byte[] serverHello) {
    return Hmac.computeHmac(secret.getBytes(UTF_8), side.getBytes(UTF_8), clientHello, serverHello);
  }

  @Override
  public String toString() {
    return "RpcSecurity[tls=" + (clientTls != null) + "]";
  }
}
