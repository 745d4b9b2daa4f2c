package dev.tallymark.analyzer.blind;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.rewrite.BlindedColumns;
import dev.tallymark.analyzer.rewrite.Clause;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.UnifyEqualVariables;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Finds a plan whose shards need nothing but tokens, or refuses the program. Most programs have one
 * as they stand. The others are rewritten so that the depots do more, and planned again.
 */
public final class Blinding {
  /** One process refuses what this fleet would. */
  private static final Layout.Fleet SEVERAL_SHARDS = new Layout.Fleet(4);

  /**
   * Each round settles one relation that has both open and blinded values. A run has several copies
   * of each, if it takes over from earlier versions.
   */
  private static final int MOST_ROUNDS = 100;

  /**
   * A split can double the rules, and can leave another relation to split. So beyond these rounds
   * it goes on only while the rules have not grown by more than {@link #MOST_GROWTH} times.
   */
  private static final int FREE_ROUNDS = 8;

  private static final int MOST_GROWTH = 8;

  /**
   * Splits would multiply more rules than this beyond any budget, so they are tried last. A
   * constant needs none if the depots derive its row, and blind it.
   */
  private static final int MANY_RULES = 100;

  /** The rest of the planner, which knows nothing of tokens but what not to move to the shards. */
  public interface Planning {
    Result<Plan> plan(Analysis analysis, Layout layout);
  }

  private Blinding() {}

  /**
   * @param isAccepted whether the rules were made from a program that has a plan. Guards and copies
   *     can move its work away from the depots, and further rewrites then move the tests back.
   */
  public static Result<Plan> plan(
      Analysis analysis, Layout layout, Planning planning, BooleanSupplier isAccepted) {
    Result<Plan> plain = planning.plan(analysis, layout);
    if (plain.value().filter(Blinding::readsBlindedColumns).isEmpty()) {
      return plain;
    }
    if (layout instanceof Layout.Fleet fleet) {
      Result<Plan> usual = forFleet(plain, analysis, fleet, planning);
      return usual.value().isPresent() || !isAccepted.getAsBoolean()
          ? usual
          : Analyzer.analyzeRewritten(analysis, Blinding::rewrittenFurther)
              .value()
              .flatMap(further -> planning.plan(further, fleet).value())
              .map(plan -> TokenCheck.check(MarkTokens.withWiderLifetimes(MarkTokens.apply(plan))))
              .filter(plan -> plan.value().isPresent())
              .orElse(usual);
    }
    return plan(analysis, SEVERAL_SHARDS, planning, isAccepted)
        .then(_ -> Result.of(MarkTokens.none(plain.orElseThrow()), List.of()));
  }

  private static boolean readsBlindedColumns(Plan plan) {
    return plan.stages().getFirst().tables().stream()
        .anyMatch(table -> table.relation().indexOf(Column.Role.BLINDED) >= 0);
  }

  private static Result<Plan> forFleet(
      Result<Plan> plain, Analysis analysis, Layout.Fleet fleet, Planning planning) {
    Result<Plan> result = plain.then(Blinding::markAndCheck);
    if (result.value().isPresent()) {
      return result;
    }
    if (analysis.program().rules().size() > MANY_RULES
        && checked(Analyzer.analyzeRewritten(analysis, Blinding::rewrittenUnsplit), fleet, planning)
                .orElse(null)
            instanceof Result<Plan> unsplit
        && unsplit.value().isPresent()) {
      return unsplit;
    }
    // The waits of the written rules may name a depot by a token, and then only the new ones do.
    Result<Plan> pushed =
        checked(Analyzer.analyzeRewritten(analysis, Blinding::rewritten), fleet, planning)
            .filter(plan -> plan.value().isPresent())
            .or(() -> planRewritten(analysis.program(), fleet, planning))
            .orElse(result);
    if (pushed.value().isPresent()) {
      return pushed;
    }
    Program named = withNamedValues(analysis.program());
    return named.rules().equals(analysis.program().rules())
        ? pushed
        : planRewritten(named, fleet, planning)
            .filter(again -> again.value().isPresent())
            .orElse(pushed);
  }

  private static Optional<Result<Plan>> planRewritten(
      Program program, Layout.Fleet fleet, Planning planning) {
    return checked(Analyzer.analyzeGuarded(rewritten(program)), fleet, planning);
  }

  private static Optional<Result<Plan>> checked(
      Result<Analysis> analysis, Layout.Fleet fleet, Planning planning) {
    return analysis
        .value()
        .flatMap(pushed -> planning.plan(pushed, fleet).value())
        .map(Blinding::markAndCheck);
  }

