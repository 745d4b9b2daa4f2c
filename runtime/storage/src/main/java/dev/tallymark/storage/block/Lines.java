package dev.tallymark.storage.block;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The unit in which files are checked: one cache line, whose last four bytes are a checksum of the
 * others and of the line's place. A mapped file can be damaged at any time, so every read checks
 * the line that it has loaded anyway.
 */
final class Lines {
  static final int BYTES = 64;
  static final int PAYLOAD_BYTES = BYTES - Integer.BYTES;
  static final int PAYLOAD_BITS = PAYLOAD_BYTES * Byte.SIZE;

  /** Where the last load of eight bytes within a line begins. */
  static final int LAST_WORD = BYTES - Long.BYTES;

  static final VarHandle ARRAY_WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Lines() {}

  static boolean isIntact(ByteBuffer memory, int line, long salt) {
    long last = memory.getLong(line + LAST_WORD);
    long a = mix(salt + line, memory.getLong(line), memory.getLong(line + 8));
    long b = mix(~salt, memory.getLong(line + 16), memory.getLong(line + 24));
    a = mix(a, memory.getLong(line + 32), memory.getLong(line + 40));
    return withChecksum(a, mix(b, memory.getLong(line + 48)), last) == last;
  }

  /** The same, while it copies the whole line. */
  static boolean copy(ByteBuffer memory, int line, long salt, byte[] into, int at) {
    int shift = at - line;
    long a = mix(salt + line, move(memory, line, into, shift), move(memory, line + 8, into, shift));
    long b = mix(~salt, move(memory, line + 16, into, shift), move(memory, line + 24, into, shift));
    a = mix(a, move(memory, line + 32, into, shift), move(memory, line + 40, into, shift));
    b = mix(b, move(memory, line + 48, into, shift));
    long last = move(memory, line + LAST_WORD, into, shift);
    return withChecksum(a, b, last) == last;
  }

  /** Writes the checksum that {@link #isIntact} expects. */
  static void seal(byte[] bytes, int line, long salt) {
    long last = word(bytes, line + LAST_WORD);
    long a = mix(salt + line, word(bytes, line), word(bytes, line + 8));
    long b = mix(~salt, word(bytes, line + 16), word(bytes, line + 24));
    a = mix(a, word(bytes, line + 32), word(bytes, line + 40));
    ARRAY_WORD.set(bytes, line + LAST_WORD, withChecksum(a, mix(b, word(bytes, line + 48)), last));
  }

  private static long move(ByteBuffer memory, int from, byte[] into, int shift) {
    long word = memory.getLong(from);
    ARRAY_WORD.set(into, from + shift, word);
    return word;
  }

  private static long word(byte[] bytes, int at) {
    return (long) ARRAY_WORD.get(bytes, at);
  }

  private static long withChecksum(long a, long b, long last) {
    long payload = last & 0xFFFF_FFFFL;
    return (mix(a, mix(b, payload)) & ~0xFFFF_FFFFL) | payload;
  }

  private static long mix(long state, long first, long second) {
    return mix(mix(state, first), second);
  }

  private static long mix(long state, long word) {
    return Long.rotateLeft(state ^ word, 29) * 0x9E3779B97F4A7C15L;
  }
}
