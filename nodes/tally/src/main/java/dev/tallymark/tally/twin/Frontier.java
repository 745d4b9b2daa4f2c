package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.CloseTrace;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.KnownSchema;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.SiteRoster;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Pace;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.Reigns;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.node.link.Saved;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.tally.arrange.RowIntake;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a twin has each depot's log: one link and one coverage for each depot, never one minimum
 * (I5). It makes cuts of them.
 */
final class Frontier implements DepotSource.Owner {
  interface Receiver {
    void take(List<Item> items);

    /** Whether a depot that keeps to the twin's orders could have sent it. */
    boolean couldBeSent(Item item);

    boolean readsOnlyArrangements(long program);

    /** Whether it runs here, and has work left. */
    boolean isAwake(long program);

    /** See {@link LostOwnRows#deletions}. */
    Optional<List<Item>> deletionsOfOwnRows(long program, Reach reach, Reach restart);

    /** {@code isLast} if every depot has now made some close, which live answers wait for. */
    void moved(boolean isLast);

    /** The depot's flow has left programs or arrangements behind that only a backfill can move. */
    void stranded(String depot);

    /** Whether the depot has credit. */
    boolean hasRoom(String depot);

    /** Whether depots may drop facts on the word of this twin (I8). */
    boolean mayVouch();
  }

  /** The office's name in a checkpoint. A depot may have its real one. */
  private static final String SAVED_OFFICE = "";

  private static final ProgramSet STORE_READERS = ProgramSet.of(List.of(Order.STORE_READERS));

  private final Host host;
  private final LaneShard place;

  private final RowIntake rows;
  private final RowPacer pacer;
  private final DepotSource.Context context;
  private final TreeMap<String, DepotSource> sources = new TreeMap<>();
  private final Map<String, DepotSource> byName = new HashMap<>();
  private final Map<String, DepotSource> byNode = new HashMap<>();

  private final Remarks remarks = new Remarks();
  private final Refusals refusals = new Refusals();
  private final Terms terms = new Terms();
  private final FurthestPoints furthest;
  private final SwitchedOffDepots switchedOff;

  private final ProgramCuts cuts;
  private ProgramSet programs = ProgramSet.NONE;

  /** Those of the programs that {@link Order#STORE_READERS} stands for. */
  private ProgramSet storeReaders = ProgramSet.NONE;

  private ProgramSet ordered = ProgramSet.NONE;
  private Reigns reigns = Reigns.NONE;
  private Fleet fleet;
  private final KnownSchema schemas;
  private @Nullable SiteRoster roster;
  private Schema rosterSchema = Schema.EMPTY;

  /** A checkpoint says so too, since this node's catalog may be behind the twin that it copied. */
  private boolean hasOffice;

  private long rowsOrdered;
  private boolean isRestored;
  private Subscriptions subscriptions = Subscriptions.NONE;

  /** The generation of the arrangements that they list, unless they are out of date anyway. */
  private OptionalLong rowsSubscribed = OptionalLong.empty();

  /** The close that took effect last, until the twin has done all that it allows. */
  private long lastClose = Time.NEVER;

  Frontier(
      Host host,
      LaneShard place,
      Genesis genesis,
      RowIntake rows,
      SwitchedOffDepots switchedOff,
      KnownPoints points,
      Receiver receiver) {
    this.switchedOff = switchedOff;
    this.rows = rows;

    this.host = host;
    this.place = place;

    fleet = genesis.fleet();
    schemas = genesis.schemas();
    furthest = new FurthestPoints(host, points, () -> fleet.tallies());
    pacer =
        new RowPacer(
            host.clock(),
            rows,
            terms,
            () ->
                sites().depots().names().stream()
                    .filter(depot -> !cuts().isWrittenOff(depot))
                    .toList(),
            depot ->
                !isDormant()
                    && sources.get(depot) instanceof DepotSource source
                    && !source.isSilent());
    context =
        new DepotSource.Context(
            host,
            place,
            genesis.schemas(),
            rows,
            pacer,
            terms,
            remarks,
            refusals,
            furthest,
            switchedOff,
            receiver,
            this);
    cuts = new ProgramCuts(context, sources.values(), () -> storeReaders);
  }

