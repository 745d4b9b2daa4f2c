package dev.tallymark.tally.twin;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.fleet.SiteRoster;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.arrange.RowIntake;
import dev.tallymark.tally.exchange.PerProgram;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The cuts under which a twin has all that the depots derive for each program, and all the rows of
 * its arrangements. They are made anew only when they are asked for, since one serves many seals.
 */
final class ProgramCuts {
  /** A cut visits every depot, and a backfill brings a seal with nearly every message. */
  private static final long HISTORY_CUT_MILLIS = 40;

  /** It also visits every program that is behind, so it waits a millisecond more for so many. */
  private static final int PROGRAMS_A_MILLI = 2;

  /** Cuts that only bring history are spaced by this many times what one costs, up to a limit. */
  private static final int HISTORY_REST = 40;

  private static final long LONGEST_REST_MILLIS = 1_000;

  /** With fewer, cuts are cheap however they differ. */
  private static final int FEWEST_DEPOTS_LEVELLED = 32;

  /** A cut that is further behind than this, at every depot, is one of a backfill. */
  private static final long LIVE_MILLIS = 60_000;

  private final DepotSource.Context context;
  private final Collection<DepotSource> sources;
  private final Supplier<ProgramSet> storeReaders;
  private final SlowestCloses slowest;
  private final DepotCuts ofPrograms;
  private final DepotCuts ofRows;
  private final Alarm historyDue;
  private final Set<String> writtenOff = new HashSet<>();
  private final Map<Long, Cut> heldAt = new HashMap<>();
  private ProgramSet held = ProgramSet.NONE;
  private @Nullable PerProgram<Cut> cuts;
  private boolean old;
  private boolean areNew;
  private boolean hasLastClose;
  private boolean releasedHistory;
  private long historyRestMillis;

  /** {@code sources} is a live view, in the order of the roster. */
  ProgramCuts(
      DepotSource.Context context,
      Collection<DepotSource> sources,
      Supplier<ProgramSet> storeReaders) {
    this.context = context;
    this.sources = sources;
    this.storeReaders = storeReaders;
    slowest =
        new SlowestCloses(
            context::streams,
            () ->
                sources.stream()
                    .filter(source -> !isWrittenOff(source.depot()) && !source.isOffice())
                    .map(source -> source.coverage().usual()));
    ofPrograms = new DepotCuts(context::streams);
    ofRows = new DepotCuts(context::streams);
    historyDue = new Alarm(context.host().clock(), this::releaseHistory);
  }

  PerProgram<Cut> current() {
    if (cuts == null || old) {
      SiteRoster sites = context.owner().sites();
      Roster depots = sites.sites();
      RowIntake rows = context.rows();
      // Only now, since any row that a pass appended in between would hold the cut back again.
      if (releasedHistory) {
        rows.releaseHistory();
      }
      var lost = new BitSet();
      writtenOff.forEach(depot -> lost.set(depots.indexOf(depot)));
      PerProgram<Cut> made =
          ofPrograms.of(sites, sources.stream().map(this::coverageOf).toList(), lost);
      Cut ofStoreReaders = made.of(Order.STORE_READERS);
      held.forEach(program -> heldAt.putIfAbsent(program, ofStoreReaders));
      made = withStoreReaders(made).with(heldAt);
      if (!rows.isEmpty()) {
        made =
            rows.restrict(
                made, ofRows.of(sites, depots.names().stream().map(rows::coverage).toList(), lost));
      }
      made = withUnlisted(context.switchedOff().raise(made), sites.depots());
      boolean mayLevel = depots.size() >= FEWEST_DEPOTS_LEVELLED && !made.listed().isEmpty();
      cuts = mayLevel ? withLevelHistory(made, silentDepots()) : made;
      old = false;
      areNew = true;
    }
    return cuts;
  }

  /** A cut that has been held back may lack a depot that has joined since. */
  private PerProgram<Cut> withUnlisted(PerProgram<Cut> made, Roster depots) {
    var open = new ArrayList<Reach>();
    var gone = new ArrayList<Reach>();
    for (DepotSource source : sources) {
      if (!source.isOffice()) {
        (isWrittenOff(source.depot()) || source.hasLeft() ? gone : open)
            .add(source.coverage().usual());
      }
    }
    long through = UnlistedDepots.emptyThrough(open, gone);
    return through == Time.NEVER
        ? made
        : made.map(cut -> cut.roster().equals(depots) ? cut.withUnlistedThrough(through) : cut);
  }

  /** How many programs the last cuts had in a backfill. */
  int countFarBehind() {
    if (cuts == null || cuts.listed().isEmpty()) {
      return 0;
    }
    Cut live = cuts.usual();
    LongFunction<Boolean> isFar =
        cuts.map(cut -> Saturating.add(cut.horizon(), LIVE_MILLIS) < live.horizon()).cursor();
    return cuts.listed().filter(isFar::apply).size();
  }

