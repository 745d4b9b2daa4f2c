package dev.tallymark.server.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.vertx.core.buffer.Buffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Cuts a stream of bytes into frames, each of which follows its length in four bytes. */
final class Frames {
  static final int HEADER_BYTES = Integer.BYTES;

  /** Room for more than this is made as the bytes come, and not on a header's word. */
  private static final int TRUSTED_BYTES = 128 << 10;

  private final Consumer<byte[]> receiver;
  private int maxBytes;
  private int headerBytes;
  private int length;
  private byte @Nullable [] frame;
  private int filled;

  Frames(int maxBytes, Consumer<byte[]> receiver) {
    this.maxBytes = maxBytes;
    this.receiver = receiver;
  }

  /** The bytes that carry some frames, in memory that TLS and the socket need not copy again. */
  static ByteBuf join(List<byte[]> frames, ByteBufAllocator allocator) {
    int bytes = 0;
    for (byte[] frame : frames) {
      bytes += HEADER_BYTES + frame.length;
    }
    ByteBuf joined = allocator.ioBuffer(bytes);
    for (byte[] frame : frames) {
      joined.writeInt(frame.length).writeBytes(frame);
    }
    return joined;
  }

  /** Applies from the next frame on. */
  void allow(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Whether part of a frame's content has come, and the rest has not. */
  boolean midFrame() {
    return frame != null;
  }

  /** False if a frame is too long, after which the stream is useless. */
  boolean accept(Buffer chunk) {
    for (int at = 0; at < chunk.length(); ) {
      if (frame == null) {
        length = length << 8 | chunk.getUnsignedByte(at++);
        if (++headerBytes < HEADER_BYTES) {
          continue;
        }
        if (length < 0 || length > maxBytes) {
          return false;
        }
        frame = new byte[Math.min(length, TRUSTED_BYTES)];
      }
      int count = Math.min(length - filled, chunk.length() - at);
      if (filled + count > frame.length) {
        frame = Arrays.copyOf(frame, Math.clamp(4L * frame.length, filled + count, length));
      }
      chunk.getBytes(at, at + count, frame, filled);
      at += count;
      filled += count;
      if (filled == length) {
        byte[] whole = frame;
        frame = null;
        headerBytes = 0;
        length = 0;
        filled = 0;
        receiver.accept(whole);
      }
    }
    return true;
  }
}
