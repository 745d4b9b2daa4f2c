package dev.tallymark.node.link;

import dev.tallymark.seal.Out;
import java.util.function.Consumer;

/** Packs items into bodies of a size that neither hogs a link nor wastes it. */
public final class Packer {
  private static final int BODY_BYTES = 32 << 10;

  private final Consumer<byte[]> full;
  private final Out body = new Out();

  public Packer(Consumer<byte[]> full) {
    this.full = full;
  }

  /** Whether a body with so many bytes of items should be sent. */
  public static boolean isFull(int bytes) {
    return bytes >= BODY_BYTES;
  }

  public void add(Item item) {
    item.write(body);
    flushIfFull();
  }

  /** Adds the items of another body. */
  public void addAll(byte[] items) {
    body.raw(items);
    flushIfFull();
  }

  public void flush() {
    if (body.size() > 0) {
      full.accept(body.take());
    }
  }

  private void flushIfFull() {
    if (isFull(body.size())) {
      flush();
    }
  }
}
