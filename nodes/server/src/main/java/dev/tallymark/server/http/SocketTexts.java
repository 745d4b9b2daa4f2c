package dev.tallymark.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.internal.buffer.BufferInternal;
import java.util.LinkedHashMap;

/**
 * Keeps the last long texts that several subscribers are sent outside the heap. A socket would
 * otherwise copy each there for itself. It is for one loop.
 */
final class SocketTexts {
  private static final int LEAST_BYTES = 16 << 10;
  private static final long MOST_BYTES = Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 64);

  /** By the identities of their owners. The one that was used longest ago comes first. */
  private final LinkedHashMap<Object, ByteBuf> kept = new LinkedHashMap<>();

  private long bytes;

  static boolean isLong(Buffer text) {
    return text.length() >= LEAST_BYTES;
  }

  /** {@code owner} stands for this text, and has no {@code equals} of its own. */
  void write(Object owner, Buffer text, Exchange exchange) {
    ByteBuf copy = kept.get(owner);
    if (copy == null) {
      copy =
          ByteBufAllocator.DEFAULT
              .directBuffer(text.length())
              .writeBytes(((BufferInternal) text).getByteBuf());
      bytes += text.length();
    }
    kept.putLast(owner, copy);
    ByteBuf lent = copy.retainedSlice();
    while (bytes > MOST_BYTES) {
      ByteBuf oldest = kept.pollFirstEntry().getValue();
      bytes -= oldest.readableBytes();
      oldest.release();
    }
    exchange.writeLines(BufferInternal.buffer(Unpooled.unreleasableBuffer(lent)), lent::release);
  }
}
