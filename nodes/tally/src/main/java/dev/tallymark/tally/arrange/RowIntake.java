package dev.tallymark.tally.arrange;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.node.link.RowPace;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Meters;
import dev.tallymark.tally.exchange.Mostly;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A twin's arrangements as the depots see them. The twin orders each from every depot, beside its
 * programs and on the same flow. So a program that finds its arrangement there asks no depot for
 * its history, and a program is sealed no further than the arrangements that it reads.
 */
public final class RowIntake {
  /** About a millisecond, which is how long a backfill can keep the live programs waiting. */
  private static final long HISTORY_BYTES_A_TURN = 32 << 10;

  /** More than a step of a backfill brings. Beyond this, rows are appended as they come. */
  private static final long MAX_HISTORY_BYTES = 24 << 20;

  private static final long HOUR_MILLIS = 3_600_000;

  /** The next step begins once no more than this waits, so that depots and twin work at once. */
  private static final long LOW_HISTORY_BYTES = 4 << 20;

  /** An arrangement with less than this part of the mean number of rows need not wait for room. */
  private static final int NEGLIGIBLE_PART = 16;

  private final ArrangementStore store;
  private final List<SharedArrangement> withoutRoom = new ArrayList<>();
  private final RowFrontier frontier = new RowFrontier();
  private final Set<SharedArrangement> grown = new LinkedHashSet<>();

  /**
   * These have gained rows of their first backfill, which their readers have not been told of. So
   * their cuts must stay as they are (I4). Looking at those rows at each live close would delay it.
   */
  private final Set<SharedArrangement> withheld = new LinkedHashSet<>();

  private final HistoryRows history = new HistoryRows();

  /** By depot, the last seal of its flow, if rows that it counts are still to be appended. */
  private final Map<String, DepotClaim> heldClaims = new LinkedHashMap<>();

  /** The depots of which some arrangement has just been given its last waiting rows. */
  private final Set<String> relieved = new LinkedHashSet<>();

  private long generation;
  private RowReaders readers = RowReaders.of(List.of());
  private boolean appended;

  RowIntake(ArrangementStore store) {
    this.store = store;
  }

  /** Changes whenever an arrangement comes or goes. The flows' orders must then be amended. */
  public long generation() {
    return generation;
  }

  /** For a flow that is being opened. */
  public RowOrder order(String depot) {
    heldClaims.remove(depot);
    ordered(depot, store.greatestId());
    return new RowOrder(wanted(), frontier.coverage(depot));
  }

  /** From now on the depot's seals speak of the arrangements up to this id. */
  public void ordered(String depot, long greatestId) {
    frontier.ordered(depot, greatestId);
  }

  /** What is about to be ordered. */
  public List<RowOrder.Wanted> wanted() {
    store
        .all()
        .forEach(one -> one.lowestOrdered = Math.min(one.lowestOrdered, store.orderedFloor(one)));
    return store.all().stream()
        .map(
            one ->
                new RowOrder.Wanted(
                    one.id,
                    one.spec(),
                    store.orderedFloor(one),
                    one.backfill.limit(),
                    readers.of(one)))
        .toList();
  }

  /** To be called before other programs or arrangements are ordered. */
  public void listReaders() {
    readers = RowReaders.of(store.all());
  }

  /** Takes the rows among the items of one message, and says whether there were any. */
  public boolean take(String depot, List<Item> items) {
    // Rows are appended together, since a larger batch hides more cache misses.
    var batches = new LinkedHashMap<SharedArrangement, Out>();
    for (Item item : items) {
      if (item instanceof Item.Rows rows
          && store.get(rows.arrangement()) instanceof SharedArrangement target
          && frontier.admit(depot, rows)) {
        batches.computeIfAbsent(target, _ -> new Out()).raw(rows.rows());
      }
    }
    batches.forEach(
        (target, rows) -> {
          if (frontier.backfillingAt(depot).contains(target.id)) {
            history.add(new HistoryRows.Batch(depot, target.id, rows.toBytes()));
          } else {
            append(target, rows.toBytes(), grown);
          }
        });
    appendHistoryBeyond(MAX_HISTORY_BYTES);
    return !batches.isEmpty();
  }

