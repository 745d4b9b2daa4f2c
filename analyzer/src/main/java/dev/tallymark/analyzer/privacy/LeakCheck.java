package dev.tallymark.analyzer.privacy;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The last line of defence for residency: follows private values through a finished plan, and
 * refuses it if one can reach a send or a need. It trusts none of the passes that made the plan.
 */
public final class LeakCheck {
  private record Position(String relation, int column) {}

  private final Set<Position> tainted = new HashSet<>();

  private LeakCheck() {}

  public static Result<Plan> check(Plan plan) {
    var leaks = new ArrayList<Diagnostic>();
    for (Stage stage : plan.stages()) {
      leaks.addAll(new LeakCheck().leaks(stage, plan.schema()));
    }
    return Result.of(plan, leaks);
  }

  private List<Diagnostic> leaks(Stage stage, Schema schema) {
    for (Relation stream : schema.streams()) {
      for (int i = 0; i < stream.columns().size(); i++) {
        if (stream.columns().get(i).role() == Column.Role.PRIVATE) {
          tainted.add(new Position(stream.name(), i));
        }
      }
    }
    List<Step> steps = stage.strata().stream().flatMap(List::stream).toList();
    for (int before = 0; before != tainted.size(); ) {
      before = tainted.size();
      steps.forEach(this::follow);
    }
    var leaks = new ArrayList<Diagnostic>();
    for (Table table : stage.tables()) {
      Relation relation = table.relation();
      boolean sent = stage.sends().stream().anyMatch(s -> s.relation().equals(relation.name()));
      for (int i = 0; sent && i < relation.columns().size(); i++) {
        if (tainted.contains(new Position(relation.name(), i))) {
          String column = relation.columns().get(i).name();
          leaks.add(leak("as `" + column + "` of `" + relation.name() + "`", relation.span()));
        }
      }
    }
    for (Step step : steps) {
      if (step instanceof Step.Decide decide
          && !Collections.disjoint(variables(step), variables(decide.need()))) {
        leaks.add(leak("in the need of an answer", decide.point().span()));
      }
    }
    return leaks;
  }

  private void follow(Step step) {
    Set<Variable> variables = variables(step);
    List<Term> head = step.head().arguments();
    for (int i = 0; i < head.size(); i++) {
      if (!Collections.disjoint(Variables.of(head.get(i)), variables)) {
        tainted.add(new Position(step.head().relation(), i));
      }
    }
  }

  /** The step's variables that equal a private value, or are computed from one. */
  private Set<Variable> variables(Step step) {
    List<Literal> body = Steps.asRule(step).body();
    var found = new HashSet<Variable>();
    for (Atom atom : Literals.atoms(body)) {
      for (int i = 0; i < atom.arguments().size(); i++) {
        if (tainted.contains(new Position(atom.relation(), i))) {
          found.addAll(Variables.of(atom.arguments().get(i)));
        }
      }
    }
    for (int before = 0; before != found.size(); ) {
      before = found.size();
      spread(body, found);
    }
    return found;
  }

  private static Set<Variable> variables(List<Wait> need) {
    var found = new HashSet<Variable>();
    for (Wait wait : need) {
      found.addAll(Variables.ofTerms(wait.through()));
      if (wait instanceof Wait.Close close) {
        switch (close.owners()) {
          case Wait.Every _ -> {}
          case Wait.One one -> found.addAll(Variables.of(one.depot()));
          case Wait.Group group -> found.addAll(Variables.deep(group.body()));
        }
      }
    }
    return found;
  }

  private static void spread(List<Literal> body, Set<Variable> found) {
    for (Literal literal : body) {
      if (literal instanceof Literal.Point point) {
        spread(point.body(), found);
        if (point instanceof Literal.Aggregate aggregate
            && !Collections.disjoint(
                Variables.ofTerms(aggregate.target().stream().toList()), found)) {
          found.add(aggregate.result());
        }
      } else if (!(literal instanceof Atom)
          && !Collections.disjoint(Variables.of(literal), found)) {
        // Any comparison counts: enough tests against values that leave would spell one out.
        found.addAll(Variables.of(literal));
      }
    }
  }

  private static Diagnostic leak(String how, Span span) {
    return Diagnostic.error(
            "private-leak",
            "a private value would leave its depot " + how,
            span,
            "no plan was found that keeps this at the depot")
        .note("private values can be joined, negated and counted only among those of one depot")
        .help("use the private column in a rule of its own that reads the facts of one depot");
  }
}
