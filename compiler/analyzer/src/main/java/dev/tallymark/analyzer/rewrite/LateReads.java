package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.NoLaterChange;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the reads of a reference that a purge could outrun (I8). In {@code missing(p, t), booked(p,
 * c, b), account(c, k) @ t}, a booking of any later time would ask for the row of {@code t}. A
 * fleet with a retention refuses that in new rules.
 *
 * <p>A program that formats 10 accepted goes on until it meets such a booking. Its read becomes
 *
 * <pre>
 * kept = max(t, b - retention), account(c, k) @ kept
 * </pre>
 *
 * which lets the purge go on, and {@link Functor#IS_KEPT} suspends it unless {@code kept = t}.
 */
public final class LateReads {
  private static final String CODE = "late-read";

  private static final String OR_READ_APART =
      ". Or read in a rule of its own, beside the fact that gives the time";

  private static final String HELP =
      "bound the read's time from below by the clock of each fact that the rule joins, and by the"
          + " end of each wait, as in `b <= t + 7d`"
          + OR_READ_APART;

  /** A literal that reads references, and what belongs to it. */
  private record Reader(Literal literal, List<Literal> parts, List<Variable> given) {}

  private final Namespace names;
  private final Needs needs;
  private final long keptMillis;
  private final Set<String> beneathPoints;
  private final List<Diagnostic> diagnostics = new ArrayList<>();

  private LateReads(Program program, Namespace names, List<String> waitedFor, long keptMillis) {
    this.names = names;
    this.keptMillis = keptMillis;
    needs = Needs.of(program);
    beneathPoints = needs.dependencies().beneath(waitedFor, needs::timeless);
  }

  public static boolean areIn(Analysis written) {
    return !bound(written.withBoundsAwaited().orElse(written), 1).diagnostics().isEmpty();
  }

  /** Empty if the rules bound every read themselves. */
  public static Result<Optional<Program>> bound(Analysis written, long keptMillis) {
    Program program = written.program();
    Set<String> used = written.needs().dependencies().beneath(program.outputs(), _ -> false);
    if (used.stream().noneMatch(name -> program.relation(name).isReference())) {
      return Result.of(Optional.empty(), List.of());
    }
    var names = new Namespace(program);
    var clocks = new HiddenClocks(written.needs(), names);
    List<String> waitedFor =
        written.points().stream()
            .filter(one -> one instanceof Analysis.Waits)
            .filter(one -> used.contains(one.rule().head().relation()))
            .flatMap(one -> Literals.atoms(one.point().body()).stream())
            .map(Atom::relation)
            .toList();
    var rules = new ArrayList<Rule>();
    for (Rule rule : program.rules()) {
      if (used.contains(rule.head().relation())) {
        rules.add(readers(rule.body(), names).isEmpty() ? rule : clocks.shownIn(rule));
      }
    }
    rules.addAll(clocks.rules());
    var pass = new LateReads(names.program(List.copyOf(rules)), names, waitedFor, keptMillis);
    List<Rule> bounded = rules.stream().map(pass::bounded).toList();
    return Result.of(
        Optional.of(bounded)
            .filter(_ -> !bounded.equals(rules))
            .map(
                all ->
                    new Program(
                        program.schema(),
                        names.program(all).relations(),
                        all,
                        program.outputs(),
                        program.directives())),
        pass.diagnostics.stream().distinct().toList());
  }

  private static List<Reader> readers(List<Literal> body, Namespace names) {
    var readers = new ArrayList<Reader>();
    for (Literal literal : body) {
      if (NoLaterChange.in(literal, names::relation).orElse(null) instanceof NoLaterChange read) {
        List<Literal> parts =
            body.stream().filter(one -> one.equals(literal) || isRowOf(read, one)).toList();
        readers.add(new Reader(literal, parts, read.given()));
      } else if (literal instanceof Literal.Point point && !readsIn(point, names).isEmpty()) {
        readers.add(new Reader(literal, List.of(literal), point.outer()));
      }
    }
    return readers;
  }

  private static boolean isRowOf(NoLaterChange read, Literal literal) {
    return literal instanceof Atom atom
        && atom.relation().equals(read.later().relation())
        && atom.span().equals(read.later().span())
        && atom.arguments().contains(read.changed());
  }

  private static List<NoLaterChange> readsIn(Literal.Point point, Namespace names) {
    return Literals.points(point.body()).stream()
        .flatMap(one -> NoLaterChange.in(one, names::relation).stream())
        .toList();
  }

  /** Takes the reads in an order in which each has its key, as far as there is one. */
  private Rule bounded(Rule rule) {
    var body = new ArrayList<>(rule.body());
    var pending = new ArrayList<>(readers(rule.body(), names));
    while (!pending.isEmpty()) {
      var schedule = new Schedule(rule.body());
      List<Literal> known =
          schedule.takeAll(one -> pending.stream().noneMatch(read -> read.parts.contains(one)));
      Reader next =
          pending.stream()
              .filter(read -> schedule.bound().containsAll(read.given))
              .findFirst()
              .orElse(pending.getFirst());
      pending.remove(next);
      List<Literal> askers =
          connected(
              known,
              schedule.bound().containsAll(next.given)
                  ? Set.copyOf(next.given)
                  : Variables.of(next.parts));
      if (NoLaterChange.in(next.literal, names::relation).orElse(null)
          instanceof NoLaterChange read) {
        boundRow(read, askers, rule, body);
      } else {
        boundPoint((Literal.Point) next.literal, askers, rule, body);
      }
    }
    return new Rule(rule.head(), List.copyOf(body), rule.span());
  }

  private static List<Literal> connected(List<Literal> body, Set<Variable> start) {
    var reached = new LinkedHashSet<>(start);
    for (int before = -1; before != reached.size(); ) {
      before = reached.size();
      body.stream()
          .map(Variables::of)
          .filter(own -> !Collections.disjoint(own, reached))
          .forEach(reached::addAll);
    }
    return body.stream().filter(one -> !Collections.disjoint(Variables.of(one), reached)).toList();
  }

  private void boundRow(NoLaterChange read, List<Literal> askers, Rule rule, List<Literal> body) {
    Term time = read.time();
    List<Term> late = lateTimes(askers, time, rule, read.negation().span());
    if (late.isEmpty()) {
      return;
    }
    Variable kept = kept(time, late, 0, body);
    body.add(Literals.compare(Operator.GREATER_OR_EQUAL, isKept(time, kept), number(0)));
    body.set(body.indexOf(read.negation()), read.asOf(kept));
    body.remove(new Comparison(Operator.LESS, read.changed(), time, read.negation().span()));
    body.add(new Comparison(Operator.LESS, read.changed(), kept, read.negation().span()));
  }

  /** The point gets another variable in place of each that bounds one of its reads from below. */
  private void boundPoint(
      Literal.Point point, List<Literal> askers, Rule rule, List<Literal> body) {
    List<Literal> around = Literals.concat(askers, List.of(point));
    Literal bounded = point;
    var done = new LinkedHashSet<Variable>();
    for (NoLaterChange read : readsIn(point, names)) {
      List<Literal> inside = Literals.concat(askers, bodiesAround(read.negation(), point));
      for (Variable outer : point.outer()) {
        long excess = excess(inside, outer, read.time());
        if (excess != Order.UNBOUNDED) {
          List<Term> late = lateTimes(around, outer, rule, read.negation().span());
          if (!late.isEmpty() && done.add(outer)) {
            Variable kept = kept(outer, late, Math.clamp(excess, 0, keptMillis), body);
            body.add(Literals.equal(isKept(outer, kept), number(1)));
            bounded = Substitution.of(Map.of(outer, kept)).apply(bounded);
          }
          break;
        }
      }
    }
    body.set(body.indexOf(point), bounded);
  }

  private static List<Literal> bodiesAround(Literal.Point inner, Literal.Point outer) {
    return Literals.points(List.of(outer)).stream()
        .filter(one -> Literals.points(one.body()).contains(inner))
        .flatMap(one -> one.body().stream())
        .toList();
  }

  /** The clocks, and the ends of waits, that may be any time later than the read's. */
  private List<Term> lateTimes(List<Literal> askers, Term time, Rule rule, Span read) {
    var late = new LinkedHashSet<Term>();
    for (Wait wait : needs.settle(askers, Variables.of(askers))) {
      // What no term bounds is left to the check of the plan.
      if (wait.through().stream().allMatch(end -> excess(askers, end, time) == Order.UNBOUNDED)) {
        HiddenClocks.earliest(wait, askers, needs).ifPresent(late::add);
      }
    }
    if (!late.isEmpty()) {
      Diagnostic warning = warning(read).help(help(late, time));
      diagnostics.add(beneathPoints.contains(rule.head().relation()) ? asError(warning) : warning);
    }
    return List.copyOf(late);
  }

  /** By how much a value may exceed a time, wherever the body holds. */
  private long excess(List<Literal> body, Term value, Term time) {
    if (!Linear.isInteger(value.type())) {
      return Order.UNBOUNDED;
    }
    var limit = new Variable("read at!", Type.TIME);
    return needs
        .upperBounds(
            Literals.concat(body, List.of(Literals.equal(limit, time))), Set.of(limit), value)
        .stream()
        .mapToLong(bound -> Order.excess(Linear.of(bound), Linear.of(limit)))
        .min()
        .orElse(Order.UNBOUNDED);
  }

  /** Adds what binds the earliest time, from {@code time} on, whose rows are kept for all these. */
  private Variable kept(Term time, List<Term> late, long readEarlierBy, List<Literal> body) {
    var times = new ArrayList<>(List.of(time));
    late.forEach(one -> times.add(Linear.of(one).plus(readEarlierBy - keptMillis).toTerm()));
    Variable kept = names.fresh("kept since", time.type());
    body.add(Literals.equal(kept, new Term.Call(Functor.MAX, List.copyOf(times), time.type())));
    return kept;
  }

  private static Term isKept(Term time, Variable kept) {
    return new Term.Call(Functor.IS_KEPT, List.of(time, kept), Type.NUMBER);
  }

  private static Term number(long value) {
    return new Term.Numeric(value, Type.NUMBER);
  }

  private Diagnostic warning(Span read) {
    return Diagnostic.warning(
            CODE,
            "this read could need a row that the retention has purged",
            read,
            "a fact or the end of a wait may be any time later than this")
        .note(
            "the retention is %s. A running program is suspended when it meets a read that is so late"
                .formatted(Printer.duration(keptMillis)));
  }

  /** Both sides are bounded, so that the program can also begin once facts have expired. */
  private String help(Collection<Term> late, Term time) {
    List<Term> terms = Stream.concat(late.stream(), Stream.of(time)).toList();
    if (!Variables.ofTerms(terms).stream().allMatch(one -> one.name().matches("\\w+"))) {
      return "give a variable to each fact's clock, as in `at: b`, and " + HELP;
    }
    String length = Printer.duration(Math.max(keptMillis / 2, 1));
    return late.stream()
        .map(
            one ->
                "%1$s <= %2$s + %3$s, %2$s <= %1$s + %3$s"
                    .formatted(Printer.print(one), Printer.print(time), length))
        .collect(Collectors.joining(", ", "add bounds such as `", "`" + OR_READ_APART));
  }

  /** An error for each warning of a late read among these. */
  public static List<Diagnostic> refusals(List<Diagnostic> warnings) {
    return warnings.stream()
        .filter(one -> one.code().equals(CODE))
        .map(LateReads::asError)
        .toList();
  }

  private static Diagnostic asError(Diagnostic late) {
    return new Diagnostic(
        Diagnostic.Severity.ERROR, CODE, late.message(), late.labels(), List.of(), late.help());
  }

  /** For a plan that would keep purged rows all the same. */
  public static Diagnostic unbounded(Span read) {
    return Diagnostic.error(
            CODE,
            "this program would keep a reference's deleted rows for longer than the retention",
            read,
            "a fact may make it read the reference as of any earlier time")
        .help(HELP);
  }
}
