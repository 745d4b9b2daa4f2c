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
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /**
   * Earlier tables whose waits have no known end never leave the plan. Up to so many get a copy of
   * the rules each, whose joins are the program's own. More {@linkplain TablePeriods share one}.
   */
  private static final int MOST_COPIES = 8;

  /** A predecessor, with the rules that its outputs use, and the prefix of their copies. */
  private record Earlier(
      Predecessor predecessor,
      Analysis analysis,
      List<Rule> used,
      Boundary boundary,
      String prefix) {}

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

  /** By the outputs that are taken over, and the time by which those rows were final. */
  private final Map<List<Object>, List<Earlier>> endlessTables = new LinkedHashMap<>();

  private final boolean mayShare;
  private @Nullable FinalBeforeStart finalBeforeStart;
  private boolean shares;
  private boolean hasGuards;
  private boolean lacksSchema;
  private int padding;

  /** {@code mayShare} lets many earlier tables share one copy of the rules. */
  public Handover(Analysis own, StartPoint startPoint, boolean mayShare) {
    this.mayShare = mayShare;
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
    long first = boundary.firstCandidate();
    List<String> others = withEarlyRows(boundary.waitedOn(), first, predecessor);
    if (boundary.dated().isEmpty() && others.isEmpty() && first != Time.NEVER) {
      return;
    }
    List<Rule> used =
        ScopedProgram.withUsedRules(old.program(), old.program().relations(), old.program().rules())
            .rules();
    if (!used.stream().allMatch(rule -> fitsTheSchema(rule, old.program()))) {
      lacksSchema = true;
      return;
    }
    needed.add(predecessor);
    var one = new Earlier(predecessor, old, used, boundary, "before " + needed.size() + "/");
    if (mayShare
        && predecessor.source().isEmpty()
        && last == Time.FOR_EVER
        && first == Time.NEVER
        && boundary.lastDated() <= startPoint.start()
        && TablePeriods.suit(old)) {
      endlessTables
          .computeIfAbsent(List.of(others, beginningAfter(predecessor)), _ -> new ArrayList<>())
          .add(one);
    } else {
      takeOver(one, others, first, last);
    }
  }

  private void takeOver(Earlier one, List<String> others, long first, long last) {
    Analysis old = one.analysis;
    Boundary boundary = one.boundary;
    String prefix = one.prefix;
    rules.addAll(oldRules(one, last));
    Stream.concat(
            boundary.datedRules(prefix + DATED + OPEN, relations).stream(),
            CandidateRules.of(
                old, others, first, boundary.lastCandidate(), prefix + OPEN, relations)
                .stream())
        .forEach(rule -> rules.add(adopted(rule, old, prefix, last)));
    giveWhatBothDerive(boundary.dated(), Time.NEVER, one.predecessor, prefix + DATED);
    giveWhatBothDerive(others, first, one.predecessor, prefix);
    leaveOutWhatWasFinal(one);
  }

  /**
   * Each copy of a relation has its rules in the order in which its text has them. The guards fit
   * only the program's first text, so the copies of a later one get none.
   */
  private void leaveOutWhatWasFinal(Earlier one) {
    boolean hasOwnText = one.predecessor.source().isEmpty();
    if (!EarlierTables.outlast(startPoint.scope().earlierTables(), one.predecessor)
        || !(hasOwnText || seesTheTablesOf(one.analysis))) {
      return;
    }
    Analysis firstText = hasOwnText ? own : one.analysis;
    if (finalBeforeStart == null) {
      finalBeforeStart = new FinalBeforeStart(firstText, startPoint.scope(), relations);
      rules.addAll(finalBeforeStart.rules());
    }
    if (!finalBeforeStart.concerns(one.analysis)) {
      return;
    }
    List<String> copies =
        hasOwnText
            ? List.of(OPEN, EARLY, DATED + OPEN, DATED + EARLY)
            : List.of(OPEN, DATED + OPEN);
    for (String relation : firstText.program().relations().keySet()) {
      for (String copy : copies) {
        if (relations.containsKey(one.prefix + copy + relation)) {
          List<List<Literal>> guards = finalBeforeStart.guardsOf(relation);
          addToEachRule(one.prefix + copy + relation, guards);
          hasGuards |= guards.stream().anyMatch(some -> !some.isEmpty());
        }
      }
    }
  }

  /** A later text may see another revision of the schema, or derive a relation of such a name. */
  private boolean seesTheTablesOf(Analysis old) {
    return old.program().relations().values().stream()
        .filter(table -> table.kind() instanceof Relation.Static)
        .allMatch(
            table ->
                relations.get(table.name()) instanceof Relation seen
                    && seen.kind() instanceof Relation.Static
                    && seen.columns().equals(table.columns()));
  }

  private void addToEachRule(String relation, List<List<Literal>> literals) {
    Iterator<List<Literal>> next = literals.iterator();
    rules.replaceAll(
        rule ->
            rule.head().relation().equals(relation)
                ? new Rule(
                    rule.head(),
                    Stream.concat(rule.body().stream(), next.next().stream()).toList(),
                    rule.span())
                : rule);
  }

  /** They differ only in their tables and their ends. */
  private void takeOverAlike(List<Earlier> alike) {
    Earlier latest =
        alike.stream().max(Comparator.comparingLong(one -> one.predecessor.until())).orElseThrow();
    List<String> outputs = latest.boundary.waitedOn();
    if (alike.size() <= MOST_COPIES) {
      alike.forEach(one -> takeOver(one, outputs, Time.NEVER, Time.FOR_EVER));
      return;
    }
    shares = true;
    List<TablePeriods.Period> periods =
        alike.stream()
            .map(
                one ->
                    new TablePeriods.Period(
                        one.predecessor.tables(),
                        one.predecessor.until(),
                        one.boundary.lastCandidate()))
            .toList();
    long last = periods.stream().mapToLong(TablePeriods.Period::bound).max().orElseThrow();
    String prefix = latest.prefix;
    List<Rule> old = oldRules(latest, Time.FOR_EVER);
    List<Rule> open =
        CandidateRules.of(latest.analysis, outputs, Time.NEVER, last, prefix + OPEN, relations)
            .stream()
            .map(rule -> adopted(rule, latest.analysis, prefix, Time.FOR_EVER))
            .toList();
    List<Rule> early = earlyRules(outputs, Time.NEVER, latest.predecessor, prefix);
    rules.addAll(new TablePeriods(periods, prefix, relations).rulesFrom(old, open, early));
    meet(outputs, prefix);
  }

  /** Leaves out the outputs of which this version had made no row final when it began. */
  private List<String> withEarlyRows(List<String> outputs, long first, Predecessor old) {
    return first == Time.NEVER
        ? outputs
        : outputs.stream().filter(new EarlyRows(own, first, beginningAfter(old))::mayBeIn).toList();
  }

  private long beginningAfter(Predecessor old) {
    return Math.min(old.takenOverAt(), startPoint.start());
  }

  /**
   * Joins the old rules' rows with those that this version derives from the facts between a time
   * and the old version's end.
   */
  private void giveWhatBothDerive(
      List<String> outputs, long first, Predecessor old, String prefix) {
    rules.addAll(earlyRules(outputs, first, old, prefix));
    meet(outputs, prefix);
  }

  private List<Rule> earlyRules(List<String> outputs, long first, Predecessor old, String prefix) {
    long begins = beginningAfter(old);
    return CandidateRules.of(own, outputs, first, old.until(), prefix + EARLY, relations).stream()
        .map(rule -> ScopedProgram.renamed(finalBy(begins, rule), ownNames))
        .toList();
  }

  private void meet(List<String> outputs, String prefix) {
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

  /** Whether {@link #program} has let earlier tables share one copy of the rules. */
  public boolean shares() {
    return shares;
  }

  /** Whether {@link #program} has guards against rows that were final before the start. */
  public boolean hasGuards() {
    return hasGuards;
  }

  public Program program() {
    endlessTables.values().forEach(this::takeOverAlike);
    endlessTables.clear();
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
            declare(meeting.open + suffix, requireNonNull(relations.get(meeting.open)));
            declare(meeting.early + suffix, requireNonNull(relations.get(meeting.early)));
            made.addAll(withHead(meeting.open + suffix, itsRules));
            made.addAll(withHead(meeting.early + suffix, ownRules));
            made.add(join(meeting.output, meeting.open + suffix, meeting.early + suffix));
          }
        });
    return made;
  }

  /** Both relations may have a further column for the period, which the output lacks. */
  private Rule join(String output, String one, String other) {
    Rule plain = ScopedProgram.copy(own.program().relation(output), one);
    List<Column> columns = requireNonNull(relations.get(one)).columns();
    List<Term> row =
        Stream.concat(
                plain.head().arguments().stream(),
                columns.stream()
                    .skip(plain.head().arguments().size())
                    .map(column -> new Variable(column.name(), column.type())))
            .toList();
    return new Rule(
        plain.head(),
        List.of(
            new Literal.Atom(one, row, plain.span()), new Literal.Atom(other, row, plain.span())),
        plain.span());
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

  private List<Rule> oldRules(Earlier one, long last) {
    Analysis old = one.analysis;
    String prefix = one.prefix;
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
    return one.used.stream().map(rule -> adopted(rule, old, prefix, last)).toList();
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
