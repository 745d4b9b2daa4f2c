package dev.tallymark.analyzer.privacy;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * The columns and variables of a stage that ever meet a private value. Meeting goes both ways: a
 * column that is only matched against a private one is marked too, because each match tells what
 * the private value is.
 */
public final class PrivateFlow {
  private record Position(String relation, int column) {}

  private final Set<Position> marked = new HashSet<>();

  private PrivateFlow() {}

  /** From every private column of the streams that the stage reads. */
  public static PrivateFlow of(Stage stage) {
    return of(stage, (_, _) -> true);
  }

  /** From those private columns that {@code wanted} chooses, by stream and position. */
  public static PrivateFlow of(Stage stage, BiPredicate<Relation, Integer> wanted) {
    var flow = new PrivateFlow();
    for (Table table : stage.tables()) {
      Relation relation = table.relation();
      for (int i = 0; i < relation.columns().size(); i++) {
        if (relation.kind() instanceof Relation.Stream
            && relation.columns().get(i).role() == Column.Role.PRIVATE
            && wanted.test(relation, i)) {
          flow.marked.add(new Position(relation.name(), i));
        }
      }
    }
    for (int before = 0; before != flow.marked.size(); ) {
      before = flow.marked.size();
      stage.strata().forEach(steps -> steps.forEach(flow::follow));
    }
    return flow;
  }

  public boolean isEmpty() {
    return marked.isEmpty();
  }

  public boolean marks(String relation, int column) {
    return marked.contains(new Position(relation, column));
  }

  /** The names of the step's variables that meet a private value. */
  public Set<String> variables(Step step) {
    Rule rule = Steps.asRule(step);
    var found = new HashSet<String>();
    for (Atom atom : atoms(rule)) {
      for (int i = 0; i < atom.arguments().size(); i++) {
        if (marks(atom.relation(), i) && atom.arguments().get(i) instanceof Variable variable) {
          found.add(variable.name());
        }
      }
    }
    for (int before = 0; before != found.size(); ) {
      before = found.size();
      spread(rule.body(), found);
    }
    return found;
  }

  /** The head, and every atom of the body. */
  static List<Atom> atoms(Rule rule) {
    var atoms = new ArrayList<>(Literals.atoms(rule.body()));
    atoms.add(rule.head());
    return atoms;
  }

  private void follow(Step step) {
    Set<String> variables = variables(step);
    for (Atom atom : atoms(Steps.asRule(step))) {
      for (int i = 0; i < atom.arguments().size(); i++) {
        if (atom.arguments().get(i) instanceof Variable variable
            && variables.contains(variable.name())) {
          marked.add(new Position(atom.relation(), i));
        }
      }
    }
  }

  private static void spread(List<Literal> body, Set<String> found) {
    for (Literal literal : body) {
      if (literal instanceof Literal.Point point) {
        spread(point.body(), found);
      } else if (literal instanceof Literal.Comparison(_, Variable left, Variable right, _)
          && (found.contains(left.name()) || found.contains(right.name()))) {
        found.add(left.name());
        found.add(right.name());
      }
    }
  }
}
