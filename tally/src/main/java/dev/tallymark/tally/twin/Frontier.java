package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.CloseTrace;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.link.ClaimCodec;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Inlink;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.Reigns;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.node.link.RowPace;
import dev.tallymark.node.link.Saved;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.tally.Meters;
import dev.tallymark.tally.arrange.RowIntake;
import dev.tallymark.tally.exchange.Mostly;
import dev.tallymark.tally.view.TwinView;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a twin has each depot's log: one link and one coverage for each depot, never one minimum
 * (I5). It makes cuts of them.
 */
final class Frontier {
  interface Receiver {
    void take(List<Item> items);

    void moved();

    /** The depot's flow has left programs behind that only a backfill can move. */
    void stranded(String depot);

    /** Whether the depot has credit. */
    boolean hasRoom(String depot);

    /** Whether depots may drop facts on the word of this twin (I8). */
    boolean mayVouch();
  }

  /** A depot that has been silent this long does not keep a node from serving what it has. */
  private static final long PATIENCE_MILLIS = 3_000;

  /**
   * The same for a depot that is heard, but opens no flow. It may still be starting its programs.
   */
  private static final long UNSERVED_PATIENCE_MILLIS = 15_000;

  /** How soon the depots that wait with an arrangement hear that they may go on. */
  private static final long ROW_PACE_MILLIS = 10;

  /** Pacing visits each backfilling arrangement at each depot, so it waits longer for so many. */
  private static final int PLACES_A_MILLI = 400;

  /** A cut visits every depot, and a backfill brings a seal with nearly every message. */
  private static final long HISTORY_CUT_MILLIS = 40;

  /** It also visits every program that is behind, so it waits a millisecond more for so many. */
  private static final int PROGRAMS_A_MILLI = 8;

  private final Host host;
  private final LaneShard place;
  private final int streams;
  private final Receiver receiver;
  private final RowIntake rows;
  private final Alarm rowPacing;
  private final Alarm historyMoved;
  private final TreeMap<String, Source> sources = new TreeMap<>();
  private final Map<String, Source> byNode = new HashMap<>();

  private final Remarks remarks = new Remarks();
  private final Set<String> writtenOff = new HashSet<>();
  private final Terms terms = new Terms();
  private final FurthestPoints furthest;
  private final SwitchedOffDepots switchedOff;

  private final DepotCuts programCuts;
  private final DepotCuts rowCuts;
  private ProgramSet programs = ProgramSet.NONE;
  private Reigns reigns = Reigns.NONE;
  private Fleet fleet;
  private @Nullable Roster roster;
  private @Nullable Mostly<Cut> cuts;
  private boolean cutsAreOld;
  private long rowsOrdered;

  /** By depot, the programs for which it no longer has the part of its log that comes next. */
  private final SortedMap<String, List<Long>> refusals = new TreeMap<>();

  private long refusalsHeard;

  /** The close that took effect last, until the twin has done all that it allows. */
  private long lastClose = Time.NEVER;

  Frontier(
      Host host,
      LaneShard place,
      Genesis genesis,
      RowIntake rows,
      SwitchedOffDepots switchedOff,
      Receiver receiver) {
    this.switchedOff = switchedOff;
    this.rows = rows;
    rowPacing = new Alarm(host.clock(), this::paceRows);
    this.host = host;
    this.place = place;
    this.receiver = receiver;
    historyMoved = new Alarm(host.clock(), receiver::moved);
    furthest = new FurthestPoints(host);
    streams = genesis.schema().streams().size();
    programCuts = new DepotCuts(streams);
    rowCuts = new DepotCuts(streams);
    fleet = genesis.fleet();
  }

  /**
   * New programs start at the start of every log. {@code meant} are the reigns of those that run,
   * which this node's catalog may not have heard of if the twin is a copy.
   */
  void follow(Fleet newer, ProgramSet running, Reigns meant) {
    fleet = newer;
    reigns = meant;
    if (!running.equals(programs) || mustReorderRows()) {
      rowsOrdered = rows.generation();
      ProgramSet added = running.without(programs);
      programs = running;
      remarks.retain(running::contains);
      sources.values().forEach(source -> source.reorder(added));
    }
    switchedOff.follow(fleet);
    switchedOff.joined().forEach(this::enrol);
    byNode.clear();
    for (Site site : fleet.sites().values()) {
      if (site.joinedAt().isPresent()) {
        enrol(site.depot());
      }
      if (sources.get(site.depot()) instanceof Source source && !source.fenced) {
        site.nodes().forEach(node -> byNode.put(node, source));
      }
    }
    sources.values().forEach(isDormant() ? Source::disconnect : Source::link);
    sources.values().stream()
        .filter(source -> source.fenced)
        .forEach(source -> source.link().stop());
    cuts = null;
  }