  /** Whether they have been made anew since this was last asked. */
  boolean areNew() {
    boolean since = areNew;
    areNew = false;
    return since;
  }

  /**
   * A backfill keeps the depots nearly level anyway. Cuts that are quite level are few, and take no
   * time for each depot to compare, meet, state or save.
   */
  static PerProgram<Cut> withLevelHistory(PerProgram<Cut> exact, List<String> silent) {
    var equal = new HashMap<Cut, Cut>();
    PerProgram<Cut> level =
        exact.map(
            cut ->
                isHistory(cut, exact.usual()) && !hasLeftBehind(cut, silent)
                    ? equal.computeIfAbsent(cut.levelled(), made -> made)
                    : cut);
    return PerProgram.listing(level.usual(), level.listed(), level.cursor());
  }

  /**
   * It ceases to be as soon as any depot has caught up, so a silent one holds no other back (I5).
   */
  private static boolean isHistory(Cut cut, Cut live) {
    return IntStream.range(0, cut.streams())
        .allMatch(
            stream ->
                cut.through(stream) == cut.furthest(stream)
                    || Saturating.add(cut.furthest(stream), LIVE_MILLIS) < live.through(stream));
  }

  private List<String> silentDepots() {
    return sources.stream()
        .filter(DepotSource::isOutOfReach)
        .filter(source -> !source.isOffice())
        .map(DepotSource::depot)
        .toList();
  }

  /** Levelled to a silent depot, the engines would free nothing, and might never catch up (I5). */
  private static boolean hasLeftBehind(Cut cut, List<String> silent) {
    return silent.stream()
        .anyMatch(
            depot ->
                IntStream.range(0, cut.streams())
                    .anyMatch(
                        stream ->
                            Saturating.add(cut.through(stream, depot), OldestFirst.LEAD_MILLIS)
                                < cut.furthest(stream)));
  }

  private PerProgram<Cut> withStoreReaders(PerProgram<Cut> ofOrdered) {
    if (!ofOrdered.listed().has(Order.STORE_READERS)) {
      return ofOrdered;
    }
    Cut theirs = ofOrdered.of(Order.STORE_READERS);
    return ofOrdered
        .with(ProgramSet.of(List.of(Order.STORE_READERS)), _ -> null)
        .with(storeReaders.get(), _ -> theirs);
  }

  /**
   * As of the last {@link #current}, since making them anew after each seal would cost too much.
   */
  Cut of(long program) {
    return (cuts == null ? current() : cuts).of(program);
  }

  /**
   * These readers of stored rows get no further closes, so that they come to rest and can be saved.
   */
  void hold(ProgramSet programs) {
    held = programs;
    if (heldAt.keySet().retainAll(held)) {
      moved(false);
    }
  }

  /** A seal is about to move a depot's usual place past some close. */
  void marked(boolean isOffice, Reach before, Reach after) {
    hasLastClose |= isOffice || slowest.areMovedBy(before, after);
  }

  /** A seal has taken effect. {@code onlyHistory} if no live answer awaits it. */
  void moved(boolean onlyHistory) {
    old = true;
    if (onlyHistory) {
      int behind = cuts == null ? 0 : cuts.listed().size();
      historyDue.within(
          Math.max(HISTORY_CUT_MILLIS + behind / PROGRAMS_A_MILLI, historyRestMillis));
    } else {
      if (hasLastClose) {
        context.furthest().syncAhead();
      }
      context.receiver().moved(hasLastClose);
    }
    hasLastClose = false;
  }

  /** The programs or the depots have changed, so the last cuts must not be used again. */
  void discard() {
    cuts = null;
    slowest.forget();
    context.rows().releaseHistory();
  }

  /** It took this long to make the last cuts, and to show the programs what those cover. */
  void took(long millis) {
    if (releasedHistory) {
      releasedHistory = false;
      historyRestMillis = Math.min(HISTORY_REST * millis, LONGEST_REST_MILLIS);
    }
  }

  void closeForEver(List<String> depots) {
    writtenOff.addAll(depots);
    discard();
  }

  boolean isWrittenOff(String depot) {
    return !writtenOff.isEmpty() && writtenOff.contains(depot);
  }

  void stop() {
    historyDue.stop();
  }

  private void releaseHistory() {
    releasedHistory = true;
    old = true;
    context.receiver().moved(false);
  }

  /** Every later program is listed at a depot that is written off, to no purpose. */
  private Coverage coverageOf(DepotSource source) {
    return isWrittenOff(source.depot())
        ? Coverage.level(source.coverage().usual())
        : source.coverage();
  }
}
