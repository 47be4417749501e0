package io.kiloshard.protocol;

/** The types of the RPC frames that agents exchange with proxies and with each other. */
public final class FrameTypes {
  /** An agent's notification with an {@link IdleTransaction}. */
  public static final byte IDLE_TRANSACTION = 30;

  /**
   * A shard request after the int64 {@code latest} of the proxy's clock. Its reply begins with a
   * byte that is 1 if the agent asks for {@link StatementCoalescer coalescing}, and a {@link
   * io.kiloshard.core.clock.ReplyWait}.
   */
  public static final byte PROXY_REQUEST = 29;

  /** As {@link #PROXY_REQUEST}, but it uses no dictionary, because it can be overtaken. */
  public static final byte LARGE_REQUEST = 31;

  /**
   * A subscriber's shard request. Its reply begins with the newest int64 timestamp that it reveals.
   */
  public static final byte REQUEST = 32;

  /** A subscriber's request for changes. Its reply begins like that of {@link #REQUEST}. */
  public static final byte POLL = 33;

  /** A one-way {@link ChangeCodec.Watch}. */
  public static final byte WATCH = 34;

  /** An empty one-way message with which a subscriber returns its leases. */
  public static final byte UNSUBSCRIBE = 35;

  /** A one-way message with which a subscriber names its witnesses. See {@link WitnessCodec}. */
  public static final byte BEGIN_TERM = 36;

  /** A subscriber's request to a witness. */
  public static final byte CONFIRM_TERM = 37;

  /** A publisher's request to a witness. */
  public static final byte REVOKE_LEASES = 38;

  /** Another agent's request for rows of an exchange. See {@link ExchangeCodec#encodeRead}. */
  public static final byte READ_EXCHANGE = 60;

  private FrameTypes() {}
}
