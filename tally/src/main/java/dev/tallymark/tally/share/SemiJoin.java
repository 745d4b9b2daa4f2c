package dev.tallymark.tally.share;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.share.Filter;
import dev.tallymark.analyzer.share.Lag;
import dev.tallymark.analyzer.share.SharedStage;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A reader's filter at work: its ways, and the keys that they want. */
final class SemiJoin {
  private final SharedStage stage;
  private final Map<String, Door> doors;
  private final Function<Shelf.Kind, Shelf> shelves;
  private final List<Way> ways = new ArrayList<>();
  private Choice choice = Choice.NONE;
  private Filter filter = Filter.NONE;
  private @Nullable Sweep sweep;
  private long rowsSwept;

  SemiJoin(SharedStage stage, Map<String, Door> doors, Function<Shelf.Kind, Shelf> shelves) {
    this.stage = stage;
    this.doors = doors;
    this.shelves = shelves;
  }

  Choice choice() {
    return choice;
  }

  List<Way> ways() {
    return ways;
  }

  /** How many rows the last sweep looked at. */
  long rowsSwept() {
    return rowsSwept;
  }

  /**
   * Filters as chosen from now on. It also takes in the inlets that are new since the last time.
   */
  void apply(Choice newer, Engine engine) {
    choice = newer;
    filter = newer.filter(stage);
    for (Door door : doors.values()) {
      door.springs.clear();
      List<Filter.Way> wanted =
          filter.ways().stream()
              .filter(way -> !door.shut && way.key().relation().equals(door.relation))
              .toList();
      door.inlets.forEach(inlet -> lay(inlet, wanted));
    }
    for (Filter.Way planned : filter.ways()) {
      for (Filter.Place place : planned.places()) {
        if (doors.get(place.relation()) instanceof Door door) {
          waysOf(planned).forEach(way -> door.springs.add(new Door.Spring(place.column(), way)));
        }
      }
    }
    sweep(engine);
  }

  /** Starts to want the keys that the engine holds, and no others. */
  void sweep(Engine engine) {
    var sources = new ArrayList<Sweep.Source>();
    for (Filter.Way planned : filter.ways()) {
      List<Way> own = waysOf(planned);
      sources.add(
          new Sweep.Source(planned.constants().stream().map(SemiJoin::encode).iterator(), 0, own));
      for (Filter.Place place : planned.places()) {
        sources.add(new Sweep.Source(engine.held(place.relation()), place.column(), own));
      }
    }
    sweep = new Sweep(sources, ways.stream().filter(way -> !way.isEmptying()).toList());
  }

  /** Then the engine must not run. */
  boolean isSweeping() {
    return sweep != null;
  }

  /**
   * Hands over so many rows at most, and returns how many of those are left; none if it owes more.
   */
  int work(int rows, LongSupplier handed) {
    int left = rows;
    if (sweep != null) {
      left = sweep.work(left);
      rowsSwept = sweep.rowsSeen();
      sweep = left > 0 ? null : sweep;
    }
    // What one way hands over may bring keys to any.
    for (long before = -1; left > 0 && before != handed.getAsLong(); ) {
      before = handed.getAsLong();
      for (int i = ways.size() - 1; i >= 0 && left > 0; i--) {
        Way way = ways.get(i);
        left = way.work(left);
        if (left > 0 && way.isEmptying()) {
          way.close();
          way.inlet.ways.remove(way);
          ways.remove(i);
        }
      }
    }
    return left;
  }

  /** Rows that an inlet has not been handed lie on the shelves of just the ways that it has had. */
  private void lay(Inlet inlet, List<Filter.Way> wanted) {
    List<Way> current = inlet.ways.stream().filter(way -> !way.isEmptying()).toList();
    List<Shelf.Kind> kinds = wanted.stream().map(way -> kindOf(inlet, way)).toList();
    if (!current.stream().map(way -> way.shelf.kind).toList().equals(kinds)) {
      current.forEach(Way::empty);
      for (int i = 0; i < kinds.size(); i++) {
        var way =
            new Way(inlet, wanted.get(i).key().column(), lagOf(inlet), shelves.apply(kinds.get(i)));
        inlet.ways.add(way);
        ways.add(way);
      }
    }
    inlet.setOpen(wanted.isEmpty() && !inlet.door.shut);
  }

  private Shelf.Kind kindOf(Inlet inlet, Filter.Way way) {
    int time = lagOf(inlet).map(lag -> inlet.inExtract(lag.column())).orElse(Shelf.FOR_EVER);
    return new Shelf.Kind(
        inlet.feed.extract, inlet.types, inlet.inExtract(way.key().column()), time);
  }

  private Optional<Lag> lagOf(Inlet inlet) {
    return requireNonNull(stage.filterable().get(inlet.door.relation));
  }

  private List<Way> waysOf(Filter.Way planned) {
    return ways.stream()
        .filter(way -> !way.isEmptying() && way.column == planned.key().column())
        .filter(way -> way.inlet.door.relation.equals(planned.key().relation()))
        .toList();
  }

  private static byte[] encode(Term constant) {
    return constant instanceof Term.Symbol(String text)
        ? Values.encode(List.of(text))
        : Values.encode(List.of(((Term.Numeric) constant).bits()));
  }
}
