package io.kiloshard.agent.transaction;

import io.kiloshard.agent.backend.Command;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.RepeatedCalls;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The commands of a {@link RepeatedCalls repeated call}. */
record Executions(List<Command> commands) {
  private static final int MAX_REPLY_BYTES = 4 << 20;

  /** Splits {@code combined}, the command with all parameters of {@code call}. */
  static Executions splitCommand(ShardCall call, Command combined) {
    var commands = new ArrayList<Command>(call.executionCount());
    for (int index = 0; index < call.executionCount(); index++) {
      int executionIndex = index;
      commands.add(
          combined
              .copyWithParameters(all -> RepeatedCalls.selectParameters(call, all, executionIndex))
              .withByteLimit(MAX_REPLY_BYTES / call.executionCount()));
    }
    return new Executions(commands);
  }

  /** Returns the reply after the commands have run. */
  ShardReply createReply(@Nullable SqlException error) {
    if (error != null) {
      return new ShardReply.Failed(error);
    }
    var rows = new RowBatchBuilder();
    var commandTags = new StringJoiner(RepeatedCalls.TAG_SEPARATOR);
    var notices = new ArrayList<SqlException>();
    for (Command command : commands) {
      if (command.hasOverflowed()) {
        return new ShardReply.Failed(
            new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "the rows of a repeated call exceed " + MAX_REPLY_BYTES + " bytes"));
      }
      rows.appendBatch(command.getRows());
      commandTags.add(command.getCommandTag());
      notices.addAll(command.getNotices());
    }
    return new ShardReply.Completed(rows.build(), commandTags.toString(), 0, notices, 0);
  }
}
