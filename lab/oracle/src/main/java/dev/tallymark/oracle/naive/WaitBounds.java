package dev.tallymark.oracle.naive;

import dev.tallymark.oracle.Derivation;
import dev.tallymark.oracle.Event;
import dev.tallymark.oracle.FinalTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * When the waits for an output's rows end, given only a part of a row, or one fact. It reads the
 * text and the tables, and no other fact. Arithmetic that it cannot follow may end at any time.
 */
public final class WaitBounds {
  /**
   * One way's waits, for one choice of the tables' rows.
   *
   * @param bounded the latest end among those that what is known bounds
   * @param all the end of them all
   */
  private record Ends(long bounded, FinalTime all, LongPredicate readsBefore) {}

  /** Only a window with no beginning, a recursion or a state is taken to read before this. */
  public static final long LONG_AGO = -(1L << 40);

  private final Relations relations;
  private final Solver solver;
  private final Waits waits;
  private final String output;
  private final List<Way> ways;
  private final Map<Object, List<Ends>> ends = new HashMap<>();
  private long longestWaitAfterATick = Event.NEVER;

  WaitBounds(Relations relations, Solver solver, String output) {
    this.relations = relations;
    this.solver = solver;
    this.output = output;
    waits = new Waits(relations);
    ways = Way.all(relations, output);
  }

  /** Whether the row, with or without its totals, may bound a wait that ends after the time. */
  public boolean mayWaitForRow(List<Object> row, long time) {
    Set<Integer> totals = totals();
    return Stream.of(part(row, _ -> true), part(row, column -> !totals.contains(column)))
        .flatMap(known -> endsOf(known, false).stream())
        .anyMatch(one -> one.bounded > time);
  }

  /** Whether it bounds such a wait by arithmetic that can be followed. */
  public boolean waitsForRow(List<Object> row, long time) {
    Set<Integer> totals = totals();
    return endsOf(part(row, column -> !totals.contains(column)), false).stream()
        .anyMatch(one -> time < one.bounded && one.bounded < Event.FOR_EVER);
  }

  /** Whether some way shows the clock of a fact, and has a wait that the row may not bound. */
  public boolean mayWaitForEverOnAShownClock(List<Object> row) {
    return ways.stream()
        .filter(this::showsAClock)
        .flatMap(way -> endsOf(way, way.head(), part(row, _ -> true), false))
        .anyMatch(one -> one.all.latest() == Event.FOR_EVER);
  }

  private boolean showsAClock(Way way) {
    Set<String> shown = way.copiesOf(Set.copyOf(way.head()));
    return way.body().stream()
        .anyMatch(
            one ->
                one instanceof Subgoal.Match atom
                    && waits.isStream(atom)
                    && shown.contains(relations.clockOf(atom)));
  }

  /** Whether some way reads the fact, and it bounds every wait of each that does. */
  public boolean boundsEveryWait(Derivation.Ground fact) {
    List<Ends> found = findEnds(ways, fact);
    return !found.isEmpty() && found.stream().allMatch(one -> one.all.latest() < Event.FOR_EVER);
  }

  /** Whether the fact may bound a wait that ends after the time. */
  public boolean mayWaitForFact(Derivation.Ground fact, long time) {
    return endsOf(fact).stream().anyMatch(e -> e.bounded > time);
  }

  /**
   * Whether the row's symbols may have a deadline after the time, while none that has passed is as
   * late as {@code finalAt}.
   */
  public boolean mayWaitForNames(List<Object> row, long finalAt, long time) {
    List<Ends> deadlines = deadlinesOf(row);
    return deadlines.stream().anyMatch(one -> one.all.latest() > time)
        && deadlines.stream()
            .noneMatch(one -> finalAt <= one.all.earliest() && one.all.latest() <= time);
  }

  /** Whether the tables leave the row's symbols any way. */
  public boolean lists(List<Object> row) {
    return !endsOf(part(row, column -> row.get(column) instanceof String), false).isEmpty();
  }

  /** Whether a negation or an aggregate of facts goes by a time that a table gives. */
  public boolean hasADeadlineFromATable() {
    for (Way way : ways) {
      var times = new HashSet<String>();
      for (Subgoal subgoal : way.body()) {
        if (subgoal instanceof Subgoal.Match table && !relations.isTimed(table)) {
          IntStream.range(0, table.arguments().size())
              .filter(column -> relations.isTime(table.relation(), column))
              .forEach(column -> times.add(table.arguments().get(column)));
        }
      }
      if (!Collections.disjoint(way.dependentsOf(times), soughtIn(way))) {
        return true;
      }
    }
    return false;
  }

