package dev.tallymark.tally.why;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Grows the tree of an explanation. Each node whose children are still unknown has a task. */
final class ProofTree {
  private static final int MAX_NODES = 600;

  /** Of the names and symbols that the nodes show. Many may show the same one. */
  private static final long MAX_CHARS = 16 << 20;

  private static final int AGGREGATE_SAMPLE = 25;
  private static final int WITNESS_SAMPLE = 10;
  private static final int MAX_TEXT_CHARS = 2_000;

  /**
   * @param searches the children come from the first of these that has a binding
   * @param sample how many bindings are shown
   * @param above the derived rows from the root down to here, none of which may explain itself
   */
  record Task(Reason node, List<Search> searches, int sample, Set<List<Object>> above) {}

  /** A binding of a search, for which nodes are being made. */
  private record Found(List<Literal> body, Map<Variable, Term> values, Set<List<Object>> above) {
    /** What a search beneath it must repeat, if they share private values. */
    List<Literal> context() {
      return Subject.join(body, Subject.fixing(values.keySet(), values));
    }
  }

  private final Subject subject;
  private final TickArithmetic ticks;
  private final Deque<Task> tasks = new ArrayDeque<>();
  private final List<List<Literal>> sought = new ArrayList<>();
  private int nodes;
  private long chars;

  ProofTree(Subject subject, TickArithmetic ticks) {
    this.subject = subject;
    this.ticks = ticks;
  }

  Deque<Task> tasks() {
    return tasks;
  }

  /** The bodies of its negations and aggregates, of which a further binding would matter. */
  List<List<Literal>> sought() {
    return sought;
  }

  Reason answer(String relation, List<Term> row) {
    var atom = new Literal.Atom(relation, row, Span.NOWHERE);
    Reason node = nodeOf(atom, Map.of());
    expand(node, atom, new Found(List.of(), Map.of(), Set.of()));
    return node;
  }

  Reason candidate(Candidates.Fate fate) {
    Phase phase = fate.phase();
    var found = new Found(phase.body(), fate.key(), Set.of());
    Literal.Atom head = fate.rule().head();
    Reason node =
        new Reason(Reason.Kind.CANDIDATE, Optional.of(head.relation()), rowOf(head, fate.key()))
            .withText(textOf(fate.rule().span()));
    ask(node, Search.of(subject, found.context(), phase.body(), Optional.empty()), 1, found);
    for (Literal.Negation negation : fate.witnessed()) {
      Reason refutation = nodeOf(Reason.Kind.REFUTATION, negation, fate.key());
      if (node.add(refutation)) {
        ask(refutation, inside(negation, found), WITNESS_SAMPLE, found);
      }
    }
    if (!fate.awaits().isEmpty()) {
      phase.negations().forEach(negation -> noteSought(negation, found));
    }
    if (fate.failed() && fate.witnessed().isEmpty()) {
      node.add(failure(phase, found));
    }
    return node;
  }

  /** How many more nodes it may have. */
  int room() {
    return MAX_NODES - nodes;
  }

  /** Whether a row of one of the task's searches would not explain some row by itself. */
  boolean isUsable(Task task, Search search, Map<Variable, Term> values) {
    var found = new Found(search.body(), values, task.above);
    return search.rule().isEmpty() || !isCircular(search, found);
  }

  /** {@code bindings} has usable rows of each of the task's searches. Says whether it had any. */
  boolean complete(Task task, List<List<List<Term>>> bindings) {
    for (int i = 0; i < bindings.size(); i++) {
      Search search = task.searches.get(i);
      List<Found> usable =
          bindings.get(i).stream()
              .map(row -> ProbeRows.binding(search.columns(), row))
              .map(values -> new Found(search.body(), values, task.above))
              .limit(task.sample)
              .toList();
      if (!usable.isEmpty() && task.node.kind() == Reason.Kind.FACT) {
        task.node.markLate("recorded", usable.getFirst().values.values().iterator().next());
        return true;
      }
      if (!usable.isEmpty()) {
        search.rule().ifPresent(rule -> task.node.withText(textOf(rule.span())));
        usable.forEach(found -> show(task.node, search, found));
        return true;
      }
    }
    return false;
  }

