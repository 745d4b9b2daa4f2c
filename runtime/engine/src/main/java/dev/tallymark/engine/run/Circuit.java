package dev.tallymark.engine.run;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.RowSource;
import dev.tallymark.engine.query.Machine;
import dev.tallymark.engine.query.Query;
import dev.tallymark.engine.query.QueryBuilder;
import dev.tallymark.engine.query.Refutation;
import dev.tallymark.engine.query.Scope;
import dev.tallymark.engine.run.Shape.Tier;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Store;
import dev.tallymark.engine.wait.Waiting;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stage, wired up. On its agenda the fixed relations come first, stratum by stratum; then each
 * further {@link Tier}, with what the earlier ones alone give it, and its strata, each with its
 * decisions last.
 */
final class Circuit implements QueryBuilder.Sources {
  // Names no relation: the candidates of the step that is being wired.
  private static final String PENDING = "";

  /** About what an empty table takes, with its indexes and waits. */
  private static final int HOLDER_BYTES = 1_500;

  private static final int COLUMN_BYTES = 48;

  private record Seed(String head, Trigger trigger) {}

  final Machine machine;
  final Agenda agenda = new Agenda();
  final Cuts cuts = new Cuts();
  final Shape shape;
  final Map<String, LiveTable> tables = new LinkedHashMap<>();
  final List<Decision> decisions = new ArrayList<>();
  final Map<Step.Decide, Decision> decisionsBySteps = new HashMap<>();
  private final List<Decision> decisionsWithoutWaits = new ArrayList<>();
  private final Map<String, Store> watchedCandidates = new HashMap<>();
  final List<Decider> deciders = new ArrayList<>();
  final List<Expiry> expiries = new ArrayList<>();

  /**
   * All the state, the part that does not follow from the static relations, and the part that does.
   */
  final List<Holder> holders = new ArrayList<>();

  final List<Holder> changing = new ArrayList<>();
  final List<Holder> fixed = new ArrayList<>();

  /** How many tasks at the start of the agenda compute fixed relations. */
  final int fixedTasks;

  /** How many compute those and the next tier. */
  final int timelessTasks;

  /** Those that decide the second tier, and those that begin the third. */
  private final List<Integer> unfinishedTasks = new ArrayList<>();

  /** Whether it has rows of a reference, of which no older layer of a snapshot may keep any. */
  final boolean erasesRows;

  private final Engine.InPlace inPlace;
  private final Waiting.Context context;
  private final List<Seed> seeds = new ArrayList<>();
  private final Map<Integer, List<Decision>> decisionsByStratum = new HashMap<>();

  /** By the relation of their members. */
  private final Map<String, Ranking> rankings = new HashMap<>();

  private final Map<String, Store> runningTotals = new HashMap<>();

  /** The tables whose rows a running aggregate must see once only. */
  private final Set<String> counted = new HashSet<>();

  /** The candidates of joins that have {@linkplain EarlierWitness refuted} most of their pairs. */
  private final Set<String> sifted = new HashSet<>();

  private Store pending = new Store(List.of());

  Circuit(Schema schema, Stage stage, Engine.InPlace inPlace, Machine machine) {
    this.inPlace = inPlace;
    this.machine = machine;
    shape = new Shape(stage);
    erasesRows = stage.erasesRows();
    context = new Waiting.Context(machine, schema, this);
    for (Table table : stage.tables()) {
      var live = new LiveTable(table, machine, agenda);
      tables.put(table.relation().name(), live);
      hold(table.relation().name(), live);
    }
    for (Step step : shape.steps()) {
      switch (step) {
        case Step.Join join -> wire(join);
        case Step.Rank rank -> wire(rank);
        case Step.Decide decide -> wire(decide);
      }
    }
    var recent = new HashMap<String, Integer>();
    for (Compaction compaction : stage.compactions()) {
      switch (compaction) {
        case Compaction.Superseded superseded -> wire(superseded);
        case Compaction.Recent(String relation, int rows) -> recent.put(relation, rows);
        // That is done in front of the engine, or else the tables are kept.
        case Compaction.Recomputed _, Compaction.Summarized _, Compaction.Purged _ -> {}
      }
    }
    keepSets(stage, recent);
    for (int stratum = -1; stratum < stage.strata().size(); stratum++) {
      int current = stratum;
      schedule(head -> shape.stratum(head) == current, stratum, Tier.FIXED);
    }
    fixedTasks = agenda.size();
    scheduleAll(stage, Tier.DECIDED);
    timelessTasks = agenda.size();
    scheduleAll(stage, Tier.TIMED);
  }

