package dev.tallymark.storage.block;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.seal.In;
import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.MemoryFiles;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PackedArraysTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void numbersOfEveryWidthAreReadAsTheyWereWritten() {
    for (int bits = 0; bits <= Long.SIZE; bits++) {
      for (int size : new int[] {1, 8, 9, 1_000}) {
        long mask = bits == 0 ? 0 : -1L >>> -bits;
        long[] values = random.longs(size).map(value -> (value & mask) - 77).toArray();
        Block block = stored(builder -> PackedLongs.write(builder, values, 0, size));
        var packed = new PackedLongs(block, new In(block.header()));

        assertThat(IntStream.range(0, size).mapToLong(packed::get).toArray()).isEqualTo(values);
        int from = random.nextInt(size);
        long[] read = new long[size - from];
        packed.read(from, size, read, 0);
        long[] gathered = LongStream.range(from, size).toArray();
        packed.gather(gathered, gathered.length);
        assertThat(read).isEqualTo(gathered).isEqualTo(Arrays.copyOfRange(values, from, size));
        long[] sparse = LongStream.range(from, size).toArray();
        packed.gatherSparse(sparse, sparse.length, new int[size]);
        assertThat(sparse).isEqualTo(read);
        long last = values[size - 1];
        assertThat(IntStream.range(from, size).filter(i -> values[i] == last).findFirst())
            .hasValue(packed.find(from, size, last, last));
        int to = from + random.nextInt(size - from + 1);
        for (long wanted : new long[] {values[from], last, -77, -78, mask - 76}) {
          var marks = new BitSet();
          packed.markEqual(from, to, wanted, marks);
          assertThat(marks.stream().toArray())
              .isEqualTo(IntStream.range(from, to).filter(i -> values[i] == wanted).toArray());
        }
      }
    }
  }

  @Test
  void textsOfOneLengthOrOfManyAreReadAsTheyWereWritten() {
    for (int spread : new int[] {1, 200}) {
      List<String> texts =
          IntStream.range(100, 400)
              .mapToObj(i -> "NG" + i + "x".repeat(random.nextInt(spread)))
              .toList();
      byte[] source = String.join("", texts).getBytes(UTF_8);
      long[] spans = new long[texts.size()];
      for (int i = 0; i < spans.length; i++) {
        spans[i] = Spans.of(i == 0 ? 0 : Spans.end(spans[i - 1]), texts.get(i).length());
      }
      Block block = stored(builder -> PackedTexts.write(builder, source, spans, spans.length));
      var packed = new PackedTexts(block, new In(block.header()));

      assertThat(IntStream.range(0, spans.length).mapToObj(i -> new String(packed.get(i), UTF_8)))
          .isEqualTo(texts);
    }
  }

  @Test
  void aLineFailsItsCheckWithAnyBitChangedOrInAnotherPlace() {
    byte[] lines = new byte[2 * Lines.BYTES];
    ByteBuffer memory = ByteBuffer.wrap(lines).order(ByteOrder.LITTLE_ENDIAN);
    assertThat(Lines.isIntact(memory, 0, 5)).as("zeros").isFalse();
    random.nextBytes(lines);
    Lines.seal(lines, 0, 5);
    for (int bit = 0; bit < Lines.BYTES * Byte.SIZE; bit++) {
      lines[bit / 8] ^= (byte) (1 << bit % 8);
      assertThat(Lines.isIntact(memory, 0, 5)).isFalse();
      lines[bit / 8] ^= (byte) (1 << bit % 8);
    }
    System.arraycopy(lines, 0, lines, Lines.BYTES, Lines.BYTES);

    assertThat(Lines.isIntact(memory, 0, 5)).isTrue();
    assertThat(Lines.isIntact(memory, 0, 6)).as("in another block").isFalse();
    assertThat(Lines.isIntact(memory, Lines.BYTES, 5)).as("moved").isFalse();
  }

  @Test
  void aSparseGatherChecksEachLineThatItReads() {
    long[] values = random.longs(90, 0, 1L << 53).toArray();
    Block block = stored(builder -> PackedLongs.write(builder, values, 0, values.length));
    for (int line : new int[] {0, 4, 9}) {
      byte[] lines = block.copy().lines();
      lines[line * Lines.BYTES] ^= 1;
      ByteBuffer memory = ByteBuffer.wrap(lines).order(ByteOrder.LITTLE_ENDIAN);
      var damaged = new Block(block.file(), 0, memory, block.salt(), block.header());
      var packed = new PackedLongs(damaged, new In(block.header()));

      assertThatThrownBy(() -> packed.gatherSparse(new long[] {0, 1, 36, 81}, 4, new int[4]))
          .isInstanceOf(DamagedFile.class);
    }
  }

  private static Block stored(Consumer<BlockBuilder> contents) {
    var folder = new MemoryFiles();
    var builder = new BlockBuilder(0);
    contents.accept(builder);
    try (var file = new BlockFile(folder)) {
      file.add(builder.finish());
      return BlockFile.open(folder, file.finish()).getFirst();
    }
  }
}
