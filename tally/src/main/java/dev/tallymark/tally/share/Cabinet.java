package dev.tallymark.tally.share;

import dev.tallymark.engine.store.Cellar;
import dev.tallymark.engine.store.RowHeap;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Symbols;
import dev.tallymark.language.core.Type;
import dev.tallymark.node.Commons;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/** The racks of one shelf or sieve, with the symbols and the pages that they have in common. */
final class Cabinet {
  private static final long FEW_BYTES = 64 << 10;
  private static final int MOST_ROWS_ON_THE_HEAP = 1 << 20;

  private final Commons pages;
  private final Symbols symbols;
  private final List<Rack> racks = new ArrayList<>();
  private final List<Cellar> cellars = new ArrayList<>();

  // How far a collection of the symbols has marked.
  private long mostRowBytes;
  private boolean collecting;
  private int rack;
  private int row = Rows.NONE;

  Cabinet(Commons pages) {
    this.pages = pages;
    symbols = new Symbols(pages);
  }

  Rack rack(List<Type> types, int ownWords) {
    racks.add(new Rack(types, ownWords, true, symbols, pages));
    return racks.getLast();
  }

  /** Its index takes five bytes more for a row, and is searched in fewer steps. */
  Rack roomyRack(List<Type> types) {
    racks.add(new Rack(types, 0, false, symbols, pages));
    return racks.getLast();
  }

  Decoder decoder(List<Type> types, int ownWords) {
    return new Decoder(types, ownWords, symbols);
  }

  /** For all the rows of a rack. */
  RowHeap heap(Rack of) {
    cellars.add(new Cellar(of.store.rows(), pages));
    return new RowHeap(cellars.getLast());
  }

  /** For some of them, which seldom wait long enough to be worth the cellar. */
  RowHeap heap(IntSupplier rows) {
    cellars.add(new Cellar(rows, MOST_ROWS_ON_THE_HEAP, pages));
    return new RowHeap(cellars.getLast());
  }

  /**
   * Goes on forgetting the symbols that no row has. A symbol is marked whenever it is decoded.
   *
   * @return how many of the rows that it might look at are left
   */
  int collect(int rows) {
    long rowBytes = rowBytes();
    mostRowBytes = Math.max(mostRowBytes, rowBytes);
    boolean emptied =
        rowBytes < mostRowBytes / 2 && symbols.bytes() > Math.max(rowBytes, FEW_BYTES);
    if (!collecting && (emptied || symbols.worthCollecting(rowBytes))) {
      mostRowBytes = rowBytes;
      symbols.startCollecting();
      collecting = true;
      rack = 0;
    }
    int left = rows;
    for (; collecting && left > 0 && rack < racks.size(); left--) {
      row = racks.get(rack).store.rows().after(row);
      if (row == Rows.NONE) {
        rack++;
      } else {
        racks.get(rack).store.mark(row, symbols);
      }
    }
    if (collecting && left > 0) {
      collecting = !symbols.sweep(left);
      return collecting ? 0 : 1;
    }
    return left;
  }

  Share weight() {
    long bytes = rowBytes() + symbols.bytes() + cellars.stream().mapToLong(Cellar::bytes).sum();
    return new Share(Math.max(0, bytes - pages.diskBytes()), pages.diskBytes());
  }

  void close() {
    pages.vacate();
  }

  private long rowBytes() {
    return racks.stream().mapToLong(one -> one.store.bytes()).sum();
  }
}
