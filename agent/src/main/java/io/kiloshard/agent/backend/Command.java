package io.kiloshard.agent.backend;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.SpoolFile;
import io.kiloshard.core.shard.WriteScope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One statement of an exchange with a backend, and the result that it collects. */
public final class Command {
  /** Keeps a reply within the RPC frame limit. */
  public static final int MAX_RESULT_BYTES = 128 << 20;

  /** With a spool, the rows that arrive after this many bytes go there. */
  private static final int MAX_UNSPOOLED_BYTES = 512 << 10;

  private static final byte[] NO_BYTES = {};

  /** Null for a command that continues a suspended portal. */
  final @Nullable ShardStatement statement;

  final Parameters parameters;
  byte @Nullable [] copyData;
  @Nullable Runnable bindListener;
  boolean describeOnly;
  boolean unnamed;
  boolean isParsed;
  boolean endsSegment;
  boolean isRecoverable;
  @Nullable SqlException segmentError;
  int portalId;
  int rowLimit;

  String commandTag = "";
  boolean suspended;
  Description description = Description.NO_DATA;

  private int byteLimit = MAX_RESULT_BYTES;
  private byte[] rowData = NO_BYTES;
  private int rowDataLength;
  private int rowCount;
  private @Nullable SpoolFile spool;
  private long spooledBytes;
  private int spooledRowCount;
  private boolean overflowed;
  private List<SqlException> notices = List.of();

  public Command(@Nullable ShardStatement statement, Parameters parameters) {
    this.statement = statement;
    this.parameters = parameters;
  }

  public Command(ShardStatement statement) {
    this(statement, Parameters.EMPTY);
  }

  /** Creates a command for SQL that is not worth keeping prepared. */
  public static Command ofUnprepared(String sql) {
    return new Command(createStatement(sql)).withUnnamedStatement();
  }

  /** Creates one of the agent's own statements. */
  public static ShardStatement createStatement(String sql) {
    return ShardStatement.of(Access.TRANSACTION_CONTROL, sql);
  }

  /** Returns a command that prepares the same statement in the same way. */
  public Command copyWithParameters(UnaryOperator<Parameters> mapper) {
    var copy = new Command(statement, mapper.apply(parameters));
    copy.unnamed = unnamed;
    return copy;
  }

  /**
   * Sends Sync after the command, so that PostgreSQL runs the following ones even after an error.
   *
   * @param isErrorRecoverable whether an error since the last Sync goes to {@link #getSegmentError}
   *     instead of the exchange's outcome
   */
  public Command withSync(boolean isErrorRecoverable) {
    endsSegment = true;
    isRecoverable = isErrorRecoverable;
    return this;
  }

  public @Nullable SqlException getSegmentError() {
    return segmentError;
  }

  /**
   * Runs {@code listener} once PostgreSQL has bound the statement. From then on, the backend has a
   * snapshot only for its execution, or for a named portal that was open before.
   */
  public Command withBindListener(Runnable listener) {
    bindListener = listener;
    return this;
  }

  public Command withUnnamedStatement() {
    unnamed = true;
    return this;
  }

  public Command withDescribeOnly() {
    describeOnly = true;
    return withUnnamedStatement();
  }

  public Command withCopyData(byte @Nullable [] data) {
    copyData = data;
    return this;
  }

  public Command withPortal(int newPortalId, int newRowLimit) {
    portalId = newPortalId;
    rowLimit = newRowLimit != ShardCall.NO_ROWS && hasOnlyPartitionColumns() ? 0 : newRowLimit;
    return this;
  }

  /** Rows beyond {@code limit} bytes are discarded, and the command counts as overflowed. */
  public Command withByteLimit(int limit) {
    byteLimit = limit;
    return this;
  }

  public Command withSpool(SpoolFile file) {
    // The page cache needs all rows that list their partitions in one reply.
    WriteScope scope = statement == null ? null : statement.writeScope();
    spool = scope != null && !scope.partitionColumns().isEmpty() ? null : file;
    return this;
  }

  /** Returns the mean size of the rows, including those in the spool. There must be one. */
  public long getMeanRowBytes() {
    return (rowDataLength + spooledBytes) / (rowCount + spooledRowCount);
  }

  public RowBatch getRows() {
    return rowCount == 0 ? RowBatch.EMPTY : new RowBatch(rowData, 0, rowDataLength, rowCount);
  }

  /** Returns the first column of the first row as text, or null for SQL NULL. */
  public @Nullable String getFirstValue() {
    byte[] value = getRows().decodeRows().getFirst()[0];
    return value == null ? null : new String(value, StandardCharsets.UTF_8);
  }

  /** Returns the first row as text. It must have no NULL. */
  public List<String> getFirstRow() {
    return Arrays.stream(getRows().decodeRows().getFirst())
        .map(value -> new String(value, StandardCharsets.UTF_8))
        .toList();
  }

  public String getCommandTag() {
    return commandTag;
  }

  public Description getDescription() {
    return description;
  }

  public List<SqlException> getNotices() {
    return notices;
  }

  public boolean isSuspended() {
    return suspended || rowLimit == ShardCall.NO_ROWS;
  }

  public boolean hasOverflowed() {
    return overflowed;
  }

  /**
   * The page cache needs such rows only if they are few, and the client needs only the command tag.
   */
  private boolean hasOnlyPartitionColumns() {
    WriteScope scope = statement == null ? null : statement.writeScope();
    return scope != null && !scope.returnsRows() && !scope.partitionColumns().isEmpty();
  }

  void appendRows(ByteBuf source, int index, int length, int count) {
    if (rowCount >= WriteScope.MAX_LISTED_ROWS && hasOnlyPartitionColumns()) {
      return;
    }
    if (spool != null && !overflowed && rowDataLength >= MAX_UNSPOOLED_BYTES) {
      if (spool.tryAppend(
          new RowBatch(ByteBufUtil.getBytes(source, index, length), 0, length, count))) {
        spooledBytes += length;
        spooledRowCount += count;
        return;
      }
      if (spooledRowCount > 0) {
        markOverflowed();
        return;
      }
      // Without disk space, the batch stays in memory.
      spool = null;
    }
    if (overflowed || length > byteLimit - rowDataLength) {
      markOverflowed();
      return;
    }
    int requiredLength = rowDataLength + length;
    if (requiredLength > rowData.length) {
      rowData = Arrays.copyOf(rowData, Math.clamp(2L * rowDataLength, requiredLength, byteLimit));
    }
    source.getBytes(index, rowData, rowDataLength, length);
    rowDataLength = requiredLength;
    rowCount += count;
  }

  void markOverflowed() {
    overflowed = true;
    rowData = NO_BYTES;
    rowCount = 0;
  }

  void addNotice(SqlException notice, int maxNoticeCount) {
    if (notices.isEmpty()) {
      notices = new ArrayList<>();
    }
    if (notices.size() < maxNoticeCount) {
      notices.add(notice);
    }
  }
}
