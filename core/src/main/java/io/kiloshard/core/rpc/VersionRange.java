package io.kiloshard.core.rpc;

import java.net.ProtocolException;

/**
 * The RPC versions that a node speaks. A new optional field needs no new version. Raise {@code max}
 * for a message that an older peer must not receive, and send it only on connections that have
 * negotiated that version. Keep the previous release's {@code max} in the range, so that nodes can
 * be upgraded one at a time.
 */
public record VersionRange(int min, int max) {
  public static final VersionRange SUPPORTED = new VersionRange(3, 3);

  /** Returns the highest version in both ranges. */
  int negotiateVersion(VersionRange peer) throws ProtocolException {
    int version = Math.min(max, peer.max);
    if (version < Math.max(min, peer.min)) {
      throw new ProtocolException(
          "the peer speaks RPC versions %d to %d, and this node %d to %d; upgrade the older one"
              .formatted(peer.min, peer.max, min, max));
    }
    return version;
  }
}
