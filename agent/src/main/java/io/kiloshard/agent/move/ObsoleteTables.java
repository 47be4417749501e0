package io.kiloshard.agent.move;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.schema.ShardSchema;
import java.sql.SQLException;

/** Tells whether a read of a moving table has overlapped its DROP TABLE or TRUNCATE. */
record ObsoleteTables(ShardRuntime source, ImportWriter writer) {
  /** Either shard can be the first to commit the change. */
  boolean contains(MovingTable moving) throws SQLException {
    return moving.isObsolete(writer.readTargetCatalog())
        || moving.isObsolete(source.withConnection(ShardSchema::readCatalog));
  }
}
