package dev.tallymark.seal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Reads what {@link Out} wrote. It never allocates more than its input could fill. */
public final class In {
  /** The bytes are not what the reader expected. */
  public static final class Malformed extends RuntimeException {
    public Malformed(String message) {
      super(message);
    }
  }

  private final byte[] bytes;
  private int position;

  public In(byte[] bytes) {
    this.bytes = bytes;
  }

  public boolean hasMore() {
    return position < bytes.length;
  }

  public int octet() {
    if (!hasMore()) {
      throw new Malformed("ends early");
    }
    return bytes[position++] & 0xFF;
  }

  public boolean flag() {
    return octet() != 0;
  }

  public long natural() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = octet();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new Malformed("a number runs on");
  }

  /** A natural that fits an {@code int}. */
  public int index() {
    long value = natural();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new Malformed("not an index: " + value);
    }
    return (int) value;
  }

  public long signed() {
    long value = natural();
    return (value >>> 1) ^ -(value & 1);
  }

  public long fixed() {
    long value = 0;
    for (int i = 0; i < Long.BYTES; i++) {
      value = value << 8 | octet();
    }
    return value;
  }

  public byte[] raw(long length) {
    int from = skip(length);
    return Arrays.copyOfRange(bytes, from, position);
  }

  /** Passes so many bytes, and returns where they start. */
  public int skip(long length) {
    if (length < 0 || length > bytes.length - position) {
      throw new Malformed("ends early");
    }
    position += (int) length;
    return position - (int) length;
  }

  /** Copies what has been read since a position that {@link #skip} gave. */
  public byte[] since(int start) {
    return Arrays.copyOfRange(bytes, start, position);
  }

  public byte[] rest() {
    return raw(bytes.length - position);
  }

  public byte[] bytes() {
    return raw(natural());
  }

  public String text() {
    return new String(bytes(), UTF_8);
  }

  /** One of an enum's constants, written as the octet of its ordinal. */
  public <T extends Enum<T>> T constant(T[] all) {
    return among(Arrays.asList(all), octet());
  }

  /** The item at a position that was read, and so may be any number. */
  public static <T> T among(List<T> items, int position) {
    if (position < 0 || position >= items.size()) {
      throw new Malformed("no item " + position + " among " + items.size());
    }
    return items.get(position);
  }

  /** Each item must take at least one byte. */
  /** A list whose items each begin with a name. */
  public <T> SortedMap<String, T> byName(Function<In, T> read) {
    var items = new TreeMap<String, T>();
    for (int left = index(); left > 0; left--) {
      items.put(text(), read.apply(this));
    }
    return Collections.unmodifiableSortedMap(items);
  }

  public <T> List<T> list(Function<In, T> read) {
    int size = index();
    if (size > bytes.length - position) {
      throw new Malformed("ends early");
    }
    var items = new ArrayList<T>(size);
    for (int i = 0; i < size; i++) {
      items.add(read.apply(this));
    }
    return items;
  }
}
