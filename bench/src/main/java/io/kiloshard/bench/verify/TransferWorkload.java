package io.kiloshard.bench.verify;

import io.kiloshard.bench.verify.Violation.Promise;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * P3: a transfer writes one entry for each of several accounts, and adds the entry's amount to the
 * account. TRANSFER has the arguments [transfer ID, accounts...]. READ_TRANSFER[transfer ID] and
 * READ_FINAL_ENTRIES return (transfer ID, account, amount); READ_FINAL_BALANCES, (account,
 * balance).
 */
final class TransferWorkload implements Workload {
  private static final String INSERT_ENTRIES =
      "INSERT INTO verify_entries (transfer_id, account, amount) VALUES ";
  private static final String SELECT_ENTRIES =
      "SELECT transfer_id, account, amount FROM verify_entries";

  private final AtomicLong lastTransferId = new AtomicLong();

  @Override
  public List<String> listSetupStatements() {
    return List.of(
        "DROP TABLE IF EXISTS verify_entries, verify_accounts",
        "CREATE TABLE verify_accounts (account bigint PRIMARY KEY, balance bigint DEFAULT 0) WITH (shard_key = 'account')",
        // Without a unique constraint, an insert that is applied twice leaves a second row.
        "CREATE TABLE verify_entries (transfer_id bigint, account bigint NOT NULL, amount bigint) WITH (shard_key = 'account')",
        "CREATE INDEX ON verify_entries (transfer_id, account)",
        IntStream.range(0, VerificationRound.KEY_COUNT)
            .mapToObj(account -> "(" + account + ")")
            .collect(
                Collectors.joining(", ", "INSERT INTO verify_accounts (account) VALUES ", "")));
  }

  @Override
  public void runOperation(RecordingClient client, RandomGenerator random)
      throws InterruptedException {
    long transferId = lastTransferId.incrementAndGet();
    long[] accounts =
        random
            .longs(0, VerificationRound.KEY_COUNT)
            .distinct()
            .limit(random.nextInt(2, 5))
            .toArray();
    long[] arguments =
        LongStream.concat(LongStream.of(transferId), Arrays.stream(accounts)).toArray();
    client.recordOperation(
        OperationType.TRANSFER,
        arguments,
        () ->
            switch (random.nextInt(8)) {
              // These wait for no lock, so a fault is likely to interrupt their commit.
              case 0, 1, 2 -> insertInOneStatement(client, transferId, accounts);
              case 3 -> copyEntries(client, transferId, accounts);
              case 4 ->
                  client.runTransaction(() -> writeAfterRollback(client, transferId, accounts));
              default -> client.runTransaction(() -> writeTransfer(client, transferId, accounts));
            });
    for (long id : new long[] {transferId, lastTransferId.get()}) {
      client.recordOperation(
          OperationType.READ_TRANSFER,
          new long[] {id},
          () ->
              client.executeStatement(
                  SELECT_ENTRIES + " WHERE transfer_id = ? ORDER BY account LIMIT 20", id));
    }
  }

  @Override
  public boolean readFinalState(RecordingClient client) throws InterruptedException {
    // A schema change waits for the locks of prepared transactions, so none is left after it.
    return client
            .recordOperation(
                OperationType.READ_FINAL_ENTRIES,
                new long[0],
                () -> {
                  client.executeStatement(
                      "ALTER TABLE verify_entries ALTER COLUMN amount SET DEFAULT 0");
                  return client.executeStatement(SELECT_ENTRIES);
                })
            .isAcknowledged()
        && client
            .recordOperation(
                OperationType.READ_FINAL_BALANCES,
                new long[0],
                () -> client.executeStatement("SELECT account, balance FROM verify_accounts"))
            .isAcknowledged();
  }

