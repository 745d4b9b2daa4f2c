package dev.tallymark.engine.arrange;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.In;
import dev.tallymark.storage.row.ColumnKind;
import dev.tallymark.storage.row.Symbols;
import dev.tallymark.storage.table.NewRows;
import java.util.ArrayList;
import java.util.List;

/** Reads rows in the form of {@link Values} for a table of the store. Any thread may use it. */
final class RowDecoder {
  private final int keyColumn;
  private final boolean[] symbolic;

  RowDecoder(List<Type> types, int keyColumn) {
    this.keyColumn = keyColumn;
    symbolic = new boolean[types.size()];
    for (int column = 0; column < symbolic.length; column++) {
      symbolic[column] = types.get(column) == Type.SYMBOL;
    }
  }

  /** Whether the column's words are those of {@link Symbols}. */
  boolean hasSymbols(int column) {
    return symbolic[column] && column != keyColumn;
  }

  List<ColumnKind> kinds(int clockColumn) {
    var kinds = new ArrayList<ColumnKind>();
    for (boolean isSymbol : symbolic) {
      kinds.add(isSymbol ? ColumnKind.SYMBOL : ColumnKind.NUMBER);
    }
    kinds.set(keyColumn, ColumnKind.KEY);
    kinds.set(clockColumn, ColumnKind.CLOCK);
    return kinds;
  }

  boolean areWhole(byte[] rows) {
    var check = new Values.Reader();
    check.open(rows);
    try {
      while (check.hasMore()) {
        for (boolean isSymbol : symbolic) {
          if (check.next() != isSymbol) {
            return false;
          }
        }
      }
      return true;
    } catch (In.Malformed _) {
      return false;
    }
  }

  /** It throws {@link In.Malformed} unless each piece has whole rows. */
  NewRows decode(List<byte[]> pieces) {
    byte[] encoded = NewRows.joined(pieces);
    var reader = new Values.Reader();
    reader.open(encoded);
    var rows = new NewRows(encoded, symbolic.length, expectedRows(encoded));
    int end = 0;
    for (byte[] piece : pieces) {
      end += piece.length;
      while (reader.position() < end) {
        decodeRow(reader, rows);
      }
      if (reader.position() > end) {
        throw new In.Malformed("a row ends early");
      }
    }
    return rows;
  }

  private void decodeRow(Values.Reader reader, NewRows rows) {
    for (int column = 0; column < symbolic.length; column++) {
      int start = reader.position();
      if (reader.next() != symbolic[column]) {
        throw new In.Malformed("column " + column + " has a value of another type");
      }
      if (column == keyColumn) {
        rows.key(column, start, reader.position() - start);
      } else if (symbolic[column]) {
        rows.symbol(column, reader.start(), reader.length());
      } else {
        rows.number(column, reader.number());
      }
    }
    rows.endRow();
  }

  /** A little more than there are, if all are like the first. */
  private int expectedRows(byte[] encoded) {
    var reader = new Values.Reader();
    reader.open(encoded);
    for (int column = 0; column < symbolic.length && reader.hasMore(); column++) {
      var _ = reader.next();
    }
    return encoded.length / Math.max(1, reader.position() * 7 / 8);
  }
}
