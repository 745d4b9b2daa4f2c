package dev.tallymark.cli.trial;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.SiteStreams;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A test's facts and closes, played to the engine that runs in a fleet. An answer comes when it
 * would there.
 */
final class Run {
  private static final long FUEL = 20_000_000;

  /** The line after which an answer came, and what it had waited for. */
  record Arrival(int line, Need need) {}

  private final Plan plan;
  private final Engine engine;
  private final Set<Atom> facts = new HashSet<>();
  private final Set<Atom> keptLate = new HashSet<>();
  private final Map<Atom, Arrival> answers = new LinkedHashMap<>();
  private final ReferenceChanges references = new ReferenceChanges();
  private Cut cut;
  private int line;

  /**
   * It takes the depots, the static facts and {@code since} from the test, and plays no step yet.
   */
  Run(Plan plan, TestFile.Case test) {
    this.plan = plan;
    var statics = new LinkedHashMap<String, List<byte[]>>();
    plan.schema().statics().forEach(relation -> statics.put(relation.name(), new ArrayList<>()));
    var named = new ArrayList<String>();
    List<String> declared = List.of();
    for (Step step : test.steps()) {
      switch (step) {
        case Step.Fact(_, Atom atom) when isStatic(atom) ->
            requireNonNull(statics.get(atom.relation().name())).add(atom.encode());
        case Step.Fact(_, Atom atom) -> named.add(atom.owner());
        case Step.Close close -> named.addAll(close.depots());
        case Step.Depots depots -> declared = depots.names();
        case Step.Since _, Step.Expectation _ -> {}
      }
    }
    List<String> depots =
        (declared.isEmpty() ? named : declared).stream().filter(site -> !isOffice(site)).toList();
    var roster =
        new Roster(depots.isEmpty() ? List.of("d000") : depots, plan.schema().referenceStreams());
    cut = Cut.level(roster, Math.max(1, plan.schema().streams().size()), Time.NEVER);
    engine =
        Engines.create(
            new Engine.Setup(plan.schema(), plan.stages().getFirst(), statics, sinceOf(test)),
            this::answered);
    line = test.line();
    engine.advance(cut);
    settle();
  }

  static long sinceOf(TestFile.Case test) {
    long since = Time.NEVER;
    for (Step step : test.steps()) {
      since = step instanceof Step.Since start ? start.time() : since;
    }
    return since;
  }

  void play(Step step) {
    line = step.line();
    if (step instanceof Step.Fact(_, Atom fact) && !isStatic(fact)) {
      take(fact);
    } else if (step instanceof Step.Close close) {
      close(close);
    }
    settle();
  }

  /** In the order in which they came. */
  Map<Atom, Arrival> answers() {
    return answers;
  }

  Optional<Arrival> arrivalOf(Atom pattern) {
    return answers.entrySet().stream()
        .filter(answer -> pattern.matches(answer.getKey()))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  SortedSet<String> waitingFor() {
    return engine.holdups(cut).stream()
        .map(Engine.Holdup::depot)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** The closes that a need still lacks, each as the line that would make it. */
  List<String> lacking(Need need) {
    var closes = new ArrayList<String>();
    for (Need.Part part : need.parts()) {
      List<String> depots = cut.awaited(part.stream(), part.depots());
      String behind =
          depots.stream()
              .filter(depot -> cut.through(part.stream(), depot) < part.through())
              .collect(Collectors.joining(", "));
      if (!behind.isEmpty()) {
        closes.add(
            "`close %s at %s through %s`"
                .formatted(
                    plan.schema().streams().get(part.stream()).name(),
                    behind,
                    Atom.time(part.through())));
      }
    }
    return closes;
  }

  private void take(Atom fact) {
    int stream = plan.schema().streamNumber(fact.relation().name());
    if (fact.relation().isReference()) {
      references.take(fact, cut.through(stream), line);
      return;
    }
    long closed = cut.through(stream, known(fact.owner()));
    if (keptLate.contains(fact)) {
      return;
    }
    if (facts.add(fact) && fact.clock() <= closed) {
      if (plan.schema().latenessOf(stream).isPresent() && keepsAsLate(fact, closed)) {
        return;
      }
      throw new Mistake(
          line,
          "this fact is late, so its depot would refuse it: %s has closed %s %s. To have it kept, declare the stream `late` in the schema"
              .formatted(
                  fact.owner(),
                  fact.relation().name(),
                  closed == Time.FOR_EVER ? "for ever" : "through " + Atom.time(closed)));
    }
    engine.fact(stream, fact.encode());
  }

  /** Stamps it as a depot with a manual clock does. */
  private boolean keepsAsLate(Atom fact, long closed) {
    int companion = plan.schema().streamNumber(Schema.companionOf(fact.relation().name()));
    long floor = Math.max(closed, cut.through(companion, fact.owner()));
    if (floor == Time.FOR_EVER) {
      return false;
    }
    var values = new ArrayList<>(fact.values());
    values.add(Optional.of(floor + 1));
    take(new Atom(plan.schema().streams().get(companion), List.copyOf(values)));
    return keptLate.add(fact);
  }

  /** A stream that is declared {@code late} takes its companion along. */
  private boolean closes(Step.Close close, int stream) {
    Schema schema = plan.schema();
    return close.streams().isEmpty()
        || close.streams().contains(stream)
        || schema
            .sourceOf(schema.streams().get(stream).name())
            .map(source -> schema.streamNumber(source.name()))
            .filter(
                source -> schema.latenessOf(source).isPresent() && close.streams().contains(source))
            .isPresent();
  }

  private void close(Step.Close close) {
    for (int stream = 0; stream < cut.streams(); stream++) {
      if (!closes(close, stream)) {
        continue;
      }
      for (String site :
          close.depots().isEmpty() ? cut.awaited(stream, Depots.ALL) : close.depots()) {
        if (isOffice(site) && plan.schema().isReference(stream)) {
          String name = plan.schema().streams().get(stream).name();
          for (byte[] row : references.closedBetween(name, cut.through(stream), close.through())) {
            engine.fact(stream, row);
          }
          cut = cut.afterOffice(stream, close.through());
        } else if (!isOffice(site) && !plan.schema().isReference(stream)) {
          cut = cut.after(stream, known(site), close.through());
        }
      }
    }
    engine.advance(cut);
  }

  private boolean isOffice(String site) {
    return new SiteStreams(plan.schema(), site).areReferences();
  }

  private String known(String depot) {
    if (cut.roster().indexOf(depot) < 0) {
      throw new Mistake(line, depot + " is not one of the `depots`");
    }
    return depot;
  }

  private void settle() {
    try {
      if (!engine.run(FUEL)) {
        throw new Mistake(
            line,
            "the program does not come to rest. Does a recursion never end, or a tick begin at 0 for want of a `since`?");
      }
    } catch (Runaway e) {
      throw new Mistake(line, "the program ran away: " + e.getMessage());
    }
  }

  private void answered(int send, Tuple tuple) {
    if (plan.stages().getFirst().sends().get(send) instanceof Send.Answer(_, int output)) {
      answers.putIfAbsent(
          Atom.decode(plan.outputs().get(output), tuple.values()), new Arrival(line, tuple.need()));
    }
  }

  private static boolean isStatic(Atom fact) {
    return fact.relation().kind() instanceof Relation.Static;
  }
}
