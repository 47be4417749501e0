package io.kiloshard.core.config;

import static io.kiloshard.core.config.ConfigException.checkPresent;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.UncheckedIOException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * TLS settings. The files are PEM, at the same paths on every host.
 *
 * @param clients whether proxies require TLS from clients; true if omitted
 * @param internal whether connections between nodes use TLS; true if omitted
 * @param certificateFile this host's certificate chain, valid for its nodes' {@code host}
 * @param keyFile the certificate's unencrypted PKCS#8 key
 * @param caFile the authority that signed every host's certificate
 */
public record TlsConfig(
    Boolean clients,
    Boolean internal,
    @Nullable String certificateFile,
    @Nullable String keyFile,
    @Nullable String caFile) {

  public static final TlsConfig DISABLED = new TlsConfig(false, false, null, null, null);

  public TlsConfig {
    clients = requireNonNullElse(clients, true);
    internal = requireNonNullElse(internal, true);
    if (clients || internal) {
      checkPresent(certificateFile, "certificate_file");
      checkPresent(keyFile, "key_file");
    }
    if (internal) {
      checkPresent(caFile, "ca_file");
    }
  }

  /** Returns the context for a proxy's SQL port, or null if {@code clients} is false. */
  public @Nullable SslContext createFrontendContext() {
    return clients ? createServerContext() : null;
  }

  /** Whether the HTTP ports, which receive the users' passwords, use TLS. */
  public boolean usesHttps() {
    return clients || internal;
  }

  /** Returns the context for an HTTP port. Requires {@link #usesHttps}. */
  public SSLContext createHttpsContext() {
    return ((JdkSslContext) buildContext(prepareServerContext().sslProvider(SslProvider.JDK)))
        .context();
  }

  /** Returns the context for an RPC port, or null if {@code internal} is false. */
  public @Nullable SslContext createInternalServerContext() {
    return internal ? createServerContext() : null;
  }

  /**
   * Returns the context for TCP connections to other nodes, or null if {@code internal} is false.
   * It verifies host names, so create handlers with the peer's host and port.
   */
  public @Nullable SslContext createInternalClientContext() {
    if (!internal) {
      return null;
    }
    return buildContext(
        SslContextBuilder.forClient()
            .trustManager(new File(requireNonNull(caFile)))
            .endpointIdentificationAlgorithm("HTTPS"));
  }

  private SslContext createServerContext() {
    return buildContext(prepareServerContext());
  }

  private SslContextBuilder prepareServerContext() {
    return SslContextBuilder.forServer(
        new File(requireNonNull(certificateFile)), new File(requireNonNull(keyFile)));
  }

  private static SslContext buildContext(SslContextBuilder builder) {
    try {
      return builder.build();
    } catch (SSLException e) {
      throw new UncheckedIOException("cannot load the TLS files", e);
    }
  }
}
