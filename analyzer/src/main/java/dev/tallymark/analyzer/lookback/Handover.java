package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Adds to a version the rows that would otherwise fall between it and an earlier one.
 *
 * <p>If a window is shortened at {@code T}, a row can be final after {@code T} by the old rules and
 * before {@code T} by the new ones. So the new version also evaluates the old rules, for as long as
 * the {@link Boundary} requires, and gives each such row that its own rules derive too. The row is
 * stamped when the old rules make it final, which is within the new version's time.
 */
public final class Handover {
  private static final String OWN = "/own";
  private static final String DATED = "dated/";
  private static final String OPEN = "open/";
  private static final String EARLY = "early/";

  /** The output has the rows that are in both of these relations. */
  private record Meeting(String output, String open, String early) {}

  private final Analysis own;
  private final StartPoint startPoint;
  private final StampTests tests = new StampTests("handover");
  private final Map<String, Relation> relations;
  private final List<Rule> rules = new ArrayList<>();
  private final List<Meeting> meetings = new ArrayList<>();
  private final Map<String, String> ownNames = new LinkedHashMap<>();
  private final List<Predecessor> needed = new ArrayList<>();
  private boolean lacksSchema;
  private int padding;

  public Handover(Analysis own, StartPoint startPoint) {
    this.own = own;
    this.startPoint = startPoint;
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
    if (predecessor.settledBy() <= startPoint.start()) {
      return;
    }
    long until = predecessor.until();
    var boundary = new Boundary(old, own, until);
    long last = boundary.lastStamp();
    if (last <= startPoint.start()) {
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
    List<String> dated = boundary.dated();
    List<String> others = boundary.waitedOn();
    long first = boundary.firstCandidate();
    Stream.concat(
            boundary.datedRules(prefix + DATED + OPEN, relations).stream(),
            CandidateRules.of(
                old, others, first, boundary.lastCandidate(), prefix + OPEN, relations)
                .stream())
        .forEach(rule -> rules.add(adopted(rule, old, prefix, last)));
    giveWhatBothDerive(dated, Time.NEVER, predecessor, prefix + DATED);
    giveWhatBothDerive(others, first, predecessor, prefix);
  }

  /**
   * Joins the old rules' rows with those that this version derives from the facts between a time
   * and the old version's end.
   */
  private void giveWhatBothDerive(
      List<String> outputs, long first, Predecessor old, String prefix) {
    long until = old.until();
    long begins = Math.min(old.takenOverAt(), startPoint.start());
    for (Rule rule : CandidateRules.of(own, outputs, first, until, prefix + EARLY, relations)) {
      rules.add(ScopedProgram.renamed(finalBy(begins, rule), ownNames));
    }
    outputs.forEach(
        output ->
            meetings.add(new Meeting(output, prefix + OPEN + output, prefix + EARLY + output)));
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
    var sorts = new RuleSorts(relations, List.copyOf(all));
    meetings.forEach(meeting -> all.addAll(rulesOf(meeting, sorts)));
    ownNames.forEach(
        (output, name) -> {
          Collection<List<Rule>> itsRules = sorts.of(name, name).values();
          if (itsRules.size() > 1) {
            itsRules.forEach(sort -> all.addAll(withHead(output, sort)));
          } else {
            all.add(ScopedProgram.copy(program.relation(output), name));
          }
        });
    return ScopedProgram.withUsedRules(program, relations, all);
  }

  /** A token cannot be compared with an open value, so only rules of one sort meet. */
  private List<Rule> rulesOf(Meeting meeting, RuleSorts sorts) {
    Map<BitSet, List<Rule>> open = sorts.of(meeting.open, meeting.early);
    Map<BitSet, List<Rule>> early = sorts.of(meeting.early, meeting.open);
    if (open.size() == 1 && open.keySet().equals(early.keySet())) {
      return List.of(join(meeting.output, meeting.open, meeting.early));
    }
    var made = new ArrayList<Rule>();
    open.forEach(
        (sort, itsRules) -> {
          if (early.get(sort) instanceof List<Rule> ownRules) {
            String suffix = "/open in " + sort;
            declare(meeting.open + suffix, own.program().relation(meeting.output));
            declare(meeting.early + suffix, own.program().relation(meeting.output));
            made.addAll(withHead(meeting.open + suffix, itsRules));
            made.addAll(withHead(meeting.early + suffix, ownRules));
            made.add(join(meeting.output, meeting.open + suffix, meeting.early + suffix));
          }
        });
    return made;
  }

  private Rule join(String output, String one, String other) {
    Rule first = ScopedProgram.copy(own.program().relation(output), one);
    Rule second = ScopedProgram.copy(own.program().relation(output), other);
    return new Rule(
        first.head(), List.of(first.body().getFirst(), second.body().getFirst()), first.span());
  }

  private static List<Rule> withHead(String relation, List<Rule> rules) {
    return rules.stream()
        .map(
            rule -> new Rule(CandidateRules.named(rule.head(), relation), rule.body(), rule.span()))
        .toList();
  }

  /** The version gives the other rows by itself, and sooner. */
  private Rule finalBy(long begins, Rule rule) {
    var body = new ArrayList<>(rule.body());
    for (Analysis.Verdict verdict : own.points()) {
      if (verdict instanceof Analysis.Waits waits && rule.body().contains(waits.point())) {
        waits.need().forEach(wait -> body.add(tests.noLater(wait, waits.point().outer(), begins)));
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
      return CandidateRules.named(atom, prefix + atom.relation());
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
}
