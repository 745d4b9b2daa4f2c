package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.analyzer.lookback.Forerunner.Report;
import dev.tallymark.analyzer.lookback.SameRules.Version;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps a group from getting a second total where the log cannot, since the row does not show which
 * group it is. A run derives again which groups each {@link Forerunner} has given a row, and leaves
 * those out. So a group that the earlier version passed over still gets its total.
 */
final class GivenTotals {
  private static final String GIVEN = "/given by";

  private final Program written;
  private final long since;
  private final Version next;
  private final Map<String, Relation> relations;
  private final List<Rule> rules;

  /** For each output that has a guard, one rule for each of its ways. */
  private final Map<String, List<Rule>> guarded = new LinkedHashMap<>();

  private GivenTotals(Program written, Program own, long since) {
    this.written = written;
    this.since = since;
    next = new Version(own);
    relations = new LinkedHashMap<>(own.relations());
    rules = new ArrayList<>(own.rules());
  }

  /**
   * @param written the run's rules, before they have got its tables and its {@code since}
   * @param own the same rules with those
   */
  static Program leftOut(Program written, Program own, StartPoint start) {
    var totals = new GivenTotals(written, own, start.firstFact());
    List<Forerunner> all = start.scope().forerunners();
    for (int i = 0; i < all.size(); i++) {
      totals.guardAgainst(all.get(i), " forerunner " + i);
    }
    return totals.finish(own);
  }

  private void guardAgainst(Forerunner version, String suffix) {
    Program text = version.rulesBeside(written);
    var both = SameRules.of(Version.of(text, version.own(), since), next);
    Map<String, String> copies = copy(both, "/of" + suffix);
    Optional<SameRules> withPredecessor =
        version.predecessor().map(one -> SameRules.of(Version.of(text, one, since), both.old()));
    for (Report report : version.reports()) {
      List<TotalGroup> before = both.groupsOf(both.old(), report.output());
      List<TotalGroup> after = both.groupsOf(next, report.output());
      List<Rule> ways = guarded.computeIfAbsent(report.output(), this::writtenOut);
      for (int i = 0; i < after.size(); i++) {
        String given = nameOf(report, i, GIVEN + suffix);
        Way way = next.waysOf(report.output()).get(i);
        Literal guard =
            StampTests.none(isIn(given, after.get(i), report), Variables.of(way.body()));
        ways.set(i, with(ways.get(i), List.of(guard)));

        Way old =
            withArrivals(
                both.old().asRun(both.old().waysOf(report.output()).get(i)), both.old(), suffix);
        Rule rule =
            ScopedProgram.renamed(
                ruleOf(
                    given,
                    before.get(i),
                    report,
                    readingUpTo(version.until(), old.body(), both.old().rules(), false)),
                copies);
        var inForce = new ArrayList<>(finalBy(old, version.until()));
        if (version.from() != Time.NEVER) {
          inForce.add(StampTests.anyLater(old.waits(), version.from()));
        }
        add(with(rule, inForce));
        if (withPredecessor.orElse(null) instanceof SameRules pair) {
          String open = nameOf(report, i, "/open before" + suffix);
          addOpenGroups(
              open,
              pair,
              pair.groupsOf(pair.old(), report.output()).get(i),
              report,
              version.from());
          TotalGroup own = pair.groupsOf(pair.next(), report.output()).get(i);
          add(with(rule, Literals.concat(finalBy(old, version.from()), isIn(open, own, report))));
        }
      }
    }
  }

