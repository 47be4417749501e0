package io.kiloshard.core.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.config.ClusterConfig;
import io.netty.handler.ssl.SslContext;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** The secret that both ends of a connection prove, and the TLS contexts if TLS is enabled. */
public record RpcSecurity(
    String secret, @Nullable SslContext clientTls, @Nullable SslContext serverTls) {
  private static final String ALGORITHM = "HmacSHA256";

  /** Loads the TLS files, so call it at start-up. */
  public static RpcSecurity from(ClusterConfig config) {
    return new RpcSecurity(
        config.deriveSecret("rpc"),
        config.tls().createInternalClientContext(),
        config.tls().createInternalServerContext());
  }

  /** Computes the proof of one side. {@code side} prevents reflection of the peer's proof. */
  byte[] computeProof(String side, byte[] clientNonce, byte[] serverNonce) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), ALGORITHM));
      mac.update(side.getBytes(UTF_8));
      mac.update(clientNonce);
      return mac.doFinal(serverNonce);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(ALGORITHM + " is unavailable", e);
    }
  }

  @Override
  public String toString() {
    return "RpcSecurity[tls=" + (clientTls != null) + "]";
  }
}
