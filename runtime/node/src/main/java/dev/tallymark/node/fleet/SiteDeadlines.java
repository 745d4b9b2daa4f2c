package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The latest times, such as {@code due}, that a depot's facts name beside their clocks. They
 * outlast the facts, so that a change can tell whether anything may still be waiting on those.
 *
 * @param surveyed for each stream, the spans have all facts up to this clock
 */
public record SiteDeadlines(List<Long> surveyed, List<Span> spans) {
  public static final SiteDeadlines NONE = new SiteDeadlines(List.of(), List.of());

  /** Of one column. A depot keeps its facts for 16 steps. */
  private static final int MOST_SPANS = 24;

  private static final Comparator<Span> ORDER =
      Comparator.comparingInt(Span::stream)
          .thenComparingInt(Span::column)
          .thenComparingLong(Span::through)
          .thenComparingLong(Span::after)
          .thenComparingLong(Span::latest);

  /** No fact with a clock after {@code after} and up to {@code through} has a later time. */
  public record Span(int stream, int column, long after, long through, long latest) {
    private boolean isOfColumn(Span other) {
      return stream == other.stream && column == other.column;
    }

    private Span and(Span other) {
      return new Span(
          stream,
          column,
          Math.min(after, other.after),
          Math.max(through, other.through),
          Math.max(latest, other.latest));
    }
  }

  public long surveyed(int stream) {
    return stream < surveyed.size() ? surveyed.get(stream) : Time.NEVER;
  }

  /** Of the facts with these clocks. {@link Time#FOR_EVER} if some have not been surveyed. */
  long latest(int stream, int column, long since, long through) {
    return surveyed(stream) < through
        ? Time.FOR_EVER
        : spans.stream()
            .filter(span -> span.stream == stream && span.column == column)
            .filter(span -> span.after < through && since <= span.through)
            .mapToLong(Span::latest)
            .max()
            .orElse(Time.NEVER);
  }

  /**
   * All that either knows. An expired span becomes part of the next unless it names a later time.
   * So one fact with a wrong year bars nothing once a program has given that fact up.
   */
  public SiteDeadlines and(SiteDeadlines other, long expiredThrough) {
    var merged = new ArrayList<Span>();
    for (Span span : Stream.concat(spans.stream(), other.spans.stream()).sorted(ORDER).toList()) {
      Span whole = span;
      while (!merged.isEmpty() && takesIn(whole, merged.getLast(), expiredThrough)) {
        whole = whole.and(merged.removeLast());
      }
      merged.add(whole);
      int oldest = merged.size() - 1 - MOST_SPANS;
      if (oldest >= 0 && merged.get(oldest).isOfColumn(span)) {
        merged.set(oldest, merged.get(oldest).and(merged.remove(oldest + 1)));
      }
    }
    return new SiteDeadlines(
        IntStream.range(0, Math.max(surveyed.size(), other.surveyed.size()))
            .mapToObj(stream -> Math.max(surveyed(stream), other.surveyed(stream)))
            .toList(),
        List.copyOf(merged));
  }

  private static boolean takesIn(Span span, Span earlier, long expiredThrough) {
    return span.isOfColumn(earlier)
        && (span.through == earlier.through
            || (span.through <= expiredThrough && span.latest >= earlier.latest));
  }

  public void write(Out out) {
    out.list(surveyed, (through, o) -> o.signed(through))
        .list(
            spans,
            (span, o) ->
                o.natural(span.stream)
                    .natural(span.column)
                    .signed(span.through)
                    .signed(span.through - span.after)
                    .signed(span.latest - span.through));
  }

  public static SiteDeadlines read(In in) {
    return new SiteDeadlines(
        List.copyOf(in.list(In::signed)), List.copyOf(in.list(SiteDeadlines::readSpan)));
  }

  private static Span readSpan(In in) {
    int stream = in.index();
    int column = in.index();
    long through = in.signed();
    return new Span(stream, column, through - in.signed(), through, through + in.signed());
  }
}
