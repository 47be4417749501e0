package io.kiloshard.core.shard;

/** What a decision shard reports after RESOLVE has ended its part of a transaction. */
public enum PartState {
  COMMITTED("COMMIT"),

  /** Only the part of a one-round commit reports this. */
  PREPARED("PREPARE TRANSACTION"),

  /**
   * The shard has no record of the part. That proves a rollback only if another part is still
   * prepared afterwards, because the records of finished transactions are deleted.
   */
  ABSENT("ROLLBACK");

  private final String commandTag;

  PartState(String commandTag) {
    this.commandTag = commandTag;
  }

  public static PartState fromReply(ShardReply.Completed reply) {
    for (PartState state : values()) {
      if (state.commandTag.equals(reply.commandTag())) {
        return state;
      }
    }
    throw new IllegalArgumentException("unexpected command tag '" + reply.commandTag() + "'");
  }

  /** Tests whether the reply to {@link ShardRequest.Step#WITHDRAW} confirms the rollback. */
  public static boolean isWithdrawal(ShardReply reply) {
    return reply instanceof ShardReply.Completed completed
        && completed.commandTag().equals("ROLLBACK PREPARED");
  }

  public ShardReply.Completed createReply(long commitCounter, long timestamp) {
    return ShardReply.Completed.ofCommand(commandTag, commitCounter).withTimestamp(timestamp);
  }
}