  /**
   * Whether the lane has no program, and so keeps no flow from any depot. A suspended program
   * counts, since the depots ask that lane's twins before facts expire.
   */
  boolean isDormant() {
    return programs.isEmpty() && fleet.programs().isEmpty() && !place.lane().isAlwaysConnected();
  }

  /** Whether an arrangement has come or gone since the flows were ordered. */
  boolean mustReorderRows() {
    return rowsOrdered != rows.generation();
  }

  /** Hears nothing more from a depot that is being written off. It does not count as closed yet. */
  void fence(String depot) {
    Source source = enrol(depot);
    if (!source.fenced) {
      rows.fence(depot, host.clock().steadyMillis());
      cutsAreOld = true;
    }
    source.fenced = true;
    source.progress.abandon();
    source.link().stop();
    byNode.values().removeIf(source::equals);
    refusals.remove(depot);
    remarks.forget(depot);
  }

  void closeForEver(List<String> depots) {
    writtenOff.addAll(depots);
    cuts = null;
  }

  boolean isWrittenOff(String depot) {
    return writtenOff.contains(depot);
  }

  /** The twin has done all that the seals allow. */
  void traceDecided() {
    if (lastClose != Time.NEVER) {
      host.trace().passed(CloseTrace.Step.DECIDED, place.lane(), lastClose);
      lastClose = Time.NEVER;
    }
  }

  ProgramSet programs() {
    return programs;
  }

  /** How much of the depot's log the program has all the consequences of. */
  Reach sealed(String depot, long program) {
    return Stream.concat(Stream.of(coverage(depot).of(program)), rows.reaches(depot, program))
        .min(Comparator.comparingLong(Reach::position))
        .orElseThrow();
  }

  /** These programs have lost what they had. */
  void rewind(List<Long> afresh) {
    sources.values().forEach(source -> source.reorder(ProgramSet.of(afresh)));
    cuts = null;
  }

  void receive(String from, Forward message) {
    if (!isDormant() && byNode.get(from) instanceof Source source) {
      source.link().receive(from, message);
    }
  }

  /** Notes that a node has been heard, and returns the depot that it speaks for. */
  Optional<String> heardFrom(String node) {
    if (isDormant() || !(byNode.get(node) instanceof Source source)) {
      return Optional.empty();
    }
    source.link().heard();
    return Optional.of(source.depot);
  }

  List<String> speakers(String depot) {
    return fleet.sites().get(depot) instanceof Site site ? site.nodes() : List.of();
  }

  DepotClaim decode(byte[] claim) {
    return DepotClaim.decode(claim).ofStreams(streams);
  }

  Coverage coverage(String depot) {
    return source(depot).coverage();
  }

  /** How to open a flow from the depot for some of the programs. */
  Order order(String depot, ProgramSet some) {
    ProgramSet running = some.intersection(programs);
    Coverage have = coverage(depot).retain(running);
    return new Order(running, reigns, have, furthest.of(depot), RowOrder.NONE);
  }

  ProgramSet stranded(String depot) {
    return source(depot).progress.stranded();
  }

  /** The latest close taken from the depot, if its flow is far behind its log. */
  OptionalLong horizonIfLate(String depot) {
    Source source = source(depot);
    return source.progress.isLate()
        ? OptionalLong.of(source.coverage().usual().horizon())
        : OptionalLong.empty();
  }

  /** The programs have been given all that a backfill's seal claims for them. */
  void backfilled(String depot, ProgramSet some, Coverage claimed) {
    Source source = source(depot);
    source.progress.backfilled(some, claimed, host.clock().steadyMillis());
    source.covered(claimed, true);
  }

  boolean hasHistoryRows() {
    return rows.hasHistory();
  }

  /** Appends a few rows of the arrangements' backfills, and says whether there were any. */
  boolean appendHistoryRows() {
    if (!rows.hasHistory()) {
      return false;
    }
    rows.appendHistory(host.clock().steadyMillis());
    paceRowsSoon();
    historyMoved();
    return true;
  }

