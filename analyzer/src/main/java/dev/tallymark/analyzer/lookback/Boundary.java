package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Says which rows can fall between a version that ends at a time and a later one, and until when.
 *
 * <p>Such a row is final by that time under the later rules, and only afterwards under the old
 * ones. An output is <i>dated</i> if its columns then tell by when the old rules have derived the
 * row, if they ever do. Of any other output, only the rows that the old rules were waiting on can
 * be handed over.
 */
public final class Boundary {
  /** The least and the greatest value in a column of whole numbers, if the table is at hand. */
  @FunctionalInterface
  public interface TableRanges {
    TableRanges UNKNOWN = (_, _) -> Optional.empty();

    Optional<LongSummaryStatistics> of(String table, int column);
  }

  private static final String COPY = "candidate/";

  private final Analysis old;
  private final Analysis next;
  private final long until;
  private final ExactStamps oldStamps;
  private final ExactStamps nextStamps;

  /** For each dated output, the latest time that settles such a row under the old rules. */
  private final Map<String, Long> dated = new LinkedHashMap<>();

  /** For each other one, the latest fact of an old candidate for such a row, if that is known. */
  private final Map<String, Long> undated = new LinkedHashMap<>();

  public Boundary(Analysis old, Analysis next, long until) {
    this.old = old;
    this.next = next;
    this.until = until;
    oldStamps = new ExactStamps(old);
    nextStamps = new ExactStamps(next);
    if (textOf(old).equals(textOf(next))) {
      return;
    }
    for (String output : next.program().outputs()) {
      if (isDerivedBy(next, output)
          && old.program().outputs().contains(output)
          && isDerivedBy(old, output)
          && !nextStamps.isNeverEarlier(output, oldStamps)
          && !new NarrowerRules(old, next).holdFor(output)) {
        ImpliedBounds early = earlyRow(output);
        long last = latest(oldStamps.settling(rowOf(output)), early);
        if (last == Time.FOR_EVER) {
          undated.put(output, latest(candidatesOf(output), early));
        } else {
          dated.put(output, last);
        }
      }
    }
  }

  List<String> dated() {
    return List.copyOf(dated.keySet());
  }

  /** The outputs that are not dated, and whose old rules wait. */
  List<String> waitedOn() {
    return undated.keySet().stream().filter(this::waits).toList();
  }