  private void scheduleAll(Stage stage, Tier tier) {
    for (int stratum = -1; stratum < stage.strata().size(); stratum++) {
      boolean first = stratum < 0;
      schedule(_ -> first, stratum, tier);
    }
  }

  /** An older build could save an engine before it had decided the second tier. */
  void finishDecidedTier() {
    if (decisionsWithoutWaits.stream().anyMatch(one -> one.store().rows().size() > 0)) {
      unfinishedTasks.forEach(agenda::wake);
    }
  }

  /** The cuts that the candidates of a tier are decided under. */
  private Cuts cutsOf(Tier tier) {
    if (tier == Tier.TIMED) {
      return cuts;
    }
    // Its candidates wait for nothing, so any cut will do.
    var beginning = new Cuts();
    beginning.deciding = Cut.level(new Roster(List.of("")), 1, Time.NEVER);
    return beginning;
  }

  /** All that waits for closes, if it may ask a relation that is saved with it for their depots. */
  List<Waiting> waitsOnSavedRelations() {
    return decisionsWithoutWaits.isEmpty()
        ? List.of()
        : Stream.concat(
                decisions.stream()
                    .filter(one -> !decisionsWithoutWaits.contains(one))
                    .map(Decision::waiting),
                expiries.stream().map(Expiry::waiting))
            .toList();
  }

  LiveTable table(String relation) {
    return requireNonNull(tables.get(relation), relation);
  }

  @Override
  public Optional<RowSource> inPlace(String relation) {
    return Optional.ofNullable(inPlace.tables().get(relation));
  }

  @Override
  public Store store(String relation) {
    Store internal = relation.equals(PENDING) ? pending : runningTotals.get(relation);
    return internal != null ? internal : table(relation).store();
  }

  @Override
  public boolean isFixed(String relation) {
    return !relation.equals(PENDING)
        && !runningTotals.containsKey(relation)
        && shape.isFixed(relation);
  }

  private void wire(Step.Join join) {
    List<Literal> points = join.body().stream().filter(Literal.Point.class::isInstance).toList();
    Invariant.check(shape.readsOnlyFixed(points), "a join's points read only fixed relations");
    String head = join.head().relation();
    if (CountedJoin.rankOf(join, shape, inPlace.tables().keySet()).orElse(null)
        instanceof Step.Rank rank) {
      wireCounted(join, rank);
      return;
    }
    List<Refutation> refutations = EarlierWitness.against(join, shape);
    var all = new ArrayList<>(refutations);
    all.addAll(EarlierDelete.against(join, shape));
    if (!onChange(head, join.body(), at -> trigger(join, at, all))) {
      seed(head, join.body(), join.head().arguments(), table(head)::derive);
    }
    if (!refutations.isEmpty() && findsOnlyNewCandidates(join)) {
      table(head).keepNoMore();
      sifted.add(head);
    }
  }

  private Trigger trigger(Step.Join join, int at, List<Refutation> refutations) {
    var skipped = new ArrayList<>(refutations);
    String relation = ((Atom) join.body().get(at)).relation();
    // Only then are the rows kept, and searched.
    if (shape.changingAtoms(join).stream().filter(this::isTimed).count() > 1) {
      skipped.addAll(SharedPartners.of(join, at, inPlace(relation)));
    }
    return triggers(
            join.body(), join.head().arguments(), skipped, table(join.head().relation())::derive)
        .apply(at)
        .skipping(new RepeatedJoins(join, at, this, machine));
  }

  private boolean isTimed(Atom atom) {
    return shape.tier(atom.relation()) == Tier.TIMED;
  }

  /**
   * A join of the engine's own sets derives only from new rows. So a candidate comes again only
   * while it could be new, and its witnesses are still there to refute it again.
   */
  private boolean findsOnlyNewCandidates(Step.Join join) {
    return shape.hasOneSource(join.head().relation())
        && !shape.isRecursive(join)
        && shape.joinsOwnSets(join, inPlace.tables().keySet());
  }