  /** Tells the depot that it has credit again. */
  void resume(String depot) {
    if (!isDormant()) {
      source(depot).link().resume();
    }
  }

  /** Has the depot's live flow go on from where the programs are now. */
  void reopen(String depot) {
    source(depot).reorder(ProgramSet.NONE);
  }

  /** The cuts under which the twin has all that the depots derive for each program. */
  Mostly<Cut> cuts() {
    if (cuts == null || cutsAreOld) {
      var lost = new BitSet();
      writtenOff.forEach(depot -> lost.set(roster().indexOf(depot)));
      cuts =
          programCuts.of(roster(), sources.values().stream().map(Source::forCuts).toList(), lost);
      if (!rows.isEmpty()) {
        cuts =
            rows.restrict(
                cuts,
                rowCuts.of(roster(), sources.keySet().stream().map(rows::coverage).toList(), lost));
      }
      cuts = switchedOff.raise(cuts);
      cutsAreOld = false;
    }
    return cuts;
  }

  /** As of the last {@link #cuts}, since making them anew after each seal would cost too much. */
  Cut cutOf(long program) {
    return (cuts == null ? cuts() : cuts).of(program);
  }

  Roster roster() {
    if (roster == null) {
      roster = new Roster(sources.keySet());
    }
    return roster;
  }

  /** The newest close that the twin has heard of, for any program. */
  Mark markOf(String depot, int stream) {
    if (!(sources.get(depot) instanceof Source source)) {
      return Mark.NONE;
    }
    Mark newest = source.coverage().usual().mark(stream);
    for (Reach reach : source.coverage().places()) {
      newest = reach.mark(stream).through() > newest.through() ? reach.mark(stream) : newest;
    }
    Mark ahead =
        switchedOff
            .logOf(depot)
            .filter(log -> stream < log.marks().size())
            .map(log -> log.marks().get(stream))
            .orElse(Mark.NONE);
    return ahead.through() > newest.through() ? ahead : newest;
  }

  /** The depots whose news the twin has had from this one. */
  List<String> joinedVia(String depot) {
    Stream<String> sealed = coverage(depot).reaches().flatMap(reach -> reach.joined().stream());
    return Stream.concat(
            sealed, switchedOff.logOf(depot).stream().flatMap(log -> log.joined().stream()))
        .distinct()
        .toList();
  }

  Remarks remarks() {
    return remarks;
  }

  Terms terms() {
    return terms;
  }

  /** A depot that is far behind with {@code excused} programs alone counts as current. */
  boolean isCurrent(LongPredicate excused) {
    return isDormant()
        || sources.values().stream()
            .allMatch(
                source ->
                    source.current
                        || !terms.rowPace().stops().isEmpty()
                        || source.isOutOfReach()
                        || source.progress.isExcused(programs, excused));
  }

  /** The programs that are far behind at some depot. Empty until all within reach have said. */
  Optional<ProgramSet> farBehind() {
    ProgramSet behind = rows.readersOfBackfills();
    for (Source source : sources.values()) {
      if (!isDormant() && !source.isOutOfReach()) {
        if (!source.heard) {
          return Optional.empty();
        }
        behind = behind.union(source.progress.farBehind(programs));
      }
    }
    return Optional.of(behind);
  }

  /** What the depots know of a program. Each tells every shard, so only the first counts it. */
  Meters meters(long program) {
    long undefined = place.shard() == 0 ? remarks.undefinedResults(program) : 0;
    long now = host.clock().steadyMillis();
    Meters.Backfill backfill =
        sources.values().stream()
            .map(
                source ->
                    rows.backfillOf(program, source.depot, now)
                        .orElseGet(() -> source.progress.meters(program, now)))
            .reduce(Meters.Backfill.NONE, Meters.Backfill::plus);
    return new Meters(0, 0, 0, 0, undefined, backfill);
  }

  SortedMap<String, List<Long>> refusals() {
    return refusals;
  }

  long refusalsHeard() {
    return refusalsHeard;
  }

  long position(String depot, long program) {
    return coverage(depot).of(program).position();
  }

  /**
   * Whether every depot has sealed since the twin started, but for those that have left or may be
   * off.
   */
  boolean hasHeardEveryDepot() {
    return isDormant()
        || sources.values().stream()
            .allMatch(
                source ->
                    source.heard || source.fenced || source.hasLeft() || source.isClosedAhead());
  }

