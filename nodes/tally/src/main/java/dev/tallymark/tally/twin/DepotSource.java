package dev.tallymark.tally.twin;

import dev.tallymark.node.Host;
import dev.tallymark.node.LineLimits;
import dev.tallymark.node.fleet.ClosedAhead;
import dev.tallymark.node.fleet.KnownSchema;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.fleet.SiteRoster;
import dev.tallymark.node.link.Amendment;
import dev.tallymark.node.link.ClaimCodec;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Inlink;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.NewestFacts;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.Reigns;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.node.link.Saved;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.arrange.RowIntake;
import dev.tallymark.tally.view.TwinView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One depot as a twin hears it: the live flow, and how far that and the backfills have come. */
final class DepotSource implements Inlink.Receiver {
  /** What all the depots of a twin have in common. */
  record Context(
      Host host,
      LaneShard place,
      KnownSchema schemas,
      RowIntake rows,
      RowPacer pacer,
      Terms terms,
      Remarks remarks,
      Refusals refusals,
      FurthestPoints furthest,
      SwitchedOffDepots switchedOff,
      Frontier.Receiver receiver,
      Owner owner) {
    int streams() {
      return schemas.newest().streams().size();
    }

    /** All of a message is checked before any of it is taken. */
    List<Item> itemsOf(byte[] body) {
      List<Item> items = Item.readAll(Squeeze.unpack(body));
      require(
          items.stream().allMatch(receiver::couldBeSent),
          "a depot sends only for programs that were ordered");
      require(items.stream().allMatch(this::fitsSchema), "a depot's rows and needs fit the schema");
      return items;
    }

    /** A depot's certificate may be in a thief's hands, so nothing that it says halts this node. */
    void require(boolean holds, String what) {
      if (!holds) {
        host.watchdog().sawDefect(what);
        throw new In.Malformed("it is not so that " + what);
      }
    }

    private boolean fitsSchema(Item item) {
      return switch (item) {
        case Item.Rows some -> rows.areWellFormed(some);
        case Item.Derived derived -> fitsSchema(derived.tuple().need());
        case Item.Shared shared ->
            shared.tuples().stream().allMatch(tuple -> fitsSchema(tuple.need()));
        case Item.Evidence _, Item.BulkEvidence _, Item.Gap _ -> true;
      };
    }

    private boolean fitsSchema(Need need) {
      return need.parts().isEmpty()
          || need.parts().stream().allMatch(part -> part.stream() < streams());
    }

    DepotClaim checked(DepotClaim claim) {
      return claim.ofStreams(schemas.founding().streams().size(), streams());
    }
  }

  /** The frontier, which says what to order and makes cuts of what has come. */
  interface Owner {
    ProgramSet programs();

    /** The same as the depots know them: see {@link Order#STORE_READERS}. */
    ProgramSet ordered();

    Subscriptions subscriptions();

    Reigns reigns();

    /** All sites, the office too. */
    Roster roster();

    SiteRoster sites();

    OptionalLong keyFingerprint();

    List<String> speakers(String depot);

    /** A live seal has brought this close. */
    void closed(long through);

    /** A live seal has moved the depot's usual place past some close. */
    void marked(boolean isOffice, Reach before, Reach after);

    /**
     * A seal has taken effect. {@code onlyHistory} if it is one of many that no live answer awaits.
     */
    void covered(Coverage coverage, boolean onlyHistory);
  }

  /** A depot that has been silent this long does not keep a node from serving what it has. */
  private static final long PATIENCE_MILLIS = LineLimits.USUAL.flowSilenceMillis();

  /**
   * The same for a depot that is heard, but opens no flow. It may still be starting its programs.
   */
  private static final long UNSERVED_PATIENCE_MILLIS = 15_000;

  /** An opening that is out of date waits no longer than this for its depot. */
  private static final long LONGEST_OPENING_MILLIS = 20_000;