  /** Its table stays, for the members in a state that was saved with them. */
  private void wireCounted(Step.Join join, Step.Rank rank) {
    List<Term> member = join.head().arguments();
    List<Term> group = Arrays.stream(groupColumns(rank)).mapToObj(member::get).toList();
    List<Term> results = Stream.concat(group.stream(), member.stream()).toList();
    int[] first = IntStream.range(0, group.size()).toArray();
    String name = join.head().relation();
    // A full group's own row would be met, and turned down, by each later member.
    List<LiveTable> groups =
        shape.changingAtoms(join).stream()
            .filter(
                atom -> group.containsAll(atom.arguments()) && atom.arguments().containsAll(group))
            .filter(atom -> shape.soleReader(atom.relation()).isPresent())
            .map(atom -> table(atom.relation()))
            .toList();
    var _ =
        onChange(
            name,
            join.body(),
            at -> {
              boolean isOneGroup = ((Atom) join.body().get(at)).arguments().containsAll(group);
              return new Trigger(
                  delta(join.body(), at, results),
                  found -> {
                    Ranking ranking = requireNonNull(rankings.get(name));
                    if (!ranking.stops() || !ranking.isFull(found.results(), first)) {
                      ranking.count(found);
                      return;
                    }
                    groups.forEach(full -> full.retire(found.rowOf(full.store())));
                    if (isOneGroup) {
                      found.stop();
                    }
                  });
            });
  }

  /** Where a rank's members have its group. */
  private static int[] groupColumns(Step.Rank rank) {
    return rank.head().arguments().stream()
        .limit(rank.head().arguments().size() - 1L)
        .mapToInt(rank.members().arguments()::indexOf)
        .toArray();
  }

  private void wire(Step.Rank rank) {
    String name = rank.head().relation();
    LiveTable head = table(name);
    var ranking =
        new Ranking(
            head,
            shape.ordinalsRead(name),
            machine.pages(),
            groups -> expiry(groups, head.table(), List.of()));
    hold(name, ranking);
    rankings.put(rank.members().relation(), ranking);
    var results = new ArrayList<>(rank.head().arguments());
    results.removeLast();
    results.addAll(rank.members().arguments());
    react(name, List.of(rank.members()), results, ranking::count);
    int[] group = groupColumns(rank);
    if (ranking.stops() && shape.hasOneUse(rank.members().relation())) {
      table(rank.members().relation()).ignoreIf(member -> ranking.isFull(member, group));
    }
  }

  /** A table's own store, and that of its pending candidates if witnesses are sought for them. */
  List<Store> storesOf(String relation) {
    return watchedCandidates.get(relation) instanceof Store candidates
        ? List.of(store(relation), candidates)
        : List.of(store(relation));
  }

