package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ViewPrivilegesTest {
  private final Connection owner = TestCluster.getShared().openConnection(0);
  private final Connection reader = TestCluster.getShared().openConnection(1);

  ViewPrivilegesTest() throws SQLException {
    Sql.executeSql(
        owner,
        "CREATE SCHEMA view_privileges",
        "SET search_path = view_privileges",
        "CREATE TABLE staff (id int PRIMARY KEY, salary int) WITH (shard_key = 'id')",
        "INSERT INTO staff SELECT n, n FROM generate_series(1, 20) n",
        "CREATE VIEW payroll AS TABLE staff",
        "CREATE VIEW totals AS SELECT sum(salary) FROM payroll");
    Sql.executeSql(reader, "SET search_path = view_privileges", "SET ROLE kiloshard_application");
  }

  @AfterEach
  void dropSchema() throws SQLException {
    try (owner;
        reader) {
      Sql.executeSql(owner, "DROP SCHEMA IF EXISTS view_privileges, private_tables CASCADE");
    }
  }

  @Test
  void revokedViewIsDeniedAlthoughItsTableIsReadable() throws SQLException {
    Sql.executeSql(reader, "PREPARE list AS TABLE payroll", "EXECUTE list");
    Sql.executeSql(owner, "REVOKE SELECT ON payroll FROM kiloshard_read_only");

    for (String sql :
        List.of(
            "EXECUTE list",
            "SELECT * FROM payroll WHERE id = 1",
            "EXPLAIN TABLE payroll",
            "INSERT INTO staff SELECT -id FROM payroll",
            "DELETE FROM staff WHERE id IN (SELECT id FROM payroll)")) {
      Sql.assertSqlState("42501", reader, sql);
    }
    assertThat(Sql.queryRows(owner, "TABLE payroll")).hasSize(20);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/reference-write-needs-table-privilege.md",
      withExceptions = AssertionError.class)
  void columnPrivilegeAllowsAReferenceWrite() throws SQLException {
    Sql.executeSql(
        owner,
        "CREATE TABLE grades (id int PRIMARY KEY, salary int) WITH (reference = true)",
        "INSERT INTO grades VALUES (1, 1)",
        "REVOKE INSERT, UPDATE, DELETE ON grades FROM kiloshard_application",
        "GRANT UPDATE (salary) ON grades TO kiloshard_application");

    assertThat(Sql.tryExecuteSql(reader, "UPDATE grades SET salary = 2")).isNotEqualTo("42501");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/reference-write-needs-table-privilege.md",
      withExceptions = AssertionError.class)
  void columnPrivilegesAllowAReferenceUpsertWithAGeneratedKey() throws SQLException {
    Sql.executeSql(
        owner,
        "CREATE TABLE grades (level int, id int GENERATED ALWAYS AS (level + 1) STORED PRIMARY KEY, salary int) WITH (reference = true)",
        "REVOKE SELECT ON grades FROM kiloshard_application, kiloshard_read_only",
        "GRANT SELECT (level, id, salary) ON grades TO kiloshard_application");
    String insert = "INSERT INTO grades (level, salary) VALUES (1, 1)";
    Sql.executeSql(reader, insert);

    assertThat(Sql.tryExecuteSql(reader, insert + " ON CONFLICT (id) DO UPDATE SET salary = 2"))
        .isNotEqualTo("42501");
  }

  @Test
  void actionWithAConstantDefaultNeedsNoPrivilegeOnItsTable() throws SQLException {
    Sql.executeSql(
        owner,
        "CREATE TABLE grades (id numeric PRIMARY KEY) WITH (reference = true)",
        "CREATE TABLE jobs (id int PRIMARY KEY, grade numeric DEFAULT 0::numeric(4, 1) REFERENCES grades ON DELETE SET DEFAULT) WITH (reference = true)",
        "INSERT INTO grades VALUES (0), (1)",
        "INSERT INTO jobs VALUES (1, 1)",
        "REVOKE ALL ON jobs FROM kiloshard_application, kiloshard_read_only");

    assertThat(Sql.executeUpdate(reader, "DELETE FROM grades WHERE id = 1")).isOne();
  }

  @Test
  void nestedViewNeedsPrivilegesOnlyUnderSecurityInvoker() throws SQLException {
    Sql.executeSql(owner, "REVOKE SELECT ON payroll FROM kiloshard_read_only");
    assertThat(Sql.queryLong(reader, "TABLE totals")).isEqualTo(210);

    Sql.executeSql(owner, "ALTER VIEW totals SET (security_invoker)");
    Sql.assertSqlState("42501", reader, "TABLE totals");
  }

  @Test
  void columnAndLockingPrivilegesOfTheViewApply() throws SQLException {
    Sql.executeSql(owner, "REVOKE UPDATE ON payroll FROM kiloshard_application");
    Sql.assertSqlState("42501", reader, "SELECT id FROM payroll WHERE id = 1 FOR UPDATE");

    Sql.executeSql(
        owner,
        "REVOKE SELECT ON payroll FROM kiloshard_read_only",
        "GRANT SELECT (id) ON payroll TO kiloshard_application");
    assertThat(Sql.queryRows(reader, "SELECT id FROM payroll WHERE id > ?", 5)).hasSize(15);
    Sql.assertSqlState("42501", reader, "SELECT salary FROM payroll");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE SELECT ON staff FROM kiloshard_read_only",
        "CREATE SCHEMA private_tables; REVOKE USAGE ON SCHEMA private_tables FROM kiloshard_read_only; ALTER TABLE staff SET SCHEMA private_tables"
      })
  void refusesViewThatNeedsThePrivilegesOfItsOwner(String revocation) throws SQLException {
    Sql.executeSql(owner, revocation);

    Sql.assertSqlState("0A000", reader, "TABLE totals");
    Sql.assertSqlState("0A000", reader, "SELECT * FROM payroll WHERE id = 1");
  }
}
