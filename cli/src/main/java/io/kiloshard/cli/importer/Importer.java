package io.kiloshard.cli.importer;

import io.kiloshard.bench.data.Endpoint;
import io.kiloshard.cli.importer.SchemaDump.Entry;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.replication.Checksum;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Imports a running PostgreSQL through the proxies. Every method resumes after an interruption. */
public final class Importer {
  // The steps whose values describe the import.
  private static final String SOURCE_STEP = "source";
  private static final String SCRIPT_STEP = "script";

  /** Changes once the cluster has the last changes, so that no earlier state of it is cut over. */
  private static final String ID_STEP = "id";

  /** In an import that commit 593509b0 began, this replaces the values of the entries' steps. */
  private static final String DROP_SCRIPT_STEP = "drop script";

  private static final String COPY_STEP = "copy";
  private static final String ANALYZE_STEP = "analyze";

  /** The cutover begins once catching up is this fast, or no longer gets faster. */
  private static final Duration MAX_CUTOVER_LAG = Duration.ofMillis(200);

  private static final int MAX_CUTOVER_TRY_COUNT = 10;

  private static final Duration FOLLOW_INTERVAL = Duration.ofSeconds(1);

  private static final String GENERATED_VALUE_HINT =
      " (if its generated columns hold other values than their expressions give now, UPDATE their"
          + " input columns to themselves on the source, or keep the values with ALTER COLUMN ... DROP EXPRESSION)";

  /** Receives the import's progress. */
  public interface Progress {
    void reportPhase(String description);

    void reportCopy(int rangeCount, int totalRangeCount, long rowCount, double rowsPerSecond);
  }

  private final SourceDatabase source;
  private final TargetCluster target;
  private final SourcePrivileges privileges;
  private final Progress progress;

  public Importer(Endpoint source, ClusterConfig config, Progress progress) {
    this.source = new SourceDatabase(source);
    this.progress = progress;
    target = new TargetCluster(config);
    privileges = new SourcePrivileges(config.users());
  }

  public ImportCheck.Report checkImport(PlacementFile placement) throws IOException, SQLException {
    if (isInProgress()) {
      throw new IllegalStateException("an import is in progress; continue it with 'import start'");
    }
    return ImportCheck.checkPlan(
        ImportPlan.createPlan(source, placement), source, target, privileges);
  }

  public boolean isInProgress() throws SQLException {
    return !target.readSteps().isEmpty();
  }