  private void wire(Step.Decide step) {
    String head = step.head().relation();
    List<Term> columns = step.candidate().arguments();
    // Candidates wait for hours, so they are most of a fleet's state.
    pending = new Store(store(step.candidate().relation()).types(), true, machine.pages());
    var candidate = new Atom(PENDING, columns, step.candidate().span());
    // A candidate that no witness has cancelled has passed its point already. But a witness that is
    // kept outside cancels nothing when it comes, so it is looked for again at the verdict.
    boolean atOnce =
        step.cancelsAtOnce()
            && Literals.atoms(step.point().body()).stream()
                .allMatch(atom -> inPlace(atom.relation()).isEmpty());
    List<Literal> test =
        atOnce ? List.of(candidate) : List.of(candidate, folded(head, step.point()));
    var decision =
        new Decision(
            machine,
            cutsOf(shape.tier(head)),
            table(head),
            pending,
            new Waiting(context, pending, columns, Waiting.latestFirst(step.need())),
            QueryBuilder.verdict(
                this,
                new Scope(machine),
                concat(test, step.then()),
                test.getLast(),
                step.head().arguments()),
            step.order()
                .map(
                    level ->
                        new TurnOrder(level, time -> delta(List.of(candidate), 0, List.of(time))))
                .orElse(null));
    decisions.add(decision);
    decisionsBySteps.put(step, decision);
    if (shape.tier(head) == Tier.DECIDED) {
      decisionsWithoutWaits.add(decision);
    }

    decisionsByStratum.computeIfAbsent(shape.stratum(head), _ -> new ArrayList<>()).add(decision);
    hold(head, decision);
    if (atOnce) {
      react(head, List.of(step.candidate(), step.point()), columns, decision::arrive);
      List<Refutation> applied =
          sifted.contains(step.candidate().relation())
              ? EarlierWitness.appliedTo(candidate, step.point(), shape)
              : List.of();
      onChange(
          head,
          concat(List.of(candidate), step.point().body()),
          columns,
          applied,
          decision::cancel);
      pending.makeSet();
      table(step.candidate().relation()).copiedTo(pending);
    } else if (step.cancelsAtOnce()) {
      react(head, List.of(step.candidate(), step.point()), columns, decision::arrive);
      decision.recheckWith(delta(List.of(candidate, step.point()), 0, List.of()));
      if (inPlace.delayed().contains(step.candidate().relation())
          && Literals.atoms(step.point().body()).stream()
              .allMatch(atom -> inPlace(atom.relation()).isPresent() || isFixed(atom.relation()))) {
        decision.searchOnceWith(
            delta(concat(List.of(candidate), step.then()), 0, step.head().arguments()));
      }
      if (Literals.atoms(step.point().body()).stream()
          .anyMatch(atom -> inPlace.cancelling().contains(atom.relation()))) {
        onChange(
            head,
            concat(List.of(candidate), step.point().body()),
            columns,
            List.of(),
            decision::cancel);
        pending.makeSet();
        watchedCandidates.put(step.candidate().relation(), pending);
      }
    } else {
      react(head, List.of(step.candidate()), columns, decision::arrive);
    }
  }

  private void wire(Compaction.Superseded compaction) {
    LiveTable by = table(compaction.by());
    List<Variable> row = by.table().row();
    var compactor =
        new Compactor(
            machine,
            table(compaction.relation()),
            compaction,
            by,
            store -> requireNonNull(expiry(store, row, compaction.after(), List.of())));
    hold(compaction.relation(), compactor);
    var whole = new Atom(compaction.by(), List.copyOf(row), Span.NOWHERE);
    react(compaction.relation(), List.of(whole), whole.arguments(), compactor::add);
  }

  /** The point, or an equal one over totals that are folded as its rows come. */
  private Literal folded(String head, Point point) {
    if (!(point instanceof Aggregate aggregate)
        || !(RunningAggregate.source(aggregate).orElse(null) instanceof Atom atom)) {
      return point;
    }
    Table source = table(atom.relation()).table();
    List<Variable> group =
        aggregate.outer().stream().map(v -> source.row().get(atom.arguments().indexOf(v))).toList();
    var others = new HashSet<>(source.row());
    group.forEach(others::remove);
    // A group is spent when any row that it could have is.
    List<Wait> spent =
        source.spent().stream().map(wait -> RunningAggregate.without(others, wait)).toList();
    if (source.relation().kind() instanceof Relation.Stream
        || isFixed(atom.relation())
        || inPlace(atom.relation()).isPresent()
        || spent.isEmpty()
        || spent.stream().anyMatch(wait -> wait.through().isEmpty())) {
      return point;
    }
    var running =
        new RunningAggregate(machine, aggregate, totals -> expiry(totals, group, spent, List.of()));
    hold(head, running);
    react(head, aggregate.body(), running.inputs(), running::add);
    if (!RunningAggregate.ignoresRepeats(aggregate)) {
      counted.add(atom.relation());
    }
    String name = "running totals " + runningTotals.size();
    runningTotals.put(name, running.store());
    return running.reading(name);
  }

  /** Acts on each binding of the body: as its atoms grow, or once at the start if none can. */
  private void react(String head, List<Literal> body, List<Term> results, Consumer<Query> action) {
    if (!onChange(head, body, triggers(body, results, List.of(), action))) {
      seed(head, body, results, action);
    }
  }

  private void seed(String head, List<Literal> body, List<Term> results, Consumer<Query> action) {
    Query query = QueryBuilder.whole(this, new Scope(machine), body, results);
    seeds.add(new Seed(head, new Trigger(query, action)));
  }

  private void onChange(
      String head,
      List<Literal> body,
      List<Term> results,
      List<Refutation> refutations,
      Consumer<Query> action) {
    var _ = onChange(head, body, triggers(body, results, refutations, action));
  }

