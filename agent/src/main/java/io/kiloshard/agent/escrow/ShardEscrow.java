package io.kiloshard.agent.escrow;

import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.RowKey;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The escrow rows of one shard runtime, and the ordinary statements that can change them. Nothing
 * here is durable: a reservation ends with its open transaction. See docs/writes.md. Confined to
 * the event loop.
 */
public final class ShardEscrow {
  private static final long SUSPENSION_MILLIS = 500;

  /** An unfinished statement that can lock or change existing rows of an escrow table. */
  static final class Writer {
    final PendingStatement statement;
    final Signal end;

    /** Null in a batch. */
    @Nullable TransactionId transactionId;

    /** False while it waits for reservations. */
    boolean hasStarted;

    Writer(PendingStatement statement, Signal end) {
      this.statement = statement;
      this.end = end;
    }
  }

  final ShardResources shard;
  final GroupCommitter committer;

  private final Map<RowKey, EscrowRow> rows = new HashMap<>();
  private final Map<PendingStatement, Writer> writers = new LinkedHashMap<>();
  private final Map<TableName, EscrowTable> tables = new HashMap<>();

  /** The rows on which increments run as ordinary writes. See {@link #suspendReservations}. */
  private final List<Footprint> suspendedRows = new ArrayList<>();

  private @Nullable Catalog catalog;

  public ShardEscrow(ShardResources shard) {
    this.shard = shard;
    committer = new GroupCommitter(shard);
  }

  /** Returns false if an autocommit write needs a transaction, to reserve or to wait. */
  public boolean admitToBatch(PendingStatement statement) {
    if (!changesRows(statement)) {
      return true;
    }
    boolean hasIncrements = statement.profile.statement.effects().hasIncrements();
    if (listWrittenRows(statement).stream().anyMatch(row -> hasIncrements || !row.isIdle())) {
      return false;
    }
    startWriter(addWriter(statement, null));
    return true;
  }

  /** Must be called periodically. */
  public void removeIdleRows() {
    rows.values().removeIf(EscrowRow::isIdle);
  }

  @SuppressWarnings("ReferenceEquality") // A runtime replaces its catalog as a whole.
  Map<TableName, EscrowTable> getTables() {
    Catalog current = shard.runtime().getCatalog();
    if (current != catalog) {
      catalog = current;
      tables.clear();
      removeIdleRows();
      for (Table table : current.tables()) {
        if (!table.escrowColumns().isEmpty() && table.findPrimaryKey().isPresent()) {
          tables.put(table.name(), new EscrowTable(table));
        }
      }
    }
    return tables;
  }

  EscrowRow getRow(RowKey key, EscrowTable table, PendingStatement statement) {
    EscrowRow row = rows.get(key);
    if (row == null || !row.table.hasSameDefinition(table)) {
      row = new EscrowRow(key, table, statement.getWrittenFootprint(), createSignal());
      rows.put(key, row);
    }
    return row;
  }

  /**
   * Whether {@code statement} is a {@link Writer}. A write with unknown effects is not, because it
   * would wait for every reservation. The commit of a reservation detects such a write.
   */
  boolean changesRows(PendingStatement statement) {
    if (!statement.mayWrite() || getTables().isEmpty()) {
      return false;
    }
    Effects effects = statement.profile.statement.effects();
    return effects.hasFlag(Effects.Flag.LOCKS_ESCROW_TABLES)
        || (effects.writtenTables() != null
            && !Collections.disjoint(tables.keySet(), effects.writtenTables())
            && usesExistingRows(statement));
  }

  /** False for a plain INSERT, whose foreign key checks see no escrow column. */
  static boolean usesExistingRows(PendingStatement statement) {
    Effects effects = statement.profile.statement.effects();
    return effects.readTables() == null
        || effects.hasFlag(Effects.Flag.SCANS_ROWS)
        || effects.hasFlag(Effects.Flag.UPDATES_ON_CONFLICT)
        || !(effects.hasFlag(Effects.Flag.PLANNED) || statement.isCopy());
  }

  Writer addWriter(PendingStatement statement, @Nullable TransactionId transactionId) {
    Writer writer = writers.computeIfAbsent(statement, _ -> new Writer(statement, createSignal()));
    writer.transactionId = transactionId;
    statement.escrowRelease = () -> removeWriter(statement);
    return writer;
  }

  /** Must also be called when {@code statement} leaves a batch, as it may then wait for a turn. */
  public void removeWriter(PendingStatement statement) {
    Writer writer = writers.remove(statement);
    if (writer != null) {
      writer.end.notifyListeners();
    }
  }

  void startWriter(Writer writer) {
    writer.hasStarted = true;
    listWrittenRows(writer.statement).forEach(EscrowRow::discardValues);
  }

  /**
   * Grants no reservation on {@code footprint} until shortly after the result has run. A write on a
   * cut cannot wait for reservations, because the cut holds their commits. Its next attempt must
   * therefore find none.
   */
  Runnable suspendReservations(Footprint footprint) {
    suspendedRows.add(footprint);
    return () ->
        shard
            .runtime()
            .getEventLoop()
            .schedule(
                () -> suspendedRows.remove(footprint), SUSPENSION_MILLIS, TimeUnit.MILLISECONDS);
  }

  boolean isSuspended(Footprint footprint) {
    return !suspendedRows.isEmpty() && suspendedRows.stream().anyMatch(footprint::overlaps);
  }

  /** Returns a writer that can reach {@code row}, and prefers one that names it. */
  @Nullable Writer findWriter(EscrowRow row, boolean includesWaiting) {
    Writer found = null;
    for (Writer writer : writers.values()) {
      PendingStatement statement = writer.statement;
      if ((writer.hasStarted || includesWaiting)
          && mayWriteRow(statement, statement.getWrittenFootprint(), row)) {
        if (row.isNamedBy(statement)) {
          return writer;
        }
        found = writer;
      }
    }
    return found;
  }

  List<EscrowRow> listWrittenRows(PendingStatement statement) {
    RowKey key = statement.findRowKey();
    if (key != null && statement.profile.statement.effects().hasIncrements()) {
      EscrowRow row = rows.get(key);
      return row == null ? List.of() : List.of(row);
    }
    var written = statement.getWrittenFootprint();
    var reached = new ArrayList<EscrowRow>();
    for (EscrowRow row : rows.values()) {
      if (mayWriteRow(statement, written, row)) {
        reached.add(row);
      }
    }
    return reached;
  }

  /**
   * A {@link Writer} of rows whose written tables are unknown has its escrow tables among those it
   * reads.
   */
  private static boolean mayWriteRow(PendingStatement statement, Footprint written, EscrowRow row) {
    Effects effects = statement.profile.statement.effects();
    return row.isReachedBy(statement, written)
        && (effects.writtenTables() != null
            || statement.getAccess().changesCatalog()
            || effects.hasFlag(Effects.Flag.LOCKS_TABLES)
            || effects.mayRead(row.key.table()));
  }

  private Signal createSignal() {
    return new Signal(shard.runtime().getEventLoop());
  }
}