  /** A row waits for a fact of its own only until that comes, and not for the whole lateness. */
  private Way withArrivals(Way way, Version version, String suffix) {
    var body = new ArrayList<Literal>();
    var waits = new ArrayList<>(way.waits());
    for (Literal literal : way.body()) {
      if (literal instanceof Literal.Atom fact && LateUnions.isUnion(fact.relation())) {
        var came = new Variable("arrival " + body.size(), Type.TIME);
        String name = LateUnions.writtenName(fact.relation()) + "/as it came to" + suffix;
        if (!relations.containsKey(name)) {
          for (Rule rule : version.rules().rulesOf(fact.relation())) {
            Term clock =
                rule.body().stream()
                    .flatMap(one -> version.rules().clockOf(one).stream())
                    .findFirst()
                    .orElseThrow();
            add(
                RuleTexts.plain(
                    new Rule(with(name, rule.head(), clock), rule.body(), Span.NOWHERE)));
          }
        }
        body.add(with(name, fact, came));
        version.rules().waitsOf(fact).forEach(waits::remove);
        waits.add(List.of(came));
      } else {
        body.add(literal);
      }
    }
    return new Way(way.row(), List.copyOf(body), List.copyOf(waits));
  }

  private static Literal.Atom with(String relation, Literal.Atom atom, Term last) {
    List<Term> row = Stream.concat(atom.arguments().stream(), Stream.of(last)).toList();
    return new Literal.Atom(relation, row, Span.NOWHERE);
  }

  private void addOpenGroups(
      String name, SameRules pair, TotalGroup group, Report report, long at) {
    Way candidates = group.candidates(report, at).orElseThrow();
    var body = new ArrayList<>(candidates.body());
    body.add(StampTests.anyLater(candidates.waits(), at));
    var timeless = new HashSet<>(pair.old().read());
    timeless.removeIf(relation -> !pair.old().rules().needs().timeless(relation));
    Map<String, String> copies = copy(new SameRules(pair.old(), next, timeless), "/for " + name);
    add(ScopedProgram.renamed(ruleOf(name, group, report, body), copies));
  }

  /** Spells out what a row's waits imply, so that a guard waits for nothing after that time. */
  private static List<Literal> readingUpTo(
      long until, List<Literal> body, Derivations rules, boolean isInAPoint) {
    var bounded = new ArrayList<Literal>();
    for (Literal literal : body) {
      bounded.add(
          literal instanceof Literal.Point point
              ? Points.with(point, readingUpTo(until, point.body(), rules, true))
              : literal);
      if (isInAPoint && literal instanceof Literal.Atom && !rules.needs().timeless(literal)) {
        rules.waitsOf(literal).stream()
            .filter(wait -> wait.size() == 1)
            .forEach(wait -> bounded.add(ImpliedBounds.atMost(wait.getFirst(), until)));
      }
    }
    return List.copyOf(bounded);
  }

  /**
   * A guard that could end later would put rows off, and so move them from one version to the next.
   */
  static boolean endBy(long time, Analysis guarded) {
    return guarded.points().stream()
        .filter(
            verdict ->
                Literals.atoms(List.of(verdict.point())).stream()
                    .anyMatch(atom -> atom.relation().contains(GIVEN)))
        .flatMap(
            verdict ->
                verdict instanceof Analysis.Waits waits ? waits.need().stream() : Stream.empty())
        .allMatch(
            wait ->
                wait.through().stream()
                    .map(Linear::of)
                    .anyMatch(end -> end.isConstant() && end.constant() <= time));
  }

  private static String nameOf(Report report, int way, String suffix) {
    return report.output() + suffix + (report.form().isByWay() ? " in way " + way : "");
  }

  private static List<Literal> finalBy(Way way, long time) {
    return way.waits().stream()
        .map(
            wait ->
                wait.size() == 1 && isAPlainSum(wait.getFirst())
                    ? ImpliedBounds.atMost(wait.getFirst(), time)
                    : StampTests.noLater(wait, time))
        .toList();
  }

  /** The many bounds that follow from a product would crowd out the constant one. */
  private static boolean isAPlainSum(Term time) {
    return Linear.of(time).parts().values().stream().allMatch(factor -> Math.abs(factor) == 1);
  }