  private IntFunction<Trigger> triggers(
      List<Literal> body,
      List<Term> results,
      List<Refutation> refutations,
      Consumer<Query> action) {
    return at ->
        new Trigger(
            QueryBuilder.delta(this, new Scope(machine), body, at, results, refutations), action);
  }

  /** Gives each atom that can grow the trigger for its position, and says whether there was one. */
  private boolean onChange(String head, List<Literal> body, IntFunction<Trigger> triggers) {
    boolean any = false;
    for (int at = 0; at < body.size(); at++) {
      if (body.get(at) instanceof Atom(String relation, var _, var _)
          && !relation.equals(PENDING)
          && shape.growsDuring(relation, head)) {
        table(relation).onNew(triggers.apply(at));
        any = true;
      }
    }
    return any;
  }

  private Query delta(List<Literal> body, int at, List<Term> results) {
    return QueryBuilder.delta(this, new Scope(machine), body, at, results);
  }

  // The earlier tiers come last, since the waits of the others may ask them for indexes.
  private void keepSets(Stage stage, Map<String, Integer> recent) {
    Set<String> sets = stage.stateless() ? Set.of() : shape.mustBeSets();
    Set<String> compacted = stage.compacted();
    tables.forEach(
        (name, live) -> {
          if (shape.tier(name) != Tier.TIMED) {
            return;
          }
          boolean probed = live.store().isProbed();
          boolean delayed = inPlace.delayed().contains(name);
          boolean exact = probed || (sets.contains(name) && !delayed) || counted.contains(name);
          Invariant.check(
              !(exact && stage.stateless()),
              "a stateless stage looks nothing up but fixed relations");
          boolean sent = !stage.stateless() && shape.isSent(name) && !delayed;
          if (compacted.contains(name)) {
            expiries.add(Expiry.guarding(context, cuts, live.store(), live.table()));
            live.keep(expiries.getLast());
          } else if (sent && !exact && recent.get(name) instanceof Integer rows) {
            live.keepLatest(rows);
          } else if (sent || exact) {
            // Where no query looks, a tuple is held only to tell its repeats.
            List<Wait> spent = probed ? live.table().spent() : List.of();
            live.keep(expiry(live.store(), live.table(), spent));
          }
        });
    tables.keySet().stream()
        .filter(name -> shape.tier(name) != Tier.TIMED)
        .forEach(name -> table(name).keep(null));
  }

  private @Nullable Expiry expiry(Store store, Table table, List<Wait> spent) {
    return isFixed(table.relation().name())
        ? null
        : expiry(store, table.row(), table.complete(), spent);
  }

  private @Nullable Expiry expiry(
      Store store, List<Variable> row, List<Wait> complete, List<Wait> spent) {
    Expiry expiry = Expiry.of(context, cuts, store, row, complete, spent);
    if (expiry != null) {
      expiries.add(expiry);
    }
    return expiry;
  }

  private void schedule(Predicate<String> seeded, int stratum, Tier tier) {
    for (Seed seed : seeds) {
      if (shape.tier(seed.head) == tier && seeded.test(seed.head)) {
        int task = agenda.add(() -> seed.trigger.fire(Rows.NONE));
        agenda.wake(task);
        if (tier == Tier.TIMED) {
          unfinishedTasks.add(task);
        }
      }
    }
    tables.forEach(
        (name, live) -> {
          if (shape.tier(name) == tier && shape.stratum(name) == stratum) {
            live.schedule();
          }
        });
    List<Decision> here = decisionsByStratum.get(stratum);
    if (here != null
        && tier == (decisionsWithoutWaits.containsAll(here) ? Tier.DECIDED : Tier.TIMED)) {
      deciders.add(new Decider(machine, agenda, cutsOf(tier), here));
      int task = agenda.add(deciders.getLast());
      if (tier == Tier.DECIDED) {
        unfinishedTasks.add(task);
      }
    }
  }

  private void hold(String relation, Holder holder) {
    holders.add(holder);
    (isFixed(relation) ? fixed : changing).add(holder);
    machine.countCode(HOLDER_BYTES + (long) COLUMN_BYTES * holder.store().types().size());
  }

  private static List<Literal> concat(List<Literal> first, List<Literal> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
