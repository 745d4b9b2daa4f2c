package dev.tallymark.storage.block;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes and reads a file of blocks. The blocks come first, then a directory of their lengths and
 * headers, and last one line that describes the directory.
 */
public final class BlockFile implements AutoCloseable {
  private static final long LAST_LINE_SALT = 0x7461_6C6C_796D_6B31L;
  private static final int VERSION = 1;

  private final FileStore.Writer writer;
  private final Out directory = new Out();

  public BlockFile(FileStore folder) {
    writer = folder.create();
  }

  /** Maps the file, and reads only its directory. */
  public static List<Block> open(FileStore folder, StoredFile file) {
    return open(file, folder.map(file));
  }

  public static List<Block> open(StoredFile file, MemorySegment whole) {
    long lastLine = whole.byteSize() - Lines.BYTES;
    In last = read(file, whole.asSlice(lastLine), LAST_LINE_SALT, Lines.PAYLOAD_BYTES);
    if (last.natural() != VERSION) {
      throw new DamagedFile(file, "has an unknown version");
    }
    In directory = read(file, whole.asSlice(last.natural()), last.fixed(), last.index());
    var blocks = new ArrayList<Block>();
    for (long offset = 0; directory.hasMore(); offset += blocks.getLast().memory().limit()) {
      MemorySegment lines = whole.asSlice(offset, directory.natural());
      blocks.add(new Block(file, offset, bufferOf(lines), directory.fixed(), directory.bytes()));
    }
    return blocks;
  }

  private static In read(StoredFile file, MemorySegment lines, long salt, int length) {
    byte[] bytes = new byte[length];
    new Block(file, 0, bufferOf(lines), salt, new byte[0]).read(0, 0, length, bytes, 0);
    return new In(bytes);
  }

  private static ByteBuffer bufferOf(MemorySegment lines) {
    return lines.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
  }

  public void add(BlockImage block) {
    writer.append(block.lines(), 0, block.length());
    directory.natural(block.length()).fixed(block.salt()).bytes(block.header());
  }

  /** Of the blocks so far, with their headers. */
  public long bytes() {
    return writer.size() + directory.size();
  }

  /** See {@link FileStore.Writer#reserve}. */
  public void reserve(long bytes) {
    writer.reserve(bytes);
  }

  /** See {@link FileStore.Writer#awaitWrites}. */
  public void awaitWrites() {
    writer.awaitWrites();
  }

  public StoredFile finish() {
    byte[] entries = directory.toBytes();
    long salt = Hashes.of(0, entries, 0, entries.length);
    Out last = new Out().natural(VERSION).natural(writer.size()).fixed(salt);
    append(entries, salt);
    append(last.natural(entries.length).toBytes(), LAST_LINE_SALT);
    return writer.finish();
  }

  private void append(byte[] bytes, long salt) {
    var block = new BlockBuilder(0);
    block.addBytes(bytes, bytes.length);
    BlockImage image = block.finish(salt);
    writer.append(image.lines(), 0, image.length());
  }

  /** Discards the file, unless it is finished. */
  @Override
  public void close() {
    writer.close();
  }
}
