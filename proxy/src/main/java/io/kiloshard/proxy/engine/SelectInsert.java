package io.kiloshard.proxy.engine;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.sql.plan.RenumberedSql;
import io.kiloshard.sql.plan.SqlTemplate;
import io.kiloshard.sql.rewrite.RelativeWords;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.LiteralKind;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.SelectItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs INSERT ... SELECT in bounded memory: streams the query's rows, and inserts them as a series
 * of VALUES lists in one transaction. Thread-safe.
 */
final class SelectInsert implements PreparedQuery {
  private static final int VALUES_PER_CHUNK = 16_000;
  private static final int BYTES_PER_CHUNK = 4 << 20;

  private final QueryEngine engine;
  private final Description description;
  private final RenumberedSql sourceSql;
  private final PreparedQuery source;
  private final String targetSql;
  private final SqlTemplate prefix;
  private final SqlTemplate suffix;
  private final int[] columnTypes;

  /** Without a cast, a shard would read such a binary value as one of the target column's type. */
  private final Map<Integer, String> userTypeNames;

  /** The text of the untyped literals, by column index. */
  private final Map<Integer, String> literals = new HashMap<>();

  /** Literals such as 'today' become untyped parameters, as each repetition would need a probe. */
  private final Set<Integer> untypedColumnIndexes;

  private final int rowsPerChunk;
  private final boolean updatesOnConflict;

