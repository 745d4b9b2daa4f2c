package dev.tallymark.tally.question;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What is left of a program's rules if every stream is empty. */
final class WithoutFacts {
  private final Program written;
  private final Set<String> mayHaveRows = new HashSet<>();

  WithoutFacts(Program written) {
    this.written = written;
    written.relations().values().stream()
        .filter(one -> one.kind() instanceof Relation.Static || one.kind() instanceof Relation.Tick)
        .forEach(one -> mayHaveRows.add(one.name()));
    for (int known = -1; known < mayHaveRows.size(); ) {
      known = mayHaveRows.size();
      written.rules().stream()
          .filter(rule -> mayHold(rule.body()))
          .forEach(rule -> mayHaveRows.add(rule.head().relation()));
    }
  }

  Program program() {
    List<Rule> rules = written.rules().stream().flatMap(rule -> of(rule).stream()).toList();
    return new Program(written.schema(), written.relations(), rules, written.outputs());
  }

  /** Empty if the rule needs a fact. */
  Optional<Rule> of(Rule rule) {
    return mayHold(rule.body())
        ? Optional.of(new Rule(rule.head(), rest(rule.body()), rule.span()))
        : Optional.empty();
  }

  private boolean mayHold(List<Literal> body) {
    return body.stream()
        .allMatch(
            literal ->
                switch (literal) {
                  case Literal.Atom atom -> mayHaveRows.contains(atom.relation());
                  case Literal.Aggregate one ->
                      one.fold() == Literal.Fold.COUNT
                          || one.fold() == Literal.Fold.SUM
                          || mayHold(one.body());
                  default -> true;
                });
  }

  private List<Literal> rest(List<Literal> body) {
    var rest = new ArrayList<Literal>();
    for (Literal literal : body) {
      if (!(literal instanceof Literal.Point point)) {
        rest.add(literal);
      } else if (mayHold(point.body())) {
        rest.add(Points.with(point, rest(point.body())));
      } else if (point instanceof Literal.Aggregate empty) {
        rest.add(Literals.equal(empty.result(), new Term.Numeric(0, empty.result().type())));
      }
    }
    return List.copyOf(rest);
  }
}
