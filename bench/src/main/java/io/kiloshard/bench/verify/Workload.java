package io.kiloshard.bench.verify;

import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Client traffic for one promise, with the check of its history. One instance serves one round. */
interface Workload {
  /** Returns statements that drop, create and fill the tables. They can be repeated as a whole. */
  List<String> listSetupStatements();

  /** Runs after the setup statements, and is repeated with them. */
  default void prepareRound(RecordingClient client) throws SQLException {}

  /** Performs one random operation. Many clients call this concurrently. */
  void runOperation(RecordingClient client, RandomGenerator random) throws InterruptedException;

  /** Reads all data after the last write, and returns whether every read succeeded. */
  boolean readFinalState(RecordingClient client) throws InterruptedException;

  /** Reports each violation in {@code history}. The result depends on nothing else. */
  void checkHistory(History history, Consumer<Violation> violations);
}
