package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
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
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes the rules that find which deadlines a new table moves into the past.
 *
 * <p>In a derivation with no positive fact, tables alone say what a negation or an aggregate asks
 * about, its <i>subject</i>, and until when it waits, its <i>deadline</i>. A deadline is moved into
 * the past if it is after the change, the next tables lack it, and they give its subject a new one
 * that is not. These rules read no stream.
 */
final class MovedDeadlines {
  private static final String PROBE = "/moved deadlines";
  private static final Variable DEADLINE = new Variable("a deadline", Type.TIME);

  private record Copy(String relation, List<String> tables) {}

  /** What tables alone can tell of a relation: these columns of every row that it might have. */
  private record Outline(String name, List<Integer> columns) {}

  private final Program program;
  private final Needs needs;
  private final Predicate<List<Literal>> mayBeFactless;
  private final Map<Copy, Outline> outlines = new HashMap<>();
  private final Map<String, Relation> relations = new LinkedHashMap<>();
  private final List<Rule> rules = new ArrayList<>();
  private final List<Literal.Atom> found = new ArrayList<>();

  MovedDeadlines(Analysis analysis, Predicate<List<Literal>> mayBeFactless) {
    program = analysis.program();
    needs = analysis.needs();
    this.mayBeFactless = mayBeFactless;
  }

  /**
   * Literals that hold unless the next tables move this wait of the body into the past.
   *
   * @param given the variables that the waiting subgoal takes from the body
   */
  List<Literal> isNotMoved(
      List<Literal> body, Wait wait, Collection<Variable> given, PassedOver change) {
    Set<Variable> inTime = Variables.ofTerms(wait.through());
    if (change.nextTables().isEmpty() || inTime.isEmpty()) {
      return List.of();
    }
    List<Literal> oldBody = fromTables(body, List.of());
    Set<Variable> known = Variables.bound(oldBody, Set.of());
    if (!known.containsAll(inTime)) {
      return List.of();
    }
    List<Term> subject =
        given.stream()
            .filter(one -> known.contains(one) && one.type() != Type.TIME && !inTime.contains(one))
            .map(Term.class::cast)
            .toList();
    List<Term> row = Stream.concat(subject.stream(), Stream.of(DEADLINE)).toList();
    Literal timed = Literals.equal(DEADLINE, StampTests.least(wait.through()));
    Literal isPast = ImpliedBounds.atMost(DEADLINE, change.changedAt());
    Literal isOpen = ImpliedBounds.atLeast(DEADLINE, change.changedAt() + 1);

    Literal.Atom old = define(row, with(oldBody, timed));
    Literal.Atom next = define(row, with(fromTables(body, change.nextTables()), timed));
    Literal.Atom backdated = define(subject, List.of(next, isPast, not(old)));
    Literal.Atom moved = define(row, List.of(old, isOpen, not(next), backdated));
    found.add(moved);
    return List.of(timed, not(moved));
  }

  /** Adds what those literals read. */
  void addTo(Map<String, Relation> allRelations, List<Rule> allRules) {
    allRelations.putAll(relations);
    allRules.addAll(rules);
  }

  /** A program whose answers are the moved deadlines of all those waits, if there can be any. */
  Optional<Program> probe() {
    var allRelations = new LinkedHashMap<>(program.relations());
    var allRules = new ArrayList<>(program.rules());
    addTo(allRelations, allRules);
    var head = new Literal.Atom(PROBE, List.of(DEADLINE), Span.NOWHERE);
    allRelations.put(PROBE, derived(PROBE, head.arguments()));
    found.forEach(moved -> allRules.add(new Rule(head, List.of(moved), Span.NOWHERE)));
    var all = new Program(program.schema(), allRelations, allRules, List.of(PROBE));
    return Optional.of(ScopedProgram.withUsedRules(all, allRelations, allRules))
        .filter(_ -> !found.isEmpty());
  }

  /** The body without what waits, and without all that depends on its results. */
  private List<Literal> fromTables(List<Literal> body, List<String> tables) {
    var kept = new ArrayList<Literal>();
    for (Literal literal : body) {
      if (needs.timeless(literal)) {
        kept.addAll(reading(tables, List.of(literal)));
      } else if (literal instanceof Literal.Atom atom && StretchGuards.isPositive(atom, needs)) {
        kept.add(projected(atom, outlineOf(new Copy(atom.relation(), tables))));
      }
    }
    Set<Variable> known = Variables.bound(kept, Set.of());
    return kept.stream().filter(one -> known.containsAll(Variables.of(one))).toList();
  }

