package io.kiloshard.agent.backend;

import static io.kiloshard.agent.TestProxy.awaitText;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.agent.TestProxy;
import io.kiloshard.agent.server.AgentLoad;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.QueryIds;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.WriteScope;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A statement's result does not depend on what its backend has run for other clients. */
class SharedBackendTest extends AgentFixture {
  private static final Effects NO_LITERALS = new Effects(null, null, Set.of(Effects.Flag.PLANNED));

  /** The planner gives that flag to every statement that calls a function of the user. */
  private static final Effects CALLS_FUNCTION = NO_LITERALS.withFlags(Effects.Flag.UNBATCHABLE);

  @BeforeEach
  void createSchemas() {
    runDdl("DROP SCHEMA IF EXISTS coarse, fine, routines CASCADE");
    runDdl(
        "CREATE SCHEMA coarse",
        "CREATE SCHEMA fine",
        "CREATE SCHEMA routines",
        "CREATE DOMAIN coarse.amount AS numeric(12, 2)",
        "CREATE DOMAIN fine.amount AS numeric(12, 4)");
  }

  @Test
  void warmUpExecutesNoWrite() {
    var scope =
        new WriteScope(
            List.of(), List.of(new WriteScope.PartitionColumn(1, TypeOids.INT4)), false, null);
    var insert =
        new ShardStatement(
            "INSERT INTO items VALUES (1) RETURNING id", null, new int[0], Access.WRITE, scope);
    var profile = new BackendProfile("kiloshard", Map.of("work_mem", "5MB"), List.of(insert));
    BackendPool pool = AgentLoad.getPool(agent.getRuntime());

    assertThat(agent.getRuntime().awaitOnLoop(() -> pool.warmBackend(List.of(profile)))).isTrue();

    assertThat(proxy.runRead("SELECT count(*) FROM items")).isEqualTo("0");
  }

  @Test
  void parameterTypeFollowsSearchPath() {
    setParameter("search_path", "coarse");
    assertThat(runQueries("SELECT $1::amount", "1.23456")).containsOnly("1.23");
    setParameter("search_path", "fine");
    assertThat(runQueries("SELECT $1::amount", "1.23456")).containsOnly("1.2346");
  }

  @Test
  void literalInFunctionFollowsDateStyle() {
    createFunction(
        "get_month() RETURNS int", "BEGIN RETURN extract(month FROM date '1/2/24'); END");
    setParameter("datestyle", "ISO, DMY");
    assertThat(runQueries("SELECT routines.get_month()")).containsOnly("2");
    setParameter("datestyle", "ISO, MDY");
    assertThat(runQueries("SELECT routines.get_month()")).containsOnly("1");
  }

  @Test
  void settingOfOneTransactionLeavesNoPlan() {
    createFunction(
        "get_month() RETURNS int", "BEGIN RETURN extract(month FROM date '1/2/24'); END");
    SessionSettings defaults = proxy.settings;
    Participation first = TestProxy.createTransaction();
    proxy.runWrite(first, "SELECT");
    setParameter("datestyle", "ISO, DMY");
    assertThat(proxy.runWrite(first, "SELECT routines.get_month()")).isEqualTo("2");
    proxy.runStep(first, Step.COMMIT);

    proxy.settings = defaults;
    Participation second = TestProxy.createTransaction();
    assertThat(proxy.runWrite(second, "SELECT routines.get_month()")).isEqualTo("1");
    proxy.runStep(second, Step.COMMIT);
  }

  @Test
  void foldedCallFollowsCustomParameter() {
    runDdl(
        "CREATE FUNCTION routines.get_tenant() RETURNS text IMMUTABLE LANGUAGE sql"
            + " AS $$ SELECT current_setting('app.tenant') $$");
    for (String tenant : List.of("a", "b", "c", "d")) {
      setParameter("app.tenant", tenant);
      assertThat(runQueries("SELECT routines.get_tenant()")).containsOnly(tenant);
    }
  }

  @Test
  void schemaPrivilegeFollowsRole() {
    runAsSuperuser("CREATE ROLE visitor", "GRANT visitor TO kiloshard");
    Participation transaction = TestProxy.createTransaction();
    assertThat(runQuery(transaction, "SELECT 1::fine.amount")).isEqualTo("1.0000");
    setParameter("role", "visitor");

    assertThat(runQuery(transaction, "SELECT 1::fine.amount")).isEqualTo("42501");
    proxy.runStep(transaction, Step.ROLLBACK);
  }

  @Test
  void declaredTypeFollowsSearchPath() {
    setParameter("search_path", "coarse");
    createFunction(
        "get_third() RETURNS numeric", "DECLARE v amount := 1 / 3.0; BEGIN RETURN v; END");
    assertThat(runQueries("SELECT routines.get_third()")).containsOnly("0.33");
    setParameter("search_path", "fine");
    assertThat(runQueries("SELECT routines.get_third()")).containsOnly("0.3333");
  }

