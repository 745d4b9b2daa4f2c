package dev.tallymark.storage;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.zip.CRC32C;

/** Checksums of segments of any kind and size. */
public final class Checksums {
  private static final int CHUNK_BYTES = 1 << 15;

  private Checksums() {}

  /**
   * Copies through an array, since the JVM survives a fault in a mapped file during a copy, and not
   * during a checksum.
   */
  public static void update(CRC32C sum, MemorySegment bytes) {
    byte[] chunk = new byte[(int) Math.min(CHUNK_BYTES, bytes.byteSize())];
    for (long at = 0; at < bytes.byteSize(); at += chunk.length) {
      int length = (int) Math.min(chunk.length, bytes.byteSize() - at);
      MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, at, chunk, 0, length);
      sum.update(chunk, 0, length);
    }
  }
}
