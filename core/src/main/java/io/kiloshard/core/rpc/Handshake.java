package io.kiloshard.core.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.net.ProtocolException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/**
 * Mutual challenge and response. Each side sends a hello with its protocol version and a nonce,
 * then an HMAC over both nonces. The server sends its HMAC only after verifying the client's.
 */
final class Handshake {
  private static final int PROTOCOL_VERSION = 2;
  private static final int NONCE_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final RpcSecurity security;
  private final boolean isClient;
  private final byte[] localNonce = new byte[NONCE_BYTES];
  private byte @Nullable [] peerNonce;

  Handshake(RpcSecurity security, boolean isClient) {
    this.security = security;
    this.isClient = isClient;
    RANDOM.nextBytes(localNonce);
  }

  void sendHello(RpcChannel channel) {
    channel.writeFrame(
        RpcChannel.HANDSHAKE, 0, out -> out.writeInt(PROTOCOL_VERSION).writeBytes(localNonce));
  }

  /** Processes one handshake frame, and returns true once the peer is authenticated. */
  boolean handleFrame(RpcChannel channel, ByteBuf payload) throws ProtocolException {
    if (peerNonce == null) {
      int version = payload.readInt();
      if (version != PROTOCOL_VERSION) {
        throw new ProtocolException(
            "peer uses RPC version " + version + ", expected " + PROTOCOL_VERSION);
      }
      peerNonce = ByteBufUtil.getBytes(payload.readSlice(NONCE_BYTES));
      if (isClient) {
        sendProof(channel, peerNonce);
      }
      return false;
    }
    if (!MessageDigest.isEqual(computeProof(!isClient, peerNonce), ByteBufUtil.getBytes(payload))) {
      throw new ProtocolException("authentication failed: the cluster secrets differ");
    }
    if (!isClient) {
      sendProof(channel, peerNonce);
    }
    return true;
  }

  private void sendProof(RpcChannel channel, byte[] remoteNonce) {
    byte[] proof = computeProof(isClient, remoteNonce);
    channel.writeFrame(RpcChannel.HANDSHAKE, 0, out -> out.writeBytes(proof));
  }

  private byte[] computeProof(boolean forClient, byte[] remoteNonce) {
    return security.computeProof(
        forClient ? "client" : "server",
        isClient ? localNonce : remoteNonce,
        isClient ? remoteNonce : localNonce);
  }
}
