package dev.tallymark.analyzer.privacy;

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
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The last line of defence for residency. It trusts none of the passes that made the plan, and
 * refuses it unless whatever meets a private value is kept apart from all else: it may come only
 * from private columns and constants, be tested only for equality, and reach no send or need.
 */
public final class LeakCheck {
  private final Stage stage;
  private final PrivateFlow flow;
  private final List<Diagnostic> leaks;

  private LeakCheck(Stage stage, List<Diagnostic> leaks) {
    this.stage = stage;
    this.flow = PrivateFlow.of(stage);
    this.leaks = leaks;
  }

  public static Result<Plan> check(Plan plan) {
    var leaks = new ArrayList<Diagnostic>();
    plan.stages().forEach(stage -> leaks.addAll(leaks(stage)));
    return Result.of(plan, leaks);
  }

  /** The ways in which a private value could leave one stage. */
  public static List<Diagnostic> leaks(Stage stage) {
    var check = new LeakCheck(stage, new ArrayList<>());
    if (!check.flow.isEmpty()) {
      stage.tables().forEach(check::table);
      stage.strata().forEach(steps -> steps.forEach(check::step));
    }
    return check.leaks;
  }

  private void table(Table table) {
    Relation relation = table.relation();
    boolean sent = stage.sends().stream().anyMatch(s -> s.relation().equals(relation.name()));
    boolean derivedHere = relation.kind() instanceof Relation.Derived && !table.received();
    for (int i = 0; i < relation.columns().size(); i++) {
      if (!flow.marks(relation.name(), i)) {
        continue;
      }
      Column column = relation.columns().get(i);
      String name = "`" + column.name() + "` of `" + relation.name() + "`";
      if (sent) {
        leaks.add(leak("as " + name, relation.span()));
      } else if (!derivedHere && column.role() != Column.Role.PRIVATE) {
        leaks.add(leak("by being matched against " + name, relation.span()));
      }
    }
  }

  private void step(Step step) {
    Set<String> secrets = flow.variables(step);
    Rule rule = Steps.asRule(step);
    literal(rule.head(), secrets);
    rule.body().forEach(literal -> literal(literal, secrets));
    if (step instanceof Step.Decide decide && anyOf(variables(decide.need()), secrets)) {
      leaks.add(leak("in the need of an answer", decide.point().span()));
    }
  }

  private void literal(Literal literal, Set<String> secrets) {
    boolean mixes =
        switch (literal) {
          case Atom atom -> mixes(atom, secrets);
          case Literal.Comparison(var operator, var left, var right, _) ->
              anyOf(Variables.of(literal), secrets)
                  && (isComputed(left)
                      || isComputed(right)
                      || (operator != Operator.EQUAL && operator != Operator.NOT_EQUAL));
          case Literal.Range range -> anyOf(Variables.of(range), secrets);
          case Literal.Aggregate aggregate ->
              secrets.contains(aggregate.result().name())
                  || anyOf(Variables.ofTerms(aggregate.target().stream().toList()), secrets);
          case Literal.Negation _ -> false;
        };
    if (mixes) {
      leaks.add(leak("through what is computed from it or compared with it", literal.span()));
    }
    if (literal instanceof Literal.Point point) {
      point.body().forEach(inner -> literal(inner, secrets));
    }
  }

  private boolean mixes(Atom atom, Set<String> secrets) {
    for (int i = 0; i < atom.arguments().size(); i++) {
      Term argument = atom.arguments().get(i);
      if (isComputed(argument)
          && (flow.marks(atom.relation(), i) || anyOf(Variables.of(argument), secrets))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isComputed(Term term) {
    return term instanceof Term.Call && !Variables.of(term).isEmpty();
  }

  private static boolean anyOf(Set<Variable> variables, Set<String> secrets) {
    return variables.stream().anyMatch(variable -> secrets.contains(variable.name()));
  }

  private static Set<Variable> variables(List<Wait> need) {
    var found = new HashSet<Variable>();
    for (Wait wait : need) {
      found.addAll(Variables.ofTerms(wait.through()));
      if (wait instanceof Wait.Close close) {
        switch (close.owners()) {
          case Wait.Every _, Wait.AllBut _ -> {}
          case Wait.One one -> found.addAll(Variables.of(one.depot()));
          case Wait.Group group -> found.addAll(Variables.deep(group.body()));
        }
      }
    }
    return found;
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