  /** Whether rows of a backfill, or the seals that count them, wait for {@link #appendHistory}. */
  public boolean hasHistory() {
    return !history.isEmpty() || !relieved.isEmpty();
  }

  /** Appends a few rows of backfills, and lets the seals take effect that have waited for them. */
  public void appendHistory(long nowMillis) {
    appendHistoryBeyond(history.bytes() - HISTORY_BYTES_A_TURN);
    for (String depot : List.copyOf(relieved)) {
      if (heldClaims.get(depot) instanceof DepotClaim claim) {
        sealed(depot, claim, nowMillis);
      }
    }
    relieved.clear();
  }

  /** Whether they are whole rows of their arrangement, if that still exists. */
  public boolean areWellFormed(Item.Rows rows) {
    return !(store.get(rows.arrangement()) instanceof SharedArrangement target)
        || target.rows.couldAppend(rows.rows());
  }

  /** Whether a seal takes no arrangement back. */
  public boolean couldClaim(String depot, DepotClaim claim) {
    return frontier.couldClaim(depot, claim, store.ids());
  }

  private void appendHistoryBeyond(long bytes) {
    while (!history.isEmpty() && history.bytes() > bytes) {
      HistoryRows.Batch batch = history.remove();
      if (store.get(batch.arrangement()) instanceof SharedArrangement target) {
        append(target, batch.rows(), target.hasCaughtUp ? grown : withheld);
      }
      if (!history.waitingAt(batch.depot()).contains(batch.arrangement())) {
        relieved.add(batch.depot());
      }
    }
  }

  private void append(SharedArrangement target, byte[] rows, Set<SharedArrangement> noted) {
    target.append(rows);
    appended = true;
    noted.add(target);
  }

  /** The next cuts will cover all rows so far, and the readers will first be shown those. */
  public void releaseHistory() {
    grown.addAll(withheld);
    withheld.clear();
  }

  public boolean hasNewRows() {
    return appended || !grown.isEmpty();
  }

  public void sealed(String depot, DepotClaim claim, long nowMillis) {
    Set<Long> waiting = history.waitingAt(depot);
    frontier.sealed(depot, claim, store.ids(), waiting, nowMillis);
    if (waiting.isEmpty()) {
      heldClaims.remove(depot);
    } else {
      heldClaims.put(depot, claim);
    }
  }

  /** By the id of an arrangement. */
  public Coverage coverage(String depot) {
    return frontier.coverage(depot);
  }

  /** How far a depot has come with each arrangement that the program reads. */
  public Stream<Reach> reaches(String depot, long program) {
    return store.all().stream()
        .filter(one -> one.readers.stream().anyMatch(reader -> reader.name.program() == program))
        .map(one -> coverage(depot).of(one.id));
  }

  /**
   * The depot will send nothing again, so no other arrangement can be given the rows that it sent.
   */
  public void fence(String depot, long nowMillis) {
    appendHistoryBeyond(-1);
    appendHistory(nowMillis);
    frontier.fence(depot);
    store.all().forEach(one -> one.irreplaceableThrough = one.rows.greatestClock());
  }

  public boolean isEmpty() {
    return store.all().isEmpty();
  }

  /** No arrangement needs the depot's log before this position again. */
  public long leastPosition(String depot) {
    return isEmpty() ? Long.MAX_VALUE : coverage(depot).least(store.all().size());
  }

  /**
   * Holds each program's cut back to those of its arrangements.
   *
   * @param arrangements the cuts of the arrangements, by id
   */
  public Mostly<Cut> restrict(Mostly<Cut> programs, Mostly<Cut> arrangements) {
    var lowered = new HashMap<Long, Cut>();
    Map<Cut, Map<Cut, Cut>> meets = new IdentityHashMap<>();
    Map<Cut, Boolean> holdsBack = new IdentityHashMap<>();
    for (SharedArrangement one : store.all()) {
      Cut reached = cutOf(one, arrangements.of(one.id));
      if (holdsBack.computeIfAbsent(
          reached, _ -> !programs.values().stream().allMatch(reached::includes))) {
        Map<Cut, Cut> known = meets.computeIfAbsent(reached, _ -> new IdentityHashMap<>());
        for (ArrangementReader reader : one.readers) {
          long program = reader.name.program();
          Cut before = lowered.getOrDefault(program, programs.of(program));
          Cut after = known.computeIfAbsent(before, cut -> cut.meet(reached));
          if (!after.equals(before)) {
            lowered.put(program, after);
          }
        }
      }
    }
    return programs.with(lowered);
  }

