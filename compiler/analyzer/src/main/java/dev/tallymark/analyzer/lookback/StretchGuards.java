package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Rewrites a program so that each output has just the rows with a derivation in its {@link
 * Stretch}.
 *
 * <p>A derivation's <i>positive facts</i> are the facts and ticks that it reaches through atoms and
 * through thresholds that stream. Each relation on the way gets a part with one rule for each
 * subgoal that can hold the fact of the stretch. Negations, aggregates that wait and reads of a
 * state still see whole relations, so every row is true, and keeps its stamp.
 */
public final class StretchGuards {
  private static final String WHOLE = "/undivided";

  /** The derivations of a relation that one of its copies has. */
  private enum Part {
    /** Some positive fact is in the stretch. */
    WITHIN,
    /** No positive fact is after the stretch. */
    NO_LATER,
    /** There is no positive fact. */
    FACTLESS,
    /** It has one of the {@link KeptDeadlines}. */
    KEPT,
    /** The {@link Bridge} finds it. */
    BRIDGED
  }

  private record Copy(String relation, Part part, Stretch stretch) {}

  private final Analysis analysis;
  private final Program program;
  private final Needs needs;
  private final ExactStamps stamps;
  private final StampTests tests = new StampTests("stretch");
  private final Set<String> withFactless;
  private final KeptDeadlines deadlines;
  private final List<BridgeRules> bridges = new ArrayList<>();
  private final Map<Copy, String> names = new LinkedHashMap<>();
  private final ArrayDeque<Copy> pending = new ArrayDeque<>();

  private StretchGuards(Analysis analysis) {
    this.analysis = analysis;
    program = analysis.program();
    needs = analysis.needs();
    stamps = new ExactStamps(analysis);
    withFactless = new HashSet<>();
    deadlines = new KeptDeadlines(analysis);
    for (int known = -1; known < withFactless.size(); ) {
      known = withFactless.size();
      program.rules().stream()
          .filter(rule -> mayBeFactless(rule.body()))
          .forEach(rule -> withFactless.add(rule.head().relation()));
    }
  }

  /** An output with no stretch stays whole. */
  public static Program apply(Analysis analysis, Map<String, Stretch> stretches) {
    return new StretchGuards(analysis)
        .rewritten(
            analysis.program().outputs(),
            stretches,
            List.of(Part.WITHIN, Part.FACTLESS, Part.KEPT, Part.BRIDGED));
  }

  /** One output, with only its derivations that have a positive fact. */
  static Program withFacts(Analysis analysis, String output, Stretch stretch) {
    return new StretchGuards(analysis)
        .rewritten(List.of(output), Map.of(output, stretch), List.of(Part.WITHIN));
  }

  /** One output, with only its derivations that have none. */
  static Program withoutFacts(Analysis analysis, String output) {
    return new StretchGuards(analysis)
        .rewritten(List.of(output), Map.of(output, Stretch.ALL), List.of(Part.FACTLESS));
  }

  /** One output, with only what its bridge gives. */
  static Program bridged(Analysis analysis, String output, Stretch stretch) {
    return new StretchGuards(analysis)
        .rewritten(List.of(output), Map.of(output, stretch), List.of(Part.BRIDGED));
  }

  /** Whether the atom can hold positive facts. The inserts of a state are named {@code +state}. */
  static boolean isPositive(Literal.Atom atom, Needs needs) {
    return !needs.timeless(atom) && !atom.relation().startsWith("+");
  }

  static boolean isThreshold(Literal literal, Rule rule, Analysis analysis) {
    return literal instanceof Literal.Aggregate
        && analysis.thresholds(rule).stream().anyMatch(one -> one.aggregate().equals(literal));
  }

  private Program rewritten(
      List<String> outputs, Map<String, Stretch> stretches, List<Part> parts) {
    var relations = new LinkedHashMap<>(program.relations());
    var renaming = new HashMap<String, String>();
    var ofOutputs = new LinkedHashMap<Copy, List<Rule>>();
    for (String output : outputs) {
      if (stretches.get(output) instanceof Stretch stretch
          && program.relation(output).kind() instanceof Relation.Derived
          && !needs.timeless(output)) {
        renaming.put(output, output + WHOLE);
        declare(relations, output, output + WHOLE);
        parts.stream()
            .filter(part -> part != Part.FACTLESS || withFactless.contains(output))
            .map(part -> new Copy(output, part, stretch))
            .forEachOrdered(copy -> ofOutputs.put(copy, rulesOfOutput(copy)));
      }
    }
    var rules = new ArrayList<>(program.rules());
    while (!pending.isEmpty()) {
      Copy copy = pending.remove();
      String name = nameOf(copy);
      rulesOf(copy).forEach(rule -> rules.add(withHead(name, rule)));
      if (!withFactless.contains(copy.relation)
          && !copy.stretch.hasWindowGuards()
          && copy.stretch.passedOver().bridge().isEmpty()
          && !copy.stretch.passedOver().endsTicks()
          && ofOutputs.remove(copy) != null) {
        renaming.put(name, copy.relation);
      } else {
        declare(relations, copy.relation, name);
      }
    }
    deadlines.addTo(relations, rules);
    bridges.forEach(bridge -> bridge.addTo(relations, rules));
    rules.replaceAll(rule -> ScopedProgram.renamed(rule, renaming));
    // Only an output may mix tokens with open values, so it has the rules, and copies no relation.
    ofOutputs.forEach(
        (copy, own) ->
            own.forEach(
                rule -> rules.add(withHead(copy.relation, ScopedProgram.renamed(rule, renaming)))));
    return ScopedProgram.withUsedRules(
        new Program(program.schema(), relations, rules, outputs, program.directives()),
        relations,
        rules);
  }

