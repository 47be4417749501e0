package io.kiloshard.agent.backend;

import io.kiloshard.core.activity.ActivitySection;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Description;
import io.kiloshard.pgwire.client.ResponseBodies;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Assigns a backend's messages to the commands of its current exchange. */
final class ResponseDecoder extends ByteToMessageDecoder {
  private static final int MAX_NOTICE_COUNT = 100;

  private final Backend backend;
  private List<Command> commands = List.of();
  private int commandIndex;
  private int segmentStartIndex;

  /** Whether the exchange ends with its last command, because no Sync follows that. */
  private boolean lacksSync;

  /** The outcome, if a segment before the last has ended with an unrecoverable error. */
  private @Nullable Outcome failedOutcome;

  private @Nullable SqlException error;

  /** The rest of a row that is too large to buffer. */
  private int discardedBytes;

  ResponseDecoder(Backend backend) {
    this.backend = backend;
  }

  void beginExchange(List<Command> newCommands, boolean staysOpen) {
    commands = newCommands;
    lacksSync = staysOpen;
  }

  String describeClose() {
    return error == null ? "the connection closed" : error.getMessage();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    backend.reportLoss(
        failure instanceof IOException
            ? failure.toString()
            : SqlException.from(failure).getMessage());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    int skippedBytes = Math.min(discardedBytes, input.readableBytes());
    discardedBytes -= skippedBytes;
    input.skipBytes(skippedBytes);
    int size;
    while ((size = ResponseBodies.findMessageSize(input, input.readerIndex())) > 0) {
      int start = input.readerIndex();
      byte type = input.getByte(start);
      if (type == 'D') {
        readRows(input);
      } else {
        handleMessage(type, input.skipBytes(ResponseBodies.HEADER_BYTES));
        input.readerIndex(start + size);
      }
    }
    discardOversizedRow(input);
  }

  /** Copies all consecutive complete DataRow messages at once. */
  private void readRows(ByteBuf input) {
    int start = input.readerIndex();
    int end = start;
    int rowCount = 0;
    int size;
    while ((size = ResponseBodies.findMessageSize(input, end)) > 0 && input.getByte(end) == 'D') {
      end += size;
      rowCount++;
    }
    commands.get(commandIndex).appendRows(input, start, end - start, rowCount);
    input.readerIndex(end);
    if (commands.get(commandIndex).hasOverflowed()) {
      backend.cancelExchange();
    }
  }

  private void discardOversizedRow(ByteBuf input) {
    int start = input.readerIndex();
    if (input.readableBytes() >= ResponseBodies.HEADER_BYTES
        && input.getByte(start) == 'D'
        && input.getInt(start + 1) > Command.MAX_RESULT_BYTES) {
      discardedBytes = input.getInt(start + 1) + 1;
      commands.get(commandIndex).markOverflowed();
      backend.cancelExchange();
    }
  }

  private void handleMessage(byte type, ByteBuf body) {
    switch (type) {
      case '1' -> commands.get(commandIndex).isParsed = true; // ParseComplete
      case '2' -> { // BindComplete
        Runnable listener = commands.get(commandIndex).bindListener;
        if (listener != null) {
          listener.run();
        }
      }
      case 'C' -> commands.get(commandIndex++).commandTag = ResponseBodies.readString(body);
      case 's' -> commands.get(commandIndex++).suspended = true;
      case 'I', 'n' -> commandIndex++; // EmptyQueryResponse, NoData
      case 't' ->
          commands.get(commandIndex).description =
              new Description(ResponseBodies.readParameterDescription(body), null);
      case 'T' -> {
        Command command = commands.get(commandIndex++);
        command.description =
            new Description(
                command.description.parameterTypes(), ResponseBodies.readRowDescription(body));
      }
      case 'E' -> error = ResponseBodies.readError(body);
      case 'N' -> handleNotice(ResponseBodies.readError(body));
      case 'Z' -> endSegment(body.readByte());
      default -> {}
    }
    if (lacksSync && error != null) {
      lacksSync = false;
      backend.sendSync();
    } else if (lacksSync && commandIndex == commands.size()) {
      lacksSync = false;
      endExchange(backend.getTransactionStatus());
    }
  }

  private void handleNotice(SqlException notice) {
    if ("SyncRepWaitForLSN".equals(notice.getFields().get('R'))) {
      // Cancelling a commit, as an operator could, ends its wait for the standbys with no error.
      backend.reportLoss("a commit was not replicated: " + notice.getMessage());
    } else if (commandIndex < commands.size()) {
      boolean isAction = notice.hasSqlState(ActivitySection.ACTION_SQL_STATE);
      commands
          .get(commandIndex)
          .addNotice(notice, isAction ? ActivitySection.MAX_ACTION_COUNT : MAX_NOTICE_COUNT);
    }
  }

  private void endSegment(byte transactionStatus) {
    int lastIndex = segmentStartIndex;
    while (lastIndex < commands.size() && !commands.get(lastIndex).endsSegment) {
      lastIndex++;
    }
    if (lastIndex == commands.size()) {
      endExchange(transactionStatus);
      return;
    }
    // A timeout that is reported after the segment's last command has undone none of them.
    if (error != null && commandIndex <= lastIndex) {
      Command last = commands.get(lastIndex);
      if (last.isRecoverable) {
        last.segmentError = error;
      } else if (failedOutcome == null) {
        failedOutcome = new Outcome(commandIndex, error);
      }
    }
    error = null;
    segmentStartIndex = lastIndex + 1;
    commandIndex = segmentStartIndex;
  }

  private void endExchange(byte transactionStatus) {
    Outcome outcome = failedOutcome != null ? failedOutcome : new Outcome(commandIndex, error);
    failedOutcome = null;
    commands = List.of();
    commandIndex = 0;
    segmentStartIndex = 0;
    error = null;
    backend.endExchange(outcome, transactionStatus);
  }
}
