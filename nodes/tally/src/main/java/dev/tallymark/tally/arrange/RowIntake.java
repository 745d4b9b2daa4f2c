package dev.tallymark.tally.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Schema;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.LostLog;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.node.link.RowPace;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.table.RowTable;
import dev.tallymark.tally.Meters;
import dev.tallymark.tally.exchange.PerProgram;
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
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A twin's arrangements as the depots see them. The twin orders each from every depot, beside its
 * programs, and its past comes on a flow of its own. So a program that finds its arrangement there
 * asks no depot for its history, and a program is sealed no further than the arrangements that it
 * reads.
 */
public final class RowIntake {
  private static final Logger LOG = LoggerFactory.getLogger(RowIntake.class);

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

  private final RowHistory history;

  private long generation;
  private RowReaders readers = RowReaders.of(List.of());
  private boolean appended;

  RowIntake(ArrangementStore store) {
    this.store = store;
    history = new RowHistory(store, frontier);
  }

  /** Changes whenever an arrangement comes or goes. The flows' orders must then be amended. */
  public long generation() {
    return generation;
  }

  /** For a flow that is being opened. */
  public RowOrder order(String depot) {
    List<RowOrder.Wanted> wanted = wanted();
    frontier.opened(depot);
    ordered(depot, ProgramSet.of(wanted.stream().map(RowOrder.Wanted::id).toList()));
    return new RowOrder(wanted, frontier.coverage(depot));
  }

  /** From now on the depot's seals speak of these arrangements. */
  public void ordered(String depot, ProgramSet arrangements) {
    frontier.ordered(depot, arrangements);
  }

  /** What is about to be ordered. */
  public List<RowOrder.Wanted> wanted() {
    return store.all().stream()
        .filter(
            one -> one.supply.phase == Supply.Phase.DUE || one.supply.phase == Supply.Phase.ORDERED)
        .map(this::order)
        .toList();
  }

  /** Orders some of those again, each from where it now is. */
  public RowOrder order(String depot, ProgramSet arrangements) {
    return new RowOrder(
        arrangements.stream().map(store::get).filter(Objects::nonNull).map(this::order).toList(),
        frontier.coverage(depot).retain(arrangements));
  }

  private RowOrder.Wanted order(SharedArrangement one) {
    if (one.supply.mayGrow()) {
      LOG.info(
          "Ordering arrangement {} from {} on: {}, {} filters, {} readers, a window of {} ms",
          one.id,
          one.floor,
          one.spec(),
          one.supply.filters().size(),
          one.readers.size(),
          one.windowMillis);
    }
    one.supply.phase = Supply.Phase.ORDERED;
    one.lowestOrdered = Math.min(one.lowestOrdered, neededFrom(one));
    return new RowOrder.Wanted(
        one.id,
        one.spec(),
        one.supply.selection(),
        store.orderedFloor(one),
        readers.of(one),
        one.firstRead);
  }

  private long neededFrom(SharedArrangement one) {
    return Math.max(store.orderedFloor(one), one.firstRead);
  }

  public RowHistory history() {
    return history;
  }

  /** Whether the depot has yet to send some reader its past, or to be asked for it. */
  public boolean isBehind(String depot) {
    return frontier.backfillingAt(depot).stream()
        .anyMatch(id -> store.get(id) instanceof SharedArrangement one && !one.readers.isEmpty());
  }

  public boolean isShortOfRoom() {
    return store.room() != RowRoom.AMPLE;
  }

  public long freeBytes() {
    return store.freeBytes();
  }

  /** Of the rows that the heap has room to append together. */
  public long mostBytesAtOnce() {
    return store.mostBytesAtOnce();
  }

  public long rowsOf(ProgramSet arrangements) {
    return store.all().stream()
        .filter(one -> arrangements.has(one.id))
        .mapToLong(one -> one.rows.rows())
        .sum();
  }

  public boolean isAnyBehind() {
    return !frontier.backfilling().isEmpty();
  }