  @Test
  void transactionThatChangesItsSearchPathNeverGetsAnotherClientsType() {
    setParameter("search_path", "coarse");
    createFunction(
        "get_third() RETURNS numeric", "DECLARE v amount := 1 / 3.0; BEGIN RETURN v; END");
    createFunction("get_share() RETURNS numeric", "BEGIN RETURN routines.get_third(); END");
    assertThat(awaitText(proxy.sendStatement(null, Access.WRITE, "SELECT routines.get_share()")))
        .isEqualTo("0.33");

    proxy.queryId = QueryIds.createQueryId(QueryIds.createSessionId(), 1);
    Participation transaction = TestProxy.createTransaction();
    proxy.runWrite(transaction, "SELECT");
    setParameter("search_path", "fine");
    String outcome = runQuery(transaction, "SELECT routines.get_share()");
    proxy.runStep(transaction, Step.ROLLBACK);

    assertThat(outcome).isEqualTo("0.3333");
  }

  @Test
  void sessionsKeepTheBackendsOnWhichTheyHaveCompiledFunctions() {
    setParameter("search_path", "coarse");
    createFunction(
        "get_pid() RETURNS int", "DECLARE v amount := 0; BEGIN RETURN pg_backend_pid(); END");
    long[] sessionIds = LongStream.generate(QueryIds::createSessionId).limit(3).toArray();
    var pids = new HashSet<String>();
    for (int index = 0; index < 30; index++) {
      proxy.queryId = QueryIds.createQueryId(sessionIds[index % sessionIds.length], index);
      Participation transaction = TestProxy.createTransaction();
      pids.add(runQuery(transaction, "SELECT routines.get_pid()"));
      proxy.runStep(transaction, Step.ROLLBACK);
    }

    assertThat(pids).hasSizeLessThan(2 * sessionIds.length);
  }

  @Test
  void manySessionsShareBackendsAndFailAtMostOnce() {
    shareBackends();

    assertThat(runCallAfterWrite("fine")).isEqualTo("40001");
    assertThat(runCallAfterWrite("fine")).isNotEqualTo("40001");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/shared-backend-state.md",
      withExceptions = AssertionError.class)
  void changedSearchPathCausesNoErrorOnABusyShard() {
    shareBackends();

    assertThat(runCallAfterWrite("fine")).isNotEqualTo("40001");
  }

  /** Lets many sessions compile a function, and then starts a new session. */
  private void shareBackends() {
    setParameter("search_path", "coarse");
    createFunction(
        "get_pid() RETURNS int", "DECLARE v amount := 0; BEGIN RETURN pg_backend_pid(); END");
    var pids = new HashSet<String>();
    for (int index = 0; index < 120; index++) {
      proxy.queryId = QueryIds.createQueryId(QueryIds.createSessionId(), 1);
      pids.add(runCallAfterWrite("coarse"));
    }
    assertThat(pids).hasSizeLessThan(100);

    proxy.queryId = QueryIds.createQueryId(QueryIds.createSessionId(), 1);
  }

  private String runCallAfterWrite(String searchPath) {
    Participation transaction = TestProxy.createTransaction();
    setParameter("search_path", "coarse");
    proxy.runWrite(transaction, "SELECT");
    setParameter("search_path", searchPath);
    String outcome = runQuery(transaction, "SELECT routines.get_pid()");
    proxy.runStep(transaction, Step.ROLLBACK);
    return outcome;
  }

  @ParameterizedTest
  @CsvSource({
    "DECLARE amount int := 0::coarse.amount; BEGIN RETURN amount; END, SELECT routines.get_zero()",
    "DECLARE v fine.amount := 0; BEGIN RETURN v; END, SELECT routines.get_zero()",
    "DECLARE v amount := 0; BEGIN RETURN v; END, SELECT 0"
  })
  void backendServesSeveralSearchPathsUnlessAFunctionDependsOnThem(String body, String query) {
    setParameter("search_path", "coarse");
    createFunction("get_zero() RETURNS int", body);
    var pids = new HashSet<String>();
    for (int index = 0; index < 20; index++) {
      Participation transaction = TestProxy.createTransaction();
      setParameter("search_path", "public");
      pids.add(runQuery(transaction, "SELECT pg_backend_pid()"));
      setParameter("search_path", index % 2 == 0 ? "coarse" : "fine");
      assertThat(runQuery(transaction, query)).isEqualTo("0");
      proxy.runStep(transaction, Step.ROLLBACK);
    }

    assertThat(pids).hasSizeLessThan(5);
  }

