package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Steps seen as rules, so that one set of analyses serves for both. */
public final class Steps {
  private Steps() {}

  public static Program program(List<Step> steps, Namespace names) {
    return names.program(steps.stream().map(Steps::asRule).toList());
  }

  /** A rule that reads what the step reads. A rank is final when the count of its group is. */
  public static Rule asRule(Step step) {
    var body = new ArrayList<Literal>();
    switch (step) {
      case Step.Join join -> body.addAll(join.body());
      case Step.Decide decide -> {
        body.add(decide.candidate());
        body.add(decide.point());
        body.addAll(decide.then());
      }
      case Step.Rank rank -> {
        body.add(rank.members());
        body.add(count(rank));
      }
    }
    return new Rule(step.head(), List.copyOf(body), step.head().span());
  }

  /** Every atom that the step reads, those inside points too. */
  public static List<Atom> atoms(Step step) {
    return step instanceof Step.Rank rank
        ? List.of(rank.members())
        : Literals.atoms(asRule(step).body());
  }

  /** The variables on which the members of one group agree. */
  public static List<Variable> group(Step.Rank rank) {
    List<Term> arguments = rank.head().arguments();
    return List.copyOf(Variables.ofTerms(arguments.subList(0, arguments.size() - 1)));
  }

  /** The number of members in the group, as the rank's last column. */
  public static Literal.Aggregate count(Step.Rank rank) {
    List<Variable> group = group(rank);
    Atom fellow =
        Substitution.by(v -> group.contains(v) ? v : new Variable(v.name() + "^fellow", v.type()))
            .apply(rank.members());
    return new Literal.Aggregate(
        (Variable) rank.head().arguments().getLast(),
        Literal.Fold.COUNT,
        Optional.empty(),
        Variables.of(fellow).stream().filter(v -> !group.contains(v)).toList(),
        group,
        List.of(fellow),
        rank.head().span());
  }

  /** True of its inserts and deletes, which can be compacted only as a whole. */
  public static boolean changesAState(String relation) {
    return relation.startsWith("+") || relation.startsWith("-");
  }

  /** The step that fills one relation with all of another. */
  public static Step copy(String to, String from, Namespace names) {
    Atom all = names.whole(from);
    return new Step.Join(renamed(all, to), List.of(all));
  }

  public static Atom renamed(Atom atom, String relation) {
    return new Atom(relation, atom.arguments(), atom.span());
  }

  public static Step withHead(Step step, Atom head) {
    return switch (step) {
      case Step.Join join -> new Step.Join(head, join.body());
      case Step.Rank rank -> new Step.Rank(head, rank.members());
      case Step.Decide(_, var candidate, var point, var then, var need, var order) ->
          new Step.Decide(head, candidate, point, then, need, order);
    };
  }

  /** The same step with each atom that it reads replaced by one over the same variables. */
  public static Step mapAtoms(Step step, UnaryOperator<Atom> change) {
    return switch (step) {
      case Step.Join(var head, var body) -> new Step.Join(head, mapAtoms(body, change));
      case Step.Rank(var head, var members) -> new Step.Rank(head, change.apply(members));
      case Step.Decide(var head, var candidate, var point, var then, var need, var order) ->
          new Step.Decide(
              head,
              change.apply(candidate),
              Points.with(point, mapAtoms(point.body(), change)),
              then,
              need,
              order);
    };
  }

  private static List<Literal> mapAtoms(List<Literal> body, UnaryOperator<Atom> change) {
    return body.stream()
        .<Literal>map(
            literal ->
                switch (literal) {
                  case Atom atom -> change.apply(atom);
                  case Literal.Point point -> Points.with(point, mapAtoms(point.body(), change));
                  default -> literal;
                })
        .toList();
  }

  /** The relations that say which depots these waits are for. */
  public static List<String> groupRelations(List<Wait> waits) {
    var relations = new ArrayList<String>();
    for (Wait wait : waits) {
      if (wait instanceof Wait.Close close && close.owners() instanceof Wait.Group group) {
        Literals.atoms(group.body()).forEach(atom -> relations.add(atom.relation()));
      }
    }
    return relations;
  }

  /** The relations that an engine must hold to run the step, apart from its head. */
  public static List<String> inputs(Step step) {
    var inputs = new ArrayList<String>();
    atoms(step).forEach(atom -> inputs.add(atom.relation()));
    if (step instanceof Step.Decide decide) {
      inputs.addAll(groupRelations(decide.need()));
    }
    return inputs;
  }
}
