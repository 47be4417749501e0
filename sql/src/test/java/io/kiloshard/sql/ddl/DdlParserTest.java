package io.kiloshard.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.ddl.DdlStatement.SchemaChange;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DdlParserTest {
  @Test
  void removesOnlyPlacementOptions() {
    assertThat(
            DdlParser.parseDdl(
                "CREATE TABLE s.T (a int, UNIQUE (a) WITH (fillfactor = 50)) WITH (SHARD_KEY = 'a', fillfactor=90)"))
        .isEqualTo(
            new SchemaChange(
                "CREATE TABLE s.T (a int, UNIQUE (a) WITH (fillfactor = 50)) WITH (fillfactor=90)",
                ChangeKind.CREATE_TABLE,
                "\"s\".\"t\"",
                new Placement("a", null, false, false, false),
                Set.of()));
  }

  @Test
  void extractsEscrowOptions() {
    var change =
        (SchemaChange)
            DdlParser.parseDdl(
                "ALTER TABLE t ALTER a SET (escrow, n_distinct = 1), ALTER COLUMN b RESET (escrow), ALTER c SET (n_distinct = 2)");

    assertThat(change.escrowOptions()).isEqualTo(Map.of("a", true, "b", false));
    assertThat(change.sql())
        .isEqualTo(
            "ALTER TABLE t SET WITHOUT OIDS, ALTER a SET(n_distinct = 1), SET WITHOUT OIDS, ALTER c SET (n_distinct = 2)");
  }

  @Test
  void findsConvertedColumns() {
    var change =
        (SchemaChange)
            DdlParser.parseDdl(
                "ALTER TABLE t ALTER a TYPE numeric(9, 2), ALTER COLUMN b TYPE int8 USING coalesce(b, 1), ADD c int");
    assertThat(change.convertedColumns()).containsExactly("b");
  }

  @ParameterizedTest
  @CsvSource({
    "/* comment */ alter table t ADD a int, EXTEND_TABLE",
    "'ALTER TABLE t ADD a int, DROP b', ALTER_TABLE",
    "ALTER TABLE t DROP b CASCADE, OTHER_RELATION_CHANGE",
    "ALTER TABLE t ALTER a SET DEFAULT 1, CHANGE_DEFAULT",
    "CREATE TABLE p PARTITION OF t DEFAULT, ALTER_TABLE",
    "DROP TABLE t, DROP_TABLE",
    "CREATE UNIQUE INDEX ON t (a), CREATE_UNIQUE_INDEX",
    "DROP INDEX i, ALTER_INDEX",
    "ALTER DOMAIN d SET NOT NULL, ALTER_DOMAIN",
    "DO $$BEGIN ALTER TABLE t ADD a int; EXCEPTION WHEN duplicate_column THEN NULL; END$$, EXTEND_TABLE",
    "CREATE OR REPLACE VIEW v AS SELECT, ALTER_OBJECT",
    "DROP SCHEMA s CASCADE, OTHER",
    "GRANT SELECT ON TABLE t TO u, GRANT"
  })
  void findsChangeKind(String sql, ChangeKind expectedKind) {
    assertThat(((SchemaChange) DdlParser.parseDdl(sql)).kind()).isEqualTo(expectedKind);
  }

  @Test
  void listsOnlyPlainIndexColumns() {
    var index =
        (DdlStatement.ConcurrentIndex)
            DdlParser.parseDdl(
                "CREATE UNIQUE INDEX CONCURRENTLY ON t USING btree (a DESC, lower(b), (c + 1)) INCLUDE (d)");
    // PostgreSQL puts included columns in a default name too.
    assertThat(index.columns()).containsExactly("a", "d");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CREATE UNLOGGED TABLE t (a int) | 0A000",
        "CREATE TABLE t AS SELECT 1 | 0A000",
        "CREATE MATERIALIZED VIEW v AS SELECT 1 | 0A000",
        "ALTER SYSTEM SET fsync = off | 0A000",
        "CREATE TABLE t (a int) WITH (reference = maybe) | 22023",
        "CREATE TABLE t (a int) WITH (reference, shard_key = a) | 22023",
        "CREATE TABLE t (a int) WITH (parent = p) | 22023",
        "CREATE TABLE t (a int | 42601"
      })
  void rejectsStatement(String sql, String expectedSqlState) {
    assertThatThrownBy(() -> DdlParser.parseDdl(sql))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(expectedSqlState));
  }
}