  /** Its last column is the time of the group's date, if it has one. */
  private static Rule ruleOf(String relation, TotalGroup group, Report report, List<Literal> body) {
    var head = new ArrayList<>(group.terms(report));
    group.dated(report.form()).ifPresent(day -> head.add(day.time()));
    return new Rule(new Literal.Atom(relation, head, Span.NOWHERE), body, Span.NOWHERE);
  }

  /** No bound follows from equal dates, so the test spells out that their times are near. */
  private static List<Literal> isIn(String relation, TotalGroup group, Report report) {
    var test = new ArrayList<Literal>();
    var arguments = new ArrayList<Term>();
    for (Term term : group.terms(report)) {
      Term value =
          term instanceof Term.Call
              ? new Variable(relation + " " + test.size(), term.type())
              : term;
      if (!value.equals(term)) {
        test.add(Literals.equal(value, term));
      }
      arguments.add(value);
    }
    if (group.dated(report.form()).orElse(null) instanceof TotalGroup.Dated day) {
      var time = new Variable(relation + " at", day.time().type());
      Linear own = Linear.of(day.time());
      arguments.add(time);
      test.add(
          Literals.compare(
              Literal.Operator.GREATER_OR_EQUAL, time, own.plus(-day.spread()).toTerm()));
      test.add(
          Literals.compare(Literal.Operator.LESS_OR_EQUAL, time, own.plus(day.spread()).toTerm()));
    }
    test.addFirst(new Literal.Atom(relation, arguments, Span.NOWHERE));
    return test;
  }

  /**
   * Adds the earlier version's own tables and rules, and says which names those have got. Its union
   * of punctual and late facts becomes an ordinary relation, since a run has one lateness.
   */
  private Map<String, String> copy(SameRules both, String suffix) {
    Program old = both.old().rules().program();
    var copies = new HashMap<String, String>();
    for (Relation relation : old.relations().values()) {
      if (!(relation.kind() instanceof Relation.Derived)) {
        relations.putIfAbsent(relation.name(), relation);
      } else if (both.changed().contains(relation.name())) {
        copies.put(relation.name(), LateUnions.writtenName(relation.name()) + suffix);
      }
    }
    var fresh = new HashSet<String>();
    for (Relation relation : old.relations().values()) {
      if (copies.get(relation.name()) instanceof String name
          && relations.putIfAbsent(name, ProgramDraft.derived(name, relation)) == null) {
        fresh.add(relation.name());
      }
    }
    old.rules().stream()
        .filter(rule -> fresh.contains(rule.head().relation()))
        .map(rule -> LateUnions.isUnion(rule.head().relation()) ? RuleTexts.plain(rule) : rule)
        .forEach(rule -> rules.add(ScopedProgram.renamed(rule, copies)));
    return copies;
  }

  private void add(Rule rule) {
    String name = rule.head().relation();
    relations.putIfAbsent(name, ProgramDraft.derived(name, rule.head().arguments()));
    rules.add(rule);
  }

  private List<Rule> writtenOut(String output) {
    var ways = new ArrayList<Rule>();
    for (Way way : next.waysOf(output)) {
      ways.add(
          new Rule(new Literal.Atom(output, way.row(), Span.NOWHERE), way.body(), Span.NOWHERE));
    }
    return ways;
  }

  private static Rule with(Rule rule, List<Literal> more) {
    return new Rule(rule.head(), Literals.concat(rule.body(), more), rule.span());
  }

  /** Rules that read an output with a guard still get all its rows. */
  private Program finish(Program own) {
    var whole = new HashMap<String, String>();
    for (String output : guarded.keySet()) {
      String name = output + "/with given totals";
      whole.put(output, name);
      relations.put(name, ProgramDraft.derived(name, own.relation(output)));
    }
    rules.replaceAll(rule -> ScopedProgram.renamed(rule, whole));
    guarded.values().stream()
        .flatMap(List::stream)
        .map(rule -> new Rule(rule.head(), ScopedProgram.renamed(rule.body(), whole), rule.span()))
        .forEach(rules::add);
    return ScopedProgram.withUsedRules(own, relations, rules);
  }
}
