package dev.tallymark.analyzer.arrange;

import dev.tallymark.analyzer.arrange.ArrangedRead.Delay;
import dev.tallymark.analyzer.arrange.ArrangedRead.KeySource;
import dev.tallymark.analyzer.arrange.ArrangedRead.Lookup;
import dev.tallymark.analyzer.arrange.ArrangedRead.Trigger;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the operators that sift the rows of a stage's arranged tables. Sifting only saves the
 * engine work, so a program with too many joins gets fewer operators, and the same answers.
 */
public final class ArrangedReads {
  /** A table that more atoms read is not sifted: the engine is handed all its rows. */
  private static final int MAX_TRIGGERS = 32;

  /** Of one trigger, for its semi-joins and again for its anti-joins. */
  private static final int MAX_LOOKUPS = 4;

  private record Use(Step.Join join, Atom atom) {}

  /** A variable wait, with the two other tables that it concerns. */
  private record Watched(
      VariableWait waiting, Delay delay, Atom witness, KeySource pending, long lookBackMillis) {}

  private final Schema schema;
  private final Stage stage;
  private final List<Step> steps;
  private final Map<String, ArrangementSpec> specs = new LinkedHashMap<>();

  /** For each relation, a step for each time that it is read. */
  private final Map<String, List<Step>> readersOf = new HashMap<>();

  private final List<Watched> watched;

  /** How far a time can be after a wait. */
  private final ToLongBiFunction<Linear, Linear> overWait;

  private ArrangedReads(Schema schema, Stage stage) {
    this(schema, stage, Order::excessOverWait);
  }

  private ArrangedReads(Schema schema, Stage stage, ToLongBiFunction<Linear, Linear> overWait) {
    this.overWait = overWait;
    this.schema = schema;
    this.stage = stage;
    steps = stage.strata().stream().flatMap(List::stream).toList();
    for (Table table : stage.tables()) {
      table.arranged().ifPresent(spec -> specs.put(table.relation().name(), spec));
    }
    for (Step step : specs.isEmpty() ? List.<Step>of() : steps) {
      Steps.inputs(step)
          .forEach(input -> readersOf.computeIfAbsent(input, _ -> new ArrayList<>()).add(step));
    }
    watched =
        specs.keySet().stream()
            .flatMap(name -> watched(readersOf.getOrDefault(name, List.of())).stream())
            .toList();
  }

  public static List<ArrangedRead> of(Schema schema, Stage stage) {
    return new ArrangedReads(schema, stage).reads();
  }

  /** As builds before formats 11 chose them. */
  public static List<ArrangedRead> asOfFormats10(Schema schema, Stage stage) {
    return new ArrangedReads(schema, stage, Order::excess).reads();
  }

  /** Whether builds before formats 11 held candidates back for a wait that may have no value. */
  public static boolean wereDelayedOtherwise(Schema schema, Stage stage) {
    return !new ArrangedReads(schema, stage, Order::excess)
        .delays()
        .equals(new ArrangedReads(schema, stage).delays());
  }

  private List<ArrangedRead> reads() {
    return stage.tables().stream()
        .filter(table -> table.arranged().isPresent())
        .map(this::read)
        .toList();
  }

  private List<List<?>> delays() {
    return reads().stream().<List<?>>map(one -> List.of(one.delay(), one.variableWait())).toList();
  }

  /** When the rows of an arranged table are spent. */
  public static List<RetentionLag> retention(Schema schema, Stage stage, Table table) {
    return new ArrangedReads(schema, stage).retention(table);
  }

  private List<RetentionLag> retention(Table table) {
    return witnessesIn(table)
        .map(
            one ->
                List.of(
                    new RetentionLag(
                        Optional.of(one.delay.stream()), one.delay.millis() + one.lookBackMillis)))
        .orElseGet(() -> plannedRetention(table));
  }

  private Optional<Watched> witnessesIn(Table table) {
    return watched.stream()
        .filter(one -> one.witness.relation().equals(table.relation().name()))
        .findFirst();
  }