  /** The variables that its negations and aggregates of facts take from the rest. */
  private Set<String> soughtIn(Way way) {
    var sought = new HashSet<String>();
    for (Subgoal subgoal : way.body()) {
      if (subgoal instanceof Subgoal.Point point && relations.isTimed(point)) {
        sought.addAll(way.outerOf(point));
      }
    }
    return way.copiesOf(sought);
  }

  /** For each way that rests on the fact, its symbols that a wait searches by, by their columns. */
  public Stream<Map<Integer, Object>> subjectsOf(Derivation.Ground fact) {
    var subjects = Stream.<Map<Integer, Object>>builder();
    for (Way way : ways) {
      Set<String> sought = soughtIn(way);
      for (Subgoal subgoal : way.body()) {
        if (subgoal instanceof Subgoal.Match atom && atom.relation().equals(fact.stream())) {
          subjects.add(
              part(
                  fact.values(),
                  column ->
                      fact.values().get(column) instanceof String
                          && sought.contains(atom.arguments().get(column))));
        }
      }
    }
    return subjects.build();
  }

  /**
   * Whether it has totals, and a column that is no time but is made from a fact's clock or a tick.
   */
  public boolean showsAWindowByALabel() {
    Set<Integer> totals = totals();
    for (Way way : totals.isEmpty() ? List.<Way>of() : ways) {
      var clocks = new HashSet<String>();
      for (Subgoal subgoal : way.body()) {
        if (subgoal instanceof Subgoal.Tick(_, String time)) {
          clocks.add(time);
        } else if (subgoal instanceof Subgoal.Match atom && relations.isTimed(atom)) {
          clocks.addAll(waits.isStream(atom) ? List.of(relations.clockOf(atom)) : atom.arguments());
        }
      }
      Set<String> labels = way.dependentsOf(clocks);
      if (totals.containsAll(timeColumns())
          && !columnsWhere(
                  column -> !totals.contains(column) && labels.contains(way.head().get(column)))
              .isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether it has one rule, whose row shows all that its aggregates take from outside, and whose
   * totals follow from that alone.
   */
  public boolean showsItsGroups() {
    if (ways.size() != 1) {
      return false;
    }
    Way way = ways.getFirst();
    Set<Integer> totals = totals();
    var known = new HashSet<String>();
    columnsWhere(column -> !totals.contains(column)).forEach(one -> known.add(way.head().get(one)));
    for (Subgoal subgoal : way.body()) {
      if (subgoal instanceof Subgoal.Fold fold && relations.isTimed(fold)) {
        known.add(fold.result());
        if (Scoping.isExtreme(fold) || !way.fixedBy(known).containsAll(way.outerOf(fold))) {
          return false;
        }
      }
    }
    return way.fixedBy(known).containsAll(way.head());
  }

  /**
   * Whether a wait that is open at a time, or begins just after it, may rest on or read something
   * from before that clock. It goes by the rules and the tables, whatever the facts.
   */
  public boolean mayLookBack(long time, long clock) {
    for (Way way : ways) {
      List<String> anchors =
          way.body().stream()
              .filter(waits::isStream)
              .map(atom -> relations.clockOf((Subgoal.Match) atom))
              .toList();
      if (anchors.isEmpty()
          ? endsOf(way, List.of(), Map.of(), true)
              .anyMatch(one -> one.all.latest() > time && one.readsBefore.test(clock))
          : anchors.stream().anyMatch(anchor -> mayLookBack(way, anchor, time, clock))) {
        return true;
      }
    }
    return false;
  }

  /** It searches for the earliest clock of that fact on which a wait is open. */
  private boolean mayLookBack(Way way, String anchor, long time, long clock) {
    LongFunction<Stream<Ends>> open =
        at ->
            endsOf(way, List.of(anchor), Map.of(0, at), false)
                .filter(one -> one.all.latest() > time);
    long finished = clock - 1;
    if (clock != LONG_AGO && open.apply(finished).findAny().isPresent()) {
      return true;
    }
    long awaited = time + 1;
    while (clock != LONG_AGO && finished + 1 < awaited) {
      long middle = finished + (awaited - finished) / 2;
      boolean isOpen = open.apply(middle).findAny().isPresent();
      awaited = isOpen ? middle : awaited;
      finished = isOpen ? finished : middle;
    }
    return open.apply(awaited).anyMatch(one -> one.readsBefore.test(clock));
  }

  /**
   * Whether its one rule of ticks alone had a deadline for this row, but for its totals, and has no
   * more.
   */
  public boolean hasDecidedOnTicks(List<Object> row, long time) {
    if (ways.size() != 1 || longestWaitAfterATick() == Event.FOR_EVER) {
      return false;
    }
    Set<Integer> totals = totals();
    List<Ends> deadlines = endsOf(part(row, column -> !totals.contains(column)), true);
    return !deadlines.isEmpty()
        && deadlines.stream().allMatch(one -> one.all.isExact() && one.all.latest() <= time);
  }

  /**
   * When its wait for the fact ends. Empty unless it has just one wait, and no tick, and can tell.
   */
  public OptionalLong endOfItsOnlyWait(Derivation.Ground fact) {
    boolean isPlain =
        ways.size() == 1
            && !hasTicks()
            && ways.getFirst().body().stream().filter(relations::isTimed).count() == 2;
    List<Ends> found = isPlain ? findEnds(ways, fact) : List.of();
    return found.size() == 1
            && found.getFirst().all.isExact()
            && found.getFirst().all.latest() < Event.FOR_EVER
        ? OptionalLong.of(found.getFirst().all.latest())
        : OptionalLong.empty();
  }

  /** Whether some way rests on a tick. */
  public boolean hasTicks() {
    return ways.stream()
        .flatMap(way -> way.body().stream())
        .anyMatch(Subgoal.Tick.class::isInstance);
  }

  /** For how long after a tick it may wait. It is for ever if it has no rule of ticks alone. */
  public long longestWaitAfterATick() {
    if (longestWaitAfterATick == Event.NEVER) {
      longestWaitAfterATick =
          ways.stream()
              .filter(way -> way.body().stream().noneMatch(waits::isStream))
              .flatMap(
                  way ->
                      way.body().stream()
                          .filter(Subgoal.Tick.class::isInstance)
                          .map(tick -> longestWaitAfter((Subgoal.Tick) tick, way)))
              .max(Long::compare)
              .orElse(Event.FOR_EVER);
    }
    return longestWaitAfterATick;
  }

  private long longestWaitAfter(Subgoal.Tick tick, Way way) {
    var rest = new ArrayList<>(way.body());
    long longest = 0;
    for (Map<String, Object> solution :
        solveWhatCan(
            way, rest, one -> !relations.isTimed(one) || one instanceof Subgoal.Tick, Map.of())) {
      long end = endsOf(way, rest, solution).all.latest();
      if (end == Event.FOR_EVER || !(solution.get(tick.time()) instanceof Long time)) {
        return Event.FOR_EVER;
      }
      longest = Math.max(longest, end - time);
    }
    return longest;
  }

  /** Whether the row's symbols may have a deadline from one time to another. */
  public boolean mayHaveADeadline(List<Object> row, long from, long through) {
    return deadlinesOf(row).stream()
        .anyMatch(one -> from <= one.all.latest() && one.all.earliest() <= through);
  }

  private List<Ends> deadlinesOf(List<Object> row) {
    return endsOf(part(row, column -> row.get(column) instanceof String), true);
  }

  /** Whether these columns of the row show a time, and all its waits are surely over by then. */
  public boolean hasFinished(List<Object> row, Set<Integer> columns, long time) {
    return columns.stream().anyMatch(column -> relations.isTime(output, column))
        && endsOf(part(row, columns::contains), false).stream()
            .allMatch(one -> one.all.latest() <= time)
        && columns.stream().noneMatch(column -> waitsOnItAlone(row, columns, column, time));
  }

  /** Whether it still waits on the time in that column, and may not join the others with it. */
  private boolean waitsOnItAlone(List<Object> row, Set<Integer> columns, int column, long time) {
    List<Ends> alone =
        endsOf(
            part(
                row,
                one -> one == column || (columns.contains(one) && !relations.isTime(output, one))),
            false);
    return relations.isTime(output, column)
        && alone.stream().anyMatch(one -> one.bounded > time)
        && endsOf(part(row, columns::contains), false).size() < alone.size();
  }

  /** Whether a wait for this row may read a fact from before that clock. */
  public boolean mayReadBefore(List<Object> row, long clock) {
    return endsOf(part(row, _ -> true), false).stream().anyMatch(e -> e.readsBefore.test(clock));
  }

  /** The same for a wait that starts from this fact. */
  public boolean mayReadBefore(Derivation.Ground fact, long clock) {
    return endsOf(fact).stream().anyMatch(one -> one.readsBefore.test(clock));
  }

  /** The columns that every way copies from a fact. */
  public Set<Integer> copiedColumns() {
    var columns = new HashSet<>(columnsWhere(_ -> true));
    for (Way way : ways) {
      Set<String> copies = way.copiesOf(variablesOf(way.body().stream().filter(waits::isStream)));
      columns.removeIf(column -> !copies.contains(way.head().get(column)));
    }
    return columns;
  }

  /** The columns of type {@code time}, but for those in which every way puts a constant. */
  public Set<Integer> timeColumns() {
    return columnsWhere(
        column ->
            relations.isTime(output, column)
                && ways.stream()
                    .anyMatch(way -> !way.fixedBy(Set.of()).contains(way.head().get(column))));
  }

  /** Whether it has a time column, a number that may bound a wait, or an aggregate of facts. */
  public boolean mayShowATime(List<Object> row) {
    return !timeColumns().isEmpty()
        || !totals().isEmpty()
        || !boundsOf(part(row, _ -> true))
            .equals(boundsOf(part(row, column -> row.get(column) instanceof String)));
  }

  private Set<Long> boundsOf(Map<Integer, Object> known) {
    return endsOf(known, false).stream().map(Ends::bounded).collect(Collectors.toSet());
  }

  /** The columns that may show an aggregate of facts, or what a min or a max of facts picks. */
  public Set<Integer> totals() {
    var columns = new HashSet<Integer>();
    for (Way way : ways) {
      for (Subgoal subgoal : way.body()) {
        if (subgoal instanceof Subgoal.Fold fold && relations.isTimed(fold)) {
          Set<String> results = way.dependentsOf(Set.of(fold.result()));
          Set<String> group = way.fixedBy(groupOf(way, fold));
          Predicate<String> isTotal =
              name -> results.contains(name) || (Scoping.isExtreme(fold) && !group.contains(name));
          columns.addAll(columnsWhere(column -> isTotal.test(way.head().get(column))));
        }
      }
    }
    return columns;
  }

  /** A variable that nothing else binds is a witness. */
  private static Set<String> groupOf(Way way, Subgoal.Fold fold) {
    Set<String> group = way.outerOf(fold);
    group.retainAll(
        way.fixedBy(
            variablesOf(
                way.body().stream()
                    .filter(one -> one instanceof Subgoal.Match || one instanceof Subgoal.Tick))));
    return group;
  }

  private static Set<String> variablesOf(Stream<Subgoal> subgoals) {
    return subgoals.flatMap(one -> one.variables().stream()).collect(Collectors.toSet());
  }

  private Set<Integer> columnsWhere(IntPredicate test) {
    int width = ways.isEmpty() ? 0 : ways.getFirst().head().size();
    return IntStream.range(0, width).filter(test).boxed().collect(Collectors.toSet());
  }

  private static Map<Integer, Object> part(List<Object> row, IntPredicate isKnown) {
    return IntStream.range(0, row.size())
        .filter(isKnown)
        .boxed()
        .collect(Collectors.toMap(column -> column, row::get));
  }

  private List<Ends> endsOf(Map<Integer, Object> known, boolean triesEachTick) {
    return ends.computeIfAbsent(
        List.of(known, triesEachTick),
        _ -> ways.stream().flatMap(way -> endsOf(way, way.head(), known, triesEachTick)).toList());
  }

  private List<Ends> endsOf(Derivation.Ground fact) {
    return ends.computeIfAbsent(
        fact,
        _ -> findEnds(ways.stream().flatMap(way -> way.withEachMember(relations)).toList(), fact));
  }

  private List<Ends> findEnds(List<Way> among, Derivation.Ground fact) {
    var found = new ArrayList<Ends>();
    for (Way way : among) {
      for (Subgoal subgoal : way.body()) {
        if (subgoal instanceof Subgoal.Match atom && atom.relation().equals(fact.stream())) {
          endsOf(way, atom.arguments(), part(fact.values(), _ -> true), false).forEach(found::add);
        }
      }
    }
    return found;
  }

  private Stream<Ends> endsOf(
      Way way, List<String> variables, Map<Integer, Object> known, boolean triesEachTick) {
    var bindings = new HashMap<String, Object>();
    for (var one : known.entrySet()) {
      Object other = bindings.put(variables.get(one.getKey()), one.getValue());
      if (other != null && !other.equals(one.getValue())) {
        return Stream.empty();
      }
    }
    var rest = new ArrayList<>(way.body());
    Predicate<Subgoal> needsNoFact =
        one -> !relations.isTimed(one) || (triesEachTick && one instanceof Subgoal.Tick);
    return solveWhatCan(way, rest, needsNoFact, bindings).stream()
        .map(solution -> endsOf(way, rest, solution));
  }

  /** Takes from {@code rest} what it has solved. */
  private List<Map<String, Object>> solveWhatCan(
      Way way, List<Subgoal> rest, Predicate<Subgoal> needsNoFact, Map<String, Object> given) {
    List<Map<String, Object>> solutions = List.of(given);
    while (!solutions.isEmpty()) {
      Set<String> known = solutions.getFirst().keySet();
      Scoping.Turn next =
          rest.stream()
              .filter(needsNoFact)
              .map(one -> new Scoping.Turn(one, outerOf(way, one), Set.of()))
              .filter(turn -> Scoping.isReady(turn, known))
              .max(Comparator.comparingLong(turn -> Scoping.urgency(turn.subgoal(), known)))
              .orElse(null);
      if (next == null) {
        break;
      }
      rest.remove(next.subgoal());
      var longer = new ArrayList<Map<String, Object>>();
      solutions.forEach(bindings -> solver.extend(next, bindings, longer));
      solutions = longer;
    }
    return solutions;
  }

  private static Set<String> outerOf(Way way, Subgoal subgoal) {
    return subgoal instanceof Subgoal.Point point ? way.outerOf(point) : subgoal.variables();
  }

  private Ends endsOf(Way way, List<Subgoal> rest, Map<String, Object> solution) {
    List<Subgoal> tests =
        rest.stream()
            .filter(one -> one instanceof Subgoal.Compare || !relations.isTimed(one))
            .toList();
    UpperBounds bounds = new UpperBounds(solution).within(tests);
    long unknown = Event.NEVER;
    long known = Event.NEVER;
    FinalTime all = FinalTime.AT_ONCE;
    for (Subgoal subgoal : way.body().stream().filter(relations::isTimed).toList()) {
      FinalTime end = endOf(subgoal, bounds);
      all = all.and(end);
      if (end.latest() == Event.FOR_EVER && isFollowed(subgoal, bounds)) {
        continue;
      }
      if (end.latest() == Event.FOR_EVER && waits.isStream(subgoal)) {
        unknown = Event.FOR_EVER;
      } else {
        known = Math.max(known, end.latest());
      }
    }
    // A fact whose clock cannot be worked out is taken to lie within its rule's window.
    long bounded = known == Event.NEVER ? unknown : known;
    boolean isExact =
        rest.stream()
            .allMatch(one -> one instanceof Subgoal.Point || one instanceof Subgoal.Compare);
    LongPredicate readsBefore =
        clock ->
            way.body().stream()
                .anyMatch(
                    one -> !waits.isStream(one) && mayReadBefore(one, List.of(), bounds, clock));
    return new Ends(bounded, isExact ? all : all.orSooner(), readsBefore);
  }

  private boolean mayReadBefore(
      Subgoal subgoal, List<Subgoal> beside, UpperBounds bounds, long clock) {
    return switch (subgoal) {
      case Subgoal.Match atom when waits.isStream(atom) ->
          bounds.allows(beside, relations.clockOf(atom), clock - 1);
      case Subgoal.Point point ->
          point.body().stream()
              .anyMatch(
                  body -> body.stream().anyMatch(one -> mayReadBefore(one, body, bounds, clock)));
      case Subgoal.Tick _ -> false;
      case Subgoal.Match atom when clock == LONG_AGO -> relations.isRecursive(atom.relation());
      default -> relations.isTimed(subgoal);
    };
  }

  private FinalTime endOf(Subgoal subgoal, UpperBounds bounds) {
    if (subgoal instanceof Subgoal.Tick(_, String time)) {
      return FinalTime.at(bounds.greatest(time));
    }
    return waits.ofSubgoal(subgoal, bounds);
  }

  /** Whether it reads one clock, by arithmetic that can be followed, so that no bound is missed. */
  private boolean isFollowed(Subgoal subgoal, UpperBounds bounds) {
    if (subgoal instanceof Subgoal.Fold fold && Scoping.isExtreme(fold)) {
      return false; // its result is a member's value, and so may bound its window
    }
    if (subgoal instanceof Subgoal.Point point && point.body().size() == 1) {
      List<Subgoal> body = point.body().getFirst();
      List<Subgoal> atoms = body.stream().filter(one -> !(one instanceof Subgoal.Compare)).toList();
      return atoms.size() == 1
          && waits.isStream(atoms.getFirst())
          && bounds.within(body).followedAll();
    }
    return bounds.followedAll() && (subgoal instanceof Subgoal.Tick || waits.isStream(subgoal));
  }
}
