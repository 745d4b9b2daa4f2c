package dev.tallymark.storage.block;

import dev.tallymark.seal.In;
import java.util.Arrays;

/**
 * An array of byte strings in a block. What they all begin with is stored once, and strings of one
 * length need no offsets. So a token takes its 16 bytes, and a serial number only its last digits.
 */
public final class PackedTexts {
  private static final int LONGEST_PREFIX = 64;
  private static final int VARIOUS = -1;

  private final Block block;
  private final byte[] prefix;
  private final int width;
  private final PackedLongs starts;
  private final int firstLine;

  public PackedTexts(Block block, In header) {
    this.block = block;
    prefix = header.bytes();
    width = (int) header.signed();
    starts = new PackedLongs(block, header);
    firstLine = header.index();
  }

  /** Writes the strings that lie at these {@link Spans} of the source. */
  public static void write(BlockBuilder block, byte[] source, long[] spans, int count) {
    int first = count == 0 ? 0 : Spans.start(spans[0]);
    int length = count == 0 ? 0 : Spans.length(spans[0]);
    int shared = Math.min(length, LONGEST_PREFIX);
    for (int i = 0; i < count; i++) {
      length = Spans.length(spans[i]) == length ? length : VARIOUS;
      int most = Math.min(shared, Spans.length(spans[i]));
      int start = Spans.start(spans[i]);
      shared = 0;
      while (shared < most && source[start + shared] == source[first + shared]) {
        shared++;
      }
    }
    long[] starts = new long[count + 1];
    for (int i = 0; i < count; i++) {
      starts[i + 1] = starts[i] + Spans.length(spans[i]) - shared;
    }
    block.header().bytes(Arrays.copyOfRange(source, first, first + shared));
    block.header().signed(length == VARIOUS ? VARIOUS : length - shared);
    PackedLongs.write(block, starts, 0, length == VARIOUS ? count + 1 : 0);
    int line = block.addLines(Math.toIntExact(Math.ceilDiv(starts[count], Lines.PAYLOAD_BYTES)));
    block.header().natural(line);
    for (int i = 0; i < count; i++) {
      int rest = Spans.length(spans[i]) - shared;
      block.write(line, (int) starts[i], source, Spans.start(spans[i]) + shared, rest);
    }
  }

  public int length(int index) {
    return prefix.length + startOf(index + 1) - startOf(index);
  }

  public byte[] get(int index) {
    byte[] text = new byte[length(index)];
    read(index, text.length, text, 0);
    return text;
  }

  /** Copies a string, whose {@link #length} the caller has asked for. */
  public void read(int index, int length, byte[] into, int at) {
    Spans.copy(prefix, 0, into, at, prefix.length);
    block.read(firstLine, startOf(index), length - prefix.length, into, at + prefix.length);
  }

  private int startOf(int index) {
    return width == VARIOUS ? (int) starts.get(index) : index * width;
  }
}
