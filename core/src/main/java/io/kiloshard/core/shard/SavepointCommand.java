package io.kiloshard.core.shard;

import java.util.Arrays;

/** A statement with the access {@code TRANSACTION_CONTROL}. {@code name} needs no quotes. */
public record SavepointCommand(Action action, String name) {
  /** The commands of PostgreSQL, with an underscore for each space. */
  public enum Action {
    SAVEPOINT,
    RELEASE,
    ROLLBACK_TO;

    private String formatPrefix() {
      return name().replace('_', ' ') + ' ';
    }
  }

  public ShardCall createCall() {
    return ShardCall.ofText(
        ShardStatement.Access.TRANSACTION_CONTROL, action.formatPrefix() + name);
  }

  /** The inverse of {@link #createCall}. */
  public static SavepointCommand decodeCall(ShardCall call) {
    String sql = call.statement().sql();
    return Arrays.stream(Action.values())
        .filter(action -> sql.startsWith(action.formatPrefix()))
        .map(action -> new SavepointCommand(action, sql.substring(action.formatPrefix().length())))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("not a savepoint command: " + sql));
  }
}
