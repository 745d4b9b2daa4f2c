package dev.tallymark.storage;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.lang.foreign.MemorySegment;
import java.util.Collection;
import java.util.zip.CRC32C;

/**
 * The name of a finished file. Equal names mean equal contents, on every node.
 *
 * @param id drawn at random by the node that first wrote the file
 * @param checksum the CRC-32C of the whole file
 */
public record StoredFile(long id, long bytes, int checksum) {
  public void write(Out out) {
    out.fixed(id).natural(bytes).signed(checksum);
  }

  public static StoredFile read(In in) {
    return new StoredFile(in.fixed(), in.natural(), (int) in.signed());
  }

  public static long bytesOf(Collection<StoredFile> files) {
    return files.stream().mapToLong(StoredFile::bytes).sum();
  }

  @Override
  public String toString() {
    return "%016x".formatted(id);
  }

  /** Whether these are the bytes that the file was written with. It reads them all. */
  public boolean matches(MemorySegment contents) {
    var sum = new CRC32C();
    Checksums.update(sum, contents);
    return contents.byteSize() == bytes && (int) sum.getValue() == checksum;
  }
}