  FurthestPoints furthest() {
    return furthest;
  }

  /**
   * New programs start at the start of every log. {@code meant} are the reigns of those that run,
   * which this node's catalog may not have heard of if the twin is a copy.
   */
  void follow(Fleet newer, ProgramSet running, Reigns meant) {
    fleet = newer;
    reigns = meant;
    if (!running.equals(programs) || mustReorderRows() || isRestored) {
      rowsOrdered = rows.generation();
      rows.listReaders();
      ProgramSet before = ordered;
      ProgramSet unsorted = isRestored ? running : running.without(programs);
      isRestored = false;
      programs = running;
      storeReaders =
          storeReaders
              .intersection(running)
              .union(unsorted.filter(context.receiver()::readsOnlyArrangements));
      ordered =
          storeReaders.isEmpty() ? running : running.without(storeReaders).union(STORE_READERS);
      remarks.retain(running::contains);
      rowsSubscribed = OptionalLong.empty();
      ProgramSet added = ordered.without(before);
      sources.values().forEach(source -> source.reorder(added));
    }
    switchedOff.follow(fleet);
    fleet.office().ifPresent(_ -> enrolOffice());
    switchedOff.joined().forEach(this::enrol);
    byNode.clear();
    for (Site site : fleet.sites().values()) {
      if (site.joinedAt().isPresent()) {
        enrol(site.depot());
      }
      if (sources.get(site.depot()) instanceof DepotSource source && !source.isFenced()) {
        site.nodes().forEach(node -> byNode.put(node, source));
      }
    }
    sources.values().forEach(isDormant() ? DepotSource::disconnect : DepotSource::link);
    sources.values().stream().filter(DepotSource::isFenced).forEach(source -> source.link().stop());
    cuts.discard();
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
    DepotSource source = enrol(depot);
    source.fence();
    byNode.values().removeIf(source::equals);
    cuts.discard();
  }

  /** The twin has done all that the seals allow. */
  void traceDecided() {
    if (lastClose != Time.NEVER) {
      host.trace().passed(CloseTrace.Step.DECIDED, place.lane().priority(), lastClose);
      lastClose = Time.NEVER;
    }
  }

  @Override
  public ProgramSet programs() {
    return programs;
  }

  @Override
  public ProgramSet ordered() {
    return ordered;
  }

  @Override
  public Subscriptions subscriptions() {
    if (rowsSubscribed.isEmpty() || rowsSubscribed.getAsLong() != rows.generation()) {
      rowsSubscribed = OptionalLong.of(rows.generation());
      subscriptions = subscriptions.next(ordered, rows.wanted());
    }
    return subscriptions;
  }

  @Override
  public OptionalLong keyFingerprint() {
    return fleet.blinding().fingerprint();
  }

  @Override
  public Reigns reigns() {
    return reigns;
  }

  @Override
  public void closed(long through) {
    lastClose = through;
    host.trace().passed(CloseTrace.Step.IN_EFFECT, place.lane().priority(), through);
  }

  @Override
  public void marked(boolean isOffice, Reach before, Reach after) {
    cuts.marked(isOffice, before, after);
  }

  @Override
  public void covered(Coverage coverage, boolean onlyHistory) {
    // The news of a depot takes effect with the closes above it, catalog or no catalog (I7).
    int known = sources.size();
    coverage.reaches().forEach(reach -> reach.joined().forEach(this::enrol));
    if (sources.size() > known) {
      follow(fleet, programs, reigns);
    }
    cuts.moved(onlyHistory);
  }

  /** How much of the depot's log the program has all the consequences of. */
  Reach sealed(String depot, long program) {
    return Stream.concat(
            Stream.of(coverage(depot).of(orderedAs(program))), rows.reaches(depot, program))
        .min(Comparator.comparingLong(Reach::position))
        .orElseThrow();
  }

