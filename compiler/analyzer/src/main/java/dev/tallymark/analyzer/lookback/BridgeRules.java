package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Writes the rules of a {@link Bridge}. Those of the next version get names of their own. */
final class BridgeRules {
  private final Analysis old;
  private final Analysis next;
  private final String output;
  private final Bridge bridge;
  private final Map<String, Relation> relations = new LinkedHashMap<>();
  private final List<Rule> rules = new ArrayList<>();

  /**
   * @throws Unproved if the old version's schema lacks something that the next one reads
   */
  BridgeRules(Analysis old, String output, Bridge bridge) {
    this.old = old;
    this.output = output;
    this.bridge = bridge;
    var scope = new RunScope(Time.FOR_EVER, RunScope.byRelation(bridge.next().tables()), List.of());
    next =
        Language.check(old.program().schema(), new Source("next version", bridge.next().source()))
            .then(program -> Analyzer.analyze(ScopedProgram.of(program, scope)))
            .value()
            .orElseThrow(
                () ->
                    new Unproved(
                        ("rows of `%s` may now rest on other facts, and the old rules cannot be compared with"
                                + " the new ones under their older schema. First replace the program by its own text")
                            .formatted(output)));
  }

  /**
   * The rules for the rows of the output that the bridge gives.
   *
   * @param at the time of the change
   * @param within gives the old version's rules for a stretch of the output
   */
  List<Rule> of(long at, Function<Stretch, List<Rule>> within, KeptDeadlines deadlines) {
    var made = new ArrayList<Rule>();
    Bridge.Listed listed = bridge.listed();
    long first = bridge.firstKept() == Time.NEVER ? Time.NEVER : bridge.firstKept() - 1;
    String earlier =
        embedded(
            afterTheStart(
                StretchGuards.withFacts(next, bridge.output(), upTo(first, bridge.clock()))),
            "earlier");
    if (bridge.clock() < bridge.through()) {
      made.addAll(meeting(decided(within.apply(upTo(bridge.clock(), bridge.through()))), earlier));
    }
    if (listed.lastGone() != Time.NEVER) {
      List<Rule> open = decided(deadlines.between(output, at + 1, listed.lastGone()));
      made.addAll(meeting(open, earlier));
      made.addAll(meetingBySubject(open, earlier));
    }
    if (listed.addsPastOnes()) {
      List<Rule> open = within.apply(upTo(bridge.clock(), at));
      made.addAll(listed.subject().isEmpty() ? open : about(newlyPast(at), open));
    }
    return made;
  }

  /** Adds what those rules read. */
  void addTo(Map<String, Relation> allRelations, List<Rule> allRules) {
    relations.forEach(allRelations::putIfAbsent);
    allRules.addAll(rules);
  }

  /** The run's own guards let these rows pass, since a later row of the old rules may join any. */
  private Program afterTheStart(Program passed) {
    long start = bridge.next().start();
    return start == Time.NEVER
        ? passed
        : Analyzer.analyzeGuarded(passed)
            .value()
            .map(part -> StartGuards.applyToPart(part, start))
            .orElseThrow(() -> notTogether(output));
  }

  static Unproved notTogether(String output) {
    return new Unproved(
        "rows of `%s` may now rest on other facts, and the two versions cannot be evaluated together"
            .formatted(output));
  }

  private static Stretch upTo(long after, long through) {
    return new Stretch(after, through, through == Time.FOR_EVER, Time.NEVER);
  }

  /**
   * One rule that copies the rows of these. They are then decided where the version decides its
   * others, and no fact leaves its depot to meet the next version's rows.
   */
  private List<Rule> decided(List<Rule> own) {
    String name = output + "/bridged " + relations.size();
    Relation model = old.program().relation(output);
    relations.put(name, new Relation(name, model.columns(), new Relation.Derived(), model.span()));
    own.forEach(
        rule -> rules.add(new Rule(atom(name, rule.head().arguments()), rule.body(), rule.span())));
    return List.of(ScopedProgram.copy(model, name));
  }

  private static List<Rule> meeting(List<Rule> own, String passed) {
    return own.stream().map(rule -> with(rule, atom(passed, rule.head().arguments()))).toList();
  }

