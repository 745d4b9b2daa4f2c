package dev.tallymark.node;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A value too large for one key, such as a checkpoint, as a row of sections. It is written in
 * pieces beside the old one, and a last small write switches over, so a crash leaves one or the
 * other whole (I4).
 */
public final class Blob {
  @FunctionalInterface
  public interface Section {
    void write(OutputStream out) throws IOException;
  }

  @FunctionalInterface
  public interface Reader<T> {
    T read(Iterator<InputStream> sections) throws IOException;
  }

  /** Which of the two sets of pieces is in use, and the piece before which each section ends. */
  private record Header(int side, List<Integer> ends) {}

  private static final int PIECE_BYTES = 256 << 10;

  private final Disk disk;
  private final byte[] key;

  /** The blob owns every key that starts with this one. */
  public Blob(Disk disk, byte[] key) {
    this.disk = disk;
    this.key = key;
  }

  public void write(List<Section> sections) {
    Optional<Header> old = header();
    var pieces = new Pieces(old.map(header -> 1 - header.side).orElse(0));
    var ends = new ArrayList<Integer>();
    for (Section section : sections) {
      try {
        section.write(pieces);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      pieces.cut();
      ends.add(pieces.count);
    }
    var batch =
        new Batch()
            .put(
                key,
                new Out().natural(pieces.side).list(ends, (end, o) -> o.natural(end)).toBytes());
    old.ifPresent(
        header ->
            IntStream.range(0, header.ends.getLast())
                .forEach(piece -> batch.delete(keyOf(header.side, piece))));
    disk.write(batch);
  }

  public <T> Optional<T> read(Reader<T> reader) {
    return header()
        .map(
            header -> {
              var sections = new ArrayList<InputStream>();
              int start = 0;
              for (int end : header.ends) {
                sections.add(open(header.side, start, end));
                start = end;
              }
              try {
                return reader.read(sections.iterator());
              } catch (IOException e) {
                throw new Disk.Failure(
                    Disk.Failure.Kind.CORRUPT, "a checkpoint cannot be read: " + e);
              }
            });
  }

  private Optional<Header> header() {
    return Optional.ofNullable(disk.get(key))
        .map(In::new)
        .map(in -> new Header(in.index(), in.list(In::index)));
  }

  private InputStream open(int side, int start, int end) {
    return new SequenceInputStream(
        new Enumeration<InputStream>() {
          private int next = start;

          @Override
          public boolean hasMoreElements() {
            return next < end;
          }

          @Override
          public InputStream nextElement() {
            byte[] bytes = disk.get(keyOf(side, next++));
            if (bytes == null) {
              throw new Disk.Failure(Disk.Failure.Kind.CORRUPT, "a checkpoint lacks a piece");
            }
            return new ByteArrayInputStream(bytes);
          }
        });
  }

  private byte[] keyOf(int side, int piece) {
    return new Out().raw(key).octet(side).fixed(piece).toBytes();
  }

  private final class Pieces extends OutputStream {
    private final int side;
    private final Out piece = new Out();
    private int count;

    Pieces(int side) {
      this.side = side;
    }

    @Override
    public void write(int octet) {
      write(new byte[] {(byte) octet}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
      if (piece.raw(bytes, from, length).size() >= PIECE_BYTES) {
        cut();
      }
    }

    void cut() {
      disk.write(new Batch().put(keyOf(side, count++), piece.toBytes()));
      piece.clear();
    }
  }
}