  /** A reader can go on in a new log only at rest, and the office serves nobody until it has. */
  private static final long LONGEST_WAIT_FOR_REST_MILLIS = 15_000;

  private static final int READERS_PER_MILLI = 60;
  private static final long LONGEST_READERS_REST_MILLIS = 30_000;

  private final Context context;
  private final String depot;
  private final CloseAges closeAges;
  private final DepotProgress progress = new DepotProgress();
  private boolean fenced;
  private ClaimCodec codec = new ClaimCodec();
  private Saved saved = Saved.NOTHING;
  private final NewestFacts newestFacts = new NewestFacts();

  private boolean current;
  private boolean heard;

  /** Whether the depot has yet to answer the last opening. */
  private boolean isOpening;

  /** The end of the last close ahead for which a checkpoint has been asked. */
  private long hurriedFor;

  private FlowOrder order = new FlowOrder(Subscriptions.NONE);

  /** Until then, another opening would end its flow before that had carried anything. */
  private long undisturbedUntil = Long.MIN_VALUE;

  /** For each reader that a new log has refused, when it was first found at work. */
  private final Map<Long, Long> awakeSince = new HashMap<>();

  /** Until then, other readers of the same rows are no reason for an amendment. */
  private long readersDue = Long.MIN_VALUE;

  private @Nullable Inlink link;
  private long unlinkedAt;

  DepotSource(Context context, String depot) {
    this.context = context;
    this.depot = depot;
    unlinkedAt = now();
    closeAges = new CloseAges(context::streams, now());
  }

  String depot() {
    return depot;
  }

  DepotProgress progress() {
    return progress;
  }

  boolean isFenced() {
    return fenced;
  }

  /** Whether it has sealed since the twin started. */
  boolean hasSealed() {
    return heard;
  }

  /** Whether a seal has said that every program which it runs has reached the end of its log. */
  boolean isCurrent() {
    return current;
  }

  boolean isSilent() {
    return silentMillis() > PATIENCE_MILLIS;
  }

  /** It must not make a link, which would call the depot for ever if the lane is dormant. */
  private long silentMillis() {
    return link == null ? now() - unlinkedAt : link.silentMillis();
  }

  /** Hears nothing more from it. */
  void fence() {
    if (!fenced) {
      context.rows.fence(depot);
      // This state may be a copy, or older than the note of closes.
      coverage().reaches().forEach(reach -> context.furthest.heard(depot, reach));
      context.furthest.save();
    }
    fenced = true;
    progress.abandon();
    link().stop();
    context.refusals.forget(depot);
    context.remarks.forget(depot);
  }

  /** What it is told from now on, when it asks what the twin has saved. */
  void vouchFor(Saved durable) {
    saved = durable;
  }

  /** Whether it could now send again all that has come from it since that place in its log. */
  boolean couldRepeatFrom(long position) {
    return fenced || coverage().usual().position() <= position || !isOutOfReach();
  }

  /** Where its log ended when it last closed ahead, or 0. */
  long endOfCloseAhead() {
    return context.switchedOff.logOf(depot).map(log -> log.end().position()).orElse(0L);
  }

  /** Whether a close ahead has come since this last said so. */
  boolean hasNewCloseAhead() {
    long end = endOfCloseAhead();
    ProgramSet programs = context.owner.programs();
    // A checkpoint from before a program was added has nothing of the log for that program.
    boolean isNew =
        end > hurriedFor
            && (end > saved.position()
                || (!programs.isEmpty() && programs.id(programs.size() - 1) > saved.version()))
            && coverage().least(context.owner.ordered().size()) >= end;
    hurriedFor = isNew ? end : hurriedFor;
    return isNew;
  }

  Mark newestMark(int stream) {
    Mark newest = coverage().usual().mark(stream);
    for (Reach place : coverage().places()) {
      newest = later(newest, place.mark(stream));
    }
    return context.switchedOff.logOf(depot).orElse(null) instanceof ClosedAhead log
        ? later(newest, Mark.of(log.marks(), stream))
        : newest;
  }

