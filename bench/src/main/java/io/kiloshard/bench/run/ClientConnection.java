package io.kiloshard.bench.run;

import io.kiloshard.bench.check.OrderRow;
import io.kiloshard.bench.check.PageCheck;
import io.kiloshard.bench.data.Dataset;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.pgwire.client.FrontendMessages;
import io.kiloshard.pgwire.client.ResponseBodies;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A logged-in connection with one statement in flight, as an application has. */
final class ClientConnection extends ByteToMessageDecoder {
  private final Channel channel;
  private final Dataset dataset;
  private final boolean simpleProtocol;
  private final Consumer<SqlException> errorHandler;
  private final BitSet preparedStatements = new BitSet();

  /** One more than a page, so that surplus rows are noticed. */
  private final List<OrderRow> rows =
      Stream.generate(OrderRow::new).limit(PageCheck.PAGE_SIZE + 1).toList();

  private final byte[] rowBytes = new byte[512];
  private long[] numbers = new long[2];
  private @Nullable Runnable successHandler;
  private @Nullable SqlException error;
  private WorkloadStatement statement = WorkloadStatement.BEGIN;
  private int rowCount;
  private int numberCount;
  private String commandTag = "";
  private boolean inTransaction;

  ClientConnection(
      Channel channel,
      Dataset dataset,
      boolean simpleProtocol,
      Consumer<SqlException> errorHandler) {
    this.channel = channel;
    this.dataset = dataset;
    this.simpleProtocol = simpleProtocol;
    this.errorHandler = errorHandler;
  }

  /**
   * Sends a statement. Either {@code onSuccess} or the connection's error handler runs afterwards.
   */
  void execute(WorkloadStatement next, Runnable onSuccess, Argument... arguments) {
    statement = next;
    successHandler = onSuccess;
    rowCount = 0;
    numberCount = 0;
    error = null;
    ByteBuf output = channel.alloc().ioBuffer();
    if (simpleProtocol) {
      String sql = statement.sql;
      for (int index = 0; index < arguments.length; index++) {
        sql = sql.replace("$" + (index + 1), arguments[index].toLiteral());
      }
      FrontendMessages.writeQuery(output, sql);
    } else {
      writeExtendedQuery(output, arguments);
    }
    channel.writeAndFlush(output, channel.voidPromise());
  }

  private void writeExtendedQuery(ByteBuf output, Argument[] arguments) {
    if (!preparedStatements.get(statement.ordinal())) {
      FrontendMessages.writeParse(
          output,
          statement.name(),
          statement.sql,
          Stream.of(arguments).mapToInt(Argument::typeOid).toArray());
    }
    String[] texts = new String[arguments.length];
    Arrays.setAll(texts, index -> arguments[index].text());
    FrontendMessages.writeBind(output, "", statement.name(), Parameters.ofText(texts));
    FrontendMessages.writeExecute(output, "", 0);
    FrontendMessages.writeSync(output);
  }

  List<OrderRow> getRows() {
    return rows.subList(0, rowCount);
  }

  /** Returns the values of a numeric result, with 0 for NULL, up to {@link #getNumberCount}. */
  long[] getNumbers() {
    return numbers;
  }

  int getNumberCount() {
    return numberCount;
  }

  String getCommandTag() {
    return commandTag;
  }

  boolean isInTransaction() {
    return inTransaction;
  }

  boolean isOpen() {
    return channel.isActive();
  }

  void close() {
    channel.close();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    for (int size = ResponseBodies.findMessageSize(input, input.readerIndex());
        size > 0;
        size = ResponseBodies.findMessageSize(input, input.readerIndex())) {
      int end = input.readerIndex() + size;
      byte type = input.getByte(input.readerIndex());
      input.skipBytes(ResponseBodies.HEADER_BYTES);
      switch (type) {
        case '1' -> preparedStatements.set(statement.ordinal());
        case 'D' -> readRow(input, size - ResponseBodies.HEADER_BYTES);
        case 'C' -> commandTag = ResponseBodies.readString(input);
        case 'E' -> error = ResponseBodies.readError(input);
        case 'Z' -> {
          inTransaction = input.readByte() != 'I';
          finishStatement(error);
        }
        default -> {}
      }
      input.readerIndex(end);
    }
  }

  private void readRow(ByteBuf body, int length) {
    if (!statement.returnsOrders) {
      readNumbers(body);
    } else if (rowCount < rows.size()) {
      body.readBytes(rowBytes, 0, length);
      rows.get(rowCount++).parse(rowBytes, dataset);
    }
  }

  private void readNumbers(ByteBuf body) {
    for (int columnCount = body.readShort(); columnCount > 0; columnCount--) {
      long value = 0;
      for (int length = body.readInt(); length > 0; length--) {
        value = value * 10 + body.readByte() - '0';
      }
      if (numberCount == numbers.length && numberCount <= WorkloadStatement.ID_BATCH_SIZE) {
        numbers = Arrays.copyOf(numbers, 2 * numberCount);
      }
      numbers[numberCount++] = value;
    }
  }

  private void finishStatement(@Nullable SqlException failure) {
    Runnable handler = successHandler;
    successHandler = null;
    if (handler != null && failure != null) {
      errorHandler.accept(failure);
    } else if (handler != null) {
      handler.run();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    finishStatement(new SqlException(SqlState.OUTCOME_UNKNOWN, "the connection was closed"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    close();
    if (!(failure instanceof IOException)) {
      finishStatement(
          new SqlException(SqlState.PROTOCOL_VIOLATION, "unreadable reply: " + failure));
    }
  }
}
