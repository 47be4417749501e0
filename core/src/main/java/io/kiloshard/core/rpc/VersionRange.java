package io.kiloshard.core.rpc;

import java.net.ProtocolException;

/**
 * The RPC versions that a node speaks. Nodes without a common version refuse each other, so an
 * upgrade that raises {@code min} stops the cluster once: see docs/upgrading.md.
 */
public record VersionRange(int min, int max) {
  public static final VersionRange SUPPORTED = new VersionRange(4, 4);

  /** Returns the highest version in both ranges. */
  int negotiateVersion(VersionRange peer) throws ProtocolException {
    int version = Math.min(max, peer.max);
    if (version < Math.max(min, peer.min)) {
      throw new MismatchException(
          "the peer speaks RPC versions %d to %d, and this node %d to %d; to upgrade, stop every node with 'kiloshard down', then run 'kiloshard up' of the newer build"
              .formatted(peer.min, peer.max, min, max));
    }
    return version;
  }

  /** The two nodes have no version in common. */
  static final class MismatchException extends ProtocolException {
    private static final long serialVersionUID = 1L;

    MismatchException(String message) {
      super(message);
    }
  }
}
