package dev.tallymark.engine.run;

import dev.tallymark.engine.store.Bits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which of an engine's rows lie in which of its saved snapshots. A new snapshot is a <i>layer</i>
 * over some of those, and has only the rows that they lack. It takes over each layer that is no
 * larger than itself, so a row is written a logarithmic number of times, and any layer that has
 * lost many of its rows, so the disk holds few dead ones.
 */
final class SnapshotLayers {
  /**
   * What a new layer lies on.
   *
   * @param rows for each holder, the rows that it takes from the older layers
   */
  record Base(int layers, List<Bits> rows) {}

  /**
   * {@code rows} are, for each holder, those of the written ones that may still be as they were.
   */
  private record Layer(List<Bits> rows, long written) {}

  /** Fewer rows are simply written again. */
  private static final int FEWEST_ROWS = 2_048;

  private static final int LEAST_LIVE_PERCENT = 75;

  private final List<Holder> holders;

  /** The oldest is the first. */
  private final List<Layer> layers = new ArrayList<>();

  SnapshotLayers(List<Holder> holders) {
    this.holders = holders;
  }

  static List<Bits> noRowsOf(List<Holder> holders) {
    return Stream.generate(Bits::new).limit(holders.size()).toList();
  }

  /** Whether a later snapshot could lie on one of the present rows. */
  boolean areWorthwhile() {
    return holders.stream().mapToLong(one -> one.store().rows().size()).sum() > FEWEST_ROWS;
  }

  void clear() {
    layers.clear();
  }

  /** Takes note of a layer that is about to be written, with so many tuples that wait. */
  Base addNewest(long queued) {
    List<Bits> unjoined = holders.stream().map(Holder::unjoined).toList();
    var live = new ArrayList<Bits>();
    for (int i = 0; i < holders.size(); i++) {
      Holder holder = holders.get(i);
      live.add(holder.store().rows().allBut(holder.cancelled()).minus(unjoined.get(i)));
    }
    for (int i = 0; i < holders.size(); i++) {
      for (Layer layer : layers) {
        layer.rows.get(i).retainAll(holders.get(i).store().unchanged());
        layer.rows.get(i).retainAll(live.get(i));
      }
      holders.get(i).store().unchanged().addAll(live.get(i));
    }
    layers.subList(layersToKeep(count(live)), layers.size()).clear();
    var base = new Base(layers.size(), noRowsOf(holders));
    var own = new ArrayList<Bits>();
    for (int i = 0; i < holders.size(); i++) {
      for (Layer layer : layers) {
        base.rows.get(i).addAll(layer.rows.get(i));
      }
      own.add(live.get(i).minus(base.rows.get(i)));
    }
    layers.add(new Layer(own, count(own) + count(unjoined) + queued));
    return base;
  }

  /** These rows have been restored from a layer that had so many. */
  void addOldest(List<Bits> rows, long written) {
    layers.addFirst(new Layer(rows, written));
  }

  private int layersToKeep(long liveRows) {
    long newerRows = liveRows;
    for (int i = 0; i < layers.size(); i++) {
      long rows = count(layers.get(i).rows);
      newerRows -= rows;
      if (rows <= Math.max(FEWEST_ROWS, newerRows)
          || 100 * rows < LEAST_LIVE_PERCENT * layers.get(i).written) {
        return i;
      }
    }
    return layers.size();
  }

  private static long count(List<Bits> rows) {
    return rows.stream().mapToLong(Bits::count).sum();
  }
}
