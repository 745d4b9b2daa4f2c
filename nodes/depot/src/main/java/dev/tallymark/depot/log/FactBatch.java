package dev.tallymark.depot.log;

import dev.tallymark.engine.Values;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * The rows of many facts in one immutable buffer, each after its length. The parser fills it, and
 * the log and the wire take it as it is. As a list, it copies a row out each time one is asked for.
 */
public final class FactBatch extends AbstractList<byte[]> implements RandomAccess {
  private final byte[] bytes;

  /** Row {@code i} starts at {@code bounds[2 * i]} and ends at {@code bounds[2 * i + 1]}. */
  private final int[] bounds;

  private final int size;
  private final long salt;

  /** Empty if they follow from where the rows lie. */
  private final List<FactIdentity> identities;

  private FactBatch(byte[] bytes, int[] bounds, int size, long salt) {
    this(bytes, bounds, size, salt, List.of());
  }

  private FactBatch(
      byte[] bytes, int[] bounds, int size, long salt, List<FactIdentity> identities) {
    this.identities = identities;
    this.bytes = bytes;
    this.bounds = bounds;
    this.size = size;
    this.salt = salt;
  }

  /** Returns the list itself if it is a batch already. */
  public static FactBatch of(List<byte[]> rows) {
    if (rows instanceof FactBatch batch) {
      return batch;
    }
    var builder = new Builder();
    rows.forEach(builder::add);
    return builder.build();
  }

  /** Collects rows into a batch. */
  public static final class Builder {
    private final Out out = new Out();
    private int[] bounds = new int[32];
    private int size;

    public void add(byte[] row) {
      add(row, 0, row.length);
    }

    public void add(byte[] source, int from, int to) {
      if (2 * size == bounds.length) {
        bounds = Arrays.copyOf(bounds, 2 * bounds.length);
      }
      bounds[2 * size] = out.natural(to - from).size();
      bounds[2 * size + 1] = out.raw(source, from, to - from).size();
      size++;
    }

    public int size() {
      return size;
    }

    /** Of the rows so far. */
    public int bytes() {
      return out.size();
    }

    public FactBatch build() {
      return new FactBatch(out.toBytes(), bounds, size, Entries.UNSALTED);
    }
  }

  @Override
  public byte[] get(int row) {
    Objects.checkIndex(row, size);
    return Arrays.copyOfRange(bytes, from(row), to(row));
  }

  @Override
  public int size() {
    return size;
  }

  /** The same rows with a secret random number, which the log's digest covers as well. */
  public FactBatch salted(long newSalt) {
    return new FactBatch(bytes, bounds, size, newSalt, identities);
  }

  /** The same rows, which keep these identities wherever they lie. */
  public FactBatch identifiedAs(List<FactIdentity> given) {
    return new FactBatch(bytes, bounds, size, salt, List.copyOf(given));
  }

  /** {@code position} is that of this batch's entry. */
  public FactIdentity identity(long position, int row) {
    return identities.isEmpty() ? FactIdentity.at(position, row) : identities.get(row);
  }

  List<FactIdentity> storedIdentities() {
    return identities;
  }

  /** The rows with these numbers, in their order. */
  public FactBatch select(BitSet rows) {
    if (rows.cardinality() == size) {
      return this;
    }
    var builder = new Builder();
    rows.stream().forEach(row -> builder.add(bytes, from(row), to(row)));
    return builder.build();
  }

  /** Writes the rows without the salt. */
  public void write(Out out) {
    out.natural(size).bytes(bytes);
  }

  public static FactBatch read(In in) {
    int size = in.index();
    return of(size, in.bytes());
  }

  /** Reads rows that were written as a plain list, as older logs have them, with a single copy. */
  static FactBatch readList(In in) {
    int size = in.index();
    int start = in.skip(0);
    for (int row = 0; row < size; row++) {
      in.skip(in.index());
    }
    return of(size, in.since(start));
  }

  private static FactBatch of(int size, byte[] bytes) {
    if (size > bytes.length) {
      throw new In.Malformed("a batch has more rows than bytes");
    }
    int[] bounds = new int[2 * size];
    var rows = new In(bytes);
    for (int row = 0; row < size; row++) {
      int length = rows.index();
      bounds[2 * row] = rows.skip(length);
      bounds[2 * row + 1] = bounds[2 * row] + length;
    }
    if (rows.hasMore()) {
      throw new In.Malformed("a batch has bytes after its last row");
    }
    return new FactBatch(bytes, bounds, size, Entries.UNSALTED);
  }

  long salt() {
    return salt;
  }

  /** The buffer itself, which must not be changed. */
  public byte[] buffer() {
    return bytes;
  }

  long number(int row, int column) {
    return Values.number(bytes, from(row), column);
  }

  /** Of so many leading columns, or of the whole row if that is 0. */
  int fingerprint(int row, int columns, long seed) {
    int end = columns == 0 ? to(row) : from(row);
    for (int column = 0; column < columns; column++) {
      end = Values.next(bytes, end);
    }
    return Fingerprints.of(seed, bytes, from(row), end);
  }

  boolean sameRow(int row, FactBatch other, int otherRow) {
    return Arrays.equals(
        bytes, from(row), to(row), other.bytes, other.from(otherRow), other.to(otherRow));
  }

  /** Where a row starts in the buffer. */
  public int from(int row) {
    return bounds[2 * row];
  }

  public int to(int row) {
    return bounds[2 * row + 1];
  }
}
