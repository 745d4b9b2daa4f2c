package dev.tallymark.analyzer.waits;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.RuleTexts;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Follows the tuples of a plan back through its stages, to the single facts that they rest on. */
final class PlanWays {
  record Placed(int stage, Step step) {}

  /** {@code areAll} is false if some tuples rest on no fact. */
  record Ways(List<FactWay> each, boolean areAll) {}

  /** The fact is missing where it rests on tables and ticks. */
  private record Unfolded(Optional<Atom> fact, List<Literal> tests, Set<Integer> waitsIn) {}

  private static final int MOST_WAYS = 64;
  private static final int MOST_STEPS_DEEP = 32;
  private static final String CANDIDATE = "$";
  private static final String WITNESS = "#";

  private final Schema schema;
  private final List<Placed> steps = new ArrayList<>();
  private final List<Send.Answer> answers = new ArrayList<>();
  private final Map<String, Table> tables = new HashMap<>();
  private final Map<String, List<Placed>> byHead = new HashMap<>();
  private final Set<String> changing = new HashSet<>();
  private final Map<String, String> contents = new HashMap<>();
  private final Map<Step.Join, Optional<Atom>> oldestInputs = new HashMap<>();
  private int renamings;

  PlanWays(Plan plan) {
    schema = plan.schema();
    for (int number = 0; number < plan.stages().size(); number++) {
      Stage stage = plan.stages().get(number);
      stage.tables().forEach(table -> tables.putIfAbsent(table.relation().name(), table));
      for (Send send : stage.sends()) {
        if (send instanceof Send.Answer answer) {
          answers.add(answer);
        }
      }
      for (Step step : stage.strata().stream().flatMap(List::stream).toList()) {
        steps.add(new Placed(number, step));
        byHead.computeIfAbsent(step.head().relation(), _ -> new ArrayList<>()).add(steps.getLast());
      }
    }
    tables.keySet().stream()
        .filter(name -> isStream(name) || relation(name).kind() instanceof Relation.Tick)
        .forEach(changing::add);
    for (int known = -1; known < changing.size(); ) {
      known = changing.size();
      steps.stream()
          .map(Placed::step)
          .filter(
              step ->
                  step instanceof Step.Decide || Steps.atoms(step).stream().anyMatch(this::changes))
          .forEach(step -> changing.add(step.head().relation()));
    }
  }

  List<Placed> steps() {
    return steps;
  }

  List<Send.Answer> answers() {
    return answers;
  }