  private List<Rule> meetingBySubject(List<Rule> own, String passed) {
    List<Integer> columns = bridge.listed().subject();
    List<Term> any = anyRow();
    if (columns.isEmpty() || columns.size() == any.size()) {
      return List.of();
    }
    String sole = unlisted(passed + "/sole");
    String subjects =
        define(
            passed + "/subjects",
            subjectOf(any),
            List.of(atom(passed, any), atom(sole, subjectOf(any))));
    return about(subjects, own);
  }

  /** The subjects to which only the next version gives a past deadline. */
  private String newlyPast(long at) {
    List<Term> subject = subjectOf(anyRow());
    var end = new Variable("past deadline", Type.TIME);
    List<Term> row = Stream.concat(subject.stream(), Stream.of(end)).toList();
    return define(
        output + "/newly past",
        subject,
        List.of(
            atom(deadlinesOf(next), row),
            ImpliedBounds.atMost(end, at),
            new Literal.Negation(
                List.copyOf(Variables.ofTerms(row)),
                List.of(atom(deadlinesOf(old), row)),
                Span.NOWHERE)));
  }

  private List<Rule> about(String subjects, List<Rule> own) {
    return own.stream()
        .map(KeptDeadlines::withPlainHead)
        .map(rule -> with(rule, atom(subjects, subjectOf(rule.head().arguments()))))
        .toList();
  }

  /**
   * The subjects to which the tables give one deadline in the old version, and none in the next.
   */
  private String unlisted(String name) {
    List<Term> subject = subjectOf(anyRow());
    var one = new Variable("one deadline", Type.TIME);
    var second = new Variable("second deadline", Type.TIME);
    var third = new Variable("other deadline", Type.TIME);
    Function<Term, List<Term>> row =
        end -> Stream.concat(subject.stream(), Stream.of(end)).toList();
    String own = deadlinesOf(old);
    return define(
        name,
        subject,
        List.of(
            atom(own, row.apply(one)),
            new Literal.Negation(
                List.copyOf(Variables.ofTerms(row.apply(one))),
                List.of(
                    atom(own, row.apply(second)),
                    new Literal.Comparison(Literal.Operator.NOT_EQUAL, one, second, Span.NOWHERE)),
                Span.NOWHERE),
            new Literal.Negation(
                List.copyOf(Variables.ofTerms(subject)),
                List.of(atom(deadlinesOf(next), row.apply(third))),
                Span.NOWHERE)));
  }

  private String deadlinesOf(Analysis version) {
    return embedded(
        new Candidates(version, TableChange.NO_ROWS, 0, 0)
            .deadlinesBy(version.equals(old) ? output : bridge.output(), bridge.listed().subject()),
        "listed " + relations.size());
  }

  private List<Term> anyRow() {
    return ScopedProgram.copy(next.program().relation(bridge.output()), "").head().arguments();
  }

  private List<Term> subjectOf(List<Term> row) {
    return bridge.listed().subject().stream().map(row::get).toList();
  }

  private String define(String name, List<Term> row, List<Literal> body) {
    relations.put(name, Candidates.derived(name, row));
    rules.add(new Rule(atom(name, row), body, Span.NOWHERE));
    return name;
  }

  /** Gives the new name of its one output. */
  private String embedded(Program part, String role) {
    var names = new HashMap<String, String>();
    for (Relation one : part.relations().values()) {
      String name =
          one.kind() instanceof Relation.Derived
              ? "%s/%s for %s".formatted(one.name(), role, output)
              : one.name();
      names.put(one.name(), name);
      relations.put(name, new Relation(name, one.columns(), one.kind(), one.span()));
    }
    part.rules().forEach(rule -> rules.add(ScopedProgram.renamed(rule, names)));
    return requireNonNull(names.get(part.outputs().getFirst()));
  }

  private static Rule with(Rule rule, Literal more) {
    return new Rule(
        rule.head(), Stream.concat(rule.body().stream(), Stream.of(more)).toList(), rule.span());
  }

  private static Literal.Atom atom(String relation, List<Term> row) {
    return new Literal.Atom(relation, row, Span.NOWHERE);
  }
}
