package dev.tallymark.analyzer;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Traces each column of a plan's tables back to the columns whose values it may have. */
final class ValueOrigins {
  /** A column of a relation that no step derives, such as a stream. */
  record Place(String relation, int column) {}

  /** Stands for a constant, or for the result of a function. */
  private static final Place COMPUTED = new Place("", 0);

  private final Set<String> derived = new HashSet<>();
  private final Map<Place, Set<Place>> origins = new HashMap<>();
  private final Set<Set<Place>> compared = new HashSet<>();

  ValueOrigins(Plan plan) {
    var steps = new ArrayList<Step>();
    for (Stage stage : plan.stages()) {
      stage.strata().forEach(steps::addAll);
      for (Table table : stage.tables()) {
        table.arranged().ifPresent(spec -> arrange(table.relation().name(), spec, plan.schema()));
      }
    }
    steps.forEach(step -> derived.add(step.head().relation()));
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown = false;
      for (Step step : steps) {
        hasGrown |= follow(step);
      }
    }
  }

  Set<Place> of(String relation, int column) {
    var place = new Place(relation, column);
    return derived.contains(relation) ? origins.getOrDefault(place, Set.of()) : Set.of(place);
  }

  /** For each variable of each step, the columns that meet in it. */
  Set<Set<Place>> compared() {
    return compared;
  }

  private void arrange(String table, ArrangementSpec spec, Schema schema) {
    derived.add(table);
    String stream = schema.streams().get(spec.stream()).name();
    for (int column = 0; column < spec.columns().size(); column++) {
      add(origins, new Place(table, column), Set.of(new Place(stream, spec.columns().get(column))));
    }
  }

  /** Says whether its head has gained an origin. */
  private boolean follow(Step step) {
    List<Literal> body =
        switch (step) {
          case Step.Join join -> join.body();
          case Step.Rank rank -> List.of(rank.members());
          case Step.Decide decide ->
              Literals.concat(List.of(decide.candidate(), decide.point()), decide.then());
        };
    var variables = new HashMap<Term, Set<Place>>();
    while (bind(body, variables)) {
      // Each round takes the origins one equality further.
    }
    compared.addAll(variables.values());
    boolean hasGrown = false;
    List<Term> head = step.head().arguments();
    for (int column = 0; column < head.size(); column++) {
      var place = new Place(step.head().relation(), column);
      hasGrown |= add(origins, place, of(head.get(column), variables));
    }
    return hasGrown;
  }

  private boolean bind(List<Literal> body, Map<Term, Set<Place>> variables) {
    boolean hasGrown = false;
    for (Literal literal : body) {
      if (literal instanceof Literal.Atom(String relation, List<Term> arguments, _)) {
        for (int column = 0; column < arguments.size(); column++) {
          hasGrown |= add(variables, arguments.get(column), of(relation, column));
        }
      } else if (literal instanceof Literal.Comparison(var operator, Term left, Term right, _)
          && operator == Literal.Operator.EQUAL) {
        hasGrown |= add(variables, left, of(right, variables));
        hasGrown |= add(variables, right, of(left, variables));
      } else if (literal instanceof Literal.Point point) {
        hasGrown |= bind(point.body(), variables);
        if (point instanceof Literal.Aggregate fold && fold.target().isPresent()) {
          hasGrown |= add(variables, fold.result(), of(fold.target().get(), variables));
        }
      }
    }
    return hasGrown;
  }

  /** A text that is made from others may still show them. */
  private static Set<Place> of(Term term, Map<Term, Set<Place>> variables) {
    if (term instanceof Term.Variable) {
      return Set.copyOf(variables.getOrDefault(term, Set.of()));
    }
    var all = new HashSet<>(Set.of(COMPUTED));
    if (term instanceof Term.Call call && call.type() == Type.SYMBOL) {
      call.arguments().forEach(argument -> all.addAll(of(argument, variables)));
    }
    return all;
  }

  private static <K> boolean add(Map<K, Set<Place>> to, K key, Set<Place> more) {
    return to.computeIfAbsent(key, _ -> new HashSet<>()).addAll(more);
  }
}
