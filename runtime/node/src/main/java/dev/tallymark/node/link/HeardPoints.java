package dev.tallymark.node.link;

import dev.tallymark.language.core.Reference;
import dev.tallymark.node.fleet.HeardCloses;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How much of some depots' logs a tally node has heard of. It tells that to the others, and stores
 * it in the same form.
 *
 * @param asks whether the sender wants all that the receiver knows
 * @param watch in such a question, and in its reply
 */
public record HeardPoints(boolean asks, List<Point> points, Optional<Watch> watch) {
  private static final int WATCH_TAG = 0;
  private static final int OFFICE_TAG = 1;

  /**
   * @param round names a question, and the reply to it
   * @param lengths in a reply, each depot's {@link SeenPoints#watchedFrom}
   */
  public record Watch(long round, SortedMap<String, Long> lengths) {
    private void write(Out out) {
      out.fixed(round)
          .list(lengths.entrySet(), (one, o) -> o.text(one.getKey()).natural(one.getValue()));
    }

    private static Watch read(In in) {
      var watch = new Watch(in.fixed(), new TreeMap<>());
      for (int left = in.index(); left > 0; left--) {
        watch.lengths.put(in.text(), in.natural());
      }
      return watch;
    }
  }

  /**
   * A committed point of the depot's log, and the closes that an answer can have relied on.
   *
   * @param sealed the furthest seal, for the office alone. If that is lost, it begins anew from
   *     these closes, which no checkpoint may have.
   */
  public record Point(String depot, LogPoint point, HeardCloses closes, Reach sealed) {
    public Point(String depot, LogPoint point, HeardCloses closes) {
      this(depot, point, closes, Reach.START);
    }

    public static Point start(String depot) {
      return new Point(depot, LogPoint.START, HeardCloses.NONE);
    }

    /** This same object, if the others add nothing. */
    public Point raisedTo(LogPoint otherPoint, HeardCloses otherCloses, Reach otherSealed) {
      boolean isNewSeal = otherSealed.isAfter(sealed) && depot.equals(Reference.OFFICE);
      boolean isFurther = otherPoint.position() > point.position();
      HeardCloses both = closes.and(otherCloses);
      return isFurther || isNewSeal || !both.equals(closes)
          ? new Point(depot, isFurther ? otherPoint : point, both, isNewSeal ? otherSealed : sealed)
          : this;
    }

    private Point withSealOfOffice(Reach seal) {
      return raisedTo(point, closes, seal);
    }

    private void write(Out out) {
      point.write(out.text(depot));
      closes.write(out);
    }

    private static Point read(In in) {
      return new Point(in.text(), LogPoint.read(in), HeardCloses.read(in));
    }
  }

  public static HeardPoints telling(List<Point> points) {
    return new HeardPoints(false, points, Optional.empty());
  }

  public byte[] encode() {
    Out out = new Out().flag(asks).list(points, Point::write);
    Optional<Reach> office =
        points.stream().map(Point::sealed).filter(one -> one.isAfter(Reach.START)).findFirst();
    if (watch.isPresent() || office.isPresent()) {
      new TaggedFields()
          .putIfPresent(WATCH_TAG, watch, Watch::write)
          .putIfPresent(OFFICE_TAG, office, Reach::write)
          .write(out);
    }
    return out.toBytes();
  }

  public static HeardPoints decode(byte[] bytes) {
    var in = new In(bytes);
    boolean asks = in.flag();
    List<Point> points = in.list(Point::read);
    if (!in.hasMore()) {
      return new HeardPoints(asks, points, Optional.empty());
    }
    TaggedFields fields = TaggedFields.read(in);
    Reach office = fields.get(OFFICE_TAG, Reach::read).orElse(Reach.START);
    return new HeardPoints(
        asks,
        points.stream().map(one -> one.withSealOfOffice(office)).toList(),
        fields.get(WATCH_TAG, Watch::read));
  }
}
