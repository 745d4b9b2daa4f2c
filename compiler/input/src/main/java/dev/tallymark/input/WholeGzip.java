package dev.tallymark.input;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Reads a gzip file, and throws where the JDK would take a damaged member for the file's end. */
final class WholeGzip extends GZIPInputStream {
  private static final int TRAILER_BYTES = 8;

  private final SeekableByteChannel file;

  /** Where in the file the inflater's input ends. */
  private long filledTo;

  WholeGzip(SeekableByteChannel file) throws IOException {
    super(Channels.newInputStream(file));
    this.file = file;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    filledTo = file.position();
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = super.read(into, offset, length);
    if (count < 0 && filledTo - inf.getRemaining() + TRAILER_BYTES != file.size()) {
      throw new ZipException("it is damaged: what follows its last good gzip member is not one");
    }
    return count;
  }
}
