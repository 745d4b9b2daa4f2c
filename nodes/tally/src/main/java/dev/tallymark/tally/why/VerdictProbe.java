package dev.tallymark.tally.why;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.rewrite.BlindedColumns;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.seal.Cut;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The probe that finds the verdict on a row: the answers that match it, and else its candidates.
 *
 * <p>A relation that has to wait cannot show its own candidates. So where a rule reads one, the
 * probe has that relation's rules in its place, as far as a few limits allow. Beyond those it asks
 * in {@link Layers}.
 */
final class VerdictProbe {
  private final Subject subject;
  private final List<String> answers = new ArrayList<>();
  private final List<List<Literal>> answerBodies = new ArrayList<>();
  private final List<Rule> alternatives = new ArrayList<>();
  private final List<Candidates> candidates = new ArrayList<>();
  private final List<Literal> askedRow;
  private final ProbeProgram probe;
  private final Program program;
  private final boolean inWindows;
  private final boolean inLayers;

  /**
   * @param row the values that are given, by column
   * @param inWindows whether to leave out candidates that lie outside their rule's windows
   */
  VerdictProbe(
      Subject subject,
      TickArithmetic ticks,
      String relation,
      Map<Integer, Term> row,
      boolean inWindows) {
    this.subject = subject;
    List<Variable> columns = subject.freshColumns(relation);
    var asked = new Literal.Atom(relation, List.copyOf(columns), Span.NOWHERE);
    var given = new ArrayList<Literal>();
    row.forEach((column, value) -> given.add(Literals.equal(columns.get(column), value)));
    askedRow = Subject.join(List.of(asked), given);
    probe = new ProbeProgram(subject);
    for (List<Literal> body : sourcesOf(asked)) {
      answers.add(probe.output(columns, Subject.join(body, given)));
      answerBodies.add(Subject.join(body, given));
    }
    var unfolding = new Unfolding(subject, subject::mayBeUndecided);
    List<Rule> unfolded = unfolding.rulesOf(asked, given);
    Optional<List<Rule>> layers =
        unfolding.hasMetALimit()
            ? Layers.of(subject, asked, given, row.values())
            : Optional.empty();
    alternatives.addAll(layers.orElse(unfolded));
    inLayers = layers.isPresent();
    this.inWindows = inWindows;
    addCandidates(ticks, Set.of());
    if (!subject.isDerived(relation)) {
      alternatives.add(new Rule(asked, Subject.join(List.of(asked), given), Span.NOWHERE));
    }
    program = probe.build();
  }

  private VerdictProbe(VerdictProbe exact, TickArithmetic ticks, Set<Variable> withheld) {
    subject = exact.subject;
    inLayers = exact.inLayers;
    askedRow = exact.askedRow;
    inWindows = exact.inWindows;
    alternatives.addAll(exact.alternatives);
    probe = new ProbeProgram(subject);
    List<Variable> columns = List.copyOf(Variables.of(askedRow.getFirst()));
    exact.answerBodies.forEach(body -> answers.add(probe.output(columns, body)));
    addCandidates(ticks, withheld);
    program = probe.build();
  }

  private void addCandidates(TickArithmetic ticks, Set<Variable> withheld) {
    for (Rule rule : alternatives) {
      List<Phase> phases = Candidates.phasesOf(subject, ticks, rule, withheld, inLayers);
      candidates.add(new Candidates(subject, ticks, probe, rule, phases, inWindows));
    }
  }

  /** The same, without the {@link LocalValues} of which too many would leave. */
  VerdictProbe withinLimits(Probes probes, TickArithmetic ticks, long expiredThrough) {
    Set<Variable> withheld =
        LocalValues.toWithhold(subject, probes, ticks, alternatives, inLayers, expiredThrough);
    return withheld.isEmpty()
        ? this
        : probes.compute(() -> new VerdictProbe(this, ticks, withheld));
  }

  /**
   * An output may have tokens from one rule and open values from another, but nothing may read it
   * then. So where no rule reads it, each of its rules is asked by itself.
   */
  private List<List<Literal>> sourcesOf(Literal.Atom asked) {
    List<Rule> rules = subject.rules(asked.relation());
    boolean isRead =
        subject.program().rules().stream()
            .flatMap(rule -> Literals.atoms(rule.body()).stream())
            .anyMatch(atom -> atom.relation().equals(asked.relation()));
    return rules.size() < 2 || isRead || !BlindedColumns.anyIn(subject.program().schema())
        ? List.of(List.of(asked))
        : instances(asked);
  }

  private List<List<Literal>> instances(Literal.Atom asked) {
    return subject.rules(asked.relation()).stream()
        .map(rule -> subject.instance(rule, asked))
        .toList();
  }

  /** The row as a body. */
  List<Literal> asked() {
    return askedRow;
  }

  Program program() {
    return program;
  }

  /** The same with only the candidates, and not what becomes of them. */
  Program programOfCandidates() {
    List<String> outputs = candidates.stream().flatMap(Candidates::bindings).toList();
    return new Program(program.schema(), program.relations(), program.rules(), outputs);
  }

  /** The same without the candidates. */
  Program programOfAnswers() {
    return new Program(
        program.schema(), program.relations(), program.rules(), List.copyOf(answers));
  }

  boolean isDerived(ProbeRows rows) {
    return answers.stream().anyMatch(output -> rows.count(output) > 0);
  }

  long stamp(ProbeRows rows) {
    return answers.stream().mapToLong(rows::stamp).max().orElseThrow();
  }

  /** Empty unless the row is among the answers. */
  Optional<Long> stamp(ProbeRows rows, List<Term> row) {
    return answers.stream().flatMap(output -> rows.stamp(output, row).stream()).findFirst();
  }

  List<List<Term>> answers(ProbeRows rows) {
    return answers.stream()
        .flatMap(output -> rows.of(output).stream())
        .distinct()
        .sorted(ProbeRows.ORDER)
        .toList();
  }

  boolean canJudgeByTokens(ProbeRows rows) {
    return probe.areComparable(rows);
  }

  /** Call it once. */
  List<Candidates.Fate> judge(ProbeRows rows, Cut closes) {
    return candidates.stream().flatMap(one -> one.judge(rows, closes).stream()).toList();
  }

  /**
   * Whether the row is ruled out, whatever ticks or closes the probe has lacked. Call it after
   * judging.
   */
  boolean refutesEveryCandidate() {
    return candidates.stream().allMatch(Candidates::areAllRefuted);
  }

  /** Those of the depots that could hold the facts of a candidate. */
  List<String> possibleOwners(List<String> depots) {
    var owners = new LinkedHashSet<String>();
    for (Rule rule : alternatives) {
      for (Literal literal : rule.body()) {
        if (literal instanceof Literal.Atom atom
            && !subject.needs().timeless(atom)
            && !subject.isTick(atom)) {
          depots.stream().filter(depot -> mayOwn(depot, atom, rule.body())).forEach(owners::add);
        }
      }
    }
    return List.copyOf(owners);
  }

  private boolean mayOwn(String depot, Literal.Atom atom, List<Literal> body) {
    Relation relation = subject.relation(atom.relation());
    if (!(relation.kind() instanceof Relation.Stream)) {
      return true;
    }
    Term owner = atom.arguments().get(relation.indexOf(Column.Role.OWNER));
    for (Literal literal : body) {
      if (literal instanceof Literal.Comparison(var operator, var left, Term.Symbol right, _)
          && operator == Literal.Operator.EQUAL
          && left.equals(owner)) {
        owner = right;
      }
    }
    return !(owner instanceof Term.Symbol(String name)) || name.equals(depot);
  }
}