  /** To be called before other programs or arrangements are ordered. */
  public void listReaders() {
    readers = RowReaders.of(store.all());
  }

  /** Takes the rows among the items of one message, and says whether there were any. */
  public boolean take(String depot, List<Item> items) {
    return append(items, RowTable.Arrival.LIVE, rows -> frontier.admit(depot, rows), _ -> grown);
  }

  /**
   * Appends the rows of a backfill.
   *
   * @throws In.Malformed unless all are {@link #areWellFormed well formed}. Some of the others may
   *     then have been appended.
   */
  public void appendHistory(List<Item> items) {
    var _ =
        append(
            items,
            RowTable.Arrival.BULK,
            _ -> true,
            target -> target.hasCaughtUp ? grown : withheld);
  }

  /** A backfill has appended all the rows that these arrangements have of so much of a log. */
  public void backfilled(String depot, ProgramSet arrangements, Reach reach, long nowMillis) {
    ProgramSet left = arrangements.filter(store.ids()::contains);
    left.forEach(id -> requireNonNull(store.get(id)).movedMillis = nowMillis);
    frontier.backfilled(depot, left, reach);
  }

  /** Those that a backfill has taken further than the depot's live flow knows. */
  public ProgramSet aheadOfLiveFlow(String depot) {
    return frontier.aheadOfLiveFlow(depot);
  }

