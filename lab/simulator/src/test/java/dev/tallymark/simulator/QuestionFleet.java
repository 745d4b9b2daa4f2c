package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookup.LookupPlan;
import dev.tallymark.analyzer.lookup.LookupPlanner;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.privacy.Guesses;
import dev.tallymark.depot.Depot;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.depot.disclose.LedgerTotals;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.FakeCatalog;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.oracle.Event;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.TallyNode;
import dev.tallymark.tally.question.Ask;
import dev.tallymark.tally.question.Caller;
import dev.tallymark.tally.question.Question;
import dev.tallymark.tally.question.QuestionFailed;
import dev.tallymark.tally.why.Explanation;
import dev.tallymark.tally.why.Why;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A simulated fleet of three depots, and somebody who asks it questions at the node t0. */
final class QuestionFleet implements Caller {
  private static final long PATIENCE_MILLIS = 120_000;

  final World world;
  final FakeCatalog catalog;
  final Genesis genesis;
  final BusyThreads threadsOfLastDepot = new BusyThreads();

  /** How many plans have been made for questions that were no lookups. */
  int deployablePlans;

  /** Whether the compiler has only as many steps as a real node gives a question. */
  boolean hasBudget;

  /** If not, every question is deployed. */
  boolean allowsLookups = true;

  /** Where the work of a question runs that leaves this to the fleet. */
  LocalWork estimatesChoose = LocalWork.AT_DEPOTS;

  /** How many guesses at private values the questions were charged. */
  int chargedGuesses;

  private final int shards;
  private final LookupPlanner lookupPlanner = new LookupPlanner();
  private final Map<String, Machine<DepotNode>> members = new TreeMap<>();
  private final Map<String, Machine<TallyNode>> tallies = new TreeMap<>();
  private final Map<String, Catalog> catalogs = new TreeMap<>();
  private final List<Runnable> atEnd = new ArrayList<>();

  QuestionFleet(long seed, String schema, Map<String, List<List<Object>>> statics, int shards) {
    this.shards = shards;
    world = new World(seed);
    Schema checked = Language.schema(new Source("schema.dl", schema)).orElseThrow();
    var rows = new TreeMap<String, List<byte[]>>();
    statics.forEach((name, all) -> rows.put(name, all.stream().map(Values::encode).toList()));
    genesis =
        new Genesis(
            checked,
            rows,
            OptionalLong.empty(),
            SmallFleet.genesis(checked, 3, 0, 2, shards).fleet());
    catalog = new FakeCatalog(world, genesis);
    genesis.fleet().sites().keySet().forEach(this::startDepot);
    for (String name : genesis.fleet().tallies()) {
      tallies.put(
          name,
          world.start(
              name,
              host -> {
                Catalog own = catalog.at(host);
                catalogs.put(name, own);
                return new TallyNode(host, genesis, own, 1 << 30);
              }));
    }
    world.run(1_000);
  }

  void startDepot(String depot) {
    for (String name : SmallFleet.nodes(depot, 0)) {
      members.put(
          name,
          world.start(
              name,
              host ->
                  new DepotNode(
                      name.startsWith("d002") ? threadsOfLastDepot.in(host) : host,
                      genesis,
                      catalog.at(host),
                      SmallFleet.cipher())));
    }
  }

  Machine<DepotNode> member(String name) {
    return requireNonNull(members.get(name));
  }

  Machine<TallyNode> tally(String name) {
    return requireNonNull(tallies.get(name));
  }

  /** Returns as soon as the depot has acknowledged it. */
  void play(Event event) {
    int stream = schema().streamNumber(event.stream());
    switch (event) {
      // The depot gives it the same stamp, if the history is one that a depot could have had.
      case Fact fact when fact.stream().endsWith("_late") -> {
        byte[] row = Values.encode(fact.values().subList(0, fact.values().size() - 1));
        call(fact.depot(), (node, done) -> node.append(stream - 1, List.of(row), true, done));
      }
      case Fact fact ->
          call(
              fact.depot(),
              (node, done) ->
                  node.append(stream, List.of(Values.encode(fact.values())), false, done));
      case Event.Close close ->
          call(close.depot(), (node, done) -> node.close(close.through(), List.of(stream), done));
    }
  }

  void closeAll(long through, String... depots) {
    List<Integer> streams = IntStream.range(0, schema().streams().size()).boxed().toList();
    for (String depot : depots) {
      call(depot, (node, done) -> node.close(through, streams, done));
    }
  }

  /** Empty if the compiler refuses it. */
  Optional<CompiledProgram> compile(String source, StartPoint startPoint) {
    return CompiledProgram.compile(schema(), shards, new Source("p.dl", source), startPoint)
        .value();
  }

  Deployment deploy(String name, String source, StartPoint startPoint) {
    catalog.apply(
        new Change.AddProgram(name, source, 0, true)
            .with(compile(source, startPoint).orElseThrow()));
    return requireNonNull(catalog.fleet().programs().get(name));
  }

  Ask start(String source, Optional<StartPoint> from, OptionalLong through) {
    return new Ask(this, new Source("question.dl", source), from, through);
  }

  /** Each row begins with the name of its relation. */
  Set<List<Object>> finish(Ask ask) {
    var rows = new HashSet<List<Object>>();
    long deadline = world.now() + PATIENCE_MILLIS;
    Question.Batch batch;
    do {
      assertThat(world.now()).as("the question ends").isLessThan(deadline);
      batch = ask.next();
      batch.answers().forEach(answer -> assertThat(rows.add(rowOf(answer))).isTrue());
    } while (batch.state() instanceof Question.Running);
    return rows;
  }

