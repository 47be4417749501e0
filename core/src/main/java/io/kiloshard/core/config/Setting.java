package io.kiloshard.core.config;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The keys of the configuration's {@code settings} section, with their defaults. */
public enum Setting {
  // Client sessions

  /** Event loop threads of each proxy. */
  PROXY_EVENT_LOOPS(2, 1, 256),
  /** Further ones, which get new sessions only while the host's other proxies have almost none. */
  PROXY_SPARE_EVENT_LOOPS(0, 0, 256),
  /** Client sessions of each proxy. */
  PROXY_MAX_CONNECTIONS(10_000, 1, 1_000_000),
  /** How long a stopping proxy waits for open transactions. */
  PROXY_DRAIN_MILLIS(5_000, 0, 3_600_000),
  /** Largest protocol message that a client may send. */
  MAX_MESSAGE_BYTES(32 << 20, 1 << 16, 100 << 20),
  /** Disk space of each proxy for the results of clients that have stopped reading. */
  PROXY_SPOOL_BYTES(4L << 30, 0, Long.MAX_VALUE),
  /** Default of {@code statement_timeout}; 0 disables it. */
  STATEMENT_TIMEOUT_MILLIS(0, 0, Integer.MAX_VALUE),
  /** Default of {@code idle_in_transaction_session_timeout}; 0 disables it. */
  IDLE_TRANSACTION_TIMEOUT_MILLIS(60_000, 0, Integer.MAX_VALUE),
  /** Statements that take at least this long are logged. */
  SLOW_QUERY_MILLIS(1_000, 0, Integer.MAX_VALUE),

  // Planning and paging

  /** Statement shapes in each proxy's plan cache. */
  PLAN_CACHE_SIZE(10_000, 1, 10_000_000),
  /** Most bytes of intermediate results that one query across shards may hold in a proxy. */
  INTERMEDIATE_RESULT_BYTES(16 << 20, 1 << 10, 1 << 29),
  /** Most bytes of exchanged rows that each agent holds in memory, and so the most in one task. */
  EXCHANGE_MEMORY_BYTES(512 << 20, 1 << 16, 1000 << 20),
  /** Disk space of each agent for the rows that queries exchange between shards. */
  EXCHANGE_SPILL_BYTES(64L << 30, 0, 1L << 40),
  /**
   * Share of each agent's heap that holds the first rows of sorted listings. 0 turns the cache off.
   */
  PAGE_CACHE_HEAP_PERCENT(30, 0, 60),

  /** The number of agents from which one of them caches each listing for all shards. */
  SHARED_PAGE_CACHE_MIN_AGENTS(8, 1, Integer.MAX_VALUE),
  /**
   * A caching agent asks for one relay for each this many pages a second. At the default a relay's
   * group has five pages. With fewer, it saves too few packets.
   */
  SHARED_PAGE_RELAY_RATE(2_500, 1, Integer.MAX_VALUE),
  /** The time between two removals of the global indexes' tombstones. */
  INDEX_SWEEP_INTERVAL_MILLIS(30_000, 100, Integer.MAX_VALUE),

  // IDs, recovery and failover

  /** The number of the first ID server. A restored cluster continues after its original's. */
  FIRST_ID_SERVER_NUMBER(0, 0, 7),
  /** The time between the restore points of an archived cluster. */
  BACKUP_POINT_INTERVAL_MILLIS(5_000, 100, 3_600_000),
  /**
   * How long a primary or a standby may be silent before the controller replaces or releases it.
   */
  FAILOVER_TIMEOUT_MILLIS(750, 500, 600_000),
  /** The share of busy sessions above which a statement fails instead of waiting for a failover. */
  FAILOVER_WAIT_PERCENT(50, 0, 100),
  /** Whether shards leave the primaries and standbys on machines that stay slow. */
  LEAVE_SLOW_MACHINES(true),

  // Agents