  private SelectInsert(
      QueryEngine engine,
      String sql,
      Insert insert,
      Description description,
      RenumberedSql sourceSql,
      PreparedQuery source,
      Map<Integer, String> userTypeNames) {
    this.engine = engine;
    this.userTypeNames = userTypeNames;
    this.description = description;
    this.sourceSql = sourceSql;
    this.source = source;
    targetSql = sql.substring(insert.table().span().start(), insert.sourceSpan().start());
    prefix = new SqlTemplate("INSERT INTO " + targetSql + " VALUES ");
    suffix = new SqlTemplate(sql.substring(insert.sourceSpan().end(), insert.span().end()));
    columnTypes = listColumnTypes(source.getDescription());
    if (columnTypes.length == 0) {
      throw SqlException.unsupported(
          "INSERT ... SELECT without columns is not supported across shards",
          "Select at least one column.");
    }
    if (requireNonNull(insert.source()).body() instanceof QueryBody.Select select) {
      findLiterals(sql, select.items());
    }
    untypedColumnIndexes =
        literals.entrySet().stream()
            .filter(entry -> RelativeWords.containsWord(entry.getValue()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    literals.keySet().removeAll(untypedColumnIndexes);
    rowsPerChunk = VALUES_PER_CHUNK / columnTypes.length;
    updatesOnConflict = insert.onConflict() != null && !insert.onConflict().assignments().isEmpty();
  }

  static CompletableFuture<PreparedQuery> prepareInsert(
      QueryEngine engine,
      QueryContext context,
      String sql,
      Insert insert,
      Description description) {
    RenumberedSql sourceSql = InsertEngine.extractQuery(sql, insert);
    int[] sourceTypes = sourceSql.selectTypes(description.parameterTypes());
    // A cached plan's OIDs are outdated once the home bucket has moved.
    return QueryEngine.describeStatement(context, sourceSql.sql(), sourceTypes)
        .thenCompose(columns -> UserTypeNames.queryNames(context, listColumnTypes(columns)))
        .thenCompose(
            typeNames ->
                engine
                    .prepare(context, sourceSql.sql(), sourceTypes)
                    .thenApply(
                        source ->
                            new SelectInsert(
                                engine, sql, insert, description, sourceSql, source, typeNames)));
  }

  private static int[] listColumnTypes(Description description) {
    return requireNonNull(description.fields()).stream()
        .mapToInt(Description.Field::typeOid)
        .toArray();
  }

  @Override
  public Description getDescription() {
    return description;
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {

    Parameters sourceParameters =
        sourceSql.selectParameters(parameters).withResultFormats(Parameters.BINARY_FORMAT);
    return AtomicContext.runAtomically(
        context,
        atomicContext -> {
          var execution = new Execution(atomicContext, parameters);
          return source
              .execute(atomicContext, sourceParameters)
              .thenCompose(result -> Results.consumeBatches(result, execution::acceptRows))
              .thenCompose(_ -> execution.insertPendingRows())
              .thenCompose(
                  _ ->
                      execution.insertedCount == 0
                          ? EmptyInsert.checkAllowed(atomicContext, targetSql, columnTypes.length)
                          : CompletableFuture.allOf())
              .thenApply(_ -> execution.createResult());
        });
  }

  @Override
  public CompletableFuture<List<String>> explain(QueryContext context, Parameters parameters) {
    return source
        .explain(context, sourceSql.selectParameters(parameters))
        .thenApply(
            lines ->
                Stream.concat(
                        Stream.of("Routed Insert (rows per chunk=" + rowsPerChunk + ")"),
                        lines.stream().map(line -> "  " + line))
                    .toList());
  }

  /** An untyped literal takes the target column's type, although alone the query makes it text. */
  private void findLiterals(String sql, List<SelectItem> items) {
    int[] starIndexes =
        IntStream.range(0, items.size())
            .filter(index -> isStar(items.get(index).expression()))
            .toArray();
    for (int index = 0; index < items.size(); index++) {
      if (items.get(index).expression() instanceof Expression.Literal literal
          && (literal.kind() == LiteralKind.STRING
              || literal.kind() == LiteralKind.ESCAPED_STRING
              || literal.kind() == LiteralKind.NULL)) {
        if (starIndexes.length == 0 || index < starIndexes[0]) {
          literals.put(index, literal.span().getText(sql));
        } else if (index > starIndexes[starIndexes.length - 1]) {
          literals.put(index + columnTypes.length - items.size(), literal.span().getText(sql));
        }
      }
    }
  }

  static boolean isStar(Expression expression) {
    return expression instanceof Expression.Star
        || expression instanceof Expression.FieldSelection selection && selection.field() == null;
  }

  private RenumberedSql renderChunk(int rowCount) {
    var rows = new ArrayList<SqlTemplate>(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      int firstNumber = description.parameterTypes().length + rowIndex * columnTypes.length + 1;
      rows.add(
          new SqlTemplate(
              IntStream.range(0, columnTypes.length)
                  .mapToObj(index -> formatCell(index, firstNumber + index))
                  .collect(joining(", ", "(", ")"))));
    }
    return SqlTemplate.renderList(prefix, rows, suffix);
  }

  private String formatCell(int columnIndex, int parameterNumber) {
    String typeName = userTypeNames.get(columnIndex);
    return literals.getOrDefault(
        columnIndex, "$" + parameterNumber + (typeName == null ? "" : "::" + typeName));
  }

  /** The state of one execution. */
  private final class Execution {
    private final QueryContext context;
    private final Parameters clientParameters;
    private final RowBatchBuilder returnedRows = new RowBatchBuilder();
    private final List<byte[][]> pendingRows = new ArrayList<>();
    private int pendingBytes;
    private long insertedCount;

    Execution(QueryContext context, Parameters clientParameters) {
      this.context = context;
      this.clientParameters = clientParameters;
    }

    CompletableFuture<Void> acceptRows(RowBatch rows) {
      int freeCount = pendingBytes >= BYTES_PER_CHUNK ? 0 : rowsPerChunk - pendingRows.size();
      RowBatch accepted = rows.sliceRows(0, Math.min(rows.rowCount(), freeCount));
      pendingRows.addAll(accepted.decodeRows());
      pendingBytes += accepted.length();
      if (accepted.rowCount() == rows.rowCount()) {
        return CompletableFuture.allOf();
      }
      // A shard detects that a row is updated twice only within one statement.
      if (updatesOnConflict) {
        throw new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "INSERT ... SELECT with ON CONFLICT DO UPDATE is limited to %s values and %s bytes"
                    .formatted(VALUES_PER_CHUNK, BYTES_PER_CHUNK))
            .withHint("Run the statement for smaller ranges of rows.");
      }
      return insertPendingRows()
          .thenCompose(_ -> acceptRows(rows.sliceRows(freeCount, rows.rowCount())));
    }

    CompletableFuture<Void> insertPendingRows() {
      if (pendingRows.isEmpty()) {
        return CompletableFuture.allOf();
      }
      int index = description.parameterTypes().length;
      var arguments =
          InsertArguments.extendParameters(
              description.parameterTypes(),
              clientParameters,
              pendingRows.size() * columnTypes.length);
      for (byte[][] row : pendingRows) {
        for (int columnIndex = 0; columnIndex < row.length; columnIndex++, index++) {
          if (untypedColumnIndexes.contains(columnIndex)) {
            arguments.setUntypedValue(index, row[columnIndex]);
          } else {
            arguments.setValue(index, columnTypes[columnIndex], row[columnIndex]);
          }
        }
      }
      RenumberedSql chunk = renderChunk(pendingRows.size());
      pendingRows.clear();
      pendingBytes = 0;
      return engine
          .prepare(context, chunk.sql(), chunk.selectTypes(arguments.types()))
          .thenCompose(
              query -> query.execute(context, chunk.selectParameters(arguments.parameters())))
          .thenCompose(engine::collectRows)
          .thenAccept(
              result -> {
                insertedCount += result.getAffectedRowCount();
                Results.appendWithinLimit(
                    returnedRows, result.rows(), engine.getMaxIntermediateBytes());
              });
    }

    Result createResult() {
      return new Result(returnedRows.build(), "INSERT 0 " + insertedCount, null);
    }
  }
}