  /**
   * The task with only the positive part of each rule. A silent depot keeps any new program from
   * deciding a negation, but the row is known to be derived.
   */
  Task withoutWaits(Task task) {
    var searches = new ArrayList<Search>();
    for (Search search : task.searches) {
      List<Literal> positive =
          Phase.of(subject, ticks.pastAndFuture(search.body()), Set.of(), Set.of(), false)
              .getFirst()
              .body();
      List<Literal> shown = search.shown().stream().filter(positive::contains).toList();
      searches.add(Search.of(subject, positive, shown, search.rule()));
    }
    return new Task(task.node, searches, task.sample, task.above);
  }

  private Reason failure(Phase phase, Found found) {
    List<Literal> aggregates =
        phase.next().stream().filter(Literal.Aggregate.class::isInstance).toList();
    List<String> texts =
        phase.next().stream()
            .map(literal -> textOf(literal.span()))
            .filter(text -> !text.isEmpty())
            .distinct()
            .toList();
    Reason node =
        new Reason(Reason.Kind.REFUTATION, Optional.empty(), Map.of())
            .withText(String.join(", ", texts));
    // One by one, since a minimum over nothing has no binding, and would hide the others.
    for (Literal aggregate : aggregates) {
      List<Literal> body = Subject.join(found.context(), List.of(aggregate));
      Search search = Search.of(subject, body, List.of(aggregate), Optional.empty());
      ask(node, search.withResults(), 1, found);
    }
    return node;
  }

  private void show(Reason parent, Search search, Found found) {
    for (Literal literal : search.shown()) {
      if (nodes >= MAX_NODES || chars >= MAX_CHARS) {
        parent.markIncomplete();
        return;
      }
      if (literal instanceof Literal.Atom atom && !subject.isTick(atom)) {
        Reason node = nodeOf(atom, found.values);
        if (parent.add(node)) {
          expand(node, atom, found);
        }
      } else if (literal instanceof Literal.Negation negation) {
        if (parent.add(nodeOf(Reason.Kind.ABSENT, negation, found.values))) {
          noteSought(negation, found);
        }
      } else if (literal instanceof Literal.Aggregate aggregate) {
        Reason node = nodeOf(Reason.Kind.AGGREGATE, aggregate, found.values);
        Optional.ofNullable(found.values.get(aggregate.result())).ifPresent(node::setValue);
        if (parent.add(node)) {
          noteSought(aggregate, found);
          ask(node, inside(aggregate, found), AGGREGATE_SAMPLE, found);
        }
      }
    }
  }

  private void noteSought(Literal.Point point, Found found) {
    sought.add(Subject.join(Subject.fixing(point.outer(), found.values), point.body()));
  }

  /** A rule does not tell a late fact from the others, so the fact is looked for among those. */
  private void askWhetherLate(Reason fact, Found found) {
    String stream = fact.relation().orElseThrow();
    List<String> names = subject.relation(stream).columnNames();
    var row = new ArrayList<Term>(subject.freshColumns(stream));
    fact.row().forEach((name, value) -> row.set(names.indexOf(name), value));
    List<Literal> late = List.of(TooLateFacts.lateAtom(subject, stream, row));
    ask(fact, Search.of(subject, late, late, Optional.empty()), 1, found);
  }

  /** Rules that do not recurse come first, since they end the tree soonest. */
  private void expand(Reason node, Literal.Atom atom, Found found) {
    if (LateUnions.isUnion(atom.relation())) {
      askWhetherLate(node, found);
    }
    if (node.kind() != Reason.Kind.RULE) {
      return;
    }
    List<Term> row = Substitution.of(found.values).terms(atom.arguments());
    List<Literal> context =
        row.stream().allMatch(Subject::isConstant) ? List.of() : found.context();
    var searches = new ArrayList<Search>();
    for (Rule written : subject.rules(atom.relation())) {
      Rule rule = subject.fresh(written);
      List<Literal> body = Subject.join(context, rule.body());
      for (int column = 0; column < row.size(); column++) {
        body.add(Literals.equal(rule.head().arguments().get(column), row.get(column)));
      }
      searches.add(Search.of(subject, body, rule.body(), Optional.of(written)));
    }
    searches.sort(Comparator.comparing(one -> subject.recursiveAtoms(one.rule().orElseThrow())));
    var above = new HashSet<>(found.above);
    above.add(identityOf(atom, found));
    tasks.add(new Task(node, searches, 1, above));
  }

