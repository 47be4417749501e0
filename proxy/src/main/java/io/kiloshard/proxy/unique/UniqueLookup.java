package io.kiloshard.proxy.unique;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.pgwire.value.ShardKeys;
import io.kiloshard.pgwire.value.ValueDecoder;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.rewrite.WhereClauses;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A statement that selects a row by a global unique key. It reads the key's claim, and then runs
 * with a condition on the shard key that the claim holds. Thread-safe.
 *
 * @param routed the statement with that shard key as one more parameter
 * @param plain the unchanged statement, for a value that only a shard can interpret
 */
public record UniqueLookup(Match match, ClaimStore store, PreparedQuery routed, PreparedQuery plain)
    implements PreparedQuery {
  /** A table of the outermost block, and the value that its conditions give each part of a key. */
  public record Match(
      Source source, GlobalUniqueKey key, List<KeyKind> kinds, List<KeyValue> values) {}

  /** Returns null unless a global unique key restricts a table that nothing else routes. */
  public static @Nullable Match findMatch(Analysis analysis) {
    Block root = analysis.root();
    if (root.getStatement() instanceof Insert
        || analysis.writes().stream().anyMatch(write -> !write.equals(root))) {
      return null;
    }
    for (Source source : root.getSources()) {
      Table table = source.getTable();
      for (GlobalUniqueKey key :
          table == null ? List.<GlobalUniqueKey>of() : table.globalUniqueKeys()) {
        Match match =
            source.getConstraint().equals(BucketConstraint.ALL) ? matchKey(source, key) : null;
        if (match != null) {
          return match;
        }
      }
    }
    return null;
  }

  private static @Nullable Match matchKey(Source source, GlobalUniqueKey key) {
    var kinds = new ArrayList<KeyKind>();
    var values = new ArrayList<KeyValue>();
    for (GlobalUniqueKey.Part part : key.parts()) {
      KeyKind kind = findKind(part, requireNonNull(source.getTable()));
      KeyValue value = kind == null ? null : findValue(source, part, kind);
      if (kind == null || value == null) {
        return null;
      }
      kinds.add(kind);
      values.add(value);
    }
    return key.predicate() == null ? new Match(source, key, kinds, values) : null;
  }

  /** The index must compare the column as the operator = does. */
  private static @Nullable KeyKind findKind(GlobalUniqueKey.Part part, Table table) {
    Column column = part.column() == null ? null : table.findColumn(part.column()).orElseThrow();
    if (column == null
        || column.collation() != null
        || part.operandType().name().equals("bpchar")) {
      return null;
    }
    return switch (column.typeOid()) {
      case TypeOids.INT2, TypeOids.INT4, TypeOids.INT8 -> KeyKind.INTEGER;
      case TypeOids.TEXT, TypeOids.VARCHAR -> KeyKind.TEXT;
      case TypeOids.UUID -> KeyKind.UUID;
      default -> null;
    };
  }

  private static @Nullable KeyValue findValue(
      Source source, GlobalUniqueKey.Part part, KeyKind kind) {
    for (Expression filter : source.getFilters()) {
      if (filter instanceof Expression.Operation equality
          && equality.operator() == Expression.Operator.EQUAL
          && equality.operands().size() == 2) {
        for (List<Expression> operands :
            List.of(equality.operands(), equality.operands().reversed())) {
          SourceColumn column = source.getBlock().findColumn(operands.getFirst());
          Column definition = column == null ? null : column.findDefinition();
          KeyValue value = KeyValue.extractValue(operands.getLast(), kind);
          if (value != null && definition != null && definition.name().equals(part.column())) {
            return value;
          }
        }
      }
    }
    return null;
  }

  public static CompletableFuture<PreparedQuery> prepareLookup(
      QueryEngine engine,
      QueryContext context,
      Analysis analysis,
      Match match,
      PreparedQuery plain) {
    Table table = requireNonNull(match.source().getTable());
    int[] clientTypes = plain.getDescription().parameterTypes();
    int[] types = Arrays.copyOf(clientTypes, clientTypes.length + 1);
    types[clientTypes.length] = table.getShardKeyColumn().typeOid();
    String keySql =
        match
            .source()
            .getColumns()
            .get(table.columns().indexOf(table.getShardKeyColumn()))
            .getSql();
    var splicer = new Splicer(analysis.sql());
    WhereClauses.addCondition(splicer, analysis.root(), keySql + " = $" + types.length);
    var store = new ClaimStore(context.getGateway().getPlanningCatalog(), table, match.key());
    return engine
        .prepare(context, splicer.renderSpan(new Span(0, analysis.sql().length())), types)
        .thenApply(routed -> new UniqueLookup(match, store, routed, plain));
  }

  @Override
  public Description getDescription() {
    return plain.getDescription();
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    UUID digest = computeDigest(parameters);
    return digest == null
        ? plain.execute(context, parameters)
        : store
            .readClaim(context.getGateway(), digest)
            .thenCompose(claim -> executeRouted(context, parameters, digest, claim));
  }

  @Override
  public CompletableFuture<List<String>> explain(QueryContext context, Parameters parameters) {
    UUID digest = computeDigest(parameters);
    if (digest == null) {
      return plain.explain(context, parameters);
    }
    return store
        .readClaim(context.getGateway(), digest)
        .thenCompose(claim -> routed.explain(context, appendShardKey(parameters, claim)))
        .thenApply(
            lines ->
                Stream.concat(
                        Stream.of("Global Unique Lookup (" + match.key().name() + ")"),
                        lines.stream().map(line -> "  " + line))
                    .toList());
  }

  /**
   * Between the two reads, one transaction may have given the key to a row of another shard key.
   */
  private CompletableFuture<Result> executeRouted(
      QueryContext context, Parameters parameters, UUID digest, List<@Nullable String> claim) {
    return routed
        .execute(context, appendShardKey(parameters, claim))
        .thenCompose(
            result ->
                claim.isEmpty() || provesRow(result)
                    ? completedFuture(result)
                    : store
                        .readClaim(context.getGateway(), digest)
                        .thenCompose(
                            current ->
                                current.equals(claim)
                                    ? completedFuture(result)
                                    : Results.closeAll(List.of(result))
                                        .thenCompose(
                                            _ ->
                                                executeRouted(
                                                    context, parameters, digest, current))));
  }

  private boolean provesRow(Result result) {
    Block block = match.source().getBlock();
    if (block.getSelect() == null) {
      return result.continuation() != null || result.getAffectedRowCount() > 0;
    }
    return !block.hasTrait(Block.Trait.AGGREGATED)
        && (result.continuation() != null || result.rows().rowCount() > 0);
  }

  /** Without a claim the shard key is NULL, which no row has. */
  private static Parameters appendShardKey(Parameters parameters, List<@Nullable String> claim) {
    String shardKey = claim.isEmpty() ? null : claim.getFirst();
    return parameters.appendValue(
        Parameters.TEXT_FORMAT, shardKey == null ? null : shardKey.getBytes(UTF_8));
  }

  private @Nullable UUID computeDigest(Parameters parameters) {
    var texts = new ArrayList<String>();
    for (int index = 0; index < match.values().size(); index++) {
      KeyKind kind = match.kinds().get(index);
      String text =
          switch (match.values().get(index)) {
            case KeyValue.Constant(String literal) ->
                literal == null
                    ? null
                    : decodeValue(kind, TypeOids.UNKNOWN, false, literal.getBytes(UTF_8));
            case KeyValue.Parameter(int position) ->
                decodeValue(
                    kind,
                    getDescription().parameterTypes()[position],
                    parameters.getFormat(position) == Parameters.BINARY_FORMAT,
                    parameters.values()[position]);
          };
      if (text == null) {
        return null;
      }
      texts.add(text);
    }
    return KeySql.computeDigest(texts);
  }

  /** Returns the text that PostgreSQL prints for the value, or null if that is not certain. */
  private static @Nullable String decodeValue(
      KeyKind kind, int typeOid, boolean isBinary, byte @Nullable [] value) {
    if (value == null
        || ShardKeys.getBucket(kind.getTypeOid(), typeOid, isBinary, value) == ShardKeys.UNKNOWN) {
      return null;
    }
    return switch (kind) {
      case TEXT -> new String(value, UTF_8);
      case INTEGER, ID ->
          Long.toString(ValueDecoder.decodeLong(typeOid, isBinary, value).orElseThrow());
      case UUID -> {
        ByteBuffer bytes =
            ByteBuffer.wrap(requireNonNull(ValueDecoder.decodeUuid(typeOid, isBinary, value)));
        yield new UUID(bytes.getLong(), bytes.getLong()).toString();
      }
    };
  }
}