  private static Mark later(Mark one, Mark other) {
    return other.through() > one.through() ? other : one;
  }

  List<String> joined() {
    Optional<ClosedAhead> log = context.switchedOff.logOf(depot);
    if (log.isEmpty() && coverage().places().isEmpty()) {
      return coverage().usual().joined();
    }
    Stream<String> ahead = log.stream().flatMap(one -> one.joined().stream());
    return Stream.concat(coverage().reaches().flatMap(reach -> reach.joined().stream()), ahead)
        .distinct()
        .toList();
  }

  /** {@code lackingRows} are the programs that read rows with which the depot is far behind. */
  TwinView.Depot view(ProgramSet lackingRows) {
    ProgramSet behind =
        progress
            .farBehind(context.owner.programs())
            .union(lackingRows)
            .intersection(context.owner.programs());
    long entries = coverage().least(context.owner.ordered().size());
    if (!lackingRows.isEmpty()) {
      entries = Math.min(entries, context.rows.coverage(depot).least(Integer.MAX_VALUE));
    }
    return closeAges.describe(depot, coverage(), entries, behind.size(), silentMillis(), now());
  }

  Coverage coverage() {
    return progress.coverage();
  }

  Inlink link() {
    if (link == null) {
      link = new Inlink(context.host, context.place.from(Route.DEPOT), this);
    }
    return link;
  }

  void disconnect() {
    if (link != null) {
      link.stop();
      unlinkedAt = now();
    }
    link = null;
    heard = false;
  }

  /** Whether the twin has all of a log that will get no fact with a clock before today's. */
  boolean isClosedAhead() {
    return context
        .switchedOff
        .logOf(depot)
        .filter(log -> log.through() > context.host.clock().wallMillis())
        .filter(log -> coverage().usual().position() >= log.end().position())
        .isPresent();
  }

  boolean isOutOfReach() {
    return fenced
        || isSilent()
        || (link != null && link.unservedMillis() > UNSERVED_PATIENCE_MILLIS);
  }

  /** Also if it speaks but does not seem to hear. Pacing still waits for such a depot. */
  boolean isUnresponsive() {
    return isOutOfReach() || (link != null && link.unamendedMillis() > UNSERVED_PATIENCE_MILLIS);
  }

  boolean isOffice() {
    return context.owner.sites().isOffice(depot);
  }

  boolean hasLeft() {
    for (int stream = context.streams() - 1; stream >= 0; stream--) {
      if (coverage().usual().mark(stream).through() != Time.FOR_EVER) {
        return false;
      }
    }
    return true;
  }

  /**
   * The twin has other programs or arrangements, and nothing of the log for those {@code added}.
   */
  void reorder(ProgramSet added) {
    ProgramSet ofRowsAlone = added.filter(id -> id == Order.STORE_READERS);
    context.refusals.forget(depot);
    progress.follow(context.owner.ordered(), added);
    if (!fenced) {
      progress.skipHistory(ofRowsAlone);
    }
    current &= added.isEmpty();
    if (link != null && order.mayNameAnyOf(added.without(ofRowsAlone))) {
      link.reopen(); // its seals would count what those programs have lost
    } else {
      updateOrder();
    }
  }

  /** A pass of a backfill has ended, and the live flow is to go on from where that left off. */
  void handOver() {
    progress.forgetStranded();
    order.oweHandOver();
    updateOrder();
  }

  void reopen() {
    context.refusals.forget(depot);
    if (link != null) {
      link.reopen();
    }
  }