  /** The depot's last seal is from before a hand-over, so it is no reason for another backfill. */
  public void forgetStranded(String depot, ProgramSet arrangements) {
    frontier.forgetStranded(depot, arrangements);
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

  /**
   * Each arrangement's rows are appended together, since a larger batch hides more cache misses.
   */
  private boolean append(
      List<Item> items,
      RowTable.Arrival arrival,
      Predicate<Item.Rows> isNew,
      Function<SharedArrangement, Set<SharedArrangement>> notedIn) {
    var batches = new LinkedHashMap<SharedArrangement, List<byte[]>>();
    for (Item item : items) {
      if (item instanceof Item.Rows rows
          && store.get(rows.arrangement()) instanceof SharedArrangement target
          && isNew.test(rows)) {
        batches.computeIfAbsent(target, _ -> new ArrayList<>()).add(rows.rows());
      }
    }
    batches.forEach(
        (target, rows) -> {
          appended = true;
          notedIn.apply(target).add(target);
          target.append(rows, arrival);
        });
    return !batches.isEmpty();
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
    frontier.sealed(depot, claim, store.ids(), nowMillis);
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
  public void fence(String depot) {

    frontier.fence(depot);
    store.all().stream()
        .filter(one -> !store.isOfAReference(one))
        .forEach(one -> one.irreplaceableThrough = one.rows.greatestClock());
  }

  public boolean isEmpty() {
    return store.all().isEmpty();
  }

  /** The programs that read an arrangement which lacks some of the log before the position. */
  public LongStream readersShortOf(String depot, long position) {
    return store.all().stream()
        .filter(one -> coverage(depot).of(one.id).position() < position)
        .flatMap(one -> one.readers.stream())
        .mapToLong(reader -> reader.name.program());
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
  public PerProgram<Cut> restrict(PerProgram<Cut> programs, PerProgram<Cut> arrangements) {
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
    if (!one.hasCaughtUp
        && one.supply.phase == Supply.Phase.ORDERED
        && !frontier.backfilling().contains(one.id)) {
      one.hasCaughtUp = true;
      one.rows.endBackfill();
    }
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
   * The office has lost its log, and the new one will bring a snapshot of each reference. An
   * arrangement that has just what the lost log had closed goes on in the new one, with its
   * readers' states. Says whether there was any.
   *
   * <p>One that has later rows too is first copied without them. Its place among the refused is
   * taken by those of its readers that may have derived something from those rows.
   */
  public boolean goOnInNewLog(String office, Reach restart, Schema schema, List<Long> refused) {
    boolean any = false;
    for (SharedArrangement one : store.all()) {
      int stream = one.spec().stream();
      Reach reach = frontier.coverage(office).of(one.id);
      if (!store.isOfAReference(one)
          || one.supply.phase != Supply.Phase.ORDERED
          || !LostLog.leadsTo(reach, restart, stream)) {
        continue;
      }
      if (one.rows.greatestClock() > reach.mark(stream).through()) {
        one.lostAfter = reach.mark(stream).through();
        refused.remove(Long.valueOf(RowOrder.asReader(one.id)));
        one.readers.stream()
            .filter(reader -> !reader.readsOnlyClosedRows())
            .forEach(reader -> refused.add(reader.name.program()));
      } else {
        LostKeys.delete(one, restart.mark(stream).through() + 1, schema, store::makeRoom);
        frontier.skip(office, one.id, restart);
        appended = true;
        grown.add(one);
        any = true;
      }
    }
    return any;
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
        List<ArrangementReader> lacking =
            one.readers.stream()
                .filter(table -> Math.max(table.input.floor(), table.firstRead()) < keptFrom)
                .toList();
        if (lacking.isEmpty() && store.isOfAReference(one)) {
          one.firstRead = Math.max(one.firstRead, keptFrom);
          // If that does not help, a purge has overtaken its backfill.
          lacking = one.readers;
        }
        if (neededFrom(one) > one.lowestOrdered) {
          one.lowestOrdered = Time.FOR_EVER;
          generation++;
          continue;
        }
        lacking.forEach(table -> programs.add(table.name.program()));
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
        if (one.keepsForEver() || store.isOfAReference(one)) {
          continue; // No close of a depot lets its rows go.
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
    return depots.mapToLong(depot -> history.closeOf(depot, one.id)).min().orElse(Time.FOR_EVER);
  }

  /** The streams of which the program's rows have no room, so that all wait for the slowest. */
  public IntStream streamsWithoutRoom(long program) {
    return withoutRoom.stream()
        .filter(one -> one.readers.stream().anyMatch(reader -> reader.name.program() == program))
        .mapToInt(one -> one.spec().stream());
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
    return readersOf(frontier.backfilling());
  }

  /** The same for each depot. Most have the same arrangements, whose readers it gathers once. */
  public Function<String, ProgramSet> readersOfBackfillsByDepot() {
    var known = new HashMap<Set<Long>, ProgramSet>();
    return depot -> known.computeIfAbsent(frontier.backfillingAt(depot), this::readersOf);
  }

  private ProgramSet readersOf(Set<Long> arrangements) {
    return ProgramSet.of(
        arrangements.stream()
            .map(store::get)
            .filter(Objects::nonNull)
            .flatMap(one -> one.readers.stream())
            .map(reader -> reader.name.program())
            .toList());
  }

  /** Reconsiders how far the depots may go with each arrangement. */
  public RowPace pace(Collection<String> depots, Predicate<String> isHeard, long nowMillis) {
    history.follow(isHeard);
    return new RowPace(stops(depots, isHeard, nowMillis));
  }

  long present() {
    return frontier.medianClose();
  }

  Set<Long> backfilling() {
    return frontier.backfilling();
  }

  void added(SharedArrangement arrangement) {
    frontier.add(arrangement.id);
  }

  /** The arrangement now has all the rows that it wants of those others. */
  void inherit(SharedArrangement copy, Collection<SharedArrangement> sources) {
    frontier.inherit(copy.id, sources.stream().map(one -> one.id).toList());
    copy.supply.phase = Supply.Phase.ORDERED;

    reorder();
  }

  boolean isAsFarInEveryLog(SharedArrangement one, SharedArrangement other) {
    return frontier.isAsFar(one.id, other.id);
  }

  void reorder() {
    generation++;
  }

  int depotCount() {
    return frontier.depotCount();
  }

  /** Of the largest depot. */
  long mostFacts() {
    return frontier.mostFacts();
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
}