  /**
   * Puts the constant in place of each blinded variable that a rule equates with one. Once that
   * test is moved to the depots, the rest of the rule would have only a token for it.
   */
  private static Program withNamedValues(Program program) {
    BlindedColumns blinded = BlindedColumns.of(program);
    var rules = new ArrayList<Rule>();
    for (Rule rule : program.rules()) {
      Set<Term.Variable> secrets = blinded.variables(rule.body());
      secrets.retainAll(
          Variables.of(rule.body().stream().filter(Literal.Atom.class::isInstance).toList()));
      var values = new HashMap<Term.Variable, Term>();
      for (Literal literal : rule.body()) {
        if (literal instanceof Literal.Comparison(var operator, var left, var right, _)
            && operator == Literal.Operator.EQUAL) {
          if (left instanceof Term.Variable variable && right instanceof Term.Symbol) {
            values.put(variable, right);
          } else if (right instanceof Term.Variable variable && left instanceof Term.Symbol) {
            values.put(variable, left);
          }
        }
      }
      values.keySet().retainAll(secrets);
      values.putAll(namedNumbers(rule, blinded));
      rules.add(Substitution.of(values).apply(rule));
    }
    return new Program(
        program.schema(),
        program.relations(),
        List.copyOf(rules),
        program.outputs(),
        program.directives());
  }

  /** A number counts as blinded once it meets a blinded value, but a constant tells nothing. */
  private static Map<Term.Variable, Term> namedNumbers(Rule rule, BlindedColumns blinded) {
    Set<Term.Variable> secrets = blinded.variables(rule.body());
    var literals = new ArrayList<>(rule.body());
    Literals.points(rule.body()).forEach(point -> literals.addAll(point.body()));
    for (Literal literal : literals) {
      if (literal instanceof Literal.Aggregate aggregate) {
        secrets.remove(aggregate.result());
      } else if (literal instanceof Literal.Range range) {
        secrets.remove(range.value());
      }
    }
    var numbers = new HashMap<Term.Variable, Term>();
    for (Literal literal : rule.body()) {
      if (literal
              instanceof
              Literal.Comparison(var operator, Term.Variable variable, Term.Numeric number, _)
          && operator == Literal.Operator.EQUAL
          && number.type() == variable.type()
          && number.type() != Type.FLOAT
          && secrets.contains(variable)) {
        numbers.put(variable, number);
      }
    }
    return numbers;
  }

  private static Result<Plan> markAndCheck(Plan plan) {
    return TokenCheck.check(MarkTokens.apply(plan));
  }

  /** A program with the same outputs, in which constants and functors meet only single facts. */
  private static Program rewritten(Program program) {
    var names = new Namespace(program);
    List<Rule> rules = program.rules().stream().map(Blinding::unified).toList();
    return with(program, names, PushValueTests.apply(split(rules, names, MOST_ROUNDS), names));
  }

  private static Program rewrittenUnsplit(Program program) {
    var names = new Namespace(program);
    List<Rule> rules = program.rules().stream().map(Blinding::unified).toList();
    return withTestsPushed(program, names, MatchListedValues.apply(rules, names));
  }

  /** The limits grow with the rules here, since the guards of a run copy them. */
  private static Program rewrittenFurther(Program program) {
    var names = new Namespace(program);
    List<Rule> rules = SeededStates.withAnyInsert(program).stream().map(Blinding::unified).toList();
    rules = HoistValueTests.apply(MatchListedValues.whereTheyMeetOpenOnes(rules, names), names);
    List<Rule> parts = split(rules, names, MOST_ROUNDS + program.relations().size());
    List<Rule> paired = MatchListedValues.whereANegationLooksThemUp(parts, names);
    rules = paired.equals(rules) ? rules : HoistValueTests.apply(paired, names);
    return withTestsPushed(program, names, rules);
  }

  private static Program withTestsPushed(Program program, Namespace names, List<Rule> rules) {
    return with(program, names, PushValueTests.applyToRun(rules, names));
  }

  private static List<Rule> split(List<Rule> first, Namespace names, int mostRounds) {
    List<Rule> rules = first;
    var splits = new ArrayList<SplitMixedRelation>();
    long mostAtoms = MOST_GROWTH * atomsIn(rules);
    for (int round = 0;
        round < mostRounds && (round < FREE_ROUNDS || atomsIn(rules) <= mostAtoms);
        round++) {
      List<Rule> next =
          MatchListedValues.apply(SplitMixedRelation.apply(rules, names, splits), names);
      if (next.equals(rules)) {
        break;
      }
      rules = next;
    }
    return rules;
  }

  private static Program with(Program program, Namespace names, List<Rule> rules) {
    return new Program(
        program.schema(),
        names.program(rules).relations(),
        rules,
        program.outputs(),
        program.directives());
  }

  private static long atomsIn(List<Rule> rules) {
    return rules.stream().mapToLong(rule -> 1 + Literals.atoms(rule.body()).size()).sum();
  }

  static Rule unified(Rule rule) {
    return UnifyEqualVariables.apply(new Clause(rule, rule, Optional.empty())).rule();
  }
}