  private void updateOrder() {
    if (link == null || fenced) {
      return;
    }
    if (!link.isOpen()) {
      if (wantsNewOpening()) {
        link.reopen();
      }
    } else if (order.mayAmend()
        && order.differsFrom(context.owner.subscriptions(), now() >= readersDue)) {
      readersDue = now() + readersRestMillis();
      Amendment amendment = amendmentTo(context.owner.subscriptions());
      link.amend(order.amend(context.owner.subscriptions()), amendment.encode());
    }
  }

  /**
   * A depot's ledger wants to know who reads each arrangement. Telling it costs more the more
   * depots and programs there are, so a large fleet's depots hear less often, and not all at one
   * close.
   */
  private long readersRestMillis() {
    long rest =
        Math.min(
            (long) context.owner.roster().size()
                * context.owner.programs().size()
                / READERS_PER_MILLI,
            LONGEST_READERS_REST_MILLIS);
    return rest - rest / 2 * context.owner.roster().indexOf(depot) / context.owner.roster().size();
  }

  private Amendment amendmentTo(Subscriptions wanted) {
    Subscriptions.Changes changes = wanted.since(order.confirmed());
    ProgramSet joining =
        order.owesHandOver() ? changes.added().union(progress.aheadOfLiveFlow()) : changes.added();
    ProgramSet rows = ProgramSet.of(changes.rows().stream().map(RowOrder.Wanted::id).toList());
    ProgramSet named =
        order.owesHandOver() ? rows.union(context.rows.aheadOfLiveFlow(depot)) : rows;
    var rowOrder =
        new RowOrder(
            wanted.rowsSince(order.confirmed(), named), context.rows.coverage(depot).retain(named));
    return new Amendment(orderOf(joining, rowOrder), changes.removed(), changes.removedRows());
  }

  /** Orders some of the twin's programs, each from where it is. */
  Order orderOf(ProgramSet programs, RowOrder rows) {
    return new Order(
            programs,
            context.owner.reigns(),
            coverage().retain(programs),
            context.furthest.of(depot),
            rows)
        .requiringKey(context.owner.keyFingerprint())
        .underSchema(context.schemas.digests());
  }

  /**
   * Otherwise changes that come faster than the depot replies would starve the running programs.
   */
  @Override
  public boolean wantsNewOpening() {
    return (now() >= undisturbedUntil || isSilent())
        && (order.owesHandOver() || !order.confirmed().equals(context.owner.subscriptions()));
  }

  @Override
  public byte[] have() {
    progress.opened();
    codec = new ClaimCodec();
    // The first change takes the place of an opening at once, since the depot may be refusing that.
    undisturbedUntil = heard && isOpening ? now() + LONGEST_OPENING_MILLIS : Long.MIN_VALUE;
    isOpening = true;
    order = new FlowOrder(context.owner.subscriptions());
    return orderOf(context.owner.ordered(), context.rows.order(depot)).encode();
  }

  @Override
  public byte[] saved() {
    return (context.receiver.mayVouch() ? saved : Saved.NOTHING).encode();
  }

  @Override
  public void expired(List<Long> refused, long keptFrom, byte[] restart) {
    isOpening = false;
    undisturbedUntil = Long.MIN_VALUE;
    var left = new ArrayList<>(refused);
    if (restart.length > 0 && isOffice() && goOnInNewLog(Reach.read(new In(restart)), left)) {
      context.receiver.moved(false);
      reopen();
      return;
    }
    List<Long> readers = context.rows.programsRefused(left, keptFrom);
    if (readers.isEmpty()) {
      context.receiver.moved(false);
    } else {
      context.refusals.heard(depot, readers);
    }
  }