  /**
   * The outputs of which a row can still fall between: each version may derive it from facts of its
   * own, and nothing in the row says how far apart those are.
   */
  public List<String> withGap() {
    return undated.entrySet().stream()
        .filter(one -> one.getValue() == Time.FOR_EVER || firstCandidate() != Time.NEVER)
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Both versions' rules are evaluated from this time on for the outputs that are waited on. No
   * candidate that the old ones were waiting on has an earlier fact, and a row that does not tell
   * its time could otherwise be sought in all of history.
   */
  long firstCandidate() {
    if (waitedOn().stream().allMatch(nextStamps::isExact)) {
      return Time.NEVER;
    }
    return LookBackAnalysis.of(old.program(), old.needs(), until)
        .map(needed -> needed.inputAtoms().values().stream().reduce(until, Math::min))
        .orElse(Time.NEVER);
  }

  /** The old candidates for the outputs that are waited on follow from the facts up to this. */
  long lastCandidate() {
    return undated.values().stream().filter(last -> last != Time.FOR_EVER).reduce(until, Math::max);
  }

  /** No row that is handed over is stamped later, and none depends on a later fact. */
  long lastStamp() {
    return Math.max(lastDated(), lastWait(waitedOn(), TableRanges.UNKNOWN));
  }

  /**
   * For the version that directly follows the old one. After this time no row that fell between the
   * two is still to come, so no version has to evaluate the old rules any longer.
   */
  public long settledBy(TableRanges ranges) {
    List<String> waiting = old.program().outputs().stream().filter(this::waits).toList();
    long last = lastWait(waiting, ranges);
    if (last == Time.FOR_EVER) {
      last = until;
      for (String output : waitedOn()) {
        last = Math.max(last, Math.min(lastWait(List.of(output), ranges), lastOfFinal(output)));
      }
    }
    return Math.max(last, lastDated());
  }

  /**
   * After this time the old table hands no row to any later table of the same text. If a row tells
   * when its waits end, then one that a later table has made final by its beginning waits no longer
   * under the old one, so only a later fact of an old candidate can still bring it.
   */
  public long settledForLaterTables(TableRanges ranges) {
    long last = settledBy(ranges);
    return last == Time.FOR_EVER
            && waitedOn().stream().allMatch(output -> WaitsOfRow.areTheSame(old, next, output))
        ? Math.max(lastCandidate(), lastDated())
        : last;
  }

  /** The latest time that these rules can wait for, with no fact or tick after a time. */
  public static long lastWaitOf(Analysis rules, long until, TableRanges ranges) {
    var boundary = new Boundary(rules, rules, until);
    return boundary.lastWait(
        rules.program().outputs().stream().filter(boundary::waits).toList(), ranges);
  }

  /** Copies of the old rules for the dated outputs, with just the rows that can be early. */
  List<Rule> datedRules(String prefix, Map<String, Relation> into) {
    List<Rule> copies = CandidateRules.of(old, dated(), Time.NEVER, lastDated(), prefix, into);
    List<String> read =
        copies.stream()
            .flatMap(rule -> Literals.atoms(rule.body()).stream())
            .map(Literal.Atom::relation)
            .toList();
    var rules = new ArrayList<Rule>();
    for (Rule rule : copies) {
      String copy = rule.head().relation();
      String output = copy.substring(prefix.length());
      var body = new ArrayList<>(rule.body());
      if (dated.containsKey(output) && !read.contains(copy)) {
        ImpliedBounds early = earlyRow(output);
        List<Term> row = rowOf(output).arguments();
        for (int i = 0; i < row.size(); i++) {
          Term column = rule.head().arguments().get(i);
          long most =
              column instanceof Term.Variable ? upperBound(row.get(i), early) : Time.FOR_EVER;
          if (most != Time.FOR_EVER) {
            body.add(ImpliedBounds.atMost(column, most));
          }
        }
      }
      rules.add(new Rule(rule.head(), List.copyOf(body), rule.span()));
    }
    return rules;
  }

  /** No row of a dated output that is handed over is stamped later. */
  long lastDated() {
    return dated.values().stream().reduce(until, Math::max);
  }

  /** What is known of a row that the later rules derive from the facts up to the end. */
  private ImpliedBounds earlyRow(String output) {
    var known = new LinkedHashMap<>(next.program().relations());
    List<Rule> early = CandidateRules.of(next, List.of(output), Time.NEVER, until, COPY, known);
    return new ImpliedBounds(
        needsOf(next, known, early), List.of(CandidateRules.named(rowOf(output), COPY + output)));
  }

  /** What would settle a row under the old rules, if they waited for nothing. */
  private List<Wait> candidatesOf(String output) {
    var rules = new ArrayList<Rule>();
    for (Rule rule : old.program().rules()) {
      var body = new ArrayList<>(rule.body());
      body.removeIf(literal -> literal instanceof Literal.Point && !isThreshold(literal));
      rules.add(new Rule(rule.head(), List.copyOf(body), rule.span()));
    }
    Literal.Atom row = rowOf(output);
    return Needs.of(
            new Program(old.program().schema(), old.program().relations(), rules, List.of()))
        .settle(List.of(row), Variables.of(row));
  }

  private boolean isThreshold(Literal point) {
    return !old.needs().timeless(point)
        && old.points().stream()
            .noneMatch(one -> one instanceof Analysis.Waits waits && waits.point().equals(point));
  }

  /** When the old rules have settled every row that the later ones make final by the end. */
  private long lastOfFinal(String output) {
    Literal.Atom row = rowOf(output);
    if (!nextStamps.isExact(output)) {
      return Time.FOR_EVER;
    }
    List<Literal> isFinal =
        nextStamps.settling(row).stream()
            .filter(wait -> wait.through().size() == 1)
            .map(wait -> ImpliedBounds.atMost(wait.through().getFirst(), until))
            .toList();
    return latest(oldStamps.settling(row), new ImpliedBounds(next.needs(), isFinal));
  }

  /** The latest time that the old rules can wait for, with the candidates that are taken over. */
  private long lastWait(List<String> outputs, TableRanges ranges) {
    var known = new LinkedHashMap<>(old.program().relations());
    List<Rule> open = CandidateRules.of(old, outputs, Time.NEVER, lastCandidate(), COPY, known);
    Needs needs = needsOf(old, known, open);
    // The waits are those of the rules as they run. The tables only bound their times.
    List<Rule> ranged =
        Stream.concat(old.program().rules().stream(), open.stream())
            .map(rule -> within(ranges, rule, known))
            .toList();
    Needs bounding = Needs.of(new Program(old.program().schema(), known, ranged, List.of()));
    long last = until;
    for (Rule rule : open) {
      var bounds = new ImpliedBounds(bounding, within(ranges, rule, known).body());
      for (Literal literal : rule.body()) {
        if (literal instanceof Literal.Point point) {
          last = Math.max(last, latest(needs.need(point), bounds));
        }
      }
    }
    return last;
  }

  private static Rule within(TableRanges ranges, Rule rule, Map<String, Relation> relations) {
    var body = new ArrayList<>(rule.body());
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Atom atom
          && requireNonNull(relations.get(atom.relation())).kind() instanceof Relation.Static) {
        for (int i = 0; i < atom.arguments().size(); i++) {
          Term column = atom.arguments().get(i);
          if (column instanceof Term.Variable
              && Linear.isInteger(column.type())
              && ranges.of(atom.relation(), i).orElse(null)
                  instanceof LongSummaryStatistics range) {
            body.add(ImpliedBounds.atLeast(column, range.getMin()));
            body.add(ImpliedBounds.atMost(column, range.getMax()));
          }
        }
      }
    }
    return new Rule(rule.head(), List.copyOf(body), rule.span());
  }

  private long latest(List<Wait> waits, ImpliedBounds premises) {
    long last = until;
    for (Wait wait : waits) {
      last =
          Math.max(
              last,
              wait.through().stream()
                  .mapToLong(time -> upperBound(time, premises))
                  .min()
                  .orElse(Time.FOR_EVER));
    }
    return last;
  }

  /** A bound that only the range of all clocks gives is none. */
  private static long upperBound(Term term, ImpliedBounds premises) {
    long bound = Linear.isInteger(term.type()) ? premises.upperBound(term) : Time.FOR_EVER;
    return bound < LookBack.LAST_CLOCK / 2 ? bound : Time.FOR_EVER;
  }

  private Literal.Atom rowOf(String output) {
    var row = new ArrayList<Term>();
    for (Column column : next.program().relation(output).columns()) {
      row.add(new Term.Variable("column " + row.size(), column.type()));
    }
    return new Literal.Atom(output, List.copyOf(row), Span.NOWHERE);
  }

  private boolean waits(String output) {
    Set<String> beneath = old.needs().dependencies().beneath(List.of(output), _ -> false);
    return old.points().stream()
        .anyMatch(
            one -> one instanceof Analysis.Waits && beneath.contains(one.rule().head().relation()));
  }

  private static boolean isDerivedBy(Analysis analysis, String output) {
    return analysis.program().relation(output).kind() instanceof Relation.Derived;
  }

  private static Needs needsOf(Analysis of, Map<String, Relation> relations, List<Rule> more) {
    List<Rule> all = Stream.concat(of.program().rules().stream(), more.stream()).toList();
    return Needs.of(new Program(of.program().schema(), relations, all, List.of()));
  }

  private static List<String> textOf(Analysis analysis) {
    return analysis.program().rules().stream().map(Printer::print).toList();
  }
}