  private List<Rule> rulesOfOutput(Copy copy) {
    Stretch stretch = copy.stretch;
    boolean byWindowsAlone =
        copy.part == Part.WITHIN
            && stretch.hasWindowGuards()
            && stretch.after() == Time.NEVER
            && stretch.through() == Time.FOR_EVER;
    List<Rule> rules = byWindowsAlone ? needs.dependencies().rules(copy.relation) : rulesOf(copy);
    return rules.stream()
        .map(
            rule ->
                new Rule(rule.head(), concat(rule.body(), stretch.windowGuards(rule)), rule.span()))
        .toList();
  }

  private List<Rule> rulesOf(Copy copy) {
    if (copy.part == Part.KEPT) {
      return deadlines.of(copy.relation, copy.stretch);
    }
    if (copy.part == Part.BRIDGED) {
      return copy.stretch.passedOver().bridge().map(one -> rulesOf(copy, one)).orElse(List.of());
    }
    var rules = new ArrayList<Rule>();
    for (Rule rule : needs.dependencies().rules(copy.relation)) {
      List<List<Literal>> bodies =
          switch (copy.part) {
            case WITHIN -> within(rule, rule.body(), copy.stretch);
            case NO_LATER -> List.of(noLater(rule, rule.body(), copy.stretch));
            default -> factless(rule, rule.body(), copy.stretch).stream().toList();
          };
      bodies.forEach(body -> rules.add(new Rule(rule.head(), body, rule.span())));
    }
    return rules;
  }

  private List<Rule> rulesOf(Copy copy, Bridge bridge) {
    bridges.add(new BridgeRules(analysis, copy.relation, bridge));
    return bridges
        .getLast()
        .of(
            copy.stretch.factlessUntil(),
            later -> rulesOf(new Copy(copy.relation, Part.WITHIN, later)),
            deadlines);
  }

  /** Bodies that between them have just those bindings of this one with a fact in the stretch. */
  private List<List<Literal>> within(Rule rule, List<Literal> body, Stretch stretch) {
    var cases = new LinkedHashSet<List<Literal>>();
    for (int i = 0; i < body.size(); i++) {
      if (body.get(i) instanceof Literal.Atom atom && isPositive(atom, needs)) {
        if (clockOf(atom, program).orElse(null) instanceof Term clock) {
          if (!(stretch.passedOver().endsTicks()
              && program.relation(atom.relation()).kind() instanceof Relation.Tick)) {
            cases.add(concat(usable(rule, body, stretch), isIn(stretch, atom, clock)));
          }
        } else {
          List<Literal> before = usable(rule, body.subList(0, i), stretch);
          List<Literal> after = usable(rule, body.subList(i + 1, body.size()), stretch);
          cases.add(concat(concat(before, List.of(copyOf(atom, Part.WITHIN, stretch))), after));
        }
      } else if (body.get(i) instanceof Literal.Point point && isThreshold(point, rule, analysis)) {
        for (List<Literal> member : within(rule, point.body(), stretch)) {
          cases.add(concat(usable(rule, body, stretch), tests.apart(member, point.outer())));
        }
      }
    }
    return List.copyOf(cases);
  }

  private List<Literal> usable(Rule rule, List<Literal> body, Stretch stretch) {
    return stretch.usesLaterFacts() ? body : noLater(rule, body, stretch);
  }

  private List<Literal> isIn(Stretch stretch, Literal.Atom atom, Term clock) {
    var guards = new ArrayList<Literal>();
    if (stretch.lowerClock() != Time.NEVER) {
      long first = stretch.lowerClock() + 1;
      if (stretch.lowerClock() < lastClock(stretch, atom)
          && program.relation(atom.relation()).kind() instanceof Relation.Tick tick) {
        first -= Math.floorMod(first, tick.period());
      }
      guards.add(ImpliedBounds.atLeast(clock, first));
    }
    if (stretch.through() != Time.FOR_EVER && stretch.usesLaterFacts()) {
      guards.add(ImpliedBounds.atMost(clock, lastClock(stretch, atom)));
    }
    return guards;
  }