  private List<RetentionLag> plannedRetention(Table table) {
    return RetentionLag.of(
        table.spent(), table.row().get(table.arranged().orElseThrow().clockIndex(schema)));
  }

  private ArrangedRead read(Table table) {
    String name = table.relation().name();
    var uses = new ArrayList<Use>();
    for (Step step : new LinkedHashSet<>(readersOf.getOrDefault(name, List.of()))) {
      if (step instanceof Step.Join join) {
        for (Atom atom : atomsOf(join.body())) {
          if (atom.relation().equals(name)) {
            uses.add(new Use(join, atom));
          }
        }
      }
    }
    var everyRow = new Atom(name, List.copyOf(table.row()), table.relation().span());
    Optional<Watched> own =
        watched.stream().filter(one -> one.waiting.row().relation().equals(name)).findFirst();
    Optional<Trigger> cancelling =
        witnessesIn(table)
            .map(
                one ->
                    new Trigger(
                        everyRow,
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        Optional.of(one.pending),
                        Time.NEVER));
    return new ArrangedRead(
        name,
        table.arranged().orElseThrow(),
        retention(table),
        uses.size() > MAX_TRIGGERS
            ? List.of(
                new Trigger(
                    everyRow,
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(),
                    Optional.empty(),
                    Time.NEVER))
            : Stream.concat(
                    uses.stream().map(use -> trigger(use.join, use.atom)), cancelling.stream())
                .toList(),
        own.map(Watched::delay)
            .or(
                () ->
                    uses.size() == 1
                        ? delay(uses.getFirst().join, uses.getFirst().atom)
                        : Optional.empty()),
        own.map(Watched::waiting),
        cancelling.isPresent(),
        uses.size() <= MAX_TRIGGERS
            ? uses.stream().mapToLong(this::leastLatestClock).min().orElse(Time.FOR_EVER)
            : Time.NEVER,
        KeyedSteps.of(table, stage, schema),
        WindowedCount.of(table, stage, schema),
        RowSummary.of(table, readersOf.getOrDefault(name, List.of()), stage, schema),
        leastClock(name, uses));
  }

  /** Only a table that nothing but joins reads has a bound. */
  private long leastClock(String table, List<Use> uses) {
    boolean onlyJoins =
        uses.size() <= MAX_TRIGGERS
            && readersOf.getOrDefault(table, List.of()).stream()
                .allMatch(Step.Join.class::isInstance)
            && stage.sends().stream().noneMatch(send -> send.relation().equals(table));
    return onlyJoins
        ? uses.stream().mapToLong(this::leastClock).min().orElse(Time.NEVER)
        : Time.NEVER;
  }

  private long leastLatestClock(Use use) {
    if (keySource(use).isPresent() || givesOnlyAnswers(use.join, use.atom)) {
      return Time.FOR_EVER;
    }
    List<Atom> rows = atomsOf(use.join.body()).stream().filter(atom -> !isFixed(atom)).toList();
    return rows.size() > 1 && rows.stream().allMatch(row -> sharesKey(row, use.atom))
        ? rows.stream().map(this::clockOf).mapToLong(leastClocks(use.join)::of).max().orElseThrow()
        : Time.NEVER;
  }

  private long leastClock(Use use) {
    return leastClocks(use.join).of(clockOf(use.atom));
  }

  private LeastClocks leastClocks(Step.Join join) {
    Set<Term> clocks =
        atomsOf(join.body()).stream()
            .filter(this::isArranged)
            .map(this::clockOf)
            .filter(Variable.class::isInstance)
            .collect(Collectors.toSet());
    return new LeastClocks(clocks, comparisonsOf(join.body()));
  }

  /** With a second arranged atom, a derivation might be completed by a row and not by a search. */
  private Optional<KeySource> keySource(Use use) {
    List<Atom> atoms = atomsOf(use.join.body());
    Term key = use.atom.arguments().get(spec(use.atom).keyIndex());
    if (atoms.stream().filter(this::isArranged).count() > 1) {
      return Optional.empty();
    }
    return atoms.stream()
        .filter(atom -> !isArranged(atom) && !isFixed(atom) && atom.arguments().contains(key))
        .findFirst()
        .map(atom -> new KeySource(atom.relation(), atom.arguments().indexOf(key)));
  }