  /** Whether a close ahead has come since this last said so. Its depot waits for a checkpoint. */
  boolean hasNewCloseAhead() {
    boolean any = false;
    for (Source source : sources.values()) {
      long end = switchedOff.logOf(source.depot).map(log -> log.end().position()).orElse(0L);
      if (end > Math.max(source.hurriedFor, source.saved.position())
          && source.coverage().least(programs.size()) >= end) {
        source.hurriedFor = end;
        any = true;
      }
    }
    return any;
  }

  List<TwinView.Depot> view() {
    long now = host.clock().steadyMillis();
    return sources.values().stream()
        .filter(_ -> !isDormant())
        .map(
            source ->
                source.stillness.describe(
                    source.depot,
                    source.coverage(),
                    programs.size(),
                    source.progress.countBehind(programs.size()),
                    source.link().silentMillis(),
                    now))
        .toList();
  }

  /** The earliest close among all depots, heard or not. */
  long slowest(long program) {
    return sources.values().stream()
        .filter(source -> !isWrittenOff(source.depot))
        .mapToLong(source -> source.coverage().of(program).horizon())
        .min()
        .orElse(Time.FOR_EVER);
  }

  void stop() {
    rowPacing.stop();
    historyMoved.stop();
    sources.values().forEach(Source::disconnect);
  }

  void write(Out out) {
    programs.write(out);
    out.list(sources.values(), (source, o) -> source.coverage().write(o.text(source.depot)));
  }

  /**
   * Notes what each depot has given, under a version of the catalog. The task says so to those that
   * ask (I8), so it is to be run only when a checkpoint with all that is synced.
   */
  Runnable pledge(long version) {
    var given = new HashMap<Source, Saved>();
    for (Source source : sources.values()) {
      // A twin that runs nothing is sent no seals, and needs no part of the log.
      long least =
          programs.isEmpty()
              ? Long.MAX_VALUE
              : Math.min(
                  source.coverage().least(programs.size()), rows.leastPosition(source.depot));
      given.put(source, new Saved(version, least));
    }
    return () -> given.forEach((source, saved) -> source.saved = saved);
  }

  /** Before it follows. */
  void restore(In in) {
    programs = ProgramSet.read(in);
    for (int left = in.index(); left > 0; left--) {
      enrol(in.text()).progress.restore(Coverage.read(in));
    }
  }

  private Source source(String depot) {
    return requireNonNull(sources.get(depot));
  }

  private void historyMoved() {
    cutsAreOld = true;
    int behind = cuts == null ? 0 : cuts.listed().size();
    historyMoved.within(HISTORY_CUT_MILLIS + behind / PROGRAMS_A_MILLI);
  }

  private void paceRows() {
    terms.setRowPace(
        rows.pace(
            sources.keySet().stream().filter(depot -> !isWrittenOff(depot)).toList(),
            this::isHeard));
    if (!terms.rowPace().equals(RowPace.FREE)) {
      paceRowsSoon();
    }
  }

  private void paceRowsSoon() {
    long places = (long) sources.size() * terms.rowPace().limits().size();
    rowPacing.within(ROW_PACE_MILLIS + places / PLACES_A_MILLI);
  }

  private boolean isHeard(String depot) {
    return !isDormant()
        && sources.get(depot) instanceof Source source
        && source.link().silentMillis() <= PATIENCE_MILLIS;
  }

  private Source enrol(String depot) {
    return sources.computeIfAbsent(
        depot,
        _ -> {
          roster = null;
          return new Source(depot);
        });
  }

  private final class Source implements Inlink.Receiver {
    final String depot;
    final Stillness stillness = new Stillness(streams, host.clock().steadyMillis());
    final DepotProgress progress = new DepotProgress();
    boolean fenced;
    private ClaimCodec codec = new ClaimCodec();
    Saved saved = Saved.NOTHING;
    boolean current;
    boolean heard;

    /** The end of the last close ahead for which a checkpoint has been asked. */
    long hurriedFor;

    private @Nullable Inlink link;

    Source(String depot) {
      this.depot = depot;
    }

    Coverage coverage() {
      return progress.coverage();
    }

    Inlink link() {
      if (link == null) {
        link = new Inlink(host, place.from(Route.DEPOT), this);
      }
      return link;
    }

    void disconnect() {
      if (link != null) {
        link.stop();
      }
      link = null;
      heard = false;
    }

