package io.kiloshard.core.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/**
 * Version negotiation and mutual challenge and response. Each side sends a hello with its highest
 * version, a nonce and its lowest version, then an HMAC over both hellos. The server sends its HMAC
 * only after verifying the client's. Further bytes of a hello are ignored.
 */
final class Handshake {
  private static final int NONCE_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final RpcSecurity security;
  private final boolean isClient;
  private final byte[] localHello;
  private byte @Nullable [] peerHello;
  private int version;

  Handshake(RpcSecurity security, boolean isClient) {
    this.security = security;
    this.isClient = isClient;
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    localHello =
        ByteBuffer.allocate(NONCE_BYTES + 2 * Integer.BYTES)
            .putInt(security.versions().max())
            .put(nonce)
            .putInt(security.versions().min())
            .array();
  }

  int getVersion() {
    return version;
  }

  void sendHello(RpcChannel channel) {
    channel.writeFrame(RpcChannel.HANDSHAKE, 0, out -> out.writeBytes(localHello));
  }

  /** Processes one handshake frame, and returns true once the peer is authenticated. */
  boolean handleFrame(RpcChannel channel, ByteBuf payload) throws ProtocolException {
    if (peerHello == null) {
      peerHello = ByteBufUtil.getBytes(payload);
      int max = payload.readInt();
      int min = payload.skipBytes(NONCE_BYTES).readInt();
      version = security.versions().negotiateVersion(new VersionRange(min, max));
      if (isClient) {
        sendProof(channel, peerHello);
      }
      return false;
    }
    if (!MessageDigest.isEqual(computeProof(!isClient, peerHello), ByteBufUtil.getBytes(payload))) {
      throw new ProtocolException("authentication failed: the cluster secrets differ");
    }
    if (!isClient) {
      sendProof(channel, peerHello);
    }
    return true;
  }

  private void sendProof(RpcChannel channel, byte[] remoteHello) {
    byte[] proof = computeProof(isClient, remoteHello);
    channel.writeFrame(RpcChannel.HANDSHAKE, 0, out -> out.writeBytes(proof));
  }

  private byte[] computeProof(boolean forClient, byte[] remoteHello) {
    return security.computeProof(
        forClient ? "client" : "server",
        isClient ? localHello : remoteHello,
        isClient ? remoteHello : localHello);
  }
}
