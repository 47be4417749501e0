package io.kiloshard.proxy.routing;

import io.netty.util.collection.IntObjectHashMap;

/**
 * Decides which shared pages of one event loop go through other agents, which forward them to the
 * caching agent in groups. See journal/page-cache-at-full-size.md. Confined to the event loop.
 */
final class RelayChooser {
  static final int NO_RELAY = -1;

  /** The page counts halve after this many pages. */
  private static final int HALF_LIFE_PAGE_COUNT = 256;

  /** An agent needs this multiple of the mean share of the pages to get relays. */
  private static final int MIN_MEAN_MULTIPLE = 4;

  /** With fewer connections than this for each relay, their pages share packets already. */
  private static final int MIN_LOOPS_PER_RELAY = 4;

  private static final class CachingShard {
    int pageCount;
    int requestedRelayCount;
    int sequenceNumber;
  }

  private final int proxyLoopCount;
  private final IntObjectHashMap<CachingShard> shardsById = new IntObjectHashMap<>();
  private int pageCount;

  RelayChooser(int proxyLoopCount) {
    this.proxyLoopCount = proxyLoopCount;
  }

  /** Records a page of the agent of {@code shardId}, whose reply has asked for relays or not. */
  void recordPage(int shardId, int requestedRelayCount) {
    CachingShard shard = shardsById.get(shardId);
    if (shard == null) {
      shard = new CachingShard();
      shardsById.put(shardId, shard);
    }
    shard.requestedRelayCount = requestedRelayCount;
    shard.pageCount++;
    if (++pageCount == 2 * HALF_LIFE_PAGE_COUNT) {
      pageCount = HALF_LIFE_PAGE_COUNT;
      shardsById.values().forEach(other -> other.pageCount /= 2);
    }
  }

  /**
   * Returns the index of the relay for the next page of the agent of {@code shardId}, or {@link
   * #NO_RELAY}. While all {@code shardCount} agents are busy, relays would only add to their work.
   */
  int chooseRelay(int shardId, int shardCount) {
    CachingShard shard = shardsById.get(shardId);
    if (shard == null
        || shard.requestedRelayCount == 0
        || proxyLoopCount < MIN_LOOPS_PER_RELAY * shard.requestedRelayCount
        || shard.pageCount * shardCount < MIN_MEAN_MULTIPLE * pageCount) {
      return NO_RELAY;
    }
    return Math.floorMod(shard.sequenceNumber++, shard.requestedRelayCount);
  }
}
