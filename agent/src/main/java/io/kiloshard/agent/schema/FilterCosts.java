package io.kiloshard.agent.schema;

import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Lowers the estimated cost of the built-in functions in {@code Table.formatBucketFilter}.
 * PostgreSQL evaluates a scan's cheapest condition first, so no condition of a client then sees a
 * row of another bucket. A dump or {@code pg_upgrade} loses these costs.
 */
public final class FilterCosts {
  private static final String LOWER_SQL =
      """
      DO $$
      DECLARE
        signature regprocedure;
      BEGIN
        FOR signature IN
          SELECT oid FROM pg_proc WHERE procost >= 1 AND oid = ANY (ARRAY[
            'hashint2extended(int2, int8)', 'hashint4extended(int4, int8)', 'hashint8extended(int8, int8)',
            'hashtextextended(text, int8)', 'uuid_hash_extended(uuid, int8)',
            'int8and(int8, int8)', 'get_bit(bytea, int8)']::regprocedure[])
        LOOP
          EXECUTE format('ALTER FUNCTION %s COST 0.001', signature);
        END LOOP;
      END
      $$
      """;

  private FilterCosts() {}

  public static void lowerCosts(Connection connection) throws SQLException {
    Queries.execute(connection, LOWER_SQL);
  }
}
