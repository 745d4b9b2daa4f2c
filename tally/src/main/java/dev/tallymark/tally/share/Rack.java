package dev.tallymark.tally.share;

import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Store;
import dev.tallymark.engine.store.Symbols;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Tuples of an extract in one of the engine's stores. A row may have words of its own after them.
 */
final class Rack extends Decoder {
  final Store store;
  private final Symbols symbols;
  private final Out out = new Out();

  Rack(List<Type> types, int ownWords, boolean frugal, Symbols symbols, Pages pages) {
    super(types, ownWords, symbols);
    var columns = new ArrayList<>(types);
    columns.addAll(Collections.nCopies(ownWords, Type.NUMBER));
    store = new Store(columns, frugal, pages);
    this.symbols = symbols;
  }

  /** Adds the words as a row. For a repeat it gives none. */
  int add(long stamp) {
    int row = store.add(words, stamp, Need.NOTHING);
    if (row != Rows.NONE) {
      store.publish(row);
    }
    return row;
  }

  Tuple tuple(int row) {
    return new Tuple(values(row), store.stamp(row), Need.NOTHING);
  }

  byte[] values(int row) {
    out.clear();
    for (int column = 0; column < symbolic.length; column++) {
      long word = store.rows().get(row, column);
      if (symbolic[column]) {
        symbols.write(word, out);
      } else {
        Values.writeNumber(out, word);
      }
    }
    return out.toBytes();
  }

  int size() {
    return store.rows().size();
  }
}