  @Test
  void declaredTypeOfTriggerFollowsSearchPath() {
    setParameter("search_path", "coarse");
    createFunction(
        "scale_amount() RETURNS trigger",
        "DECLARE n int; v CONSTANT \"amount\" := 1 / 3.0; BEGIN NEW.amount := v * 10000; RETURN NEW; END");
    runDdl(
        "CREATE TRIGGER scale_amount BEFORE INSERT ON public.items FOR EACH ROW"
            + " EXECUTE FUNCTION routines.scale_amount()");
    String insert = "INSERT INTO public.items VALUES ($1) RETURNING amount";
    for (int id = 0; id < 10; id++) {
      setParameter("search_path", id % 2 == 0 ? "coarse" : "fine");
      assertThat(awaitText(proxy.sendStatement(null, Access.WRITE, insert, "" + id)))
          .isEqualTo(id % 2 == 0 ? "3300" : "3333");
    }
  }

  @Test
  void declaredTypeFollowsAlteredColumn() {
    createSharesFunction();
    assertThat(runQueries("SELECT routines.get_third()")).containsOnly("0.33");

    runDdl("ALTER TABLE fine.prices ALTER share TYPE numeric(12, 4)");

    assertThat(runQueries("SELECT routines.get_third()")).containsOnly("0.3333");
  }

  @Test
  void migrationSeesItsOwnColumnTypeAndRollbackRestoresTheOldOne() {
    createSharesFunction();
    Participation earlier = TestProxy.createTransaction();
    assertThat(runQuery(earlier, "SELECT routines.get_third()")).isEqualTo("0.33");
    proxy.runStep(earlier, Step.COMMIT);

    Participation migration = TestProxy.createTransaction();
    sendDdl(migration, "ALTER TABLE fine.prices ALTER share TYPE numeric(12, 4)");
    assertThat(runQuery(migration, "SELECT routines.get_third()")).isEqualTo("0.3333");
    proxy.runStep(migration, Step.ROLLBACK);

    assertThat(runQueries("SELECT routines.get_third()")).containsOnly("0.33");
  }

  @Test
  void triggerFollowsAlteredColumn() {
    createFunction(
        "double_id() RETURNS trigger", "BEGIN NEW.amount := NEW.id * 2; RETURN NEW; END");
    runDdl(
        "CREATE TRIGGER double_id BEFORE INSERT ON items FOR EACH ROW"
            + " EXECUTE FUNCTION routines.double_id()");
    assertThat(proxy.runWrite("INSERT INTO items VALUES (1) RETURNING amount")).isEqualTo("2");
    // The DDL must not run on the batch's backend, which it would reset.
    proxy.settings = new SessionSettings("migrator", Map.of());
    runAsSuperuser("GRANT kiloshard TO migrator");
    runDdl("ALTER TABLE items ALTER id TYPE bigint");
    proxy.settings = new SessionSettings("kiloshard", Map.of());

    assertThat(proxy.runWrite("INSERT INTO items VALUES (2) RETURNING amount")).isEqualTo("4");
  }

  @Test
  void rolledBackDdlDefinesNoCustomParameter() {
    Participation transaction = TestProxy.createTransaction();
    sendDdl(transaction, "SELECT set_config('app.y', '1', true)");
    proxy.runStep(transaction, Step.ROLLBACK);

    Participation next = TestProxy.createTransaction();
    assertThat(runQuery(next, "SELECT current_setting('app.y', true)")).isEqualTo("NULL");
    proxy.runStep(next, Step.ROLLBACK);
  }

  private void createSharesFunction() {
    runDdl("CREATE TABLE fine.prices (share numeric(12, 2))");
    createFunction(
        "get_third() RETURNS numeric",
        "DECLARE v fine.prices.share%TYPE := 1 / 3.0; BEGIN RETURN v; END");
  }

  private void createFunction(String signature, String body) {
    runDdl("CREATE FUNCTION routines.%s LANGUAGE plpgsql AS $$ %s $$".formatted(signature, body));
  }

  private void setParameter(String name, String value) {
    proxy.settings = new SessionSettings("kiloshard", Map.of(name, value));
  }

  private void runDdl(String... statements) {
    Participation transaction = TestProxy.createTransaction();
    for (String sql : statements) {
      sendDdl(transaction, sql);
    }
    assertThat(proxy.runStep(transaction, Step.COMMIT)).isEqualTo("COMMIT");
  }

  private void sendDdl(Participation transaction, String sql) {
    assertThat(proxy.sendStatement(transaction, Access.DDL, sql).join())
        .isInstanceOf(ShardReply.Completed.class);
  }

  private void runAsSuperuser(String... statements) {
    try (Connection connection = agent.getPostgres().openConnection()) {
      Queries.execute(connection, String.join(";", statements));
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Repeats the query in autocommit, until PostgreSQL uses a generic plan. */
  private List<String> runQueries(String sql, String... arguments) {
    return IntStream.range(0, 8).mapToObj(_ -> runQuery(null, sql, arguments)).toList();
  }

  private String runQuery(Participation transaction, String sql, String... arguments) {
    ShardStatement query =
        ShardStatement.of(Access.READ, sql)
            .withEffects(sql.contains("get_third") ? CALLS_FUNCTION : NO_LITERALS);
    return awaitText(
        proxy.sendCall(transaction, new ShardCall(query, Parameters.ofText(arguments))));
  }
}
