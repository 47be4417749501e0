package io.kiloshard.proxy.session;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.sql.syntax.Token;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * Closes a connection before it can mix the OIDs of two home shards, since drivers cache what an OID
 * means for the life of a connection. A client that only receives type OIDs, and never looks one
 * up, is not affected.
 */
final class KnownOids {
  private static final int NO_SHARD = -1;
  private static final Set<String> LOOKUP_NAMES =
      Set.of("pg_type", "regtype", "to_regtype", "format_type");

  private final ShardGateway gateway;
  private final SessionClient client;
  private int lookupShardId = NO_SHARD;
  private int descriptionShardId = NO_SHARD;

  KnownOids(ShardGateway gateway, SessionClient client) {
    this.gateway = gateway;
    this.client = client;
  }

  static boolean mayLookUpTypes(List<Token> tokens) {
    for (Token token : tokens) {
      if (token.isIdentifier() && LOOKUP_NAMES.contains(token.value())) {
        return true;
      }
    }
    return false;
  }

  /** Tests for a statement that relates OIDs to objects, or whose client has done so. */
  static boolean isLookup(StatementText text, int[] declaredTypes, Description description) {
    List<Description.Field> fields = description.fields();
    return text.mayLookUpTypes()
        || Arrays.stream(declaredTypes).anyMatch(TypeOids::isUserDefined)
        || fields != null && fields.stream().anyMatch(field -> field.typeOid() == TypeOids.OID);
  }

  void recordLookup() {
    checkShard(lookupShardId);
    checkDescriptions();
    lookupShardId = gateway.getHomeShardId();
  }

  /** Records a statement that has a parameter or a column of a user-defined type. */
  void recordDescription() {
    checkShard(lookupShardId);
    if (descriptionShardId == NO_SHARD) {
      descriptionShardId = gateway.getHomeShardId();
    }
  }

  /** Must precede a use of the OIDs in an earlier description. */
  void checkDescriptions() {
    checkShard(descriptionShardId);
  }

  private void checkShard(int shardId) {
    if (shardId != NO_SHARD && shardId != gateway.getHomeShardId()) {
      var error =
          new SqlException(
              SqlState.ADMIN_SHUTDOWN,
              "terminating connection because a move of bucket 0 has changed the OIDs of its types");
      client.terminate(error);
      throw error;
    }
  }
}
