package dev.tallymark.tally.share;

import dev.tallymark.analyzer.share.Silence;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.store.Bits;
import dev.tallymark.engine.store.Still;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/**
 * What a twin's programs share, as sections of its checkpoint: first how each reader is fed and
 * what shelves and sieves there are, then their rows, a few at a time, then an empty section.
 *
 * <p>It is as of the moment when the twin notes what it has been given. It must not be later: a row
 * that has gone since may be wanted by an engine that is saved before it has got that far (I4).
 */
final class Inventory {
  record Place(long program, int stage) {}

  private final Deque<Still> stills = new ArrayDeque<>();
  private final Out rows = new Out();
  private byte[] header;

  Inventory(Stock stock, Collection<Reader> readers) {
    var out = new Out();
    out.list(readers, Inventory::write);
    out.list(stock.shelves.keySet(), Inventory::write);
    out.list(stock.sieves.values(), Inventory::write);
    header = out.toBytes();
    int number = 0;
    for (Shelf shelf : stock.shelves.values()) {
      take(number++, shelf.rack, shelf.rack.store::stamp);
    }
    for (Sieve sieve : stock.sieves.values()) {
      sieve.mesh.admit();
      // A row never loses a role, so these may be read later.
      take(number++, sieve.mesh.rack, sieve.line::roles);
    }
  }

  /** A row is its values and one number: on a shelf its stamp, in a sieve its roles. */
  private void take(int number, Rack rack, IntToLongFunction note) {
    stills.add(
        rack.store.still(
            new Bits(),
            row -> rows.natural(number).bytes(rack.values(row)).signed(note.applyAsLong(row))));
  }

  /** Says whether it has got to the end. */
  boolean saveSome(Consumer<byte[]> sections, int most) {
    if (header.length > 0) {
      sections.accept(header);
      header = new byte[0];
    }
    for (int left = most; left > 0 && !stills.isEmpty(); left--) {
      if (!stills.element().next()) {
        stills.remove();
      }
    }
    if (rows.size() > 0) {
      sections.accept(rows.toBytes());
      rows.clear();
    }
    if (stills.isEmpty()) {
      sections.accept(new byte[0]);
    }
    return stills.isEmpty();
  }

  void abandon() {
    stills.forEach(Still::abandon);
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
              in.flag() ? Optional.of(in.signed()) : Optional.empty(),
              in.signed()));
    }
    var racks = new ArrayList<Consumer<Tuple>>();
    for (int left = in.index(); left > 0; left--) {
      racks.add(
          stock.shelf(new Shelf.Kind(in.fixed(), types(in), in.index(), (int) in.signed()))::put);
    }
    for (int left = in.index(); left > 0; left--) {
      Sieve sieve = stock.sieve(new Sieve.Kind(in.fixed(), in.fixed(), pattern(in)));
      sieve.closedThrough = in.signed();
      racks.add(tuple -> sieve.restore(tuple, (int) tuple.stamp()));
    }
    for (in = new In(sections.next().readAllBytes());
        in.hasMore();
        in = new In(sections.next().readAllBytes())) {
      while (in.hasMore()) {
        racks.get(in.index()).accept(new Tuple(in.bytes(), in.signed(), Need.NOTHING));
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
    out.list(pattern.alsoWitness(), (column, o) -> o.natural(column)).signed(sieve.closedThrough);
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
