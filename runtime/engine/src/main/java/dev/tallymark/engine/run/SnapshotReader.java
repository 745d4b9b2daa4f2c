package dev.tallymark.engine.run;

import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.store.Bits;
import dev.tallymark.engine.store.Codec;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Need;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Reads one {@link Snapshot}. */
final class SnapshotReader {
  /** What there is beside the rows and the queue. */
  record Contents(In header, boolean wasBusy) {}

  private static final int LARGEST_BLOCK = Integer.MAX_VALUE - 8;

  private final List<Holder> holders;
  private final SavedSymbols.Reader decoder;
  private final List<boolean[]> symbolic;
  private final List<long[]> tuples;
  private final List<RowDeltas> deltas;

  /** In an older layer, the rows that the newer ones have left to it and to those beneath. */
  private final @Nullable List<Bits> wanted;

  private final List<Bits> restored;
  private SnapshotLayers.@Nullable Base base;
  private final ToIntFunction<byte[]> queue;
  private long rowsRead;
  private boolean wasBusy;

  private SnapshotReader(
      List<Holder> holders, Codec codec, @Nullable List<Bits> wanted, ToIntFunction<byte[]> queue) {
    this.queue = queue;
    this.holders = holders;
    this.wanted = wanted;
    decoder = new SavedSymbols.Reader(codec.symbols());
    symbolic = holders.stream().map(one -> Codec.symbolic(one.store().types())).toList();
    tuples = symbolic.stream().map(columns -> new long[columns.length]).toList();
    deltas = holders.stream().map(one -> new RowDeltas(one.store().types())).toList();
    restored = SnapshotLayers.noRowsOf(holders);
  }

  /** Reads the version, which comes before what {@link #read} takes. */
  static boolean readHasPseudonyms(InputStream stream) throws IOException {
    int magic = new DataInputStream(stream).readInt();
    if (magic != Snapshot.MAGIC && magic != Snapshot.MAGIC_WITH_PSEUDONYMS) {
      throw new IOException("not a saved engine of this version");
    }
    return magic == Snapshot.MAGIC_WITH_PSEUDONYMS;
  }

  /**
   * Fills the holders and the queue from a snapshot and the layers that it lies on. It reads no
   * further than what was written.
   */
  static Contents read(
      InputStream stream,
      List<Holder> holders,
      Codec codec,
      SnapshotLayers layers,
      InputQueue queue)
      throws IOException {
    var in = new DataInputStream(stream);
    var newest = new SnapshotReader(holders, codec, null, queue::addSaved);
    In header = newest.readAll(in);
    if (newest.base instanceof SnapshotLayers.Base base) {
      layers.addOldest(newest.restored, newest.rowsRead);
      for (int left = base.layers(); left > 0; left--) {
        var _ = readHasPseudonyms(in);
        var older = new SnapshotReader(holders, codec, base.rows(), InputQueue::countSaved);
        var _ = older.readAll(in);
        layers.addOldest(older.restored, older.rowsRead);
      }
      if (base.rows().stream().anyMatch(rows -> rows.count() > 0)) {
        throw new IOException("the layers of a saved engine lack a row");
      }
    }
    return new Contents(header, newest.wasBusy);
  }

  private In readAll(DataInputStream in) throws IOException {
    if (!Arrays.equals(readBlock(in), Snapshot.layout(holders).toBytes())) {
      throw new IOException("the saved engine ran another stage");
    }
    var header = new In(readBlock(in));
    for (var block = new In(readBlock(in)); block.hasMore(); block = new In(readBlock(in))) {
      while (block.hasMore()) {
        int kind = block.index();
        if (kind == holders.size() + Snapshot.SYMBOL) {
          decoder.add(block.bytes());
        } else if (kind == holders.size() + Snapshot.BASE) {
          base = new SnapshotLayers.Base(block.index(), block.list(Bits::read));
        } else if (kind == holders.size() + Snapshot.QUEUED) {
          rowsRead += queue.applyAsInt(block.bytes());
        } else if (kind == holders.size() + Snapshot.BUSY) {
          wasBusy = true;
        } else if (kind == holders.size() + Snapshot.UNJOINED) {
          readRow(block.index(), true, block);
        } else {
          readRow(kind, false, block);
        }
      }
    }
    return header;
  }

  private void readRow(int number, boolean isUnjoined, In block) {
    Holder holder = holders.get(number);
    long[] words = tuples.get(number);
    Tuple tuple = Tuple.read(block);
    decoder.decode(tuple.values(), symbolic.get(number), words);
    if (base == null) {
      restore(holder, isUnjoined, words, tuple.stamp(), tuple.need());
      return;
    }
    rowsRead++;
    RowDeltas last = deltas.get(number);
    last.add(block.signed(), tuple.stamp(), words);
    int row = last.row();
    if (wanted != null) {
      if (isUnjoined || !wanted.get(number).has(row)) {
        return;
      }
      wanted.get(number).clear(row);
    }
    if (!isUnjoined) {
      restored.get(number).set(row);
    }
    holder.store().expectSavedRow(row);
    restore(holder, isUnjoined, words, last.stamp(), tuple.need());
  }

  private static void restore(
      Holder holder, boolean isUnjoined, long[] words, long stamp, Need need) {
    if (isUnjoined) {
      holder.restoreUnjoined(words, stamp, need);
    } else {
      holder.restore(words, stamp, need);
    }
  }

  private static byte[] readBlock(DataInputStream in) throws IOException {
    long frame = in.readLong();
    long length = frame >>> 32;
    byte[] bytes = in.readNBytes(length > LARGEST_BLOCK ? 0 : (int) length);
    if (bytes.length != length || Snapshot.checksum(bytes) != (frame & 0xFFFFFFFFL)) {
      throw new IOException("the saved engine is damaged");
    }
    return bytes;
  }
}
