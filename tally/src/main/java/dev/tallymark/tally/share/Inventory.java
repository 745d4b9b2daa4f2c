package dev.tallymark.tally.share;

import dev.tallymark.analyzer.share.Silence;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * What a twin's programs share, as sections of its checkpoint: first how each reader is fed and
 * what shelves and sieves there are, then their rows, a few at a time, then an empty section.
 *
 * <p>It starts when the twin notes what it has been given, and nothing is forgotten until it ends.
 * So it has every row that was there then (I4). Later ones come again after a restart, as repeats.
 */
final class Inventory {
  record Place(long program, int stage) {}

  private final List<Rack> racks = new ArrayList<>();
  private byte[] header;
  private int rack;
  private int row = Rows.NONE;

  Inventory(Stock stock, Collection<Reader> readers) {
    var out = new Out();
    out.list(readers, Inventory::write);
    out.list(stock.shelves.keySet(), Inventory::write);
    out.list(stock.sieves.values(), Inventory::write);
    header = out.toBytes();
    stock.shelves.values().forEach(shelf -> racks.add(shelf.rack));
    stock
        .sieves
        .values()
        .forEach(sieve -> racks.addAll(List.of(sieve.candidates, sieve.witnesses)));
  }

  /** Says whether it has got to the end. */
  boolean saveSome(Consumer<byte[]> sections, int rows) {
    if (header.length > 0) {
      sections.accept(header);
      header = new byte[0];
    }
    var out = new Out();
    for (int left = rows; left > 0 && rack < racks.size(); left--) {
      row = racks.get(rack).store.rows().after(row);
      if (row == Rows.NONE) {
        rack++;
      } else {
        racks.get(rack).tuple(row).write(out.natural(rack));
      }
    }
    if (out.size() > 0) {
      sections.accept(out.toBytes());
    }
    if (rack == racks.size()) {
      sections.accept(new byte[0]);
    }
    return rack == racks.size();
  }

  /** Fills the stock. */
  static Map<Place, Reader.Saved> read(Iterator<InputStream> sections, Stock stock)
      throws IOException {
    var in = new In(sections.next().readAllBytes());
    var readers = new HashMap<Place, Reader.Saved>();
    for (int left = in.index(); left > 0; left--) {
      readers.put(
          new Place(in.natural(), in.index()),
          new Reader.Saved(
              Choice.read(in),
              in.flag() ? OptionalLong.of(in.signed()) : OptionalLong.empty(),
              in.signed()));
    }
    var racks = new ArrayList<Consumer<Tuple>>();
    for (int left = in.index(); left > 0; left--) {
      racks.add(
          stock.shelf(new Shelf.Kind(in.fixed(), types(in), in.index(), (int) in.signed()))::put);
    }
    for (int left = in.index(); left > 0; left--) {
      Sieve sieve = stock.sieve(new Sieve.Kind(in.fixed(), in.fixed(), pattern(in)));
      sieve.retiredThrough = in.signed();
      racks.add(sieve::putCandidate);
      racks.add(sieve::putWitness);
    }
    for (in = new In(sections.next().readAllBytes());
        in.hasMore();
        in = new In(sections.next().readAllBytes())) {
      while (in.hasMore()) {
        racks.get(in.index()).accept(Tuple.read(in));
      }
    }
    return readers;
  }

  private static void write(Reader reader, Out out) {
    Reader.Saved saved = reader.saved();
    saved.choice().write(out.natural(reader.program).natural(reader.number));
    out.flag(saved.from().isPresent());
    saved.from().ifPresent(out::signed);
    out.signed(saved.latestWitness());
  }

  private static void write(Shelf.Kind kind, Out out) {
    types(kind.types(), out.fixed(kind.extract())).natural(kind.key()).signed(kind.time());
  }

  private static void write(Sieve sieve, Out out) {
    Silence.Pattern pattern = sieve.kind.pattern();
    out.fixed(sieve.kind.candidates()).fixed(sieve.kind.witnesses());
    types(pattern.candidateTypes(), out).natural(pattern.candidateTime());
    types(pattern.witnessTypes(), out).natural(pattern.witnessTime());
    out.list(pattern.columns(), (column, o) -> o.signed(column)).natural(pattern.after());
    out.list(pattern.alsoWitness(), (column, o) -> o.natural(column)).signed(sieve.retiredThrough);
  }

  private static Silence.Pattern pattern(In in) {
    return new Silence.Pattern(
        types(in),
        in.index(),
        types(in),
        in.index(),
        in.list(_ -> (int) in.signed()),
        in.natural(),
        in.list(In::index));
  }

  private static Out types(List<Type> types, Out out) {
    return out.list(types, (type, o) -> o.text(type.name()));
  }

  private static List<Type> types(In in) {
    return in.list(_ -> Type.valueOf(in.text()));
  }
}
