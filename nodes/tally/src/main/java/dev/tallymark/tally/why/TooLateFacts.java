package dev.tallymark.tally.why;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the late facts that an explanation's row could have depended on, had they come in time. It
 * searches the bodies that the verdict rests on, with such a fact in the place of each atom in
 * turn.
 */
final class TooLateFacts {
  private static final int MAX_SEARCHES = 32;
  private static final int MAX_DEPTH = 4;
  private static final int MAX_SHOWN = 10;

  /** A search for the public columns of a companion. */
  private record Output(Search search, String companion, List<String> columns) {}

  private final Subject subject;
  private final Map<String, Long> lateness;
  private final List<Output> outputs = new ArrayList<>();

  private TooLateFacts(Subject subject, Map<String, Long> lateness, List<List<Literal>> bodies) {
    this.subject = subject;
    this.lateness = lateness;
    bodies.forEach(body -> search(body, List.of(), 0));
  }

  /** A program from before its stream was declared {@code late} has a lateness of 0. */
  static List<Reason> find(
      Subject subject, Probes probes, List<List<Literal>> bodies, long expiredThrough) {
    var lateness = new HashMap<>(probes.caller().genesis().schema().lateness());
    // A later stream may have the name of one of the program's own relations.
    lateness.keySet().removeIf(name -> subject.program().schema().find(name).isEmpty());
    lateness.replaceAll((_, _) -> 0L);
    lateness.putAll(probes.compute(() -> LateUnions.latenessIn(subject.program())));
    if (lateness.isEmpty()) {
      return List.of();
    }
    TooLateFacts finder = probes.compute(() -> new TooLateFacts(subject, lateness, bodies));
    return finder.outputs.isEmpty() ? List.of() : finder.run(probes, expiredThrough);
  }

  /** The atom for a late fact with the arguments that an atom of its stream has. */
  static Literal.Atom lateAtom(Subject subject, String stream, List<Term> arguments) {
    String companion = Schema.companionOf(stream);
    List<String> own = subject.relation(stream).columnNames();
    List<String> names = subject.relation(companion).columnNames();
    var row = new ArrayList<Term>(subject.freshColumns(companion));
    for (int column = 0; column < own.size(); column++) {
      row.set(names.indexOf(own.get(column)), arguments.get(column));
    }
    return new Literal.Atom(companion, List.copyOf(row), Span.NOWHERE);
  }

  private List<Reason> run(Probes probes, long expiredThrough) {
    List<Sampler.Wanted> wanted =
        outputs.stream()
            .map(
                one ->
                    new Sampler.Wanted(List.of(one.search), MAX_SHOWN, MAX_SHOWN, (_, _) -> true))
            .toList();
    List<Sampler.Sample> samples = Sampler.find(subject, probes, expiredThrough, wanted).samples();
    var found = new LinkedHashMap<List<Term>, Output>();
    for (int i = 0; i < outputs.size(); i++) {
      for (List<Term> row : samples.get(i).rows().getFirst()) {
        found.putIfAbsent(row, outputs.get(i));
      }
    }
    List<List<Term>> shown = found.keySet().stream().limit(MAX_SHOWN).toList();
    probes.hidden().fetch(shown.stream().flatMap(List::stream).toList());
    var facts = new ArrayList<Reason>();
    for (List<Term> row : shown) {
      Output output = requireNonNull(found.get(row));
      var values = new LinkedHashMap<String, Term>();
      output.columns.forEach(
          name -> values.put(name, probes.hidden().valueOf(row.get(values.size()))));
      facts.add(new Reason(Reason.Kind.FACT, Optional.of(output.companion), values));
    }
    return facts;
  }

  private void search(List<Literal> body, List<Literal> around, int depth) {
    for (Literal literal : body) {
      if (!(literal instanceof Literal.Atom atom)
          || subject.needs().timeless(atom)
          || outputs.size() == MAX_SEARCHES) {
        continue;
      }
      List<Literal> others = Subject.join(body, around);
      others.remove(atom);
      String stream = LateUnions.writtenName(atom.relation());
      if (lateness.get(stream) instanceof Long millis) {
        addOutput(lateAtom(subject, stream, atom.arguments()), millis, others);
      } else if (depth < MAX_DEPTH) {
        for (Rule written : subject.rules(atom.relation())) {
          Rule rule = subject.fresh(written);
          var context = new ArrayList<>(others);
          for (int column = 0; column < atom.arguments().size(); column++) {
            context.add(
                Literals.equal(rule.head().arguments().get(column), atom.arguments().get(column)));
          }
          search(rule.body(), context, depth + 1);
        }
      }
    }
  }

  private void addOutput(Literal.Atom late, long millis, List<Literal> others) {
    Relation companion = subject.relation(late.relation());
    List<Variable> row = subject.freshColumns(late.relation());
    var body = new ArrayList<>(others);
    body.add(late);
    var names = new ArrayList<String>();
    var columns = new ArrayList<Variable>();
    for (int column = 0; column < row.size(); column++) {
      if (!subject.isPrivate(late.relation(), column)) {
        body.add(Literals.equal(row.get(column), late.arguments().get(column)));
        names.add(companion.columns().get(column).name());
        columns.add(row.get(column));
      }
    }
    Term clock = late.arguments().get(subject.program().schema().ownClockOf(companion));
    Term recorded = late.arguments().get(companion.indexOf(Column.Role.CLOCK));
    var last =
        new Term.Call(
            Functor.ADD, List.of(clock, new Term.Numeric(millis, Type.NUMBER)), Type.TIME);
    body.add(new Literal.Comparison(Literal.Operator.GREATER, recorded, last, Span.NOWHERE));
    var search = new Search(withoutWaits(body), List.of(late), columns, Optional.empty());
    outputs.add(new Output(search, late.relation(), names));
  }

  private List<Literal> withoutWaits(List<Literal> body) {
    List<Literal> positive =
        body.stream()
            .filter(one -> !subject.isTick(one))
            .filter(one -> !(one instanceof Literal.Point) || subject.needs().timeless(one))
            .toList();
    Set<Variable> bound = Variables.bound(positive, Set.of());
    return positive.stream().filter(one -> bound.containsAll(Variables.of(one))).toList();
  }
}
