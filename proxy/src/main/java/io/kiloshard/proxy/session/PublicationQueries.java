package io.kiloshard.proxy.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.replication.stream.LoggedRelation.Attribute;
import io.kiloshard.replication.stream.PgOutputEncoder.Oids;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The catalog queries of a change stream. They see the OIDs that the session's client sees. */
public record PublicationQueries(Session session) {
  private static final int MAX_RESULT_BYTES = 1 << 20;

  public CompletableFuture<Void> checkPublications(Set<String> names) {
    if (session.isInTransactionBlock() && session.getGateway().hasWritten()) {
      throw new SqlException(
          SqlState.ACTIVE_TRANSACTION,
          "cannot start replication in a transaction that has written");
    }
    return queryColumn("SELECT pubname FROM pg_catalog.pg_publication")
        .thenAccept(
            existing -> {
              for (String name : names) {
                if (!existing.contains(name)) {
                  throw new SqlException(
                      SqlState.UNDEFINED_OBJECT, "publication \"" + name + "\" does not exist");
                }
              }
            });
  }

  /**
   * Returns the current OIDs for a table as it once was. A type that no longer exists becomes text,
   * and such a table gets an OID that only identifies it within the stream.
   */
  public CompletableFuture<Oids> resolveOids(TableName table, List<Attribute> attributes) {
    return queryColumn(
            """
            SELECT coalesce(CASE WHEN c.position = 1 THEN pg_catalog.to_regclass($1)::pg_catalog.oid END,
                            (SELECT atttypid FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_type t ON t.oid = atttypid
                              WHERE attrelid = pg_catalog.to_regclass($1) AND attname = c.name AND typtype = 'd'),
                            pg_catalog.to_regtype(nullif(c.type_name, ''))::pg_catalog.oid, 0)::pg_catalog.int8
              FROM ROWS FROM (pg_catalog.unnest($2::pg_catalog.text[]), pg_catalog.unnest($3::pg_catalog.text[]))
                   WITH ORDINALITY c(name, type_name, position)
             ORDER BY c.position
            """,
            table.toSql(),
            formatArray(attributes.stream().map(Attribute::name)),
            formatArray(attributes.stream().map(PublicationQueries::formatTypeName)))
        .thenApply(
            values -> {
              int[] oids = values.stream().mapToInt(Integer::parseUnsignedInt).toArray();
              return new Oids(
                  oids[0] != 0 ? oids[0] : table.hashCode() | Integer.MIN_VALUE,
                  IntStream.range(0, attributes.size())
                      .mapToObj(index -> chooseType(attributes.get(index), oids[index + 1]))
                      .toList());
            });
  }

  private static int chooseType(Attribute attribute, int foundOid) {
    if (attribute.baseTypeName() == null) {
      return attribute.typeOid();
    }
    return foundOid != 0 ? foundOid : TypeOids.TEXT;
  }

  private static String formatTypeName(Attribute attribute) {
    TableName name = attribute.baseTypeName();
    return name == null
        ? ""
        : new TableName(name.schema().isEmpty() ? "pg_catalog" : name.schema(), name.name())
            .toSql();
  }

  /** The first element stands for the table itself. */
  private static String formatArray(Stream<String> elements) {
    return SqlText.formatArray(Stream.concat(Stream.of(""), elements));
  }

  private CompletableFuture<List<String>> queryColumn(String sql, String... arguments) {
    return session
        .prepareStatement(StatementText.parseStatement(sql), new int[0])
        .thenCompose(
            statement ->
                session
                    .bindPortal("", statement, Parameters.ofText(arguments))
                    .execute(Long.MAX_VALUE, StatementPosition.LAST))
        .thenCompose(result -> Results.collectRows(result, MAX_RESULT_BYTES))
        .thenCompose(result -> session.getTransaction().commitImplicit().thenApply(_ -> result))
        .thenApply(
            result ->
                result.rows().decodeRows().stream().map(row -> new String(row[0], UTF_8)).toList());
  }
}