  /**
   * Only streamed answers may be left out. One twin may skip what the other derives, and an answer
   * with a need would then come after the first twin's progress had covered it.
   */
  private boolean givesOnlyAnswers(Step.Join join, Atom row) {
    String head = join.head().relation();
    return atomsOf(join.body()).stream().allMatch(atom -> sharesKey(atom, row) || isFixed(atom))
        && !readersOf.containsKey(head)
        && stage.sends().stream()
            .allMatch(send -> send instanceof Send.Answer || !send.relation().equals(head));
  }

  private Trigger trigger(Step.Join join, Atom atom) {
    List<Comparison> comparisons = comparisonsOf(join.body());
    List<ListedPairs> pairs = ListedPairs.in(join.body(), Variables.of(join.head()), schema);
    Set<Variable> ofRow = Variables.of(atom);
    for (ListedPairs pair : pairs) {
      if (!pair.negated() && (ofRow.contains(pair.first()) || ofRow.contains(pair.second()))) {
        ofRow.addAll(List.of(pair.first(), pair.second()));
      }
    }
    Set<Variable> own = Variables.bound(comparisons, ofRow);
    List<ListedSymbols> listed = listedIn(join.body(), Set.of());
    var lookups = new ArrayList<Lookup>();
    for (Atom other : atomsOf(join.body())) {
      if (lookups.size() < MAX_LOOKUPS && !other.equals(atom) && sharesKey(other, atom)) {
        lookups.add(new Lookup(false, other, comparisons, listed, pairs, Set.of()));
      }
    }
    addRefutations(join.head(), atom, lookups);
    return new Trigger(
        atom,
        comparisons.stream().filter(one -> own.containsAll(Variables.of(one))).toList(),
        listed,
        pairs,
        lookups,
        keySource(new Use(join, atom)),
        leastClock(new Use(join, atom)));
  }

  /**
   * Follows a candidate through the points that it has to pass, for as long as nothing else reads
   * it, and adds an anti-join for each point that one row of its key could make false.
   */
  private void addRefutations(Atom derived, Atom trigger, List<Lookup> lookups) {
    Atom current = derived;
    for (int depth = 1;
        depth <= MAX_LOOKUPS && soleReader(current).orElse(null) instanceof Step.Decide decide;
        depth++) {
      Substitution names = inTermsOf(current, decide, depth);
      Optional<List<Comparison>> refuting = Refutations.conditions(decide);
      List<Literal> body =
          names.body(
              Stream.concat(decide.point().body().stream(), refuting.stream().flatMap(List::stream))
                  .toList());
      Set<Variable> outer = Variables.of(current);
      outer.retainAll(Variables.of(body));
      List<Atom> atoms = atomsOf(body).stream().filter(this::isArranged).toList();
      List<ListedSymbols> listed =
          listedIn(body, outer).stream().filter(ListedSymbols::isWhole).toList();
      List<ListedPairs> pairs = ListedPairs.in(body, outer, schema);
      if (refuting.isPresent()
          && atoms.size() == 1
          && comparisonsOf(body).size() + listed.size() + pairs.size() == body.size() - 1
          && sharesKey(atoms.getFirst(), trigger)) {
        lookups.add(new Lookup(true, atoms.getFirst(), comparisonsOf(body), listed, pairs, outer));
      }
      current = names.apply(decide.head());
    }
  }

  private List<ListedSymbols> listedIn(List<Literal> body, Set<Variable> usedOutside) {
    return ListedSymbols.in(
        body,
        usedOutside,
        schema,
        name ->
            isReceived(name)
                ? List.of()
                : steps.stream().filter(step -> derives(step, name)).toList());
  }

