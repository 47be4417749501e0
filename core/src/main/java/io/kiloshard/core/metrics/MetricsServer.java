package io.kiloshard.core.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.TlsConfig;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A node's HTTP port. {@code /ready} answers 200 or 503 to anyone. {@code /metrics} and added pages
 * require HTTP Basic credentials of a configured user.
 */
public final class MetricsServer implements AutoCloseable {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private volatile ClusterConfig config;
  private final HttpServer server;
  private volatile BooleanSupplier readinessCheck = () -> false;

  private MetricsServer(ClusterConfig config, HttpServer server) {
    this.config = config;
    this.server = server;
  }

  /** Listens on the node's {@code http_port}. It is not ready until a readiness check is set. */
  public static MetricsServer start(ClusterConfig config, String nodeName) {
    NodeConfig node = config.getNode(nodeName);
    try {
      MetricsServer metrics =
          new MetricsServer(
              config, createServer(config.tls(), node.getListenAddress(node.httpPort())));
      metrics.startServing();
      return metrics;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot listen on http_port " + node.httpPort(), e);
    }
  }

  public MeterRegistry getRegistry() {
    return registry;
  }

  /** Accepts the users of {@code newConfig} from now on. */
  public void reloadConfig(ClusterConfig newConfig) {
    config = newConfig;
  }

  /** Sets the check behind {@code /ready}. It is called on an HTTP thread. */
  public void setReadinessCheck(BooleanSupplier check) {
    readinessCheck = check;
  }

  /** Serves {@code body} at exactly {@code path}. It is called on a virtual thread. */
  public void addPage(String path, String contentType, Supplier<String> body) {
    server
        .createContext(
            path,
            exchange -> {
              if (exchange.getRequestURI().getPath().equals(path)) {
                sendResponse(exchange, 200, contentType, body.get());
              } else {
                sendResponse(exchange, 404, "text/plain", "not found\n");
              }
            })
        .setAuthenticator(new UserAuthenticator());
  }

  @Override
  public void close() {
    server.stop(0);
    registry.close();
  }

  private static HttpServer createServer(TlsConfig tls, InetSocketAddress address)
      throws IOException {
    if (!tls.usesHttps()) {
      return HttpServer.create(address, 0);
    }
    var configurator = new HttpsConfigurator(tls.createHttpsContext());
    HttpsServer server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(configurator);
    return server;
  }

  private void startServing() {
    Runtime runtime = Runtime.getRuntime();
    Gauge.builder("jvm.heap.used", () -> runtime.totalMemory() - runtime.freeMemory())
        .baseUnit("bytes")
        .register(registry);
    addPage("/metrics", "text/plain; version=0.0.4; charset=utf-8", registry::scrape);
    server.createContext(
        "/ready",
        exchange -> {
          boolean ready = readinessCheck.getAsBoolean();
          sendResponse(
              exchange, ready ? 200 : 503, "text/plain", ready ? "ready\n" : "not ready\n");
        });
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  private static void sendResponse(
      HttpExchange exchange, int status, String contentType, String body) throws IOException {
    try (exchange) {
      byte[] bytes = body.getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", contentType);
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  private final class UserAuthenticator extends BasicAuthenticator {
    UserAuthenticator() {
      super("kiloshard", UTF_8);
    }

    @Override
    public boolean checkCredentials(String name, String password) {
      return config.findUser(name).stream()
          .flatMap(user -> user.listPasswords().stream())
          .anyMatch(
              expected ->
                  MessageDigest.isEqual(expected.getBytes(UTF_8), password.getBytes(UTF_8)));
    }
  }
}
