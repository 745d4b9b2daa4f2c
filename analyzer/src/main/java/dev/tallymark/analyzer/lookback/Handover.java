package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Adds to a version the rows that would otherwise fall between it and an earlier one.
 *
 * <p>If a window is shortened at {@code T}, a row can be final after {@code T} by the old rules and
 * before {@code T} by the new ones. So the new version also evaluates the old rules, for the
 * candidates that they had by {@code T}, and gives each such row that its own rules derive too. The
 * row is stamped when the old rules make it final, which is within the new version's time.
 */
public final class Handover {
  /** A predecessor whose waits have no known bound is evaluated for as long as the run lasts. */
  private static final int MAX_WITHOUT_BOUND = 3;

  private static final String OWN = "/own";

  private final Analysis own;
  private final StartPoint startPoint;
  private final ExactStamps stamps;
  private final StampTests tests = new StampTests("handover");
  private final Map<String, Relation> relations;
  private final List<Rule> rules = new ArrayList<>();
  private final Map<String, String> ownNames = new LinkedHashMap<>();
  private final List<Predecessor> needed = new ArrayList<>();
  private boolean lacksSchema;
  private int withoutBound;
  private int padding;

  public Handover(Analysis own, StartPoint startPoint) {
    this.own = own;
    this.startPoint = startPoint;
    stamps = new ExactStamps(own);
    relations = new LinkedHashMap<>(own.program().relations());
    for (String output : own.program().outputs()) {
      if (own.program().relation(output).kind() instanceof Relation.Derived) {
        ownNames.put(output, output + OWN);
        declare(output + OWN, own.program().relation(output));
      }
    }
  }

  /** Takes over from one more predecessor, unless it can be shown that no row falls between. */
  public void add(Predecessor predecessor, Analysis old) {
    var oldStamps = new ExactStamps(old);
    List<String> outputs =
        ownNames.keySet().stream()
            .filter(old.program().outputs()::contains)
            .filter(output -> waits(old, output) && !stamps.isNeverEarlier(output, oldStamps))
            .toList();
    if (outputs.isEmpty() || textOf(old).equals(textOf(own))) {
      return;
    }
    long until = predecessor.until();
    long last = lastStamp(old, outputs, until);
    if (last <= startPoint.start()
        || (last == Time.FOR_EVER && ++withoutBound > MAX_WITHOUT_BOUND)) {
      return;
    }
    List<Rule> used =
        ScopedProgram.withUsedRules(old.program(), old.program().relations(), old.program().rules())
            .rules();
    if (!used.stream().allMatch(rule -> fitsTheSchema(rule, old.program()))) {
      lacksSchema = true;
      return;
    }
    String prefix = "before " + (needed.size() + 1) + "/";
    needed.add(predecessor);
    addOldRules(old, used, prefix, last);
    for (Rule rule : bounded(old, outputs, Time.NEVER, until, prefix + "open/")) {
      rules.add(adopted(rule, old, prefix, last));
    }
    // A row that does not tell its time could otherwise be sought in all of history.
    long first = outputs.stream().allMatch(stamps::isExact) ? Time.NEVER : firstRead(old, until);
    for (Rule rule : bounded(own, outputs, first, until, prefix + "early/")) {
      rules.add(ScopedProgram.renamed(finalByTheStart(rule), ownNames));
    }
    for (String output : outputs) {
      Rule open = ScopedProgram.copy(own.program().relation(output), prefix + "open/" + output);
      Rule early = ScopedProgram.copy(own.program().relation(output), prefix + "early/" + output);
      rules.add(
          new Rule(
              open.head(), List.of(open.body().getFirst(), early.body().getFirst()), open.span()));
    }
  }

  /** Those that {@link #program} takes over from. */
  public List<Predecessor> needed() {
    return List.copyOf(needed);
  }

  /**
   * Whether a predecessor uses a part of the schema that this version does not see. That can happen
   * when an old version is restored.
   */
  public boolean lacksSchema() {
    return lacksSchema;
  }

  public Program program() {
    var all = new ArrayList<>(rules);
    Program program = own.program();
    program.rules().forEach(rule -> all.add(ScopedProgram.renamed(rule, ownNames)));
    ownNames.forEach((output, name) -> all.add(ScopedProgram.copy(program.relation(output), name)));
    return ScopedProgram.withUsedRules(program, relations, all);
  }