  /** The decision on what a join derives, if one row gives each candidate and nothing else does. */
  private Optional<Step> decisionOn(Step.Join join) {
    return atomsOf(join.body()).stream().filter(other -> !isFixed(other)).count() != 1
            || steps.stream().filter(step -> derives(step, join.head().relation())).count() > 1
            || isReceived(join.head().relation())
        ? Optional.empty()
        : soleReader(join.head());
  }

  /** Finds the negation, if any, in which one table's rows wait for no fixed length of time. */
  private Optional<Watched> watched(List<Step> readers) {
    if (readers.size() != 1
        || !(readers.getFirst() instanceof Step.Join join)
        || !(decisionOn(join).orElse(null) instanceof Step.Decide decide)
        || !decide.cancelsAtOnce()
        || decide.need().size() != 1
        || !(decide.need().getFirst() instanceof Wait.Close(var stream, Wait.Every _, var times))) {
      return Optional.empty();
    }
    Substitution names = inTermsOf(join.head(), decide, 1);
    List<Literal> body = names.body(decide.point().body());
    Atom row = atomsOf(join.body()).stream().filter(this::isArranged).findFirst().orElseThrow();
    Term key = row.arguments().get(spec(row).keyIndex());
    if (atomsOf(body).size() != 1
        || !(atomsOf(body).getFirst() instanceof Atom witness && sharesKey(witness, row))
        || readersOf.getOrDefault(witness.relation(), List.of()).size() != 1
        || !join.head().arguments().contains(key)
        || spec(row).stream() != schema.streamNumber(stream)
        || spec(witness).stream() != spec(row).stream()
        || (plannedLag(witness) != RetentionLag.UNBOUNDED
            && hasLeastLength(clockOf(row), names.terms(times)))) {
      return Optional.empty();
    }
    String candidates = join.head().relation();
    long horizon = Math.clamp(plannedLag(witness), 1, VariableWait.MAX_HORIZON_MILLIS);
    var delay = new Delay(candidates, stream, horizon, Depots.ALL, OptionalInt.empty());
    var pending = new KeySource(candidates, join.head().arguments().indexOf(key));
    OptionalLong back =
        VariableWait.lookBackMillis(clockOf(row), clockOf(witness), comparisonsOf(body));
    List<Atom> fixed = atomsOf(join.body()).stream().filter(this::isFixed).toList();
    return VariableWait.of(row, key, fixed, comparisonsOf(join.body()), names.terms(times))
        .filter(_ -> back.isPresent())
        .map(wait -> new Watched(wait, delay, witness, pending, back.getAsLong()));
  }

  private boolean hasLeastLength(Term clock, List<Term> deadlines) {
    return deadlines.stream().allMatch(time -> excess(clock, time, List.of()) != Order.UNBOUNDED);
  }

  private long plannedLag(Atom arranged) {
    return stage.tables().stream()
        .filter(table -> table.relation().name().equals(arranged.relation()))
        .flatMap(table -> plannedRetention(table).stream())
        .mapToLong(RetentionLag::millis)
        .max()
        .orElse(0);
  }

  private Term clockOf(Atom arranged) {
    return arranged.arguments().get(spec(arranged).clockIndex(schema));
  }

  private Optional<Delay> delay(Step.Join join, Atom atom) {
    Term clock = clockOf(atom);
    if (!(decisionOn(join).orElse(null) instanceof Step.Decide decide)
        || Literals.atoms(decide.point().body()).stream().noneMatch(this::isArranged)) {
      return Optional.empty();
    }
    Substitution names = inTermsOf(join.head(), decide, 1);
    var delays = new ArrayList<Delay>();
    for (Wait wait : decide.need()) {
      if (wait instanceof Wait.Close close) {
        long shortfall =
            close.through().stream()
                .mapToLong(time -> excess(clock, names.apply(time), comparisonsOf(join.body())))
                .max()
                .orElse(Order.UNBOUNDED);
        if (shortfall < 0 && shortfall != Long.MIN_VALUE) {
          delay(join.head().relation(), atom, close, -shortfall, names).ifPresent(delays::add);
        }
      }
    }
    return delays.stream().max(Comparator.comparingLong(Delay::millis));
  }