  /** The bindings of a point's body. For an extreme or a cutoff, those that reach it. */
  private Search inside(Literal.Point written, Found found) {
    Literal.Point point = subject.fresh(written);
    boolean sharesSecrets = !found.values.keySet().containsAll(point.outer());
    // Only the context shows the period of a window, by which the depots can fold it.
    boolean folds = point instanceof Literal.Negation test && Points.onlyTestsAggregates(test);
    List<Literal> body =
        Subject.join(
            sharesSecrets || folds ? found.context() : Subject.fixing(point.outer(), found.values),
            point.body());
    if (point instanceof Literal.Aggregate aggregate
        && aggregate.fold().witnessTest().orElse(null) instanceof Literal.Operator test
        && found.values.get(((Literal.Aggregate) written).result()) instanceof Term extreme) {
      Term target = aggregate.target().orElseThrow();
      Term value =
          aggregate.fold().isCutoff() ? ((Term.Call) target).arguments().getFirst() : target;
      body.add(new Literal.Comparison(test, value, extreme, Span.NOWHERE));
    }
    return Search.of(subject, ticks.past(body), point.body(), Optional.empty());
  }

  private void ask(Reason node, Search search, int sample, Found found) {
    if (!search.shown().stream().allMatch(Literal.Comparison.class::isInstance)) {
      tasks.add(new Task(node, List.of(search), sample, found.above));
    }
  }

  private boolean isCircular(Search search, Found found) {
    return search.shown().stream()
        .anyMatch(
            literal ->
                literal instanceof Literal.Atom atom
                    && found.above.contains(identityOf(atom, found)));
  }

  private List<Object> identityOf(Literal.Atom atom, Found found) {
    return List.of(atom.relation(), rowOf(atom, found.values));
  }

  private Reason nodeOf(Literal.Atom atom, Map<Variable, Term> values) {
    nodes++;
    String relation = LateUnions.writtenName(atom.relation());
    Reason.Kind kind =
        switch (subject.relation(relation).kind()) {
          case Relation.Stream _ -> Reason.Kind.FACT;
          case Relation.Derived _ -> Reason.Kind.RULE;
          default -> Reason.Kind.STATIC;
        };
    Map<String, Term> row = new LinkedHashMap<>(rowOf(atom, values));
    if (subject.relation(relation).isReference()) {
      boolean isDeletion =
          row.get(Reference.DELETED) instanceof Term.Numeric flag && flag.bits() != 0;
      row.keySet()
          .removeIf(
              name ->
                  Reference.ADDED.contains(name)
                      && !(isDeletion && name.equals(Reference.DELETED)));
    }
    return new Reason(kind, Optional.of(relation), counted(row));
  }

  private Map<String, Term> counted(Map<String, Term> row) {
    row.forEach(
        (name, value) ->
            chars +=
                name.length() + (value instanceof Term.Symbol(String text) ? text.length() : 0));
    return row;
  }

  private Reason nodeOf(Reason.Kind kind, Literal.Point point, Map<Variable, Term> values) {
    nodes++;
    var row = new LinkedHashMap<String, Term>();
    for (Variable variable : point.outer()) {
      if (values.get(variable) instanceof Term value) {
        row.putIfAbsent(variable.name().replaceFirst("#.*", ""), value);
      }
    }
    return new Reason(kind, Optional.empty(), counted(row)).withText(textOf(point));
  }

  /** A private column is left out even if the rule has a constant there. */
  private Map<String, Term> rowOf(Literal.Atom atom, Map<Variable, Term> values) {
    List<Column> columns = subject.relation(atom.relation()).columns();
    var row = new LinkedHashMap<String, Term>();
    for (int i = 0; i < columns.size(); i++) {
      Term value = Substitution.of(values).apply(atom.arguments().get(i));
      if (Subject.isConstant(value) && !subject.isPrivate(atom.relation(), i)) {
        row.put(
            columns.get(i).name(),
            value instanceof Term.Numeric number
                ? new Term.Numeric(number.bits(), columns.get(i).type())
                : value);
      }
    }
    return Collections.unmodifiableMap(row);
  }

  /** A read of a state becomes two negations, which have no text of their own. */
  private static String textOf(Literal.Point point) {
    String text = textOf(point.span());
    if (point.body().size() == 3
        && point.body().getFirst() instanceof Literal.Atom change
        && point.body().getLast() instanceof Literal.Comparison last
        && last.span().equals(point.span())
        && change.relation().matches("[+-].*")) {
      return (change.relation().startsWith("+") ? "no later insert" : "no later delete")
          + " before "
          + text;
    }
    return text;
  }

  private static String textOf(Span span) {
    String text = span.text();
    return text.length() <= MAX_TEXT_CHARS ? text : text.substring(0, MAX_TEXT_CHARS) + " ...";
  }
}
