package dev.tallymark.depot.log;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * SipHash-2-4 with 128 bits of output. It is written out because the JDK has none, and its SHA-256
 * is fast only under the optimizing compiler, which depots go without.
 */
final class Hasher {
  record Hash(long first, long second) {}

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private long v0;
  private long v1;
  private long v2;
  private long v3;

  Hash hash(long salt, byte[] bytes) {
    return hash(salt, 0, bytes);
  }

  /** The digest of a history after one more entry. */
  long chain(long digest, byte[] entry) {
    return hash(digest, 1, entry).first();
  }

  Hash hash(long key0, long key1, byte[] bytes) {
    v0 = key0 ^ 0x736f6d6570736575L;
    v1 = key1 ^ 0x646f72616e646f6dL ^ 0xee;
    v2 = key0 ^ 0x6c7967656e657261L;
    v3 = key1 ^ 0x7465646279746573L;
    int at = bytes.length & -Long.BYTES;
    absorbWords(bytes, at);
    long last = (long) bytes.length << 56;
    for (int shift = 0; at < bytes.length; at++, shift += Byte.SIZE) {
      last |= (bytes[at] & 0xffL) << shift;
    }
    absorb(last);
    v2 ^= 0xee;
    long first = squeeze();
    v1 ^= 0xdd;
    return new Hash(first, squeeze());
  }

  /** The same as {@link #absorb} of each word, with no call and no field in the loop. */
  private void absorbWords(byte[] bytes, int end) {
    long a = v0;
    long b = v1;
    long c = v2;
    long d = v3;
    for (int at = 0; at < end; at += Long.BYTES) {
      long word = (long) WORDS.get(bytes, at);
      d ^= word;
      for (int round = 0; round < 2; round++) {
        a += b;
        c += d;
        b = (b << 13 | b >>> 51) ^ a;
        d = (d << 16 | d >>> 48) ^ c;
        a = (a << 32 | a >>> 32) + d;
        c += b;
        b = (b << 17 | b >>> 47) ^ c;
        d = (d << 21 | d >>> 43) ^ a;
        c = c << 32 | c >>> 32;
      }
      a ^= word;
    }
    v0 = a;
    v1 = b;
    v2 = c;
    v3 = d;
  }

  private void absorb(long word) {
    v3 ^= word;
    rounds(2);
    v0 ^= word;
  }

  private long squeeze() {
    rounds(4);
    return v0 ^ v1 ^ v2 ^ v3;
  }

  private void rounds(int count) {
    long a = v0;
    long b = v1;
    long c = v2;
    long d = v3;
    for (int round = 0; round < count; round++) {
      a += b;
      c += d;
      b = Long.rotateLeft(b, 13) ^ a;
      d = Long.rotateLeft(d, 16) ^ c;
      a = Long.rotateLeft(a, 32) + d;
      c += b;
      b = Long.rotateLeft(b, 17) ^ c;
      d = Long.rotateLeft(d, 21) ^ a;
      c = Long.rotateLeft(c, 32);
    }
    v0 = a;
    v1 = b;
    v2 = c;
    v3 = d;
  }
}
