package dev.tallymark.storage.block;

import dev.tallymark.seal.Out;
import it.unimi.dsi.fastutil.bytes.ByteArrays;

/** Builds a block from arrays. A reader must take them from the header in the same order. */
public final class BlockBuilder {
  private final Out header = new Out();
  private byte[] bytes;
  private int size;

  public BlockBuilder(int expectedBytes) {
    bytes = new byte[expectedBytes];
  }

  /** One that need not grow for two arrays of so many bytes together. */
  public static BlockBuilder forPayload(int bytes) {
    return new BlockBuilder((bytes / Lines.PAYLOAD_BYTES + 2) * Lines.BYTES);
  }

  /** Adds the first bytes of an array, and notes their first line, for {@link Block#read}. */
  public void addBytes(byte[] source, int length) {
    int line = addLines(Math.ceilDiv(length, Lines.PAYLOAD_BYTES));
    header.natural(line);
    write(line, 0, source, 0, length);
  }

  public Out header() {
    return header;
  }

  public BlockImage finish() {
    byte[] noted = header.toBytes();
    long salt = Hashes.of(Hashes.of(size, bytes, 0, Math.min(size, 256)), noted, 0, noted.length);
    return finish(salt);
  }

  BlockImage finish(long salt) {
    for (int line = 0; line < size; line += Lines.BYTES) {
      Lines.seal(bytes, line, salt);
    }
    return new BlockImage(bytes, size, salt, header.toBytes());
  }

  /** Adds empty lines, and returns where the first begins in {@link #bytes}. */
  int addLines(int count) {
    int first = size;
    size = Math.addExact(size, Math.multiplyExact(count, Lines.BYTES));
    bytes = ByteArrays.grow(bytes, size);
    return first;
  }

  /** Copies to the payload of the lines that begin at {@code firstLine}. */
  void write(int firstLine, int at, byte[] source, int from, int length) {
    int line = firstLine + at / Lines.PAYLOAD_BYTES * Lines.BYTES;
    int skipped = at % Lines.PAYLOAD_BYTES;
    for (int done = 0; done < length; line += Lines.BYTES, skipped = 0) {
      int part = Math.min(length - done, Lines.PAYLOAD_BYTES - skipped);
      Spans.copy(source, from + done, bytes, line + skipped, part);
      done += part;
    }
  }

  byte[] bytes() {
    return bytes;
  }
}