  private static boolean waits(Analysis analysis, String output) {
    Set<String> beneath = analysis.needs().dependencies().beneath(List.of(output), _ -> false);
    return analysis.points().stream()
        .anyMatch(
            one -> one instanceof Analysis.Waits && beneath.contains(one.rule().head().relation()));
  }

  /** The earliest fact or tick that the answers after a time depend on. */
  private static long firstRead(Analysis analysis, long time) {
    return LookBackAnalysis.of(analysis.program(), analysis.needs(), time)
        .map(needed -> needed.inputAtoms().values().stream().reduce(time, Math::min))
        .orElse(Time.NEVER);
  }

  /** The version gives the other rows by itself, and sooner. */
  private Rule finalByTheStart(Rule rule) {
    var body = new ArrayList<>(rule.body());
    for (Analysis.Verdict verdict : own.points()) {
      if (verdict instanceof Analysis.Waits waits && rule.body().contains(waits.point())) {
        waits
            .need()
            .forEach(
                wait -> body.add(tests.noLater(wait, waits.point().outer(), startPoint.start())));
      }
    }
    return new Rule(rule.head(), List.copyOf(body), rule.span());
  }

  private boolean isKnown(Relation input) {
    return input.kind() instanceof Relation.Tick
        || own.program().schema().find(RunScope.relationOf(input.name())).isPresent();
  }

  /** Whether the rule means the same without the inputs and columns that this version lacks. */
  private boolean fitsTheSchema(Rule rule, Program of) {
    var unseen = new ArrayList<Term>();
    var read = new HashSet<Term>(Variables.of(rule.head()));
    for (Literal.Atom atom : Literals.atoms(rule.body())) {
      Relation relation = of.relation(atom.relation());
      int columns = relation.columns().size();
      if (!(relation.kind() instanceof Relation.Derived)) {
        if (!isKnown(relation)) {
          return false;
        }
        columns = Math.min(columns, asSeen(relation).columns().size());
      }
      read.addAll(atom.arguments().subList(0, columns));
      unseen.addAll(atom.arguments().subList(columns, atom.arguments().size()));
    }
    var bodies = new ArrayList<>(rule.body());
    for (Literal.Point point : Literals.points(rule.body())) {
      bodies.addAll(point.body());
      read.addAll(Points.read(point));
      read.addAll(Points.counted(point));
    }
    bodies.removeIf(Literal.Atom.class::isInstance);
    read.addAll(Variables.of(bodies));
    return unseen.stream().allMatch(term -> term instanceof Variable && read.add(term));
  }

  private Relation asSeen(Relation input) {
    return own.program().schema().find(RunScope.relationOf(input.name())).orElse(input);
  }

  private static List<String> textOf(Analysis analysis) {
    return analysis.program().rules().stream().map(Printer::print).toList();
  }

  /** The latest time that the rules can wait for, with candidates from the facts up to a time. */
  private long lastStamp(Analysis old, List<String> outputs, long until) {
    var known = new LinkedHashMap<>(old.program().relations());
    List<Rule> open = bounded(old, outputs, Time.NEVER, until, "open/", known);
    List<Rule> all = Stream.concat(old.program().rules().stream(), open.stream()).toList();
    Needs needs = Needs.of(new Program(old.program().schema(), known, all, List.of()));
    long last = until;
    for (Rule rule : open) {
      var bounds = new ImpliedBounds(needs, rule.body());
      for (Literal literal : rule.body()) {
        if (literal instanceof Literal.Point point) {
          for (Wait wait : needs.need(point)) {
            long least =
                wait.through().stream().mapToLong(bounds::upperBound).min().orElse(Time.FOR_EVER);
            last = Math.max(last, least);
          }
        }
      }
    }
    return last;
  }

  private List<Rule> bounded(
      Analysis of, List<String> outputs, long first, long until, String prefix) {
    return bounded(of, outputs, first, until, prefix, relations);
  }

