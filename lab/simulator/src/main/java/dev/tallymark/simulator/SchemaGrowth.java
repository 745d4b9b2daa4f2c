package dev.tallymark.simulator;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.oracle.Fact;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * In some runs the schema grows twice. Scanners then send facts of the new streams, and old facts
 * again with other values in the new columns, and programs are added that read all that.
 */
final class SchemaGrowth {
  private static final String OUT = ".decl out(a: symbol, b: number)\n.output out\n";

  /** The rules for each revision after the founding one. Each reads something that it added. */
  private static final List<List<String>> RULES =
      List.of(
          List.of(
              "out(l, t) :- scan{lane: l, at: t}.",
              "out(p, t) :- scan{parcel: p, lane: \"main\", at: t}.",
              "out(p, c) :- damage{parcel: p, cost: c}.",
              "out(d, t) :- scan{depot: d, lane: \"main\", at: t}, !{ scan{depot: d, lane: \"side\", at: u}, t <= u, u <= t + 2 }.",
              "out(l, r) :- scan_late{lane: l, recorded: r}.",
              "out(n, r) :- scan{depot: d}, region{depot: d, name: n, rank: r}.",
              "out(p, t) :- scan{parcel: p, at: t}, !{ damage{parcel: p, at: u}, t < u, u <= t + 3 }.",
              "out(p, t) :- damage{parcel: p, at: t}, !{ scan{parcel: p, lane: \"main\", at: u}, t < u, u <= t + 3 }.",
              "out(d, n) :- scan{depot: d, at: t}, n = count : { scan{depot: d, at: u}, t - 2 <= u, u <= t }.",
              "out(d, t) :- damage{depot: d, at: t}, !{ damage{depot: d, at: u}, t < u, u <= t + 2 }."),
          List.of(
              "out(p, g) :- scan{parcel: p, grade: g}.",
              "out(c, k) :- damage{cause: c, cost: k}, !kind(c).",
              "out(c, r) :- damage_late{cause: c, recorded: r}.",
              "out(p, t) :- scan{parcel: p, at: t, note: \"none\"}.",
              "out(d, t) :- scan{depot: d, at: t}, !{ audit{at: u}, t < u, u <= t + 2 }.",
              "out(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, grade: g, at: u}, g < 0, t < u, u <= t + 3 }.",
              "out(d, n) :- audit{depot: d, at: t}, n = count : { scan{depot: d, at: u}, t - 4 <= u, u <= t }."),
          List.of(
              "out(p, g) :- scan{parcel: p, grade: g}.",
              "out(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, lane: \"main\", at: u}, t < u, u <= t + 3 }.",
              "out(d, n) :- scan{depot: d, at: t}, n = count : { scan{depot: d, at: u}, t - 2 <= u, u <= t }.",
              ".late scan 0s\nout(l, r) :- scan_late{lane: l, recorded: r}."));

  private final Dice dice;
  private final World world;
  private final Shape shape;
  private final Operator operator;
  private final Collection<Scanner> scanners;
  private final Consumer<Change.AddProgram> deploy;
  private final int last;
  private long revisions;

  /** {@code scanners} is a live view. */
  SchemaGrowth(
      long seed,
      Cluster cluster,
      Shape shape,
      Operator operator,
      Collection<Scanner> scanners,
      Consumer<Change.AddProgram> deploy) {
    dice = new Dice(new SplittableRandom(seed ^ 0x5C4E3A));
    last = seed >= Workload.FIRST_LATE_SEED ? Revisions.LATE : Revisions.LAST;
    world = cluster.world();
    this.shape = shape;
    this.operator = operator;
    this.scanners = scanners;
    this.deploy = deploy;
  }

  void start() {
    if (dice.percent(last == Revisions.LATE ? 60 : 20)) {
      grow(1);
    }
  }

  void report(Map<String, Long> seen) {
    seen.put("schemas added to", revisions);
  }

  private void grow(int revision) {
    operator.after(
        dice.between(0, shape.millis() / 3),
        new Change.ExtendSchema(Revisions.changes(revision)),
        _ -> {
          revisions++;
          for (int i = dice.between(1, 3); i > 0; i--) {
            deploy.accept(program("g" + revision + "-" + i, revision));
          }
          scanners.stream()
              .limit(6)
              .forEach(scanner -> send(scanner, revision, dice.between(2, 10)));
          if (revision < last) {
            grow(revision + 1);
          }
        });
  }

  private Change.AddProgram program(String name, int revision) {
    String text = OUT + dice.among(RULES.get(revision - 1));
    return new Change.AddProgram(name, text, 0, true)
        .with(
            CompiledProgram.compile(
                    Revisions.schema(revision),
                    shape.shards(),
                    new Source(name, text),
                    StartPoint.hidingBefore(0))
                .orElseThrow());
  }

  private void send(Scanner scanner, int revision, int calls) {
    if (calls > 0) {
      scanner.after(
          dice.upToOneOf(10, shape.millis() / 20),
          () ->
              scanner.append(
                  List.of(fact(scanner.depot(), revision)),
                  dice.percent(70),
                  _ -> send(scanner, revision, calls - 1)));
    }
  }

  private Fact fact(DepotRecord depot, int revision) {
    long closed =
        Math.clamp(depot.closed(0), 0, shape.wallClock() ? world.wallMillis() : Workload.LAST - 4);
    long clock = Math.max(0, closed + dice.between(-1, 4));
    String parcel = dice.among(List.of("a", "b"));
    if (revision > 1 && dice.percent(20)) {
      return fact("audit", depot, clock, List.of(clock, depot.name()));
    }
    if (dice.percent(40)) {
      List<Object> all =
          List.of(
              parcel,
              depot.name(),
              clock,
              dice.among(List.of(5L, 9L)),
              dice.among(List.of("dent", "wet")));
      return fact("damage", depot, clock, all.subList(0, 3 + Math.min(revision, Revisions.LAST)));
    }
    // Mostly one that the depot holds, and that an old program must not count again.
    List<Fact> scans = depot.facts().stream().filter(fact -> fact.stream().equals("scan")).toList();
    Fact old =
        scans.isEmpty() || dice.percent(30)
            ? fact(
                "scan",
                depot,
                clock,
                List.of(parcel, depot.name(), clock, clock, 1L, Workload.SECRET))
            : scans.get(Math.max(0, scans.size() - dice.between(1, 3)));
    var values = new ArrayList<>(old.values().subList(0, 6));
    values.add(dice.among(List.of("main", "side")));
    if (revision > 1) {
      values.addAll(
          List.of(dice.among(List.of("none", Workload.SECRET)), dice.among(List.of(-1L, 2L))));
    }
    return fact("scan", depot, old.clock(), values);
  }

  private static Fact fact(String stream, DepotRecord depot, long clock, List<Object> values) {
    return new Fact(stream, depot.name(), clock, Revisions.stored(stream, values));
  }
}