  /** PostgreSQL's {@code max_connections} on each shard, and the most prepared transactions. */
  SHARD_MAX_CONNECTIONS(100, 20, 10_000),
  /**
   * Whether local shards run as SCHED_BATCH, so that a woken backend does not preempt its agent.
   */
  SHARD_BATCH_SCHEDULING(true),
  /** Event loop threads of each agent. A proxy with another value is served more slowly. */
  AGENT_EVENT_LOOPS(1, 1, 64),
  /**
   * Threads that read and write an agent's TCP connections instead of its event loops. One takes a
   * fifth off a loop that many proxies use. It is off because it adds a quarter to the agent's CPU
   * time, so it is for a saturated loop beside idle CPUs. See journal/many-proxies.md.
   */
  AGENT_SOCKET_THREADS(0, 0, 64),
  /** Whether processes on an agent's host reach it through a Unix socket instead of TCP. */
  AGENT_LOCAL_SOCKET(true),
  /** Whether a busy event loop of an agent or a proxy stays on one CPU. */
  PIN_BUSY_EVENT_LOOPS(true),
  /** How long an event loop with one client polls after a request instead of sleeping. */
  BUSY_POLL_MICROS(2_000, 0, 100_000),
  /** Whether batched statements are planned with the page costs of cached data. */
  BATCH_CACHED_PAGE_COSTS(true),
  /** Longest time that an agent on a busy host lets statements accumulate into one batch. */
  BATCH_MAX_INTERVAL_MICROS(15_000, 0, 100_000),
  /** CPU utilization above which an agent lengthens the batch interval. */
  BATCH_TARGET_CPU_PERCENT(60, 0, 100),
  /** Whether reads share the round trips of writes. */
  BATCH_READS_WITH_WRITES(true),

  // Controller

  /** The number of shards that one shard may exchange buckets with at a time. */
  MOVE_MAX_PAIRS_PER_SHARD(4, 1, 8),

  /** With a shared page cache, the pairs of shards that may start a move each second. */
  MOVE_MAX_STARTS_PER_SECOND(5, 1, 1000),

  /** The copy rate of each pair of shards until {@code moves throttle} is used; 0 is unlimited. */
  MOVE_MAX_ROWS_PER_SECOND(0, 0, Integer.MAX_VALUE),

  /** Once schema changes have kept restarting a shard's moves for this long, new ones wait. */
  MOVE_DDL_RESTART_MILLIS(300_000, 0, Integer.MAX_VALUE),

  /** How long a move copies or compares rows under one snapshot, between two catch-ups. */
  MOVE_CHUNK_MILLIS(2000, 1, 3_600_000),

  /** CPU utilization of a source or target host above which moves slow down; 100 is unlimited. */
  MOVE_TARGET_CPU_PERCENT(60, 0, 100),

  /** Moves slow down while they make short statements or commits take longer in an agent. */
  MOVE_TARGET_LATENCY_MILLIS(25, 1, Integer.MAX_VALUE),

  // Change stream

  /** Most bytes of unconfirmed changes that each shard keeps. A slot that needs more is lost. */
  CHANGE_RETENTION_BYTES(8L << 30, 1 << 16, Long.MAX_VALUE),

  // Shard processes

  /** Whether an agent reaches the shards on its own host through Unix sockets instead of TCP. */
  SHARD_UNIX_SOCKETS(true),
  ;

  private final boolean isBoolean;
  private final long defaultValue;
  private final long minimum;
  private final long maximum;

  Setting(long defaultValue, long minimum, long maximum) {
    this.isBoolean = false;
    this.defaultValue = defaultValue;
    this.minimum = minimum;
    this.maximum = maximum;
  }

  Setting(boolean defaultValue) {
    this.isBoolean = true;
    this.defaultValue = defaultValue ? 1 : 0;
    this.minimum = 0;
    this.maximum = 1;
  }

  long getDefaultValue() {
    return defaultValue;
  }

  /** Parses and range-checks {@code text}. A boolean yields 0 or 1. */
  long parseValue(String text) {
    if (isBoolean && text.matches("(?i)true|on|yes")) {
      return 1;
    }
    if (isBoolean && text.matches("(?i)false|off|no")) {
      return 0;
    }
    if (!isBoolean && text.matches("-?(\\d_?){1,18}")) {
      long value = Long.parseLong(text.replace("_", ""));
      if (value >= minimum && value <= maximum) {
        return value;
      }
    }
    String expected = isBoolean ? "true or false" : "an integer in " + minimum + ".." + maximum;
    throw new ConfigException(
        "settings/" + this, this + " must be " + expected + ", but is '" + text + "'");
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
