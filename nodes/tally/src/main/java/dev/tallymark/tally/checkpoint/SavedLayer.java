package dev.tallymark.tally.checkpoint;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** What one save of an engine wrote. */
sealed interface SavedLayer {
  /** Too small to be worth a file, so each checkpoint has a copy. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Inline(byte[] contents) implements SavedLayer {
    @Override
    public long bytes() {
      return contents.length;
    }

    @Override
    public void write(Out out) {
      out.flag(false).bytes(contents);
    }

    @Override
    public InputStream open(FileStore folder) {
      return new ByteArrayInputStream(contents);
    }
  }

  record InFile(StoredFile file) implements SavedLayer {
    @Override
    public long bytes() {
      return file.bytes();
    }

    @Override
    public void write(Out out) {
      file.write(out.flag(true));
    }

    @Override
    public InputStream open(FileStore folder) {
      MemorySegment contents = folder.map(file);
      if (!file.matches(contents)) {
        throw new DamagedFile(file, "fails its checksum");
      }
      return new MappedStream(contents);
    }
  }

  long bytes();

  void write(Out out);

  InputStream open(FileStore folder);

  static SavedLayer read(In in) {
    return in.flag() ? new InFile(StoredFile.read(in)) : new Inline(in.bytes());
  }

  final class MappedStream extends InputStream {
    private final MemorySegment contents;
    private long position;

    private MappedStream(MemorySegment contents) {
      this.contents = contents;
    }

    @Override
    public int read() {
      return position == contents.byteSize()
          ? -1
          : Byte.toUnsignedInt(contents.get(ValueLayout.JAVA_BYTE, position++));
    }

    @Override
    public int read(byte[] into, int at, int most) {
      int length = (int) Math.min(most, contents.byteSize() - position);
      MemorySegment.copy(contents, ValueLayout.JAVA_BYTE, position, into, at, length);
      position += length;
      return length == 0 && most > 0 ? -1 : length;
    }
  }
}
