package dev.tallymark.server.host;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The writes that a store's write-ahead logs still have. RocksDB gives up at a bad record, or at
 * best skips the rest of its block. This goes on with the next record that passes its checksum. The
 * format is at https://github.com/facebook/rocksdb/wiki/Write-Ahead-Log-File-Format.
 */
final class LoggedWrites {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int HEADER_BYTES = 7;
  private static final int WHOLE = 1;
  private static final int FIRST = 2;
  private static final int LAST = 4;
  private static final int CHECKSUM_MASK = 0xa282ead8;
  private static final int CHECKSUM_ROTATION = 15;

  /** A sequence number and a count come before a write's edits. */
  private static final int WRITE_HEADER_BYTES = 12;

  private static final int PUT = 1;
  private static final int DELETE_RANGE = 15;

  private record Fragment(long offset, int length) {}

  /** Only its place is kept, since the logs may be larger than the heap. */
  private record Write(Path file, List<Fragment> fragments) {}

  /** By the numbers that the {@link WriteCounter} gave them. */
  private final TreeMap<Long, Write> writes = new TreeMap<>();

  private final Map<ByteBuffer, Long> lastPuts = new HashMap<>();

  void read(Path file) {
    forEachWrite(file, this::note);
  }

  /** Every value that one log puts under a prefix. */
  static List<byte[]> valuesIn(Path file, byte[] prefix) {
    var values = new ArrayList<byte[]>();
    forEachWrite(
        file,
        write ->
            putsOf(write)
                .forEach(
                    (key, value) -> {
                      if (TableFiles.startsWith(key.array(), prefix)) {
                        values.add(value);
                      }
                    }));
    return values;
  }

  /** The number of the last write in one log that passes its checksum, or 0. */
  static long lastWriteIn(Path file) {
    var last = new AtomicLong();
    forEachWrite(file, write -> last.accumulateAndGet(numberOf(putsOf(write)), Math::max));
    return last.get();
  }

  private static void forEachWrite(Path file, Consumer<Write> action) {
    var fragments = new ArrayList<Fragment>();
    long size = file.toFile().length();
    for (long start = 0; start < size; start += BLOCK_BYTES) {
      var whole = new Fragment(start, (int) Math.min(BLOCK_BYTES, size - start));
      byte[] block = contentOf(new Write(file, List.of(whole)));
      if (block.length == 0) {
        fragments.clear();
      }
      int at = 0;
      while (at + HEADER_BYTES <= block.length) {
        int length = checkedLength(block, at);
        if (length < 0) {
          fragments.clear();
          at++;
          continue;
        }
        int type = block[at + HEADER_BYTES - 1];
        boolean begins = type == WHOLE || type == FIRST;
        if (begins) {
          fragments.clear();
        }
        if (begins || !fragments.isEmpty()) {
          fragments.add(new Fragment(start + at + HEADER_BYTES, length));
          if (type == WHOLE || type == LAST) {
            action.accept(new Write(file, List.copyOf(fragments)));
            fragments.clear();
          }
        }
        at += HEADER_BYTES + length;
      }
    }
  }

  /** The number of the last write that put the key, or 0. */
  long lastPutOf(byte[] key) {
    return lastPuts.getOrDefault(ByteBuffer.wrap(key), 0L);
  }

  Optional<byte[]> nextKey(byte[] from) {
    return lastPuts.keySet().stream()
        .map(ByteBuffer::array)
        .filter(key -> Arrays.compareUnsigned(key, from) >= 0)
        .min(Arrays::compareUnsigned);
  }

  Optional<byte[]> lastValueOf(byte[] key) {
    return Optional.ofNullable(writes.get(lastPutOf(key)))
        .map(write -> putsOf(write).get(ByteBuffer.wrap(key)));
  }

  /** Whether it has every write after the first number, up to the second. */
  boolean hasAll(long after, long through) {
    return through <= after || writes.subMap(after, false, through, true).size() == through - after;
  }

  /** The length of the record that begins here, or -1 if none does. */
  private static int checkedLength(byte[] block, int at) {
    var header = ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN);
    int length = header.getChar(at + Integer.BYTES);
    int type = block[at + HEADER_BYTES - 1];
    if (type < WHOLE || type > LAST || at + HEADER_BYTES + length > block.length) {
      return -1;
    }
    var checksum = new CRC32C();
    checksum.update(block, at + HEADER_BYTES - 1, length + 1);
    int masked = Integer.rotateRight((int) checksum.getValue(), CHECKSUM_ROTATION) + CHECKSUM_MASK;
    return masked == header.getInt(at) ? length : -1;
  }

  private void note(Write write) {
    Map<ByteBuffer, byte[]> puts = putsOf(write);
    long number = numberOf(puts);
    if (number > 0) {
      writes.put(number, write);
      puts.keySet().forEach(key -> lastPuts.merge(key, number, Math::max));
    }
  }

  private static long numberOf(Map<ByteBuffer, byte[]> puts) {
    return puts.keySet().stream()
        .mapToLong(key -> WriteCounter.numberOf(key.array()))
        .max()
        .orElse(0);
  }

  private static Map<ByteBuffer, byte[]> putsOf(Write write) {
    byte[] content = contentOf(write);
    var edits = ByteBuffer.wrap(content).position(Math.min(content.length, WRITE_HEADER_BYTES));
    var puts = new HashMap<ByteBuffer, byte[]>();
    try {
      while (edits.hasRemaining()) {
        int kind = edits.get();
        byte[] key = field(edits);
        if (kind == PUT) {
          puts.put(ByteBuffer.wrap(key), field(edits));
        } else if (kind == DELETE_RANGE) {
          field(edits);
        }
      }
      return puts;
    } catch (BufferUnderflowException _) {
      return Map.of();
    }
  }

  private static byte[] field(ByteBuffer edits) {
    int length = 0;
    int next = 0x80;
    for (int shift = 0; (next & 0x80) != 0; shift += 7) {
      next = edits.get();
      length |= (next & 0x7f) << shift;
    }
    if (length < 0 || length > edits.remaining()) {
      throw new BufferUnderflowException();
    }
    int start = edits.position();
    edits.position(start + length);
    return Arrays.copyOfRange(edits.array(), start, start + length);
  }

  /** Nothing, if the device cannot read it. */
  private static byte[] contentOf(Write write) {
    var content = new ByteArrayOutputStream();
    try (var file = new RandomAccessFile(write.file.toFile(), "r")) {
      for (Fragment fragment : write.fragments) {
        byte[] bytes = new byte[fragment.length];
        file.seek(fragment.offset);
        file.readFully(bytes);
        content.write(bytes);
      }
      return content.toByteArray();
    } catch (IOException _) {
      return new byte[0];
    }
  }
}
