package dev.tallymark.node.fleet;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** A running total over a fleet's programs. Make each one once, as a constant. */
public final class ProgramTotal {
  private record Subtotal(long all, Map<String, Long> byAuthor) {}

  private final PagedMap.Summary<Deployment, Subtotal> subtotal;

  public ProgramTotal(ToLongFunction<Deployment> measure) {
    subtotal =
        page -> {
          long all = 0;
          var byAuthor = new HashMap<String, Long>();
          for (Deployment program : page) {
            long size = measure.applyAsLong(program);
            all += size;
            byAuthor.merge(program.author(), size, Long::sum);
          }
          return new Subtotal(all, byAuthor);
        };
  }

  public long of(Fleet fleet) {
    return fleet.programs().summaries(subtotal).stream().mapToLong(Subtotal::all).sum();
  }

  public long ofAuthor(Fleet fleet, String author) {
    return fleet.programs().summaries(subtotal).stream()
        .mapToLong(page -> page.byAuthor.getOrDefault(author, 0L))
        .sum();
  }
}
