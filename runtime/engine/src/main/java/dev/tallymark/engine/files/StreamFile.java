package dev.tallymark.engine.files;

import dev.tallymark.engine.Engine;
import dev.tallymark.engine.FactFiles;
import dev.tallymark.language.core.ColumnLayout;
import dev.tallymark.language.core.Relation;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A stream's facts in a file, given out in blocks. A first pass over the clocks tells how far the
 * stream can be closed after each block. So a file that is roughly in time order is evaluated as a
 * fleet would, with little state, and one in any other order is merely closed late.
 */
final class StreamFile implements Closeable {
  private static final int BLOCK = 4096;

  private final int number;
  private final FactReader reader;
  private final @Nullable ReferenceFile reference;

  // For each block, the earliest clock in it or after it. Empty without a first pass.
  private final long[] earliest;
  private int block;
  private boolean ended;

  /** {@code survey} says whether closes are of any use. */
  StreamFile(Path file, Relation stream, ColumnLayout layout, int number, boolean survey)
      throws IOException {
    this.number = number;
    ColumnLayout written = ReferenceFile.asWritten(stream, layout);
    earliest = survey && Files.isRegularFile(file) ? survey(file, stream, written) : new long[0];
    reader = new FactReader(file, stream, written, "\t");
    reference = stream.isReference() ? new ReferenceFile(stream, layout) : null;
  }

  int number() {
    return number;
  }

  boolean hasEnded() {
    return ended;
  }

  /** No fact that is still to come has a clock at or before this. */
  long closed() {
    if (ended || (block > 0 && block == earliest.length)) {
      return Time.FOR_EVER;
    }
    return block >= earliest.length || earliest[block] == Time.NEVER
        ? Time.NEVER
        : earliest[block] - 1;
  }

  void feedBlock(Engine engine) throws IOException {
    long closed = closed();
    for (int i = 0; i < BLOCK; i++) {
      if (!reader.nextLine()) {
        ended = true;
        return;
      }
      byte[] values = reader.values();
      if (reference != null) {
        reference.check(values, reader);
      }
      engine.fact(number, values);
      if (reader.clock() <= closed && closed != Time.NEVER) {
        throw reader.problem("the file changed while it was being read");
      }
    }
    block++;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  private static long[] survey(Path file, Relation stream, ColumnLayout layout) throws IOException {
    var blocks = new LongArrayList();
    try (var reader = new FactReader(file, stream, layout, "\t")) {
      long least = Time.FOR_EVER;
      for (long line = 1; reader.nextLine(); line++) {
        least = Math.min(least, reader.peekClock());
        if (line % BLOCK == 0) {
          blocks.add(least);
          least = Time.FOR_EVER;
        }
      }
      blocks.add(least);
    } catch (FactFiles.Malformed e) {
      // The second pass reads every column, so it will report the file's first fault.
      return new long[0];
    }
    long[] earliest = blocks.toLongArray();
    for (int i = earliest.length - 2; i >= 0; i--) {
      earliest[i] = Math.min(earliest[i], earliest[i + 1]);
    }
    return earliest;
  }
}