  /** Creates the schema, copies the rows and catches up. Returns the number of verified rows. */
  public long startImport(PlacementFile placement, int jobCount)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    try (Connection _ = source.lockImport()) {
      return copyDatabase(ImportPlan.createPlan(source, placement), jobCount);
    }
  }

  private long copyDatabase(ImportPlan plan, int jobCount)
      throws SQLException, InterruptedException, ExecutionException {
    if (!isInProgress()) {
      beginImport(plan);
    }
    Map<String, String> steps = readValidSteps(plan);
    applyEntries(plan.beforeRows(), "before", steps, "Creating the tables");
    applyPrivileges(plan, steps);
    // The follower fills pages that the tables have gained since, so no copy may come after it.
    if (!steps.containsKey(COPY_STEP) && !steps.containsKey(ANALYZE_STEP)) {
      new TableCopier(source, target, plan).copyTables(jobCount, steps.keySet(), progress);
      TargetCluster.runStep(target::openOwnerConnection, COPY_STEP, "", _ -> {});
    }
    try (var follower = new ChangeFollower(source, target, plan)) {
      progress.reportPhase("Applying the changes since the copy began");
      follower.catchUp();
      follower.releaseSnapshot();
      applyEntries(plan.afterRows(), "after", steps, "Creating indexes, constraints and triggers");
      if (!steps.containsKey(ANALYZE_STEP)) {
        analyzeTables(plan);
      }
      return verifyRows(plan, follower);
    }
  }

  /** Applies the source's changes until the thread is interrupted, or a cutover has ended. */
  public void followChanges(PlacementFile placement)
      throws IOException, SQLException, InterruptedException {
    ImportPlan plan = ImportPlan.createPlan(source, placement);
    progress.reportPhase("Following the source's changes");
    try (var follower = new ChangeFollower(source, target, plan)) {
      while (true) {
        try (Connection lock = source.lockImport()) {
          if (!SourceDatabase.hasSlot(lock)) {
            return;
          }
          follower.catchUp();
          follower.releaseSnapshot();
        }
        Thread.sleep(FOLLOW_INTERVAL);
      }
    }
  }

  /** Stops the source's writes for good, once the cluster has them all. Returns their pause. */
  public Duration cutOver(PlacementFile placement)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    try (Connection lock = source.lockImport()) {
      Duration pause =
          isCutOver(target.readSteps()) ? Duration.ZERO : verifyAndStopWrites(lock, placement);
      try {
        SourceDatabase.stopReplication(lock);
        TargetCluster.runTransaction(target::openOwnerConnection, TargetCluster::dropStepTable);
      } catch (SQLException e) {
        progress.reportPhase(
            "The cutover is complete, but its cleanup failed; repeat 'import cutover': "
                + e.getMessage());
      }
      return pause;
    }
  }

  private Duration verifyAndStopWrites(Connection connection, PlacementFile placement)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    SchemaFingerprint fingerprint = SchemaFingerprint.queryFingerprint(connection, placement);
    ImportPlan plan = ImportPlan.createPlan(source, placement);
    Map<String, String> steps = readValidSteps(plan);
    if (!steps.containsKey(ANALYZE_STEP)) {
      throw new IllegalStateException("the copy is incomplete; continue it with 'import start'");
    }
    applyPrivileges(plan, steps);
    try (var follower = new ChangeFollower(source, target, plan)) {
      verifyRows(plan, follower);
      checkIds(plan);
      progress.reportPhase("Stopping the source's writes");
      for (int tryNumber = 1; ; tryNumber++) {
        reduceLag(follower);
        try (Connection blocker = source.openConnection();
            Connection owner = target.openOwnerConnection()) {
          List<String> sequenceNames = Sequences.listImportedSequences(blocker, plan);
          long startNanos = SourceDatabase.blockWrites(blocker, plan.tables());
          if (!SchemaFingerprint.queryFingerprint(blocker, placement).equals(fingerprint)) {
            throw new IllegalStateException(
                "the source's schema or privileges changed during the cutover; its writes continue. Repeat 'import cutover'");
          }
          follower.applyLastChanges();
          Sequences.copyPositions(blocker, owner, sequenceNames);
          String cutoverId = UUID.randomUUID().toString();
          TargetCluster.recordStep(owner, ID_STEP, cutoverId);
          steps.put(ID_STEP, cutoverId);
          SourceDatabase.commitCutover(blocker, cutoverId);
          return Duration.ofNanos(System.nanoTime() - startNanos);
        } catch (SQLException e) {
          follower.close();
          // The reply to the commit can be lost.
          if (isCutOver(steps)) {
            return Duration.ZERO;
          }
          if (!TargetCluster.isTransient(e) || tryNumber == MAX_CUTOVER_TRY_COUNT) {
            throw e;
          }
        }
      }
    }
  }

  /** It can scan tables, so it precedes the pause of the source's writes. */
  private void checkIds(ImportPlan plan) throws SQLException {
    try (Connection rowReader = source.openRowConnection();
        Connection owner = target.openOwnerConnection()) {
      List<String> problems = Sequences.listIdCollisions(rowReader, owner, plan);
      if (!problems.isEmpty()) {
        throw new IllegalStateException(String.join("\n", problems));
      }
    }
  }

  /** Tests whether the source rejects writes because of the import that {@code steps} describe. */
  private boolean isCutOver(Map<String, String> steps) throws SQLException {
    if (!steps.containsKey(ANALYZE_STEP)) {
      return false;
    }
    checkSource(steps);
    try (Connection connection = source.openConnection()) {
      return SourceDatabase.hasCutover(connection, steps.get(ID_STEP));
    }
  }

  /** Checks that {@code steps} belong to this source, and that it is still the one in use. */
  private void checkUnfinished(Map<String, String> steps) throws SQLException {
    checkSource(steps);
    if (isCutOver(steps)) {
      throw new IllegalStateException(
          "the source has been cut over, and the cluster may have later writes; repeat 'import cutover' to finish its cleanup");
    }
  }

  /** Removes the slot from the source, and what an unfinished import has created in the cluster. */
  public void abortImport() throws SQLException, InterruptedException {
    try (Connection connection = source.lockImport()) {
      Map<String, String> steps = target.readSteps();
      if (!steps.isEmpty()) {
        checkUnfinished(steps);
        TargetCluster.runTransaction(
            target::openOwnerConnection,
            owner -> {
              ImportedObjects.dropObjects(owner, listDropStatements(steps));
              TargetCluster.dropStepTable(owner);
            });
      }
      SourceDatabase.stopReplication(connection);
    }
  }

  private static List<String> listDropStatements(Map<String, String> steps) {
    var statements = new ArrayList<String>();
    for (int index = 0; steps.containsKey(formatEntryStep("before", index)); index++) {
      statements.addFirst(steps.get(formatEntryStep("before", index)));
    }
    statements.removeIf(String::isEmpty);
    statements.addAll(
        ImportedObjects.selectDropStatements(
            steps.getOrDefault(DROP_SCRIPT_STEP, ""), steps.getOrDefault(SCRIPT_STEP, "")));
    return statements;
  }

  static IllegalStateException createSchemaChangeError() {
    return new IllegalStateException(
        "the source's schema or the placement file has changed since the import began; undo that, or run 'import abort'");
  }

  private void beginImport(ImportPlan plan) throws SQLException, InterruptedException {
    progress.reportPhase(
        "Creating the replication slot, after the source's open write transactions");
    try (Connection connection = source.openConnection()) {
      SourceDatabase.startReplication(connection, plan.listLeafTables());
    }
    Map<String, String> values =
        Map.of(
            SOURCE_STEP, queryIdentity(),
            SCRIPT_STEP, plan.formatScript(),
            ID_STEP, UUID.randomUUID().toString());
    TargetCluster.runTransaction(
        target::openOwnerConnection, owner -> TargetCluster.createStepTable(owner, values));
  }

  private Map<String, String> readValidSteps(ImportPlan plan) throws SQLException {
    Map<String, String> steps = target.readSteps();
    if (steps.isEmpty()) {
      throw new IllegalStateException("no import is in progress; begin one with 'import start'");
    }
    checkUnfinished(steps);
    if (!plan.formatScript().equals(steps.get(SCRIPT_STEP))) {
      throw createSchemaChangeError();
    }
    try (Connection connection = source.openConnection()) {
      if (!SourceDatabase.hasSlot(connection)) {
        throw new IllegalStateException(
            "the source has lost the import's replication slot; run 'import abort'");
      }
      if (!SourceDatabase.isPublished(connection, plan.listLeafTables())) {
        throw createSchemaChangeError();
      }
    }
    return steps;
  }

  private void checkSource(Map<String, String> steps) throws SQLException {
    if (!queryIdentity().equals(steps.get(SOURCE_STEP))) {
      throw new IllegalStateException(
          "the import in progress has another source than " + source.endpoint());
    }
  }

  private String queryIdentity() throws SQLException {
    try (Connection connection = source.openConnection()) {
      return Queries.queryValue(
          connection,
          String.class,
          "SELECT system_identifier || ' ' || current_database() FROM pg_control_system()");
    }
  }

  private void applyEntries(
      List<Entry> entries, String section, Map<String, String> steps, String description)
      throws SQLException, InterruptedException {
    progress.reportPhase(description);
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      String step = formatEntryStep(section, index);
      try {
        if (!steps.containsKey(step)) {
          TargetCluster.runStep(
              section.equals("before") ? target::openOwnerConnection : target::openBuildConnection,
              step,
              section.equals("before") ? ImportedObjects.formatDropStatement(entry) : "",
              owner -> TargetCluster.executeScript(owner, entry.formatStatements()));
        }
      } catch (SQLException e) {
        throw new SQLException(entry.getLabel() + " failed", e.getSQLState(), e);
      }
    }
  }

  private static String formatEntryStep(String section, int index) {
    return section + " rows " + index;
  }

  /** Leaves an object alone while its privileges on the source are those that it last got. */
  private void applyPrivileges(ImportPlan plan, Map<String, String> steps)
      throws SQLException, InterruptedException {
    for (Map.Entry<String, String> script : privileges.readScripts(source, plan).entrySet()) {
      String step = "privileges of " + script.getKey();
      if (!script.getValue().equals(steps.get(step))) {
        TargetCluster.runStep(
            target::openOwnerConnection,
            step,
            script.getValue(),
            owner -> TargetCluster.executeScript(owner, script.getValue()));
      }
    }
  }

  private void analyzeTables(ImportPlan plan) throws SQLException, InterruptedException {
    try (Connection owner = target.openBuildConnection()) {
      for (SourceTable table : plan.listLeafTables()) {
        TargetCluster.executeScript(owner, "ANALYZE " + table.name().toSql());
      }
    }
    TargetCluster.runStep(target::openOwnerConnection, ANALYZE_STEP, "", _ -> {});
  }

  /** Compares each table under one snapshot of the source, and returns the number of rows. */
  private long verifyRows(ImportPlan plan, ChangeFollower follower)
      throws SQLException, InterruptedException, ExecutionException {
    progress.reportPhase("Comparing checksums");
    Connection snapshot = follower.catchUp();
    // A hash covers the bytes of its server's encoding.
    boolean isUtf8 =
        Queries.queryValue(snapshot, Boolean.class, "SELECT getdatabaseencoding() = 'UTF8'");
    long rowCount = 0;
    var differences = new ArrayList<String>();
    try (Connection reader = target.openDataConnection();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (SourceTable table : plan.listLeafTables()) {
        String values =
            isUtf8
                ? table.formatComparedValues()
                : "pg_catalog.convert_to(ROW(%s)::text, 'UTF8')"
                    .formatted(table.formatComparedValues());
        Callable<Checksum> query =
            () -> Checksum.queryChecksum(reader, values, table.formatSelection("true"));
        Future<Checksum> actual = executor.submit(query);
        Checksum expected = Checksum.queryChecksum(snapshot, values, table.formatSelection("true"));
        while (!actual.get().equals(expected) && SourceDatabase.hasNewFile(snapshot, table)) {
          snapshot = follower.catchUp();
          actual = executor.submit(query);
          expected = Checksum.queryChecksum(snapshot, values, table.formatSelection("true"));
        }
        if (!actual.get().equals(expected)) {
          differences.add(
              actual.get().formatDifference(table.name(), expected)
                  + (table.generatedValues().isEmpty() ? "" : GENERATED_VALUE_HINT));
        }
        rowCount += expected.rowCount();
      }
    }
    follower.releaseSnapshot();
    if (!differences.isEmpty()) {
      throw new IllegalStateException(
          String.join("; ", differences)
              + ". A client has written to the cluster, or the source rewrote a table during its copy; run 'import abort'");
    }
    return rowCount;
  }

  private static void reduceLag(ChangeFollower follower) throws SQLException, InterruptedException {
    long previousNanos = Long.MAX_VALUE;
    while (true) {
      long startNanos = System.nanoTime();
      follower.catchUp();
      follower.releaseSnapshot();
      long lagNanos = System.nanoTime() - startNanos;
      if (lagNanos < MAX_CUTOVER_LAG.toNanos() || lagNanos >= previousNanos) {
        return;
      }
      previousNanos = lagNanos;
    }
  }
}
