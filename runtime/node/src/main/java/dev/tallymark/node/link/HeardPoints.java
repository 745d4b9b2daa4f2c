package dev.tallymark.node.link;

import dev.tallymark.node.fleet.HeardCloses;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/**
 * How much of some depots' logs a tally node has heard of. It tells that to the others, and stores
 * it in the same form.
 *
 * @param asks whether the sender wants all that the receiver knows
 */
public record HeardPoints(boolean asks, List<Point> points) {
  /** A committed point of the depot's log, and the closes that an answer can have relied on. */
  public record Point(String depot, LogPoint point, HeardCloses closes) {
    public static Point start(String depot) {
      return new Point(depot, LogPoint.START, HeardCloses.NONE);
    }

    /** This same object, if the others add nothing. */
    public Point raisedTo(LogPoint otherPoint, HeardCloses otherCloses) {
      boolean isFurther = otherPoint.position() > point.position();
      HeardCloses both = closes.and(otherCloses);
      return isFurther || !both.equals(closes)
          ? new Point(depot, isFurther ? otherPoint : point, both)
          : this;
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
    return new HeardPoints(false, points);
  }

  public byte[] encode() {
    return new Out().flag(asks).list(points, Point::write).toBytes();
  }

  public static HeardPoints decode(byte[] bytes) {
    var in = new In(bytes);
    return new HeardPoints(in.flag(), in.list(Point::read));
  }
}
