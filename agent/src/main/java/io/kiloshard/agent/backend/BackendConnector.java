package io.kiloshard.agent.backend;

import io.kiloshard.agent.runtime.ShardDatabase;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.routing.ShardNode;
import io.kiloshard.pgwire.client.ClientConnector;
import io.netty.handler.ssl.SslContext;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens the backends of one shard runtime, and closes the runtime when one is lost. */
public final class BackendConnector {
  private final ShardRuntime runtime;
  private final SocketAddress address;
  private final Consumer<String> lossListener;
  private final Function<Backend, CompletableFuture<Backend>> check;
  private final @Nullable SslContext tls;
  private final Map<String, ClientConnector> connectorsByUser = new HashMap<>();

  /** Resolves the primary's address, which may block. */
  public BackendConnector(ShardRuntime runtime) {
    this(
        runtime,
        selectAddress(runtime.getInfo().getPrimaryNode()),
        runtime::restart,
        backend -> checkEpoch(runtime, backend));
  }

  /**
   * The same for {@code node}, whose backends must pass {@code check}. The loss of one calls only
   * {@code lossListener}.
   */
  public static BackendConnector ofStandby(
      ShardRuntime runtime,
      ShardNode node,
      Consumer<String> lossListener,
      Function<Backend, CompletableFuture<Backend>> check) {
    // The path of another host's socket can name a different server here.
    boolean isLocal =
        node.address().host().equals(runtime.getInfo().getPrimaryNode().address().host());
    return new BackendConnector(
        runtime,
        isLocal ? selectAddress(node) : node.address().toSocketAddress(),
        lossListener,
        check);
  }

  private BackendConnector(
      ShardRuntime runtime,
      SocketAddress address,
      Consumer<String> lossListener,
      Function<Backend, CompletableFuture<Backend>> check) {
    this.runtime = runtime;
    this.address = address;
    this.lossListener = lossListener;
    this.check = check;
    tls = runtime.getAgent().getConfig().tls().createInternalClientContext();
  }

  /** Logs in as {@code user} and checks the server. Called on the event loop. */
  public CompletableFuture<Backend> connect(String user) {
    ClientConnector connector = connectorsByUser.computeIfAbsent(user, this::createConnector);
    return connector
        .connect(runtime.getEventLoop())
        .thenCompose(
            session ->
                check.apply(
                    new Backend(
                        session.channel(),
                        session.pid(),
                        user,
                        () -> connector.sendCancel(session),
                        lossListener)));
  }

  private static CompletableFuture<Backend> checkEpoch(ShardRuntime runtime, Backend backend) {
    Command check =
        Command.ofUnprepared("SELECT kiloshard.is_current_epoch(" + runtime.getEpoch() + ")");
    return backend
        .runExchange(List.of(check))
        .thenApply(
            outcome -> {
              if (outcome.error() != null || !"t".equals(check.getFirstValue())) {
                backend.reportLoss("the agent epoch has ended");
                throw runtime.createClosedError();
              }
              return backend;
            });
  }

  private ClientConnector createConnector(String user) {
    var parameters =
        new HashMap<>(
            Map.of(
                "user",
                user,
                "database",
                ClusterConfig.DATABASE_NAME,
                "application_name",
                ShardDatabase.APPLICATION_NAME,
                "client_encoding",
                "UTF8",
                // The proxies apply the configured default; an attached server may have it too.
                "default_transaction_isolation",
                "read committed"));
    if (user.equals(ClusterConfig.SUPERUSER_NAME)) {
      parameters.put("search_path", ClusterConfig.SUPERUSER_SEARCH_PATH);
    }
    return new ClientConnector(
        address, tls, parameters, runtime.getAgent().getConfig().deriveShardPassword(user));
  }

  private static SocketAddress selectAddress(ShardNode node) {
    String directory = node.socketDirectory();
    Path socket =
        directory == null ? null : Path.of(directory, ".s.PGSQL." + node.address().port());
    return socket != null && Files.exists(socket)
        ? Transport.createUnixAddress(socket.toString())
        : node.address().toSocketAddress();
  }
}
