package dev.tallymark.storage.block;

import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.StoredFile;
import java.nio.ByteBuffer;

/**
 * Consecutive lines of a mapped file. Any thread may read it.
 *
 * @param offset where it begins in the file
 * @param memory little-endian. The compiler fails to inline so many reads of a memory segment.
 * @param salt part of each line's checksum, so that a line of another block does not pass
 * @param header what its writer noted about the lines. It is kept in the file's directory.
 */
@SuppressWarnings("ArrayRecordComponent") // Blocks are never compared.
public record Block(StoredFile file, long offset, ByteBuffer memory, long salt, byte[] header) {
  public static final int MOST_EXTRA_BYTES = 2 * Lines.BYTES;

  /** So many bytes lie in two lines at most. */
  public static final int LONGEST_SHORT_READ = Lines.PAYLOAD_BYTES;

  /** The same block, to be written to another file. Damage is found here, and not passed on. */
  public BlockImage copy() {
    byte[] lines = new byte[memory.limit()];
    memory.get(0, lines);
    for (int line = 0; line < lines.length; line += Lines.BYTES) {
      check(line);
    }
    return new BlockImage(lines, lines.length, salt, header);
  }

  /** To be called after the line has been read, and before what was read is used. */
  void check(int line) {
    if (!Lines.isIntact(memory, line, salt)) {
      throw damage();
    }
  }

  /** Copies from the payload of the lines that begin at {@code firstLine}. */
  public void read(int firstLine, int from, int length, byte[] into, int at) {
    int line = lineOf(firstLine, from);
    int skipped = from % Lines.PAYLOAD_BYTES;
    for (int done = 0; done < length; line += Lines.BYTES, skipped = 0) {
      int part = Math.min(length - done, Lines.PAYLOAD_BYTES - skipped);
      copy(line + skipped, into, at + done, part);
      check(line);
      done += part;
    }
  }

  /**
   * As {@link #read}, but quicker, since it copies whole lines. Returns where the wanted bytes
   * begin in the array, which must be {@link #MOST_EXTRA_BYTES} longer than they are.
   */
  public int readLines(int firstLine, int from, int length, byte[] into) {
    int line = lineOf(firstLine, from);
    int skipped = from % Lines.PAYLOAD_BYTES;
    for (int at = 0; at < skipped + length; at += Lines.PAYLOAD_BYTES, line += Lines.BYTES) {
      copyLine(line, into, at);
    }
    return skipped;
  }

  /**
   * As {@link #readLines} for several short reads of one length, whose misses overlap. None goes
   * beyond {@code end}. The result means nothing, but must be kept.
   *
   * @param starts where each begins in the payload, and afterwards in the array
   * @param lines scratch memory, with room for two for each read
   * @param into has {@link #MOST_EXTRA_BYTES} for each read
   */
  public long readEach(
      int firstLine, int[] starts, int count, int length, int end, int[] lines, byte[] into) {
    int listed = 0;
    for (int i = 0; i < count; i++) {
      int skipped = starts[i] % Lines.PAYLOAD_BYTES;
      int reach = skipped + Math.min(length, end - starts[i]);
      lines[listed] = lineOf(firstLine, starts[i]);
      lines[listed + 1] = lines[listed] + Lines.BYTES;
      starts[i] = listed * Lines.PAYLOAD_BYTES + skipped;
      listed += 1 + ((Lines.PAYLOAD_BYTES - reach) >>> 31);
    }
    long sum = 0;
    for (int i = 0; i < listed; i++) {
      sum += memory.get(lines[i]);
    }
    for (int i = 0; i < listed; i++) {
      copyLine(lines[i], into, i * Lines.PAYLOAD_BYTES);
    }
    return sum;
  }

  private void copyLine(int line, byte[] into, int at) {
    if (!Lines.copy(memory, line, salt, into, at)) {
      throw damage();
    }
  }

  /** Where in the file a byte of the payload of some lines lies. */
  public long offsetOf(int firstLine, int at) {
    return offset + lineOf(firstLine, at) + at % Lines.PAYLOAD_BYTES;
  }

  private static int lineOf(int firstLine, int at) {
    return firstLine + at / Lines.PAYLOAD_BYTES * Lines.BYTES;
  }

  private DamagedFile damage() {
    return new DamagedFile(file, "has a line that fails its checksum");
  }

  /** A bulk read costs more than so few loads. */
  private void copy(int from, byte[] into, int at, int length) {
    if (length < Long.BYTES) {
      for (int i = 0; i < length; i++) {
        into[at + i] = memory.get(from + i);
      }
      return;
    }
    int last = length - Long.BYTES;
    for (int i = 0; i < last; i += Long.BYTES) {
      Lines.ARRAY_WORD.set(into, at + i, memory.getLong(from + i));
    }
    Lines.ARRAY_WORD.set(into, at + last, memory.getLong(from + last));
  }
}
