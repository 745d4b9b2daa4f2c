package dev.tallymark.node.link;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.PagedMap;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a node means by its programs' ids: the {@linkplain Deployment#reign reign} of each, as runs.
 * It grows with the catalog's elections, and not with the programs.
 */
public record Reigns(NavigableMap<Long, Long> byFirstId) {
  public static final Reigns NONE = new Reigns(new TreeMap<>());

  /** All of a fleet's programs of one reign have ids in this range. */
  public record Span(long reign, long first, long last) {
    private static final PagedMap.Summary<Deployment, List<Span>> OF_PAGE =
        page -> joined(page.stream().map(one -> new Span(one.reign(), one.id(), one.id())));

    public static List<Span> of(Fleet fleet) {
      return joined(fleet.programs().summaries(OF_PAGE).stream().flatMap(List::stream));
    }

    private static List<Span> joined(Stream<Span> spans) {
      var byReign = new TreeMap<Long, Span>();
      spans.forEach(span -> byReign.merge(span.reign, span, Span::including));
      return List.copyOf(byReign.values());
    }

    private Span including(Span other) {
      return new Span(reign, Math.min(first, other.first), Math.max(last, other.last));
    }
  }

  /** Whether every id of the span, from {@code least} on, is of its reign here too. */
  boolean agreeWith(Span span, long least) {
    Map.Entry<Long, Long> run = byFirstId.floorEntry(span.last);
    return span.last < least
        || (run != null
            && run.getValue() == span.reign
            && run.getKey() <= Math.max(span.first, least));
  }

  public static Reigns of(Collection<Deployment> programs) {
    var byId = new TreeMap<Long, Long>();
    programs.forEach(program -> byId.put(program.id(), program.reign()));
    var runs = new TreeMap<Long, Long>();
    byId.forEach(
        (id, reign) -> {
          if (runs.isEmpty() || !runs.lastEntry().getValue().equals(reign)) {
            runs.put(id, reign);
          }
        });
    return new Reigns(runs);
  }

  /** Only for an id that the node has. */
  public boolean agreeWith(Deployment program) {
    Map.Entry<Long, Long> run = byFirstId.floorEntry(program.id());
    return run != null && run.getValue() == program.reign();
  }

  void write(Out out) {
    out.list(byFirstId.entrySet(), (run, o) -> o.natural(run.getKey()).fixed(run.getValue()));
  }

  static Reigns read(In in) {
    var runs = new TreeMap<Long, Long>();
    for (int left = in.index(); left > 0; left--) {
      runs.put(in.natural(), in.fixed());
    }
    return new Reigns(runs);
  }
}
