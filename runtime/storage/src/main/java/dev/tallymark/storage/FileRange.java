package dev.tallymark.storage;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/** Some consecutive bytes of a file. */
public record FileRange(StoredFile file, long offset, int length) {
  public boolean endsFile() {
    return offset + length == file.bytes();
  }

  public void write(Out out) {
    file.write(out);
    out.natural(offset).natural(length);
  }

  public static FileRange read(In in) {
    var range = new FileRange(StoredFile.read(in), in.natural(), in.index());
    if (range.offset < 0 || range.offset > range.file.bytes() - range.length) {
      throw new In.Malformed("a range outside its file");
    }
    return range;
  }
}
