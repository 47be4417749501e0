package io.kiloshard.agent.cache;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.RowFormat;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.WriteScope;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Makes writes return their rows in the format of the listings that are being read, so that the
 * cache need not query the shard for them. See journal/merchant-pages.md. Confined to the event
 * loop.
 */
final class RowCaptures {
  /** About this many returned rows cost as much as the queries that they save one page. */
  private static final int CREDIT_PER_SHARD = 2;

  private static final int MAX_CREDIT = 4096;
  private static final int MAX_MAP_SIZE = 256;
  private static final int MAX_COLUMN_COUNT = 256;
  private static final int MAX_ROW_BYTES = 8192;

  private record Key(TableName table, SessionSettings settings) {}

  /** A write whose last result columns are those of {@code format}. */
  record CapturingWrite(ShardCall call, RowFormat format) {}

  private static final class Capture {
    final RowFormat format;
    final Map<ShardStatement, Optional<ShardStatement>> statements = new HashMap<>();

    /** The number of writes that may still be extended. */
    int credit;

    boolean hasLargeRows;

    /** The table is unchanged from the format's version up to this one. */
    long maxCatalogVersion;

    Capture(RowFormat format) {
      this.format = format;
      maxCatalogVersion = format.catalogVersion();
    }

    boolean coversVersion(long catalogVersion) {
      return format.catalogVersion() <= catalogVersion && catalogVersion <= maxCatalogVersion;
    }
  }

  private final Map<Key, Capture> captures = new HashMap<>();

  /** A table keeps one format for as long as its reads pay for it. */
  void recordRead(RowFormat format, int shardCount) {
    var key = new Key(format.table(), format.settings());
    Capture capture = captures.get(key);
    if (capture == null
        || !capture.format.hasSameColumns(format)
        || !capture.coversVersion(format.catalogVersion())) {
      if (capture != null
          && capture.credit > 0
          && capture.maxCatalogVersion >= format.catalogVersion()) {
        return;
      }
      capture = new Capture(format);
      limitSize(captures).put(key, capture);
    }
    capture.credit = Math.min(capture.credit + CREDIT_PER_SHARD * shardCount, MAX_CREDIT);
  }

  /** Otherwise each write would invalidate its listing until a page has renewed the format. */
  void adoptCatalog(Catalog catalog) {
    for (Capture capture : captures.values()) {
      if (!catalog.history().mayAffectTable(capture.format.table(), capture.maxCatalogVersion)) {
        capture.maxCatalogVersion = Math.max(capture.maxCatalogVersion, catalog.schemaVersion());
      }
    }
  }

  /** Returns null if the write is to run unchanged. */
  @Nullable CapturingWrite extendWrite(Execute request) {
    ShardCall call = request.call();
    WriteScope scope = call.statement().writeScope();
    if (scope == null || scope.target() == null) {
      return null;
    }
    Capture capture = captures.get(new Key(scope.tables().getFirst(), request.settings()));
    if (capture == null
        || capture.credit == 0
        || !capture.coversVersion(request.catalogVersion())) {
      return null;
    }
    capture.credit--;
    RowFormat format = capture.format;
    WriteScope.Target target = scope.target();
    Optional<ShardStatement> statement =
        limitSize(capture.statements)
            .computeIfAbsent(call.statement(), write -> extendStatement(write, target, format));
    short[] ownFormats = call.parameters().resultFormats();
    short[] formats = Arrays.copyOf(ownFormats, ownFormats.length + format.resultFormats().size());
    if (statement.isEmpty() || capture.hasLargeRows || formats.length > MAX_COLUMN_COUNT) {
      return null;
    }
    for (int index = ownFormats.length; index < formats.length; index++) {
      formats[index] = format.resultFormats().get(index - ownFormats.length);
    }
    return new CapturingWrite(
        call.withStatement(statement.get(), call.parameters().withResultFormats(formats)), format);
  }

  /** Returns false, and stops capturing, if the row is too large to be worth returning. */
  boolean acceptRow(RowFormat format, int rowBytes) {
    if (rowBytes <= MAX_ROW_BYTES) {
      return true;
    }
    Capture capture = captures.get(new Key(format.table(), format.settings()));
    if (capture != null) {
      capture.hasLargeRows = true;
    }
    return false;
  }

  /** A row is found by its sort key, so the write must not change that. */
  private static Optional<ShardStatement> extendStatement(
      ShardStatement write, WriteScope.Target target, RowFormat format) {
    if (!Collections.disjoint(target.assignedColumns(), format.projection().sortColumns())) {
      return Optional.empty();
    }
    return Optional.of(
        write.appendSql(
            format.projection().columns().stream()
                .map(column -> ", " + target.qualifier() + '.' + SqlText.quoteIdentifier(column))
                .collect(joining())));
  }

  private static <K, V> Map<K, V> limitSize(Map<K, V> map) {
    if (map.size() >= MAX_MAP_SIZE) {
      map.clear();
    }
    return map;
  }
}
