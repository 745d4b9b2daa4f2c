package dev.tallymark.seal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** Writes the compact binary form that {@link In} reads. */
public final class Out {
  private static final int KEPT_BYTES = 256 << 10;

  private byte[] bytes;
  private int size;

  public Out() {
    this(64);
  }

  /** It grows beyond the capacity if need be. */
  public Out(int capacity) {
    bytes = new byte[capacity];
  }

  public Out octet(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public Out flag(boolean value) {
    return octet(value ? 1 : 0);
  }

  /** Seven bits a byte: short for small values that are not negative. */
  public Out natural(long value) {
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      octet((int) rest | 0x80);
    }
    return octet((int) rest);
  }

  /** Short for values near zero, of either sign. */
  public Out signed(long value) {
    return natural((value << 1) ^ (value >> 63));
  }

  /** Eight bytes, the highest first, so that keys sort by it when it is not negative. */
  public Out fixed(long value) {
    for (int shift = 56; shift >= 0; shift -= 8) {
      octet((int) (value >>> shift));
    }
    return this;
  }

  public Out raw(byte[] value, int from, int length) {
    reserve(length);
    System.arraycopy(value, from, bytes, size, length);
    size += length;
    return this;
  }

  public Out raw(byte[] value) {
    return raw(value, 0, value.length);
  }

  public Out bytes(byte[] value) {
    return natural(value.length).raw(value);
  }

  public Out text(String value) {
    return bytes(value.getBytes(UTF_8));
  }

  public <T> Out list(Collection<T> items, BiConsumer<T, Out> write) {
    natural(items.size());
    for (T item : items) {
      write.accept(item, this);
    }
    return this;
  }

  public int size() {
    return size;
  }

  /** What has been written. It then starts again, and lets go of a buffer that has grown large. */
  public byte[] take() {
    byte[] written = toBytes();
    size = 0;
    if (bytes.length > KEPT_BYTES) {
      bytes = new byte[64];
    }
    return written;
  }

  public void clear() {
    size = 0;
  }

  /** What has been written, then a large value, then so many zeros, in one copy of the value. */
  public byte[] followedBy(byte[] value, int zeros) {
    byte[] all = Arrays.copyOf(bytes, size + value.length + zeros);
    System.arraycopy(value, 0, all, size, value.length);
    Arrays.fill(all, size + value.length, all.length, (byte) 0);
    return all;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      grow(more);
    }
  }

  // Apart, so that the quick compiler finds the rest small enough to inline. The slack is for the
  // few bytes that usually follow a large value.
  private void grow(int more) {
    bytes = Arrays.copyOf(bytes, Math.max(size + more + 32, 2 * bytes.length));
  }
}