  private long lastClock(Stretch stretch, Literal.Atom atom) {
    return program.relation(atom.relation()).kind() instanceof Relation.Tick
        ? Math.max(stretch.through(), stretch.passedOver().lastTick())
        : stretch.through();
  }

  private List<Literal> noLater(Rule rule, List<Literal> body, Stretch stretch) {
    var guarded = new ArrayList<Literal>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Atom atom && isPositive(atom, needs)) {
        if (clockOf(atom, program).orElse(null) instanceof Term clock) {
          guarded.add(atom);
          guarded.add(ImpliedBounds.atMost(clock, lastClock(stretch, atom)));
        } else {
          guarded.add(copyOf(atom, Part.NO_LATER, stretch));
        }
      } else if (literal instanceof Literal.Point point && isThreshold(point, rule, analysis)) {
        guarded.add(Points.with(point, noLater(rule, point.body(), stretch)));
      } else {
        guarded.add(literal);
      }
    }
    return List.copyOf(guarded);
  }

  private boolean mayBeFactless(List<Literal> body) {
    return body.stream()
        .noneMatch(
            literal ->
                literal instanceof Literal.Atom atom
                    && isPositive(atom, needs)
                    && !withFactless.contains(atom.relation()));
  }

  /** Empty if every binding of the body has a positive fact. */
  private Optional<List<Literal>> factless(Rule rule, List<Literal> body, Stretch stretch) {
    if (!mayBeFactless(body)) {
      return Optional.empty();
    }
    var guarded = new ArrayList<Literal>();
    for (Literal literal : body) {
      if (needs.timeless(literal)) {
        guarded.add(literal);
      } else if (literal instanceof Literal.Atom atom && isPositive(atom, needs)) {
        guarded.add(copyOf(atom, Part.FACTLESS, stretch));
      } else if (literal instanceof Literal.Atom inserts) {
        guarded.add(inserts);
        if (stamps.isExact(inserts.relation())) {
          guarded.addAll(areOver(stamps.settling(inserts), Variables.of(inserts), stretch));
        }
      } else if (literal instanceof Literal.Aggregate fold && isThreshold(fold, rule, analysis)) {
        if (factless(rule, fold.body(), stretch).orElse(null) instanceof List<Literal> members) {
          guarded.add(Points.with(fold, members));
        } else if (fold.fold() == Literal.Fold.COUNT) {
          guarded.add(Literals.equal(fold.result(), new Term.Numeric(0, fold.result().type())));
        } else {
          return Optional.empty();
        }
      } else if (literal instanceof Literal.Point point) {
        guarded.add(point);
        guarded.addAll(areOver(needs.need(point), point.outer(), stretch));
      }
    }
    return Optional.of(List.copyOf(guarded));
  }

  private List<Literal> areOver(
      List<Wait> waits, Collection<Term.Variable> given, Stretch stretch) {
    long until = stretch.factlessUntil();
    return until == Time.FOR_EVER
        ? List.of()
        : waits.stream().map(wait -> tests.noLater(wait, given, until)).toList();
  }

  /** A late fact belongs to the version in whose stretch its event was. */
  public static Optional<Term> clockOf(Literal.Atom atom, Program program) {
    int column = LookBackAnalysis.clockOf(program.relation(atom.relation()));
    return column < 0
        ? Optional.empty()
        : LateUnions.ownClock(atom, program.schema())
            .or(() -> Optional.of(atom.arguments().get(column)));
  }

  private Literal.Atom copyOf(Literal.Atom atom, Part part, Stretch stretch) {
    return new Literal.Atom(
        nameOf(new Copy(atom.relation(), part, stretch)), atom.arguments(), atom.span());
  }

  private String nameOf(Copy copy) {
    if (names.get(copy) instanceof String known) {
      return known;
    }
    String name = copy.relation + "/stretch " + (names.size() + 1);
    names.put(copy, name);
    pending.add(copy);
    return name;
  }

  private void declare(Map<String, Relation> relations, String like, String name) {
    Relation model = program.relation(like);
    relations.put(name, new Relation(name, model.columns(), new Relation.Derived(), model.span()));
  }

  private static Rule withHead(String relation, Rule rule) {
    Literal.Atom head = rule.head();
    return new Rule(
        new Literal.Atom(relation, head.arguments(), head.span()), rule.body(), rule.span());
  }

  private static List<Literal> concat(List<Literal> body, List<Literal> more) {
    return Stream.concat(body.stream(), more.stream()).toList();
  }
}