  @Override
  public void checkHistory(History history, Consumer<Violation> violations) {
    Consumer<String> report =
        text -> violations.accept(new Violation(Promise.P3_TRANSACTIONS, text));
    var transfersById = new HashMap<Long, Operation>();
    history
        .listOperations(OperationType.TRANSFER)
        .forEach(transfer -> transfersById.put(transfer.arguments()[0], transfer));
    var visibleIds = new HashSet<Long>();
    var rowCountsById = new HashMap<Long, List<Observation>>();
    for (Operation read : history.listAcknowledged(OperationType.READ_TRANSFER)) {
      long id = read.arguments()[0];
      read.rows().forEach(row -> visibleIds.add(row[0]));
      checkEntries(Objects.requireNonNull(transfersById.get(id)), read, read.rows(), report);
      rowCountsById
          .computeIfAbsent(id, _ -> new ArrayList<>())
          .add(new Observation(read, read.rows().size()));
    }
    rowCountsById.forEach(
        (id, rowCounts) ->
            checkIsolation(Objects.requireNonNull(transfersById.get(id)), rowCounts, violations));
    for (Operation read : history.listAcknowledged(OperationType.READ_FINAL_ENTRIES)) {
      Map<Long, List<long[]>> entriesById =
          read.rows().stream().collect(Collectors.groupingBy(row -> row[0]));
      transfersById.forEach(
          (id, transfer) ->
              checkEntries(transfer, read, entriesById.getOrDefault(id, List.of()), report));
      visibleIds.stream()
          .filter(id -> !entriesById.containsKey(id))
          .forEach(
              id ->
                  report.accept("a visible transaction was rolled back: " + transfersById.get(id)));
      for (Operation balanceRead : history.listAcknowledged(OperationType.READ_FINAL_BALANCES)) {
        var differences = new TreeMap<Long, Long>();
        balanceRead.rows().forEach(row -> differences.merge(row[0], row[1], Long::sum));
        read.rows().forEach(row -> differences.merge(row[1], -row[2], Long::sum));
        differences.values().removeIf(difference -> difference == 0);
        if (!differences.isEmpty()) {
          report.accept("balances differ from the sums of their entries by " + differences);
        }
      }
    }
  }

  /** P7: a read returns all entries of a transfer or none, and never none after all. */
  private static void checkIsolation(
      Operation transfer, List<Observation> rowCounts, Consumer<Violation> violations) {
    Consumer<String> report = text -> violations.accept(new Violation(Promise.P7_ISOLATION, text));
    for (Observation rowCount : rowCounts) {
      if (rowCount.value() > 0 && rowCount.value() < transfer.arguments().length - 1) {
        report.accept("partial transfer: row count " + rowCount + " of " + transfer);
      }
    }
    Observation.pairWithPredecessors(
        rowCounts,
        rowCounts,
        (earlier, later) -> {
          if (later.value() == 0 && earlier.value() > 0) {
            report.accept("transfer disappeared: row count " + later + " follows " + earlier);
          }
        });
  }

  private static void checkEntries(
      Operation transfer, Operation read, List<long[]> entries, Consumer<String> report) {
    List<Long> accounts = entries.stream().map(row -> row[1]).toList();
    Set<Long> missingAccounts =
        Arrays.stream(transfer.arguments())
            .skip(1)
            .boxed()
            .collect(Collectors.toCollection(HashSet::new));
    String problem = null;
    if (!accounts.stream().allMatch(missingAccounts::remove)) {
      problem = "duplicate or foreign entry";
    } else if (!accounts.isEmpty() && !transfer.mayBeVisibleTo(read)) {
      problem = "unapplied transaction is visible";
    } else if (!missingAccounts.isEmpty() && transfer.isAcknowledgedBefore(read)) {
      problem = "acknowledged transaction is incomplete";
    } else if (!missingAccounts.isEmpty()
        && !accounts.isEmpty()
        && read.type() == OperationType.READ_FINAL_ENTRIES) {
      problem = "recovery left a partial transaction";
    }
    if (problem != null) {
      report.accept(
          "%s: %s returned accounts %s of %s".formatted(problem, read, accounts, transfer));
    }
  }

  /** Locks the accounts in random order, which causes cross-shard deadlocks. */
  private static List<long[]> writeTransfer(
      RecordingClient client, long transferId, long[] accounts) throws SQLException {
    for (int index = 0; index < accounts.length; index++) {
      long amount = index == 0 ? -transferId * (accounts.length - 1) : transferId;
      client.executeStatement(
          "UPDATE verify_accounts SET balance = balance + ? WHERE account = ?",
          amount,
          accounts[index]);
      client.executeStatement(INSERT_ENTRIES + "(?, ?, ?)", transferId, accounts[index], amount);
    }
    return List.of();
  }

  private static List<long[]> writeAfterRollback(
      RecordingClient client, long transferId, long[] accounts) throws SQLException {
    client.executeStatement("SAVEPOINT discarded");
    insertInOneStatement(client, transferId, accounts);
    client.executeStatement("ROLLBACK TO discarded");
    return writeTransfer(client, transferId, accounts);
  }

  private static List<long[]> copyEntries(RecordingClient client, long transferId, long[] accounts)
      throws SQLException {
    return client.copyIn(
        "COPY verify_entries FROM STDIN",
        Arrays.stream(accounts)
            .mapToObj(account -> transferId + "\t" + account + "\t0\n")
            .collect(Collectors.joining()));
  }

  private static List<long[]> insertInOneStatement(
      RecordingClient client, long transferId, long[] accounts) throws SQLException {
    return client.executeStatement(
        INSERT_ENTRIES + String.join(", ", Collections.nCopies(accounts.length, "(?, ?, 0)")),
        Arrays.stream(accounts).flatMap(account -> LongStream.of(transferId, account)).toArray());
  }
}