  /**
   * Says whether any program or arrangement has gone on in the new log of an office that was lost.
   * Those that may do so at a later refusal are taken off the list.
   */
  private boolean goOnInNewLog(Reach restart, List<Long> refused) {
    boolean any = false;
    for (long reader : List.copyOf(refused)) {
      if (RowOrder.arrangementOf(reader).isPresent()) {
        continue;
      }
      Reach reach = coverage().of(reader);
      if (reach.position() == 0 || !restart.isAfter(reach)) {
        continue;
      }
      if (context.receiver.isAwake(reader)) {
        if (now() - awakeSince.computeIfAbsent(reader, _ -> now()) < LONGEST_WAIT_FOR_REST_MILLIS) {
          refused.remove(Long.valueOf(reader));
        }
      } else if (context.receiver.deletionsOfOwnRows(reader, reach, restart).orElse(null)
          instanceof List<Item> deletions) {
        context.receiver.take(deletions);
        progress.skip(reader, restart);
        awakeSince.remove(reader);
        any = true;
      }
    }
    return context.rows.goOnInNewLog(depot, restart, context.schemas.newest(), refused) || any;
  }

  @Override
  public List<String> speakers() {
    return context.owner.speakers(depot);
  }

  @Override
  public void followsFrom(byte[] logEnd) {
    var in = new In(logEnd);
    context.furthest.heardTuples(depot, LogPoint.read(in));
    newestFacts.add(in, context.streams());
  }

  /** Of the facts from which something has come. They may lie above every close. */
  NewestFacts newestFacts() {
    return newestFacts;
  }

  @Override
  public boolean take(byte[] body) {
    List<Item> items = context.itemsOf(body);
    if (context.rows.take(depot, items)) {
      context.pacer.soon();
    }
    context.receiver.take(items);
    return true;
  }

  @Override
  public void sealed(byte[] bytes) {
    DepotClaim claim;
    try {
      claim = ofRunningPrograms(context.checked(codec.decode(bytes)));
      context.require(
          progress.couldClaim(claim, context.owner.ordered().size()),
          "a depot's seals never go back");
      context.require(
          context.rows.couldClaim(depot, claim), "an arrangement's seals never go back");
    } catch (In.Malformed e) {
      // Later seals of this flow may rely on its lists.
      link().reopen();
      throw e;
    }
    boolean onlyHistory = claim.late();
    if (claim.coverage().usual().horizon() > coverage().usual().horizon()) {
      context.owner.closed(claim.coverage().usual().horizon());
    }
    if (!claim.coverage().usual().marks().equals(coverage().usual().marks())) {
      context.owner.marked(isOffice(), coverage().usual(), claim.coverage().usual());
      context.furthest.heardClose();
    }
    progress.claimed(claim, context.owner.ordered().size(), now());
    if (order.isHandingOver()) {
      progress.forgetStranded();
    }
    Coverage coverage = coverage();
    heard = true;
    isOpening = false;
    context.furthest.heard(depot, coverage.usual());
    context.refusals.forget(depot);
    current |= claim.current();

    closeAges.heard(coverage.usual(), now());
    context.remarks.claimed(depot, claim);
    context.rows.sealed(depot, claim, now());
    if (!progress.stranded().isEmpty() || !context.rows.history().stranded(depot).isEmpty()) {
      context.receiver.stranded(depot);
    }
    context.owner.covered(coverage, onlyHistory);
    updateOrder();
  }

  /** Notes which order a seal speaks of. It says nothing of the programs that came later (I3). */
  private DepotClaim ofRunningPrograms(DepotClaim claim) {
    context.require(
        order.couldCount(claim.amendments()), "a depot makes only the amendments that it was sent");
    if (order.sealed(claim.amendments())) {
      link().amended();
      context.rows.ordered(depot, order.confirmed().arrangements());
    }
    Subscriptions.Changes since = context.owner.subscriptions().since(order.confirmed());
    return since.added().isEmpty() && since.removed().isEmpty()
        ? claim
        : claim.forPrograms(context.owner.ordered(), since.added(), progress.lastClaimed());
  }

  @Override
  public boolean hasRoom() {
    return context.receiver.hasRoom(depot);
  }

  @Override
  public byte[] terms() {
    return context.terms.tell(link());
  }

  private long now() {
    return context.host.clock().steadyMillis();
  }
}
