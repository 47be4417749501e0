package io.kiloshard.protocol;

/** The types of the RPC frames that agents exchange with proxies and with each other. */
public final class FrameTypes {
  /** An agent's notification with an {@link IdleTransaction}. */
  public static final byte IDLE_TRANSACTION = 30;

  /**
   * A shard request after the int64 {@code latest} of the proxy's clock. Its reply begins with a
   * {@link io.kiloshard.core.clock.ReplyWait}.
   */
  public static final byte PROXY_REQUEST = 29;

  /** As {@link #PROXY_REQUEST}, but it uses no dictionary, because it can be overtaken. */
  public static final byte LARGE_REQUEST = 31;

  public static final byte REQUEST = 32;
  public static final byte POLL = 33;

  /** A one-way {@link ChangeCodec.Watch}. */
  public static final byte WATCH = 34;

  /** An empty one-way message with which a subscriber returns its leases. */
  public static final byte UNSUBSCRIBE = 35;

  private FrameTypes() {}
}
