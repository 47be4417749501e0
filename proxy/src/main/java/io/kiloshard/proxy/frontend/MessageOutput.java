package io.kiloshard.proxy.frontend;

import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.proxy.session.SessionClient;
import io.kiloshard.proxy.session.setting.SettingValues;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Collects a client's replies in one buffer, so that a whole response costs one system call. */
final class MessageOutput {
  private static final int INITIAL_CAPACITY_BYTES = 4096;
  private static final int FLUSH_THRESHOLD_BYTES = 32 * 1024;

  private final Channel channel;
  private final SocketOptions socketOptions;
  private @Nullable ByteBuf buffer;
  private @Nullable CompletableFuture<Void> drained;

  MessageOutput(Channel channel) {
    this.channel = channel;
    socketOptions = new SocketOptions(channel);
  }

  void configureSocket(SettingValues settings) {
    socketOptions.applySettings(settings);
  }

  /** Returns the buffer to append one whole message to. */
  ByteBuf getBuffer() {
    flushIfLarge();
    if (buffer == null) {
      buffer =
          channel.isActive() ? channel.alloc().ioBuffer(INITIAL_CAPACITY_BYTES) : Unpooled.buffer();
    }
    return buffer;
  }

  boolean isWritable() {
    return channel.isWritable();
  }

  void writeRows(RowBatch rows) {
    getBuffer().writeBytes(rows.data(), rows.offset(), rows.length());
  }

  void flush() {
    ByteBuf collected = buffer;
    buffer = null;
    if (collected != null && channel.isActive()) {
      channel.writeAndFlush(collected, channel.voidPromise());
    } else if (collected != null) {
      collected.release();
    }
  }

  /**
   * Completes when the client has read enough, and fails if it disconnects. It never completes
   * within the call, so a long result neither deepens the stack nor starves other connections.
   */
  CompletableFuture<Void> awaitWritable() {
    var future = new CompletableFuture<Void>();
    drained = future;
    channel.eventLoop().execute(this::checkWritable);
    return future;
  }

  /** Sends a large buffer, and completes when the socket has room again. */
  CompletableFuture<Void> awaitDrained() {
    flushIfLarge();
    return channel.isWritable() ? CompletableFuture.allOf() : awaitWritable();
  }

  void checkWritable() {
    CompletableFuture<Void> future = drained;
    if (future != null && !channel.isActive()) {
      drained = null;
      future.completeExceptionally(SessionClient.createDisconnectError());
    } else if (future != null && channel.isWritable()) {
      drained = null;
      future.complete(null);
    }
  }

  private void flushIfLarge() {
    if (buffer != null && buffer.writerIndex() >= FLUSH_THRESHOLD_BYTES) {
      flush();
    }
  }
}