  /** How far the clock can be after a wait, also by a test such as {@code at >= recorded - 6h}. */
  private long excess(Term clock, Term time, List<Comparison> tests) {
    long least = overWait.applyAsLong(Linear.of(clock), Linear.of(time));
    for (Comparison test : tests) {
      if (test.operator() == Literal.Operator.GREATER_OR_EQUAL
          && test.left() instanceof Variable earlier
          && test.right() instanceof Term.Call(var functor, var arguments, _)
          && functor == Functor.SUBTRACT
          && arguments.getFirst().equals(clock)
          && arguments.getLast() instanceof Term.Numeric lateness) {
        var latest = new Term.Call(Functor.ADD, List.of(earlier, lateness), Type.TIME);
        least = Math.min(least, overWait.applyAsLong(Linear.of(latest), Linear.of(time)));
      }
    }
    return least;
  }

  /** Empty for a group of depots, which may have no member, and then its wait is met at once. */
  private Optional<Delay> delay(
      String candidates, Atom row, Wait.Close wait, long millis, Substitution names) {
    Depots owners =
        wait.owners() instanceof Wait.AllBut(var excluded)
            ? new Depots.AllBut(excluded)
            : Depots.ALL;
    OptionalInt column = OptionalInt.empty();
    if (wait.owners() instanceof Wait.One(Term named)) {
      Term depot = names.apply(named);
      int position = row.arguments().indexOf(depot);
      if (depot instanceof Term.Symbol(String name)) {
        owners = Depots.named(List.of(name));
      } else if (position >= 0 && position != spec(row).keyIndex()) {
        column = OptionalInt.of(position);
      } else {
        return Optional.empty();
      }
    }
    return wait.owners() instanceof Wait.Group
        ? Optional.empty()
        : Optional.of(new Delay(candidates, wait.stream(), millis, owners, column));
  }

  /** The one step that reads the atom's table, if it is a decision on those candidates. */
  private Optional<Step> soleReader(Atom derived) {
    String name = derived.relation();
    List<Step> readers = readersOf.getOrDefault(name, List.of());
    return readers.size() == 1
            && readers.getFirst() instanceof Step.Decide decide
            && decide.candidate().relation().equals(name)
            && decide.order().isEmpty()
            && stage.sends().stream().noneMatch(send -> send.relation().equals(name))
        ? Optional.of(decide)
        : Optional.empty();
  }

  /** Puts what was derived for the candidate's variables, and keeps the step's others apart. */
  private static Substitution inTermsOf(Atom derived, Step.Decide decide, int depth) {
    return Substitution.by(
        variable -> {
          int column = decide.candidate().arguments().indexOf(variable);
          return column >= 0
              ? derived.arguments().get(column)
              : new Variable(variable.name() + "'".repeat(depth) + "!", variable.type());
        });
  }

  private boolean sharesKey(Atom other, Atom trigger) {
    return isArranged(other)
        && other
            .arguments()
            .get(spec(other).keyIndex())
            .equals(trigger.arguments().get(spec(trigger).keyIndex()));
  }

  private boolean isArranged(Atom atom) {
    return specs.containsKey(atom.relation());
  }

  private boolean isFixed(Atom atom) {
    return stage.tables().stream()
        .anyMatch(
            table -> table.relation().name().equals(atom.relation()) && table.complete().isEmpty());
  }

  private boolean isReceived(String relation) {
    return stage.tables().stream()
        .anyMatch(table -> table.received() && table.relation().name().equals(relation));
  }

  private ArrangementSpec spec(Atom atom) {
    return Optional.ofNullable(specs.get(atom.relation())).orElseThrow();
  }

  private static boolean derives(Step step, String relation) {
    return step.head().relation().equals(relation);
  }

  private static List<Atom> atomsOf(List<Literal> body) {
    return body.stream().filter(Atom.class::isInstance).map(Atom.class::cast).toList();
  }

  static List<Comparison> comparisonsOf(List<Literal> body) {
    return body.stream().filter(Comparison.class::isInstance).map(Comparison.class::cast).toList();
  }
}