  private Cut cutOf(SharedArrangement one, Cut newest) {
    one.hasCaughtUp |= !frontier.backfilling().contains(one.id);
    if (withheld.contains(one)) {
      if (one.cut instanceof Cut before && !one.hasCaughtUp) {
        return before;
      }
      withheld.remove(one);
      grown.add(one);
    }
    one.cut = newest;
    return newest;
  }

  /**
   * The programs that a depot's refusal concerns. Of an arrangement's readers those are only the
   * ones that need the expired facts. Once they are gone its floor rises, and it is ordered again.
   */
  public List<Long> programsRefused(List<Long> readers, long keptFrom) {
    var programs = new LinkedHashSet<Long>();
    for (long reader : readers) {
      OptionalLong id = RowOrder.arrangementOf(reader);
      if (id.isEmpty()) {
        programs.add(reader);
      } else if (store.get(id.getAsLong()) instanceof SharedArrangement one) {
        if (one.readers.stream().allMatch(table -> table.input.floor() >= keptFrom)) {
          // It began earlier only for the sake of readers that might move to it. Those stay where
          // they are until they need no row from before.
          one.floor = Math.max(one.floor, keptFrom);
        }
        if (store.orderedFloor(one) > one.lowestOrdered) {
          one.lowestOrdered = Time.FOR_EVER;
          generation++;
          continue;
        }
        one.readers.stream()
            .filter(table -> table.input.floor() < keptFrom)
            .forEach(table -> programs.add(table.name.program()));
      }
    }
    return List.copyOf(programs);
  }

  /**
   * While room is short, the close at which every depot must stop, by the id of an arrangement.
   * Only the slowest depot can let rows go, so the others wait for it with their rows in their
   * logs. They wait for one that is not sending its past only when there is no room at all, since
   * that holds back answers which do not need it (I5).
   */
  private SortedMap<Long, Long> stops(
      Collection<String> depots, Predicate<String> isHeard, long nowMillis) {
    var stops = new TreeMap<Long, Long>();
    RowRoom room = isEmpty() ? RowRoom.AMPLE : store.room();
    boolean isFull = room == RowRoom.RESERVED;
    withoutRoom.clear();
    if (room == RowRoom.NONE) {
      withoutRoom.addAll(store.all());
      store.ids().forEach(id -> stops.put(id, Time.NEVER));
    } else if (room != RowRoom.AMPLE) {
      long allRows = store.all().stream().mapToLong(one -> one.rows.rows()).sum();
      for (SharedArrangement one : store.all()) {
        if (one.keepsForEver()) {
          continue; // No close lets its rows go.
        }
        long slowest = slowestOf(one, depots.stream());
        if (isFull && one.rows.rows() * store.all().size() * NEGLIGIBLE_PART >= allRows) {
          withoutRoom.add(one);
          one.keepInStep(slowest, nowMillis);
        } else if (nowMillis < one.inStepUntil) {
          one.keepInStepIfMoved(slowest, nowMillis);
        } else {
          slowest =
              slowestOf(
                  one,
                  depots.stream()
                      .filter(isHeard)
                      .filter(depot -> frontier.backfillingAt(depot).contains(one.id)));
        }
        if (slowest != Time.FOR_EVER) {
          stops.put(one.id, slowest + 1);
        }
      }
    }
    return stops;
  }

  private long slowestOf(SharedArrangement one, Stream<String> depots) {
    return depots.mapToLong(depot -> paceOf(depot, one)).min().orElse(Time.FOR_EVER);
  }

  /** The streams of which the program's rows have no room, so that all wait for the slowest. */
  public IntStream streamsWithoutRoom(long program) {
    return withoutRoom.stream()
        .filter(one -> one.readers.stream().anyMatch(reader -> reader.name.program() == program))
        .mapToInt(one -> one.spec().stream());
  }