  private long orderedAs(long program) {
    return storeReaders.has(program) ? Order.STORE_READERS : program;
  }

  /** These programs have lost what they had. */
  void rewind(List<Long> afresh) {
    sources.values().forEach(source -> source.reorder(ProgramSet.of(afresh)));
    cuts.discard();
  }

  void receive(String from, Forward message) {
    if (!isDormant() && byNode.get(from) instanceof DepotSource source) {
      source.link().receive(from, message);
    }
  }

  /** The node has repeated a message that waits to be {@linkplain #receive received}. */
  void busy(String from, Forward.InFlow repeat) {
    requireNonNull(byNode.get(from)).link().busy(from, repeat);
  }

  /** Notes that a node has been heard, and returns the depot that it speaks for. */
  Optional<String> heardFrom(String node) {
    if (isDormant() || !(byNode.get(node) instanceof DepotSource source)) {
      return Optional.empty();
    }
    source.link().heard();
    return Optional.of(source.depot());
  }

  @Override
  public List<String> speakers(String depot) {
    return fleet.sites().get(depot) instanceof Site site ? site.nodes() : List.of();
  }

  DepotClaim decode(byte[] claim) {
    return context.checked(DepotClaim.decode(claim));
  }

  List<Item> itemsOf(byte[] body) {
    return context.itemsOf(body);
  }

  Coverage coverage(String depot) {
    return source(depot).coverage();
  }

  /** For a backfill's message, as {@link DepotSource#followsFrom} is for a live one. */
  void followsFrom(String depot, byte[] logEnd) {
    source(depot).followsFrom(logEnd);
  }

  /** No fact of the depot that one of the lane's programs may have had has a later clock. */
  long newestFact(String depot) {
    List<Relation> streams = schemas.newest().streams();
    return source(depot)
        .newestFacts()
        .among(
            stream ->
                fleet.programs().values().stream()
                    .anyMatch(run -> mayRead(run, streams.get(stream).name())));
  }

  private static boolean mayRead(Deployment run, String stream) {
    return run.options().lookBack().map(it -> it.readsFrom().containsKey(stream)).orElse(true);
  }

  /** How to open a flow from the depot for some of the programs. */
  Order order(String depot, ProgramSet some) {
    return source(depot).orderOf(some.intersection(ordered), RowOrder.NONE);
  }

  ProgramSet stranded(String depot) {
    return source(depot).progress().stranded();
  }

  /** The latest close taken from the depot, if its flow is far behind its log. */
  OptionalLong horizonIfLate(String depot) {
    DepotSource source = source(depot);
    return source.progress().isLate()
        ? OptionalLong.of(source.coverage().usual().horizon())
        : OptionalLong.empty();
  }

  /** The programs have been given all that a backfill's seal claims for them. */
  void backfilled(String depot, ProgramSet some, Coverage claimed) {
    DepotSource source = source(depot);
    source.progress().backfilled(some, claimed, host.clock().steadyMillis());
    covered(claimed, true);
  }

  RowIntake rows() {
    return rows;
  }

  /** Old rows come faster than the terms are otherwise reconsidered. */
  void paceRows() {
    if (rows.isShortOfRoom()) {
      pacer.pace();
    } else {
      pacer.soon();
    }
  }

  boolean isSilent(String depot) {
    return isDormant() || source(depot).isSilent();
  }

  /** How to open a flow from the depot for the past of some arrangements. */
  Order orderRows(String depot, ProgramSet arrangements) {
    return source(depot).orderOf(ProgramSet.NONE, rows.order(depot, arrangements));
  }

  /** The arrangements have been given all their rows of so much of the depot's log. */
  void rowsBackfilled(String depot, ProgramSet arrangements, Reach reach) {
    rows.backfilled(depot, arrangements, reach, host.clock().steadyMillis());
    furthest.heard(depot, reach);
    covered(Coverage.level(reach), true);
  }

