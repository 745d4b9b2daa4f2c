package dev.tallymark.tally.twin;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.HeardCloses;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.link.HeardPoints;
import dev.tallymark.node.link.HeardPoints.Point;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The furthest point of each depot's log that a node knows of, for all its threads. Whatever it
 * returns has been written, though perhaps not synced.
 *
 * <p>A close moves every depot's point, so one record takes all that move together. The records lie
 * in a ring, whose first has every point. Points only rise, so a start takes the highest of them
 * all, and nothing need be deleted.
 */
public final class KnownPoints {
  private static final int RECORDS = 64;

  /** Stands for the depot in the key of a record. Formats 9 have a key for each depot. */
  private static final String RING = "";

  private final Map<String, Point> byDepot = new LinkedHashMap<>();
  private int nextRecord;

  public KnownPoints(Disk disk) {
    byte[] prefix = Space.FURTHEST.key().toBytes();
    for (Disk.Item item :
        disk.scan(prefix, Space.after(prefix), Integer.MAX_VALUE, Integer.MAX_VALUE)) {
      var key = new In(item.key());
      var _ = key.skip(prefix.length);
      String depot = key.text();
      var _ =
          raise(
              depot.equals(RING)
                  ? HeardPoints.decode(item.value()).points()
                  : List.of(
                      new Point(depot, LogPoint.read(new In(item.value())), HeardCloses.NONE)));
    }
  }

  synchronized Point of(String depot) {
    return byDepot.get(depot) instanceof Point known ? known : Point.start(depot);
  }

  synchronized List<Point> all() {
    return List.copyOf(byDepot.values());
  }

  /** Writes those that are news. Every twin tells of the same points, so mostly none is. */
  synchronized void learn(List<Point> told, Disk disk) {
    List<Point> news = raise(told);
    if (!news.isEmpty()) {
      write(news, disk);
    }
  }

  /** It writes in any case, so that the caller's next sync covers what other threads wrote. */
  synchronized void save(List<Point> heard, Disk disk) {
    write(raise(heard), disk);
  }

  @SuppressWarnings("ReferenceEquality") // see raisedTo
  private List<Point> raise(List<Point> points) {
    var news = new ArrayList<Point>();
    for (Point one : points) {
      Point before = of(one.depot());
      Point after = before.raisedTo(one.point(), one.closes(), one.sealed());
      if (after != before) {
        byDepot.put(after.depot(), after);
        news.add(after);
      }
    }
    return news;
  }

  private void write(List<Point> news, Disk disk) {
    Out key = Space.FURTHEST.key().text(RING).natural(nextRecord);
    byte[] record = HeardPoints.telling(nextRecord == 0 ? all() : news).encode();
    disk.write(new Batch().put(key.toBytes(), record));
    nextRecord = (nextRecord + 1) % RECORDS;
  }
}