    /** Whether the twin has all of a log that will get no fact with a clock before today's. */
    boolean isClosedAhead() {
      return switchedOff
          .logOf(depot)
          .filter(log -> log.through() > host.clock().wallMillis())
          .filter(log -> coverage().usual().position() >= log.end().position())
          .isPresent();
    }

    /** Every later program is an exception at a depot that is written off, to no purpose. */
    Coverage forCuts() {
      return isWrittenOff(depot) ? Coverage.level(coverage().usual()) : coverage();
    }

    boolean isOutOfReach() {
      return fenced
          || link().silentMillis() > PATIENCE_MILLIS
          || link().unservedMillis() > UNSERVED_PATIENCE_MILLIS;
    }

    boolean hasLeft() {
      return IntStream.range(0, streams)
          .allMatch(stream -> coverage().usual().mark(stream).through() == Time.FOR_EVER);
    }

    void reorder(ProgramSet added) {
      refusals.remove(depot);
      progress.follow(programs, added);
      current &= added.isEmpty();
      if (link != null) {
        link.reopen();
      }
    }

    @Override
    public byte[] have() {
      progress.opened();
      codec = new ClaimCodec();
      return new Order(programs, reigns, coverage(), furthest.of(depot), rows.order(depot))
          .encode();
    }

    @Override
    public byte[] saved() {
      return (receiver.mayVouch() ? saved : Saved.NOTHING).encode();
    }

    @Override
    public void expired(List<Long> refused, long keptFrom) {
      List<Long> readers = rows.programsRefused(refused, keptFrom);
      if (readers.isEmpty()) {
        receiver.moved();
      } else if (!readers.equals(refusals.put(depot, readers))) {
        refusalsHeard++;
      }
    }

    @Override
    public List<String> speakers() {
      return Frontier.this.speakers(depot);
    }

    @Override
    public boolean take(byte[] body) {
      List<Item> items = Item.readAll(Squeeze.unpack(body));
      if (rows.take(depot, items)) {
        paceRowsSoon();
      }
      receiver.take(items);
      return true;
    }

    @Override
    public void sealed(byte[] bytes) {
      DepotClaim claim;
      try {
        claim = codec.decode(bytes).ofStreams(streams);
      } catch (In.Malformed e) {
        // Later seals of this flow may rely on its lists.
        link().reopen();
        throw e;
      }
      boolean onlyHistory =
          claim.late()
              || (!claim.rows().backfilling().isEmpty()
                  && claim.coverage().usual().marks().equals(coverage().usual().marks()));
      if (claim.coverage().usual().horizon() > coverage().usual().horizon()) {
        lastClose = claim.coverage().usual().horizon();
        host.trace().passed(CloseTrace.Step.IN_EFFECT, place.lane(), lastClose);
      }
      progress.claimed(claim, programs.size(), host.clock().steadyMillis());
      Coverage coverage = coverage();
      heard = true;
      furthest.heard(depot, coverage.usual().point());
      refusals.remove(depot);
      current |= claim.current();

      stillness.heard(coverage.usual(), host.clock().steadyMillis());
      remarks.claimed(depot, claim);
      rows.sealed(depot, claim, host.clock().steadyMillis());
      if (!claim.rows().backfilling().isEmpty() && terms.rowPace().equals(RowPace.FREE)) {
        // The acknowledgement of this seal must carry terms, or the depot would not ask again.
        paceRows();
      }
      if (!progress.stranded().isEmpty()) {
        receiver.stranded(depot);
      }
      covered(coverage, onlyHistory);
    }

    /**
     * A seal has taken effect. {@code onlyHistory} if it is one of many that no live answer awaits.
     */
    void covered(Coverage coverage, boolean onlyHistory) {
      // The news of a depot takes effect with the closes above it, catalog or no catalog (I7).
      int known = sources.size();
      coverage.reaches().forEach(reach -> reach.joined().forEach(Frontier.this::enrol));
      if (sources.size() > known) {
        follow(fleet, programs, reigns);
      }
      if (onlyHistory) {
        historyMoved();
      } else {
        cutsAreOld = true;
        receiver.moved();
      }
    }

    @Override
    public boolean delaysAcks() {
      return true;
    }

    @Override
    public boolean hasRoom() {
      return receiver.hasRoom(depot);
    }

    @Override
    public byte[] terms() {
      return terms.tell(link());
    }
  }
}