  /** Tells the depot that it has credit again. */
  void resume(String depot) {
    if (!isDormant()) {
      source(depot).link().resume();
    }
  }

  /** A pass has ended. The depot's live flow goes on from where the programs are now. */
  void reopen(String depot, boolean passGivenUp) {

    if (passGivenUp) {
      source(depot).reopen(); // if the depot has refused the pass, it will say why
    } else {
      source(depot).handOver();
    }
  }

  ProgramCuts cuts() {
    return cuts;
  }

  /** The newest close that the twin has heard of, for any program. */
  Mark markOf(String depot, int stream) {
    return byName.computeIfAbsent(depot, sources::get) instanceof DepotSource source
        ? source.newestMark(stream)
        : Mark.NONE;
  }

  /** The depots whose news the twin has had from this one. */
  List<String> joinedVia(String depot) {
    return source(depot).joined();
  }

  @Override
  public Roster roster() {
    return sites().sites();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // each revision is made once
  public SiteRoster sites() {
    if (roster == null || rosterSchema != schemas.newest()) {
      rosterSchema = schemas.newest();
      roster = new SiteRoster(sources.keySet(), hasOffice, rosterSchema);
    }
    return roster;
  }

  DepotStatus status() {
    return new DepotStatus(context, sources.values(), programs, isDormant());
  }

  Refusals refusals() {
    return refusals;
  }

  /** Whether a close ahead has come since this last said so. Its depot waits for a checkpoint. */
  boolean hasNewCloseAhead() {
    boolean any = false;
    for (DepotSource source : sources.values()) {
      any |= source.hasNewCloseAhead();
    }
    return any;
  }

  Remarks remarks() {
    return remarks;
  }

  /** The depots hold back the programs that they know of, and the twin's own cuts the others. */
  void pace(Pace pace) {
    terms.set(pace.retain(ordered));
    cuts.hold(ProgramSet.of(pace.held()).intersection(storeReaders));
  }

  Terms terms() {
    return terms;
  }

  long position(String depot, long program) {
    return coverage(depot).of(program).position();
  }

  /**
   * The earliest close of a stream among all depots, heard or not. The program's cut may be
   * further, since it also has the closes of depots that are switched off.
   */
  long slowest(long program, int stream) {
    return slowest(program, stream, _ -> true);
  }

  /** The same among the depots that are within reach, and may have much to send for the program. */
  long slowestCatchingUp(long program, int stream) {
    return slowest(
        program,
        stream,
        source ->
            !source.isOutOfReach()
                && (!source.hasSealed() || source.progress().isFarBehind(orderedAs(program))));
  }

  /** Those that are within reach, and may have much to send for some program or arrangement. */
  List<PastSender> depotsSendingTheirPast() {
    return sources.values().stream()
        .filter(source -> !source.isOutOfReach() && !cuts().isWrittenOff(source.depot()))
        .filter(
            source ->
                !source.hasSealed()
                    || rows.isBehind(source.depot())
                    || !source.progress().farBehind(programs).isEmpty())
        .map(
            source ->
                new PastSender(
                    source.depot(),
                    Optional.of(source.coverage().usual())
                        .filter(_ -> source.hasSealed() && !source.progress().isLate())))
        .toList();
  }

  /** Whether these terms would stop some depot that has not closed for ever. */
  boolean stopsAnyDepot(long program, Map<Long, Long> stopsByStream) {
    return sources.values().stream()
        .map(source -> source.coverage().of(orderedAs(program)))
        .anyMatch(reach -> isPast(reach, stopsByStream));
  }

  private static boolean isPast(Reach reach, Map<Long, Long> stopsByStream) {
    boolean isOpen = false;
    for (Map.Entry<Long, Long> stop : stopsByStream.entrySet()) {
      long through = reach.mark(stop.getKey().intValue()).through();
      if (through < stop.getValue()) {
        return false;
      }
      isOpen |= through != Time.FOR_EVER;
    }
    return isOpen;
  }

  IntStream streamsWithoutRoom(long program) {
    return rows.streamsWithoutRoom(program);
  }

  private long slowest(long program, int stream, Predicate<DepotSource> among) {
    long heard =
        sources.values().stream()
            .filter(among)
            .filter(source -> sites().holds(source.depot(), stream))
            .filter(source -> !cuts().isWrittenOff(source.depot()))
            .mapToLong(source -> source.coverage().of(orderedAs(program)).mark(stream).through())
            .min()
            .orElse(Time.FOR_EVER);
    Cut cut = cuts.of(program);
    return stream < cut.streams() ? Math.max(heard, cut.through(stream)) : heard;
  }

  void stop() {
    pacer.stop();
    cuts.stop();
    sources.values().forEach(DepotSource::disconnect);
  }

  void write(Out out) {
    programs.write(out);
    out.list(
        sources.values(),
        (source, o) ->
            source.coverage().write(o.text(source.isOffice() ? SAVED_OFFICE : source.depot())));
  }

  /**
   * Notes what each depot has given, under a version of the catalog. The task says so to those that
   * ask (I8), so it is to be run only when a checkpoint with all that is synced.
   */
  Runnable pledge(long version) {
    var vouchers = new ArrayList<Runnable>();
    for (DepotSource source : sources.values()) {
      // A twin that runs nothing is sent no seals, and needs no part of the log.
      long least =
          programs.isEmpty()
              ? Long.MAX_VALUE
              : Math.min(
                  source.coverage().least(ordered.size()), rows.leastPosition(source.depot()));
      long end = source.endOfCloseAhead();
      Saved.Ahead ahead =
          least >= end
              ? new Saved.Ahead(version, least)
              : new Saved.Ahead(Math.min(version, firstShortOf(end, source) - 1), end);
      vouchers.add(() -> source.vouchFor(new Saved(version, least, ahead)));
    }
    return () -> vouchers.forEach(Runnable::run);
  }

  /** The oldest program that lacks some of the depot's log before the position. */
  private long firstShortOf(long position, DepotSource source) {
    Coverage coverage = source.coverage();
    boolean mayAnyBe =
        Math.min(coverage.usual().position(), coverage.of(Order.STORE_READERS).position())
            < position;
    long first =
        (mayAnyBe ? programs : coverage.listed().intersection(programs))
            .stream()
                .filter(program -> coverage.of(orderedAs(program)).position() < position)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    return rows.readersShortOf(source.depot(), position).reduce(first, Math::min);
  }

  /** Before it follows. */
  void restore(In in) {
    programs = ProgramSet.read(in);
    ordered = programs.union(STORE_READERS);
    isRestored = true;
    for (int left = in.index(); left > 0; left--) {
      String site = in.text();
      (site.equals(SAVED_OFFICE) ? enrolOffice() : enrol(site))
          .progress()
          .restore(Coverage.read(in));
    }
  }

  void writeNewestFacts(Out out) {
    out.list(sources.values(), (source, o) -> source.newestFacts().write(o.text(source.depot())));
  }

  /** After {@link #restore}. A checkpoint of formats 10 has none. */
  void restoreNewestFacts(In in) {
    for (int left = in.hasMore() ? in.index() : 0; left > 0; left--) {
      source(in.text()).newestFacts().add(in, context.streams());
    }
  }

  private DepotSource source(String depot) {
    return byName.computeIfAbsent(depot, _ -> requireNonNull(sources.get(depot)));
  }

  private DepotSource enrolOffice() {
    roster = hasOffice ? roster : null;
    hasOffice = true;
    return enrol(Reference.OFFICE);
  }

  private DepotSource enrol(String depot) {
    return sources.computeIfAbsent(
        depot,
        _ -> {
          roster = null;
          return new DepotSource(context, depot);
        });
  }
}
