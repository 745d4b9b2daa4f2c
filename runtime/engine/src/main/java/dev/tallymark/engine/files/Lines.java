package dev.tallymark.engine.files;

import dev.tallymark.engine.FactFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;

/** The lines of a file, as stretches of one buffer. It searches eight bytes at a time. */
final class Lines implements Closeable {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final int LONGEST = 64 << 20;

  private final Path file;
  private final InputStream in;

  // Its last eight bytes are never filled, so that a word can be read at any position.
  private byte[] buffer = new byte[(1 << 16) + Long.BYTES];
  private int filled;
  private int start;
  private int end;
  private int following;
  private long number;
  private boolean keepsMark;

  Lines(Path file) throws IOException {
    this.file = file;
    in = open(file);
  }

  static InputStream open(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new FactFiles.Malformed(file + ": is a directory");
    }
    try {
      return Files.newInputStream(file);
    } catch (NoSuchFileException e) {
      throw new FactFiles.Malformed(file + ": no such file");
    } catch (AccessDeniedException e) {
      throw new FactFiles.Malformed(file + ": permission denied");
    }
  }

  void keepByteOrderMark() {
    keepsMark = true;
  }

  boolean next() throws IOException {
    start = following;
    end = find((byte) '\n', start, filled);
    while (end == filled) {
      int searched = filled - start;
      if (!refill()) {
        end = filled;
        if (start == end) {
          return false;
        }
        break;
      }
      end = find((byte) '\n', searched, filled);
    }
    following = Math.min(end + 1, filled);
    end -= end > start && buffer[end - 1] == '\r' ? 1 : 0;
    if (number++ == 0 && !keepsMark) {
      start += FactFiles.markLength(buffer, end);
      return start < following;
    }
    return true;
  }

  /**
   * The first position of the byte from {@code from} on, or {@code to} if it is not before that.
   */
  int find(byte wanted, int from, int to) {
    long pattern = ONES * (wanted & 0xFF);
    for (int at = from; at < to; at += Long.BYTES) {
      long word = (long) WORDS.get(buffer, at) ^ pattern;
      long zeros = (word - ONES) & ~word & ONES << 7;
      if (zeros != 0) {
        return Math.min(to, at + (Long.numberOfTrailingZeros(zeros) >>> 3));
      }
    }
    return to;
  }

  byte[] buffer() {
    return buffer;
  }

  int start() {
    return start;
  }

  int end() {
    return end;
  }

  /** About the character at a position in the buffer. */
  FactFiles.Malformed problem(int position, String what) {
    int column = 1;
    for (int at = start; at < position; at++) {
      column += (buffer[at] & 0xC0) == 0x80 ? 0 : 1;
    }
    return new FactFiles.Malformed(file + ":" + number + ":" + column + ": " + what);
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private boolean refill() throws IOException {
    filled -= start;
    System.arraycopy(buffer, start, buffer, 0, filled);
    start = 0;
    following = 0;
    if (filled == buffer.length - Long.BYTES) {
      if (filled >= LONGEST) {
        number++;
        throw problem(0, "the line is longer than 64 MiB");
      }
      buffer = Arrays.copyOf(buffer, 2 * filled + Long.BYTES);
    }
    int read = in.read(buffer, filled, buffer.length - Long.BYTES - filled);
    filled += Math.max(0, read);
    return read >= 0;
  }
}
