package io.kiloshard.proxy.routing;

import static io.kiloshard.core.testing.TestPostgres.HOST;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.proxy.transport.ClusterView;
import io.kiloshard.proxy.transport.ShardClient;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StatementStateTest {
  private static final String HOST = "127.0.0.1";

  @Test
  void abortedTransactionAfterARejectionRepeatsTheStatement() {
    var view =
        new ClusterView(
            ClusterClock.createAbsent(),
            ClusterConfig.createLocal(
                "0123456789abcdef0123456789abcdef",
                Path.of("."),
                List.of(),
                List.of(
                    NodeConfig.createService("agent-0", Role.AGENT, HOST, 0, 2),
                    NodeConfig.createShard("shard-0", HOST, 1, "agent-0", null))));
    EventLoopGroup group = Transport.createEventLoopGroup("test", 1);
    try {
      var client = new ShardClient(group.next(), view, new RpcSecurity("secret", null, null));
      StatementState statement =
          new SessionGateway(client, new SessionSettings("user", Map.of()), _ -> {}).getStatement();
      var aborted = new SqlException(SqlState.IN_FAILED_TRANSACTION, "transaction is aborted");
      assertThat(statement.translateError(aborted)).isSameAs(aborted);

      statement.rejectAttempt();

      assertThat(statement.translateError(aborted)).isInstanceOf(ReadConflictException.class);
    } finally {
      Transport.stopEventLoopGroup(group);
    }
  }
}
