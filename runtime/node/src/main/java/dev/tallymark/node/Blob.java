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
import java.util.Collections;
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
  /**
   * The disk gave the bytes, but this build makes no sense of them, as after an upgrade. That says
   * nothing about the rest of the store, so it is not a {@link Disk.Failure}.
   */
  public static final class Unreadable extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Unreadable(Exception cause) {
      super(cause);
    }
  }

  @FunctionalInterface
  public interface Section {
    void write(OutputStream out) throws IOException;
  }

  @FunctionalInterface
  public interface Reader<T> {
    T read(Iterator<InputStream> sections) throws IOException;
  }

  /**
   * Which of the two sets of pieces is in use, the piece before which each section ends, and how
   * many of the last sections are read first.
   */
  private record Header(int side, List<Integer> ends, int leading) {}

  private static final int PIECE_BYTES = 256 << 10;

  private final Disk disk;
  private final byte[] key;

  /** The blob owns every key that starts with this one. */
  public Blob(Disk disk, byte[] key) {
    this.disk = disk;
    this.key = key;
  }

  public void write(List<Section> sections) {
    draft().commit(sections);
  }

  /** Starts a new value. An earlier draft must not be used again. */
  public Draft draft() {
    return new Draft(header());
  }

  /**
   * Several threads may read its sections at once. Throws {@link Unreadable} if the reader makes no
   * sense of it.
   */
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
              Collections.rotate(sections, header.leading);
              try {
                return reader.read(sections.iterator());
              } catch (Disk.Failure failure) {
                throw failure;
              } catch (IOException | RuntimeException e) {
                throw new Unreadable(e);
              }
            });
  }

  private Optional<Header> header() {
    return Optional.ofNullable(disk.get(key))
        .map(In::new)
        .map(in -> new Header(in.index(), in.list(In::index), in.index()));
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
              throw new In.Malformed("a checkpoint lacks a piece");
            }

            return new ByteArrayInputStream(bytes);
          }
        });
  }

  private byte[] keyOf(int side, int piece) {
    return new Out().raw(key).octet(side).fixed(piece).toBytes();
  }

  /** A value that is being written. Until it is committed, the old one stands. */
  public final class Draft {
    private final Optional<Header> old;
    private final Pieces pieces;
    private final List<Integer> ends = new ArrayList<>();

    private Draft(Optional<Header> old) {
      this.old = old;
      pieces = new Pieces(old.map(header -> 1 - header.side).orElse(0));
    }

    public void add(Section section) {
      try {
        section.write(pieces);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      pieces.cut();
      ends.add(pieces.count);
    }

    /** All that has been written for it. */
    public long bytes() {
      return pieces.bytes;
    }

    /** Takes back all that was added. The old value stands. */
    public void discard() {
      ends.clear();
      pieces.discard();
    }

    /** A reader gets these sections first, and then those that were added. */
    public void commit(List<Section> leading) {
      commit(leading, new Batch());
    }

    /** The same, and the batch takes effect with it or not at all. */
    public void commit(List<Section> leading, Batch batch) {
      leading.forEach(this::add);
      var header =
          new Out()
              .natural(pieces.side)
              .list(ends, (end, o) -> o.natural(end))
              .natural(leading.size());
      batch.put(key, header.toBytes());
      old.ifPresent(
          was ->
              IntStream.range(0, was.ends.getLast())
                  .forEach(piece -> batch.delete(keyOf(was.side, piece))));
      disk.write(batch);
    }
  }

  private final class Pieces extends OutputStream {
    private final int side;
    private final Out piece = new Out();
    private int count;
    private long bytes;

    Pieces(int side) {
      this.side = side;
    }

    @Override
    public void write(int octet) {
      write(new byte[] {(byte) octet}, 0, 1);
    }

    @Override
    public void write(byte[] more, int from, int length) {
      if (piece.raw(more, from, length).size() >= PIECE_BYTES) {
        cut();
      }
    }

    void discard() {
      var batch = new Batch();
      IntStream.range(0, count).forEach(number -> batch.delete(keyOf(side, number)));
      disk.write(batch);
      count = 0;
      piece.clear();
    }

    void cut() {
      bytes += piece.size();
      disk.write(new Batch().put(keyOf(side, count++), piece.toBytes()));
      piece.clear();
    }
  }
}
