package dev.tallymark.node.estimate;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.analyzer.place.SentFacts;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.engine.query.Saturating;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The rows that some programs have the shards keep. Tables with the same facts and key share an
 * arrangement, which has the columns of them all, for as long as any of them needs a row.
 */
public final class KeptRows {
  /** Some program keeps the rows from {@code since} on, each for at least so long. */
  public record Kept(ArrangementSpec spec, long since, long windowMillis) {
    boolean isForEver() {
      return windowMillis == RetentionLag.UNBOUNDED;
    }

    boolean reachesBackTo(long time, long present) {
      return since <= time && (isForEver() || Saturating.subtract(present, windowMillis) <= time);
    }

    boolean hasHistoryOf(Kept other) {
      return since <= other.since && spec.covers(other.spec);
    }

    private Kept with(Kept other) {
      return new Kept(
          spec.covers(other.spec) ? spec : spec.withColumnsOf(other.spec),
          Math.min(since, other.since),
          Math.max(windowMillis, other.windowMillis));
    }
  }

  private record Rows(int stream, int key, OptionalInt home, List<ArrangementSpec.Guard> guards) {}

  private final Map<Rows, Kept> arrangements = new LinkedHashMap<>();

  /** The arranged tables of a plan that reads from that time on. */
  static List<Kept> of(Plan plan, long since) {
    return of(plan, since, _ -> true);
  }

  /** Without those about one depot, route or the like, which few programs could share. */
  public static List<Kept> broadOf(Plan plan, long since) {
    Map<String, SentFacts> sent = SentFacts.of(plan);
    return of(plan, since, table -> !requireNonNull(sent.get(table)).isNarrow());
  }

  private static List<Kept> of(Plan plan, long since, Predicate<String> tables) {
    return plan.stages().stream()
        .flatMap(stage -> ArrangedReads.of(plan.schema(), stage).stream())
        .filter(read -> tables.test(read.relation()))
        .map(read -> new Kept(read.spec(), read.since(plan.schema(), since), read.windowMillis()))
        .toList();
  }

  public void add(Kept table) {
    ArrangementSpec spec = table.spec;
    arrangements.merge(
        new Rows(spec.stream(), spec.key(), spec.home(), spec.guards()), table, Kept::with);
  }

  KeptRows with(List<Kept> tables) {
    var both = new KeptRows();
    both.arrangements.putAll(arrangements);
    tables.forEach(both::add);
    return both;
  }

  /** The same rows, with the columns of those tables whose rows they are. */
  KeptRows withColumnsOf(List<Kept> tables) {
    return with(
        tables.stream()
            .flatMap(
                table ->
                    all()
                        .map(
                            kept ->
                                new Kept(
                                    kept.spec.withColumnsOf(table.spec),
                                    kept.since,
                                    kept.windowMillis))
                        .filter(wider -> wider.spec.covers(table.spec)))
            .toList());
  }

  Stream<Kept> all() {
    return arrangements.values().stream();
  }

  /** The arrangements that have the table's key, and all its columns and facts. */
  Stream<Kept> covering(Kept table) {
    return all().filter(kept -> kept.spec.covers(table.spec));
  }
}
