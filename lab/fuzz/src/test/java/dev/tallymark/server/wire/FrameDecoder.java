package dev.tallymark.server.wire;

import dev.tallymark.node.Network;
import io.vertx.core.buffer.Buffer;
import java.util.function.Consumer;

/** Lets the fuzzer into this package. */
public final class FrameDecoder {
  private FrameDecoder() {}

  /** The bytes come in two chunks, parted at a place that the last of them picks. */
  public static void read(byte[] bytes, Consumer<byte[]> each) {
    var frames = new Frames(Network.MAX_BODY_BYTES, each);
    Buffer all = Buffer.buffer(bytes);
    int part = bytes.length == 0 ? 0 : Math.floorMod(bytes[bytes.length - 1], bytes.length);
    if (frames.accept(all.slice(0, part))) {
      frames.accept(all.slice(part, bytes.length));
    }
  }
}