  /**
   * Copies of the rules for the outputs, whose candidates follow from the facts between two times.
   * Their negations and aggregates still read whole relations, so each of their rows is a true one.
   */
  private static List<Rule> bounded(
      Analysis of,
      List<String> outputs,
      long first,
      long until,
      String prefix,
      Map<String, Relation> into) {
    var copies = new ArrayList<Rule>();
    var copied = new HashSet<>(outputs);
    var pending = new ArrayDeque<>(outputs);
    while (!pending.isEmpty()) {
      Relation relation = of.program().relation(pending.remove());
      String name = prefix + relation.name();
      into.put(
          name, new Relation(name, relation.columns(), new Relation.Derived(), relation.span()));
      for (Rule rule : of.needs().dependencies().rules(relation.name())) {
        var body = new ArrayList<Literal>();
        for (Literal literal : rule.body()) {
          if (!(literal instanceof Literal.Atom atom) || of.needs().timeless(atom)) {
            body.add(literal);
            continue;
          }
          int clock = LookBackAnalysis.clockOf(of.program().relation(atom.relation()));
          if (clock >= 0) {
            body.add(atom);
            body.addAll(between(atom.arguments().get(clock), first, until));
            continue;
          }
          body.add(named(atom, prefix + atom.relation()));
          if (copied.add(atom.relation())) {
            pending.add(atom.relation());
          }
        }
        copies.add(new Rule(named(rule.head(), name), List.copyOf(body), rule.span()));
      }
    }
    return copies;
  }

  private static List<Literal> between(Term clock, long first, long last) {
    var end = new Term.Numeric(last, clock.type());
    Literal atMost =
        new Literal.Comparison(Literal.Operator.LESS_OR_EQUAL, clock, end, Span.NOWHERE);
    return first == Time.NEVER
        ? List.of(atMost)
        : List.of(ImpliedBounds.atLeast(clock, first), atMost);
  }

  private void addOldRules(Analysis old, List<Rule> used, String prefix, long last) {
    for (Relation relation : old.program().relations().values()) {
      String name = relation.name();
      if (relation.kind() instanceof Relation.Derived) {
        declare(prefix + name, relation);
      } else if (isKnown(relation)) {
        // The two versions may see different numbers of its columns.
        List<Column> columns = asSeen(relation).columns();
        relations.putIfAbsent(name, new Relation(name, columns, relation.kind(), relation.span()));
      }
    }
    used.forEach(rule -> rules.add(adopted(rule, old, prefix, last)));
  }

  private Rule adopted(Rule rule, Analysis old, String prefix, long last) {
    return new Rule(
        adopted(rule.head(), old, prefix), adopted(rule.body(), old, prefix, last), rule.span());
  }

  /** No depot sends a fact for the old rules once the last of their windows has ended. */
  private List<Literal> adopted(List<Literal> body, Analysis old, String prefix, long last) {
    var adopted = new ArrayList<Literal>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Point point) {
        adopted.add(Points.with(point, adopted(point.body(), old, prefix, last)));
      } else if (literal instanceof Literal.Atom atom) {
        Literal.Atom read = adopted(atom, old, prefix);
        adopted.add(read);
        int clock = LookBackAnalysis.clockOf(requireNonNull(relations.get(read.relation())));
        if (clock >= 0 && last != Time.FOR_EVER) {
          adopted.add(StampTests.noLater(List.of(atom.arguments().get(clock)), last));
        }
      } else {
        adopted.add(literal);
      }
    }
    return List.copyOf(adopted);
  }

  private Literal.Atom adopted(Literal.Atom atom, Analysis old, String prefix) {
    if (old.program().relations().get(atom.relation()) instanceof Relation relation
        && relation.kind() instanceof Relation.Derived) {
      return named(atom, prefix + atom.relation());
    }
    List<Column> columns = requireNonNull(relations.get(atom.relation())).columns();
    var arguments = new ArrayList<>(atom.arguments().stream().limit(columns.size()).toList());
    for (Column added : columns.subList(arguments.size(), columns.size())) {
      arguments.add(new Variable("added column " + padding++, added.type()));
    }
    return new Literal.Atom(atom.relation(), List.copyOf(arguments), atom.span());
  }

  private void declare(String name, Relation model) {
    relations.put(name, new Relation(name, model.columns(), new Relation.Derived(), model.span()));
  }

  private static Literal.Atom named(Literal.Atom atom, String relation) {
    return new Literal.Atom(relation, atom.arguments(), atom.span());
  }
}