  Explanation why(Deployment program, String relation, Map<String, Object> given) {
    var why = new Why(this, program);
    Relation output =
        why.outputs().stream().filter(one -> one.name().equals(relation)).findAny().orElseThrow();
    var row = new TreeMap<Integer, Term>();
    for (int i = 0; i < output.columns().size(); i++) {
      Type type = output.columns().get(i).type();
      switch (given.get(output.columns().get(i).name())) {
        case null -> {}
        case String text -> row.put(i, new Term.Symbol(text));
        case Double real -> row.put(i, new Term.Numeric(Values.bits(real), type));
        case Object number -> row.put(i, new Term.Numeric((Long) number, type));
      }
    }
    try {
      return why.explain(output, row);
    } finally {
      goAway();
    }
  }

  /** The programs that some depot's ledger has disclosed values for. */
  Set<String> chargedForDisclosures() {
    var programs = new TreeSet<String>();
    for (Machine<DepotNode> member : members.values()) {
      member.call(
          node ->
              node.ledger(
                  ledger ->
                      ledger.orElseThrow().entrySet().stream()
                          .filter(account -> account.getValue().values() > 0)
                          .forEach(account -> programs.add(account.getKey().program()))));
    }
    world.run(5_000);
    return programs;
  }

  /** How many tuples a depot's ledger says have left it. */
  long chargedTuples(String depot) {
    var totals = new ArrayList<LedgerTotals>();
    member(depot + "-a")
        .call(node -> node.ledger(ledger -> totals.addAll(ledger.orElseThrow().values())));
    world.run(5_000);
    return totals.stream().mapToLong(LedgerTotals::tuples).sum();
  }

  void goAway() {
    tally("t0").call(_ -> List.copyOf(atEnd).forEach(Runnable::run));
    atEnd.clear();
  }

  static List<Object> rowOf(Tally.Answer answer) {
    var row = new ArrayList<Object>(List.of(answer.relation().name()));
    for (Object value : Values.decode(answer.values())) {
      boolean isFloat = answer.relation().columns().get(row.size() - 1).type() == Type.FLOAT;
      row.add(isFloat ? Double.longBitsToDouble((Long) value) : value);
    }
    return row;
  }

  static Object valueOf(Term constant) {
    if (constant instanceof Term.Numeric(long bits, Type type)) {
      return type == Type.FLOAT ? (Object) Double.longBitsToDouble(bits) : (Object) bits;
    }
    return ((Term.Symbol) constant).value();
  }

  @Override
  public void charge(Guesses guesses) {
    chargedGuesses += guesses.atPrivate().size();
  }

  @Override
  public String author() {
    return "ann";
  }

  @Override
  public Genesis genesis() {
    return genesis;
  }

  @Override
  public LookupPlanner lookupPlanner() {
    return lookupPlanner;
  }

  @Override
  public Optional<LookupPlan> planLookup(
      Source source,
      Program program,
      Optional<LocalWork> localWork,
      Object settings,
      BiFunction<Program, Layout, Result<QuestionPlan>> planner) {
    return allowsLookups
        ? Caller.super.planLookup(source, program, localWork, settings, planner)
        : Optional.empty();
  }

  Schema schema() {
    return genesis.schema();
  }

  @Override
  public <T> T await(Call<T> call) {
    var replies = new ArrayList<T>();
    Catalog own = requireNonNull(catalogs.get("t0"));
    tally("t0").call(node -> call.make(new Node(node, own, atEnd::add), replies::add));
    assertThat(world.runUntil(() -> !replies.isEmpty(), PATIENCE_MILLIS)).isTrue();
    assertThat(world.now()).as("questions end").isLessThan(30 * PATIENCE_MILLIS);
    return replies.getFirst();
  }

  @Override
  public <T> T compute(Source source, Supplier<Result<T>> passes) {
    Result<T> result =
        hasBudget
            ? new CompileBudget(3 * CompileBudget.STEPS, () -> {}).limit(source, passes)
            : passes.get();
    return result.value().orElseThrow(() -> new QuestionFailed(result.diagnostics()));
  }

  @Override
  public Accepted accept(
      Source source,
      Optional<LocalWork> localWork,
      Function<Layout, Result<QuestionPlan>> planner) {
    deployablePlans++;
    LocalWork where = localWork.orElse(estimatesChoose);
    Generation generation = catalog.fleet().generation();
    var layout = new Layout.Fleet(generation.shards(genesis), where);
    QuestionPlan plan = compute(source, () -> planner.apply(layout));
    CompiledProgram compiled =
        CompiledProgram.of(source, plan.compiled().plan(), plan.compiled().lookBack())
            .orElseThrow();
    return new Accepted(plan, compiled, where, generation);
  }

  private void call(String depot, BiConsumer<Depot, Consumer<Depot.Reply>> request) {
    var replies = new ArrayList<Depot.Reply>();
    long deadline = world.now() + PATIENCE_MILLIS;
    while (replies.stream()
        .noneMatch(it -> it instanceof Depot.Acked || it instanceof Depot.Closed)) {
      assertThat(world.now()).as("%s said %s", depot, replies).isLessThan(deadline);
      world.run(replies.isEmpty() ? 0 : 50);
      replies.clear();
      requireNonNull(members.get(depot + "-a")).call(node -> request.accept(node, replies::add));
      world.runUntil(() -> !replies.isEmpty(), PATIENCE_MILLIS);
    }
  }
}