  /** Without its waits a recursion might never end, so only the rules that begin it count. */
  private Outline outlineOf(Copy copy) {
    if (outlines.get(copy) instanceof Outline known) {
      return known;
    }
    List<Rule> own =
        needs.dependencies().rules(copy.relation).stream()
            .filter(rule -> mayBeFactless.test(rule.body()) && !isRecursive(rule))
            .map(rule -> new Rule(rule.head(), fromTables(rule.body(), copy.tables), rule.span()))
            .toList();
    Literal.Atom whole = ScopedProgram.copy(program.relation(copy.relation), "").head();
    List<Integer> columns =
        IntStream.range(0, whole.arguments().size())
            .filter(column -> own.stream().allMatch(rule -> binds(rule, column)))
            .boxed()
            .toList();
    var outline = new Outline(newName(), columns);
    outlines.put(copy, outline);
    relations.put(outline.name, derived(outline.name, projected(whole, outline).arguments()));
    own.forEach(one -> rules.add(new Rule(projected(one.head(), outline), one.body(), one.span())));
    return outline;
  }

  private boolean isRecursive(Rule rule) {
    int component = needs.dependencies().componentOf(rule.head().relation());
    return rule.body().stream()
        .anyMatch(
            literal ->
                literal instanceof Literal.Atom atom
                    && needs.dependencies().componentOf(atom.relation()) == component);
  }

  private static boolean binds(Rule rule, int column) {
    return Variables.bound(rule.body(), Set.of())
        .containsAll(Variables.of(rule.head().arguments().get(column)));
  }

  /** A body that reads no stream, with these tables in place of their relations' present ones. */
  private List<Literal> reading(List<String> tables, List<Literal> body) {
    var names = new HashMap<String, String>();
    for (Literal.Atom atom : tables.isEmpty() ? List.<Literal.Atom>of() : Literals.atoms(body)) {
      names.put(atom.relation(), nameOf(new Copy(atom.relation(), tables)));
    }
    return ScopedProgram.renamed(body, names);
  }

  private String nameOf(Copy copy) {
    Relation model = program.relation(copy.relation);
    if (model.kind() instanceof Relation.Static) {
      String name =
          RunScope.byRelation(copy.tables)
              .getOrDefault(RunScope.relationOf(copy.relation), copy.relation);
      relations.put(name, new Relation(name, model.columns(), model.kind(), model.span()));
      return name;
    }
    String name = copy.relation + "/with " + String.join(" ", copy.tables).replace('@', ' ');
    var relation = new Relation(name, model.columns(), model.kind(), model.span());
    if (relations.putIfAbsent(name, relation) == null) {
      for (Rule rule : needs.dependencies().rules(copy.relation)) {
        var head = new Literal.Atom(name, rule.head().arguments(), rule.head().span());
        rules.add(new Rule(head, reading(copy.tables, rule.body()), rule.span()));
      }
    }
    return name;
  }

  private Literal.Atom define(List<Term> row, List<Literal> body) {
    var head = new Literal.Atom(newName(), row, Span.NOWHERE);
    relations.put(head.relation(), derived(head.relation(), row));
    rules.add(new Rule(head, body, Span.NOWHERE));
    return head;
  }

  private String newName() {
    return "deadlines " + relations.size();
  }

  private static Relation derived(String name, List<Term> row) {
    List<Column> columns =
        IntStream.range(0, row.size())
            .mapToObj(i -> new Column("c" + i, row.get(i).type(), Column.Role.PLAIN))
            .toList();
    return new Relation(name, columns, new Relation.Derived(), Span.NOWHERE);
  }

  private static Literal.Atom projected(Literal.Atom atom, Outline outline) {
    return new Literal.Atom(
        outline.name, outline.columns.stream().map(atom.arguments()::get).toList(), atom.span());
  }

  private static Literal not(Literal.Atom atom) {
    return new Literal.Negation(List.copyOf(Variables.of(atom)), List.of(atom), Span.NOWHERE);
  }

  private static List<Literal> with(List<Literal> body, Literal more) {
    return Stream.concat(body.stream(), Stream.of(more)).toList();
  }
}