  /**
   * How far the depot has closed the arrangement's stream. One that waits at a backfill's limit
   * counts by its latest close of any stream, since only the others can raise that limit.
   */
  private long paceOf(String depot, SharedArrangement one) {
    Reach reach = coverage(depot).of(one.id);
    long close = reach.mark(one.spec().stream()).through();
    boolean waits =
        frontier.backfillingAt(depot).contains(one.id) && reach.horizon() >= one.backfill.limit();
    return waits ? Math.max(close, reach.horizon()) : close;
  }

  /**
   * Depots go somewhat past their limit, and at first it may lie far before their logs. So a row is
   * early only if it is nearer to the present than to the limit, and within an hour of the present.
   */
  private static void expectRows(SharedArrangement one, long present) {
    long limit = one.backfill.limit();
    long halfway = Math.max(limit, limit / 2 + present / 2);
    one.rows.arrivals().expectThrough(Math.max(halfway, Saturating.subtract(present, HOUR_MILLIS)));
  }

  /** How far a depot has come, if it is far behind with an arrangement that the program reads. */
  public Optional<Meters.Backfill> backfillOf(long program, String depot, long nowMillis) {
    return frontier.backfillingAt(depot).stream()
        .filter(
            id ->
                store.get(id) instanceof SharedArrangement one
                    && one.readers.stream().anyMatch(reader -> reader.name.program() == program))
        .min(Comparator.comparingLong(id -> coverage(depot).of(id).position()))
        .map(id -> frontier.progress(depot, id, nowMillis));
  }

  /** The programs that read an arrangement with which some depot is far behind. */
  public ProgramSet readersOfBackfills() {
    return ProgramSet.of(
        frontier.backfilling().stream()
            .map(store::get)
            .filter(Objects::nonNull)
            .flatMap(one -> one.readers.stream())
            .map(reader -> reader.name.program())
            .toList());
  }

  /** Reconsiders how far the depots may go with each arrangement. */
  public RowPace pace(Collection<String> depots, Predicate<String> isHeard, long nowMillis) {
    long present = present();
    List<SharedArrangement> behind =
        frontier.backfilling().stream().sorted().map(store::get).filter(Objects::nonNull).toList();
    var moving = new ArrayList<BackfillPacing.Backfill>();
    Long2LongMap slowest =
        history.bytes() > LOW_HISTORY_BYTES || store.room() == RowRoom.NONE
            ? Long2LongMaps.EMPTY_MAP
            : frontier.slowestBackfills(isHeard, this::limitOf, nowMillis);
    for (SharedArrangement one : behind) {
      // One that has a successor is fed too. A silent depot can keep its readers from moving (I5).
      if (slowest.containsKey(one.id) && !outrunsReaders(one)) {
        moving.add(
            new BackfillPacing.Backfill(one.backfill, one.orderedMillis, slowest.get(one.id)));
      }
    }
    BackfillPacing.advance(moving, present);
    var limits = new TreeMap<Long, Long>();
    behind.forEach(one -> limits.put(one.id, one.backfill.limit()));
    for (SharedArrangement one : store.all()) {
      if (limits.containsKey(one.id)) {
        expectRows(one, present);
      } else {
        one.rows.arrivals().stop();
      }
    }
    return new RowPace(limits, stops(depots, isHeard, nowMillis));
  }

  private long limitOf(long arrangement) {
    return store.get(arrangement) instanceof SharedArrangement one
        ? one.backfill.limit()
        : Time.NEVER;
  }

  long present() {
    return frontier.medianClose();
  }

  Set<Long> backfilling() {
    return frontier.backfilling();
  }

  void added(SharedArrangement arrangement) {
    frontier.add(arrangement.id);
    expectRows(arrangement, present());
    generation++;
  }

  void removedSome() {
    frontier.retain(store.ids());
    generation++;
  }

  List<SharedArrangement> takeGrown() {
    var taken = new ArrayList<>(grown);
    grown.clear();
    appended = false;
    return taken;
  }

  void save(Out out) {
    frontier.write(out);
  }

  void restore(In in) {
    frontier.restore(in, List.copyOf(store.ids()));
  }

  /**
   * Whether it holds far more than a window, and all its readers are still working through that.
   */
  private static boolean outrunsReaders(SharedArrangement one) {
    long span = Saturating.subtract(one.backfill.limit(), one.floor);
    return span / 2 - 2 * one.backfill.leadMillis() > one.windowMillis
        && one.readers.stream().noneMatch(reader -> reader.owner.isAtRest());
  }
}
