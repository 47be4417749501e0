package io.kiloshard.agent.escrow;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import io.kiloshard.agent.admission.RowKey;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.core.catalog.EscrowColumn;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowTarget;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.pgwire.value.ValueDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Converts between the increments of one table and SQL. */
final class EscrowTable {
  /** Identifies the error of an update that matches no row. An index expression can fail too. */
  private static final String NO_MATCH_MARKER = "kiloshard_escrow_row_count=";

  final List<EscrowColumn> columns;

  /** Whether a foreign key action of a write to one row may reach another row of the table. */
  final boolean mayCascadeToItself;

  private final List<String> columnNames;
  private final List<EscrowColumn> typeRanges;
  private final ShardStatement update;

  EscrowTable(Table table) {
    columns = table.escrowColumns();
    mayCascadeToItself =
        table.hasCascades() && table.foreignKeys().stream().anyMatch(ForeignKey::hasAction);
    columnNames = columns.stream().map(EscrowColumn::name).toList();
    typeRanges =
        columnNames.stream()
            .map(name -> EscrowColumn.ofType(name, table.findColumn(name).orElseThrow().typeOid()))
            .toList();
    var assignments = new StringJoiner(", ");
    var conditions = new StringJoiner(" AND ");
    int number = 0;
    for (String name : table.findPrimaryKey().orElseThrow().getColumnNames()) {
      boolean isInteger = ValueDecoder.isInteger(table.findColumn(name).orElseThrow().typeOid());
      conditions.add(
          "%s = $%d%s"
              .formatted(SqlText.quoteIdentifier(name), ++number, isInteger ? "::int8" : ""));
    }
    List<String> names = columnNames.stream().map(SqlText::quoteIdentifier).toList();
    for (String name : names) {
      assignments.add("%1$s = %1$s + $%2$d::int8".formatted(name, number + 1));
      conditions.add("%s BETWEEN $%d::int8 AND $%d::int8".formatted(name, number + 2, number + 3));
      number += 3;
    }
    // The cast fails if no row matches, which keeps a pipelined COMMIT from running.
    update =
        Command.createStatement(
            "WITH updated AS (UPDATE %s SET %s WHERE %s RETURNING %s) SELECT %s, CASE WHEN count(*) = 0 THEN ('%s' || count(*))::int4 END FROM updated"
                .formatted(
                    table.name().toSql(),
                    assignments,
                    conditions,
                    String.join(", ", names),
                    names.stream().map(name -> "max(" + name + ")").collect(joining(", ")),
                    NO_MATCH_MARKER));
  }

  /** Returns null if an amount is NULL, too large or not an integer. */
  @Nullable Increment decodeIncrement(ShardCall call, RowTarget target) {
    Increment increment = Increment.createNeutral(columns.size());
    for (RowTarget.Term term : target.increments()) {
      int column = columnNames.indexOf(term.column());
      OptionalLong delta = decodeOffset(call, term);
      if (column < 0 || delta.isEmpty()) {
        return null;
      }
      increment.deltas()[column] = delta.getAsLong();
    }
    for (RowTarget.Guard guard : target.guards()) {
      int column = columnNames.indexOf(guard.term().column());
      OptionalLong offset = decodeOffset(call, guard.term());
      OptionalLong limit = decodeAmount(call, guard.limit());
      if (column < 0 || offset.isEmpty() || limit.isEmpty()) {
        return null;
      }
      int margin = guard.isInclusive() ? 0 : 1;
      increment.requireRange(
          column,
          guard.isLower() ? limit.getAsLong() + margin : Long.MIN_VALUE,
          guard.isLower() ? Long.MAX_VALUE : limit.getAsLong() - margin,
          offset.getAsLong());
    }
    return increment;
  }

  /** Tests whether the term of a guard can exceed its type, which only PostgreSQL knows exactly. */
  boolean mayOverflowInGuard(ShardCall call, long[] values) {
    for (RowTarget.Guard guard :
        Objects.requireNonNull(call.statement().effects().rowTarget()).guards()) {
      int column = columnNames.indexOf(guard.term().column());
      long value =
          Increment.addSaturated(values[column], decodeOffset(call, guard.term()).orElseThrow());
      // A saturated sum is within the range of bigint.
      if (value == Long.MIN_VALUE
          || value == Long.MAX_VALUE
          || value < typeRanges.get(column).minValue()
          || value > typeRanges.get(column).maxValue()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Creates the command that applies {@code sequence} and returns the new values. PostgreSQL checks
   * every guard again, so no error in a {@link Ledger} can commit a violation.
   */
  Command createUpdate(RowKey key, List<Increment> sequence) {
    Increment sum =
        sequence.isEmpty()
            ? Increment.createNeutral(columns.size())
            : Increment.combineSequence(sequence);
    var arguments = new ArrayList<>(key.values());
    for (int column = 0; column < columns.size(); column++) {
      arguments.add(Long.toString(sum.deltas()[column]));
      arguments.add(Long.toString(sum.minValues()[column]));
      arguments.add(Long.toString(sum.maxValues()[column]));
    }
    return new Command(update, Parameters.ofText(arguments.toArray(String[]::new)));
  }

  /** Returns the new values of a successful {@link #createUpdate}. */
  long[] readValues(Command command) {
    return Arrays.stream(command.getRows().decodeRows().getFirst(), 0, columns.size())
        .mapToLong(text -> Long.parseLong(new String(text, US_ASCII)))
        .toArray();
  }

  /** Returns the client's error for a failure to apply reserved increments. */
  static SqlException translateError(SqlException error) {
    return String.valueOf(error.getMessage()).contains(NO_MATCH_MARKER)
            || error.getSqlState().startsWith("23")
        ? createConflictError()
        : error;
  }

  static SqlException createConflictError() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "a concurrent write conflicts with the transaction's change of an escrow column");
  }

  boolean hasSameDefinition(EscrowTable other) {
    return columns.equals(other.columns)
        && typeRanges.equals(other.typeRanges)
        && update.equals(other.update)
        && mayCascadeToItself == other.mayCascadeToItself;
  }

  private static OptionalLong decodeOffset(ShardCall call, RowTarget.Term term) {
    OptionalLong amount = decodeAmount(call, term.amount());
    return amount.isPresent() && term.subtracts() ? OptionalLong.of(-amount.getAsLong()) : amount;
  }

  private static OptionalLong decodeAmount(ShardCall call, RowTarget.Operand operand) {
    OptionalLong amount = RowKey.decodeInteger(call, operand);
    return amount.orElse(0) >= -Ledger.MAX_AMOUNT && amount.orElse(0) <= Ledger.MAX_AMOUNT
        ? amount
        : OptionalLong.empty();
  }
}