  /** The positions of the outputs that a relation feeds. */
  Set<Integer> outputsAbove(String relation) {
    return answers.stream()
        .filter(answer -> beneath(List.of(answer.relation())).contains(relation))
        .map(Send.Answer::output)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  Table table(String name) {
    return requireNonNull(tables.get(name), name);
  }

  Relation relation(String name) {
    return table(name).relation();
  }

  List<Step> deriving(String relation) {
    return byHead.getOrDefault(relation, List.of()).stream().map(Placed::step).distinct().toList();
  }

  boolean changes(Literal literal) {
    return literal instanceof Atom atom && changing.contains(atom.relation());
  }

  /** These relations, and all that their steps read. */
  Set<String> beneath(List<String> relations) {
    var found = new LinkedHashSet<>(relations);
    for (int known = -1; known < found.size(); ) {
      known = found.size();
      for (String relation : List.copyOf(found)) {
        deriving(relation).forEach(step -> found.addAll(Steps.inputs(step)));
      }
    }
    return found;
  }

  /** Without a tick that the other input has waited for, since no row then waits to meet it. */
  List<Atom> inputsOf(Step.Join join) {
    List<Atom> inputs = Literals.atoms(join.body()).stream().filter(this::changes).toList();
    return inputs.stream()
        .filter(one -> inputs.stream().noneMatch(other -> hasWaitedForTick(other, one)))
        .toList();
  }

  private boolean hasWaitedForTick(Atom row, Atom tick) {
    if (!(relation(tick.relation()).kind() instanceof Relation.Tick)) {
      return false;
    }
    int column = row.arguments().indexOf(tick.arguments().getFirst());
    List<Step> sources = deriving(row.relation());
    return column >= 0
        && !sources.isEmpty()
        && sources.stream()
            .allMatch(
                step ->
                    step instanceof Step.Decide decide
                        && decide.need().stream()
                            .anyMatch(
                                wait -> reaches(wait, decide.head().arguments().get(column))));
  }

  /** Whether its candidates have each passed a wait on a shard that ends no sooner than its own. */
  boolean trails(Step.Decide step) {
    return step.need().stream()
        .allMatch(
            wait ->
                wait.through().stream().anyMatch(end -> hasWaitedUntil(step.candidate(), end, 0)));
  }

  /**
   * Whether it only fetches the reference's row that a {@linkplain #trails trailing} step has
   * found, and no longer wait follows. That row is there, so nothing waits to meet it.
   */
  boolean fetchesWhatWasFound(Step.Join join) {
    List<Atom> inputs = inputsOf(join);
    return inputs.size() == 2
        && inputs.stream().anyMatch(found -> inputs.stream().anyMatch(row -> hasFound(found, row)))
        && steps.stream()
            .allMatch(
                one ->
                    !(one.step instanceof Step.Decide later)
                        || trails(later)
                        || !beneath(List.of(later.candidate().relation()))
                            .contains(join.head().relation()));
  }

  private boolean hasFound(Atom found, Atom row) {
    List<Step> sources = deriving(found.relation());
    return !found.equals(row)
        && readsOnlyReferences(row)
        && sources.size() == 1
        && sources.getFirst() instanceof Step.Decide decide
        && decide.point() instanceof Literal.Aggregate latest
        && Literals.atoms(latest.body()).stream().allMatch(this::readsOnlyReferences)
        && decide.head().arguments().contains(latest.result())
        && row.arguments()
            .contains(found.arguments().get(decide.head().arguments().indexOf(latest.result())))
        && trails(decide);
  }

  private boolean readsOnlyReferences(Atom atom) {
    return beneath(List.of(atom.relation())).stream()
        .filter(this::isStream)
        .allMatch(name -> relation(name).isReference());
  }

  private boolean isOfAReference(Atom atom) {
    return readsOnlyReferences(atom)
        && beneath(List.of(atom.relation())).stream()
            .noneMatch(name -> relation(name).kind() instanceof Relation.Tick);
  }

  private boolean hasWaitedUntil(Atom row, Term time, int depth) {
    List<Placed> sources = byHead.getOrDefault(row.relation(), List.of());
    if (sources.isEmpty()
        || depth > MOST_STEPS_DEEP
        || !row.arguments().containsAll(Variables.of(time))) {
      return false;
    }
    for (Placed source : sources) {
      List<Term> head = source.step.head().arguments();
      Term own = Substitution.by(one -> head.get(row.arguments().indexOf(one))).apply(time);
      boolean hasWaited =
          switch (source.step) {
            case Step.Decide decide ->
                (source.stage > 0
                        && decide.need().stream()
                            .anyMatch(wait -> reaches(wait, own, decide.candidate())))
                    || hasWaitedUntil(decide.candidate(), own, depth + 1);
            case Step.Join join ->
                inputsOf(join).stream().anyMatch(input -> hasWaitedUntil(input, own, depth + 1));
            case Step.Rank _ -> false;
          };
      if (!hasWaited) {
        return false;
      }
    }
    return true;
  }

  /** It goes by what a candidate's values were computed from, as in {@code asOf = due + 1}. */
  private boolean reaches(Wait wait, Term time, Atom candidate) {
    List<Step> sources = deriving(candidate.relation());
    if (reaches(wait, time) || sources.isEmpty() || !(wait instanceof Wait.Close close)) {
      return reaches(wait, time);
    }
    for (Step source : sources) {
      var defined = new HashMap<Variable, Term>();
      for (Literal literal : source instanceof Step.Join join ? join.body() : List.<Literal>of()) {
        if (literal instanceof Comparison(_, Variable name, Term.Call value, _)
            && isEquality(literal, (_, _) -> true)) {
          defined.put(name, value);
        }
      }
      List<Term> values = Substitution.of(defined).terms(source.head().arguments());
      Substitution inPlace =
          Substitution.by(
              one ->
                  candidate.arguments().contains(one)
                      ? values.get(candidate.arguments().indexOf(one))
                      : one);
      if (!reaches(
          new Wait.Close(close.stream(), close.owners(), inPlace.terms(close.through())),
          inPlace.apply(time))) {
        return false;
      }
    }
    return true;
  }

  private static boolean reaches(Wait wait, Term time) {
    return wait instanceof Wait.Close close
        && !close.mayNameNoDepot()
        && close.through().stream()
            .map(end -> Linear.of(end).minus(Linear.of(time)))
            .allMatch(after -> after.isConstant() && after.constant() >= 0);
  }

  /** The input that the join's own tests show to rest on its oldest fact. */
  Optional<Atom> oldestInputOf(Step.Join join) {
    // A recursion meets its own join while that still has none.
    if (oldestInputs.putIfAbsent(join, Optional.empty()) == null) {
      oldestInputs.put(join, findOldestInput(join));
    }
    return requireNonNull(oldestInputs.get(join));
  }

  private Optional<Atom> findOldestInput(Step.Join join) {
    List<Atom> inputs = inputsOf(join);
    // A reference's rows never expire, however old they are.
    List<Atom> expiring = inputs.stream().filter(one -> !isOfAReference(one)).toList();
    if (expiring.size() == 1) {
      return Optional.of(expiring.getFirst());
    }
    List<Term> clocks =
        inputs.stream()
            .flatMap(atom -> clockColumnOf(atom).map(atom.arguments()::get).stream())
            .toList();
    return IntStream.range(0, clocks.size() == inputs.size() ? clocks.size() : 0)
        .filter(i -> clocks.stream().allMatch(other -> isAtMost(clocks.get(i), other, join.body())))
        .mapToObj(inputs::get)
        .findFirst();
  }

  private static boolean isAtMost(Term early, Term late, List<Literal> body) {
    return early.equals(late)
        || body.stream()
            .anyMatch(
                test ->
                    test instanceof Comparison(var operator, var left, var right, _)
                        && switch (operator) {
                          case LESS, LESS_OR_EQUAL -> left.equals(early) && right.equals(late);
                          case GREATER, GREATER_OR_EQUAL ->
                              left.equals(late) && right.equals(early);
                          default -> false;
                        });
  }

  /** The column that shows the clock of the oldest fact beneath each tuple. */
  Optional<Integer> clockColumnOf(Atom atom) {
    return ofRows(atom.relation())
        .filter(Ways::areAll)
        .map(
            all -> all.each.stream().map(way -> way.row().indexOf(way.clock())).distinct().toList())
        .filter(columns -> columns.size() == 1 && columns.getFirst() >= 0)
        .map(List::getFirst);
  }

  private static List<Term> rowOf(Relation relation) {
    return IntStream.range(0, relation.columns().size())
        .<Term>mapToObj(i -> new Variable("v" + i, relation.columns().get(i).type()))
        .toList();
  }

  /** Empty if a candidate can rest on several facts, of which any may be the oldest. */
  Optional<Ways> ofCandidates(Step.Decide step) {
    return waysOf(step.candidate());
  }

  /** The same for the rows of any relation. */
  Optional<Ways> ofRows(String relation) {
    return waysOf(new Atom(relation, rowOf(relation(relation)), Span.NOWHERE));
  }

  private Optional<Ways> waysOf(Atom candidate) {
    return unfold(List.of(candidate), 0)
        .map(
            all ->
                new Ways(
                    all.stream()
                        .filter(one -> one.fact.isPresent())
                        .map(one -> named(one, candidate.arguments(), CANDIDATE, Set.of()))
                        .toList(),
                    all.stream().allMatch(one -> one.fact.isPresent())));
  }

  /** Empty unless one fact refutes a candidate of that way. They speak of its variables. */
  Optional<List<FactWay>> ofWitnesses(Step.Decide step, FactWay candidate) {
    List<Literal> body = instance(step.candidate(), step.point().body(), candidate.row());
    Set<Variable> outer = Variables.ofTerms(candidate.row());
    return unfold(body, 0)
        .filter(_ -> step.cancelsAtOnce() && step.order().isEmpty())
        .filter(all -> all.stream().allMatch(one -> one.fact.isPresent() && one.waitsIn.isEmpty()))
        .map(all -> all.stream().map(one -> named(one, List.of(), WITNESS, outer)).toList());
  }

  /** Tests with equal texts hold of the same values, in whichever plan. */
  String text(Literal test) {
    Set<Variable> shared = Variables.of(test);
    var numbers = new HashMap<Variable, Term>();
    return text(test, one -> shared.contains(one) ? one : numbered(one, numbers));
  }

  private String text(Literal test, Function<Variable, Term> names) {
    return RuleTexts.plain(Substitution.by(names).apply(test))
        + Literals.atoms(List.of(test)).stream()
            .map(atom -> contentOf(atom.relation()))
            .collect(Collectors.joining());
  }

  private static Term numbered(Variable variable, Map<Variable, Term> numbers) {
    return numbers.computeIfAbsent(
        variable, _ -> new Variable("" + numbers.size(), variable.type()));
  }

  /** A table's name tells its rows. A derived relation's does not. */
  private String contentOf(String relation) {
    return contents.computeIfAbsent(
        relation,
        _ ->
            beneath(List.of(relation)).stream()
                .flatMap(name -> deriving(name).stream())
                .map(step -> RuleTexts.plain(Steps.asRule(step)).toString())
                .sorted()
                .collect(Collectors.joining()));
  }

  private int eventClockOf(Atom fact) {
    Relation stream = relation(fact.relation());
    int own = schema.ownClockOf(stream);
    return own >= 0 ? own : stream.indexOf(Column.Role.CLOCK);
  }

  private boolean isStream(String name) {
    return relation(name).kind() instanceof Relation.Stream;
  }

  private Optional<List<Unfolded>> unfold(List<Literal> body, int depth) {
    List<Literal> tests = body.stream().filter(literal -> !changes(literal)).toList();
    List<Atom> inputs = Literals.atoms(body).stream().filter(this::changes).toList();
    if (inputs.size() > 1
        || inputs.size() + tests.size() > body.size()
        || depth > MOST_STEPS_DEEP) {
      return Optional.empty();
    }
    Optional<Atom> input = inputs.stream().findFirst();
    if (input.filter(atom -> byHead.containsKey(atom.relation())).isEmpty()) {
      return Optional.of(
          List.of(new Unfolded(input.filter(atom -> isStream(atom.relation())), tests, Set.of())));
    }
    var ways = new ArrayList<Unfolded>();
    for (Placed placed : requireNonNull(byHead.get(input.orElseThrow().relation()))) {
      Optional<List<Unfolded>> below =
          premises(placed.step)
              .map(all -> instance(placed.step.head(), all, input.orElseThrow().arguments()))
              .flatMap(all -> unfold(all, depth + 1));
      if (below.isEmpty() || ways.size() > MOST_WAYS) {
        return Optional.empty();
      }
      for (Unfolded one : below.get()) {
        var waitsIn = new TreeSet<>(one.waitsIn);
        if (!(placed.step instanceof Step.Join join) || inputsOf(join).size() > 1) {
          waitsIn.add(placed.stage);
        }
        ways.add(new Unfolded(one.fact, Literals.concat(one.tests, tests), waitsIn));
      }
    }
    return Optional.of(ways);
  }

  private Optional<List<Literal>> premises(Step step) {
    return switch (step) {
      case Step.Join join when inputsOf(join).size() <= 1 -> Optional.of(join.body());
      case Step.Join join ->
          oldestInputOf(join)
              .map(
                  oldest ->
                      join.body().stream()
                          .filter(one -> !changes(one) || one.equals(oldest))
                          .distinct()
                          .toList());
      case Step.Decide decide -> Optional.of(List.of(decide.candidate()));
      case Step.Rank _ -> Optional.empty();
    };
  }

  /** The body with variables of its own, for a head that equals the row. */
  private List<Literal> instance(Atom head, List<Literal> body, List<Term> row) {
    String suffix = "'" + ++renamings;
    Substitution apart = Substitution.by(one -> new Variable(one.name() + suffix, one.type()));
    return Literals.concat(apart.body(body), equalities(row, apart.terms(head.arguments())));
  }

  private static List<Literal> equalities(List<? extends Term> left, List<Term> right) {
    return IntStream.range(0, left.size())
        .<Literal>mapToObj(i -> Literals.equal(left.get(i), right.get(i)))
        .toList();
  }

  private FactWay named(Unfolded way, List<Term> row, String prefix, Set<Variable> outer) {
    Atom written = way.fact.orElseThrow();
    List<Term> columns =
        IntStream.range(0, written.arguments().size())
            .<Term>mapToObj(i -> new Variable(prefix + i, written.arguments().get(i).type()))
            .toList();
    var fixed = new LinkedHashSet<>(Variables.ofTerms(columns));
    fixed.addAll(outer);
    List<Literal> body = Literals.concat(way.tests, equalities(columns, written.arguments()));
    Substitution unified = unifier(body, fixed);
    List<Literal> tests =
        unified.body(body).stream()
            .filter(test -> !isEquality(test, Term::equals))
            .map(test -> withColumnFirst(test, columns))
            .toList();
    Substitution names = namesByOrigin(tests, fixed, prefix);
    return new FactWay(
        names.terms(unified.terms(row)),
        new Atom(written.relation(), columns, Span.NOWHERE),
        (Variable) columns.get(eventClockOf(written)),
        (Variable) columns.get(relation(written.relation()).indexOf(Column.Role.CLOCK)),
        names.body(tests).stream().map(RuleTexts::plain).distinct().toList(),
        way.waitsIn);
  }

  static boolean isEquality(Literal test, BiPredicate<Term, Term> sides) {
    return test instanceof Comparison(var operator, var left, var right, _)
        && operator == Literal.Operator.EQUAL
        && sides.test(left, right);
  }

  /** Makes equal variables one, but for two that are fixed. */
  private static Substitution unifier(List<Literal> body, Set<Variable> fixed) {
    var parents = new HashMap<Variable, Variable>();
    for (Literal test : body) {
      if (test instanceof Comparison(var operator, Variable left, Variable right, _)
          && operator == Literal.Operator.EQUAL) {
        Variable one = rootOf(left, parents);
        Variable other = rootOf(right, parents);
        if (!one.equals(other) && !fixed.contains(other)) {
          parents.put(other, one);
        } else if (!one.equals(other) && !fixed.contains(one)) {
          parents.put(one, other);
        }
      }
    }
    return Substitution.by(variable -> rootOf(variable, parents));
  }

  private static Variable rootOf(Variable variable, Map<Variable, Variable> parents) {
    return parents.get(variable) instanceof Variable parent ? rootOf(parent, parents) : variable;
  }

  private static Literal withColumnFirst(Literal test, List<Term> columns) {
    return test instanceof Comparison(_, var left, var right, _)
            && isEquality(test, (_, _) -> columns.indexOf(right) > columns.indexOf(left))
        ? Literals.equal(right, left)
        : test;
  }

  /** Each other variable is named after the first test that binds it. */
  private Substitution namesByOrigin(List<Literal> tests, Set<Variable> fixed, String prefix) {
    var names = new HashMap<Variable, Term>();
    fixed.forEach(variable -> names.put(variable, variable));
    List<Literal> atomsFirst =
        tests.stream().sorted(Comparator.comparing(test -> !(test instanceof Atom))).toList();
    for (int known = -1; known < names.size(); ) {
      known = names.size();
      for (Literal test : atomsFirst) {
        Set<Variable> bound = Variables.bound(List.of(test), names.keySet());
        var numbers = new HashMap<Variable, Term>();
        String origin =
            text(test, one -> names.get(one) instanceof Term name ? name : numbered(one, numbers));
        for (Variable variable : Variables.of(test)) {
          if (bound.contains(variable) && !names.containsKey(variable)) {
            String name = prefix + origin + numbers.get(variable);
            while (names.containsValue(new Variable(name, variable.type()))) {
              name += "'";
            }
            names.put(variable, new Variable(name, variable.type()));
          }
        }
      }
    }
    return Substitution.of(names);
  }
}
