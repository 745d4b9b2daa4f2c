package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.node.link.ClaimCodec;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.flow.Outflow;
import java.util.Collection;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides when one flow is sealed, and makes the claim: the pack's reach, and the strays'. */
final class Sealer {
  /** Without closes, a seal still tells the twin how much it need not ask for again. */
  private static final long POSITION_SEAL_MILLIS = 2_000;

  /** Regrouping visits every stray, so it is spaced by this unless a live answer waits. */
  private static final int PROGRAMS_A_MILLI = 8;

  /** The remarks on so many stateful parts are cheap enough to be made anew for every seal. */
  private static final int FEW_PARTS = 16;

  /** What the depot's own candidates wait for mostly rides on the seals of closes. */
  private static final long HOLDING_MILLIS_A_PART = 100;

  private static final long MAX_HOLDING_MILLIS = 5_000;

  /** Strays pass a close one after another, and share a seal. */
  private static final long STRAY_MILLIS = 100;

  /**
   * A twin hears every depot, so in a large fleet a seal that brings no close is followed by a
   * rest.
   */
  private static final int DEPOTS_PER_REST_STEP = 50;

  private static final long REST_STEP_MILLIS = 100;

  /** So many rests may be put off, which is enough for one deploy. */
  private static final int RESTS_PUT_OFF = 3;

  private final CommittedLog log;
  private final Parts parts;
  private final Pack pack;
  private final RowFeed rows;
  private final LongConsumer again;
  private final PackSummary summary;
  private final ClaimCodec codec = new ClaimCodec();
  private List<DepotClaim.Holding> holding = List.of();
  private List<DepotClaim.Undefined> undefined = List.of();
  private long remarksDue = Long.MIN_VALUE;
  private @Nullable DepotClaim sealed;
  private long sealedAt;
  private boolean moved;
  private boolean passedPromise;
  private boolean strayPassedPromise;

  private boolean pressing;
  private long lookDue = Long.MIN_VALUE;
  private long restedAt = Long.MIN_VALUE / 2;
  private long changesSeen;
  private long undefinedSeen;
  private boolean current;
  private long amendments;

  /** When the twin must hear that its last amendment has been made. */
  private long confirmationDue = Long.MAX_VALUE;

  private long tracedClose = Long.MIN_VALUE;

  Sealer(CommittedLog log, Parts parts, Pack pack, RowFeed rows, LongConsumer again) {
    this.rows = rows;
    this.log = log;
    this.parts = parts;
    this.pack = pack;
    this.again = again;
    summary = new PackSummary(log, parts, pack);
  }

  void packPassed(Entry entry, boolean old) {
    moved = true;
    if (entry.isUrgent()) {
      passedPromise = true;
      pressing |= !old;
    }
  }

  void rowsPassed(RowFeed.Progress progress) {
    moved |= progress != RowFeed.Progress.NONE;
    strayPassedPromise |= progress == RowFeed.Progress.OLD_CLOSE;
    passedPromise |= progress == RowFeed.Progress.URGENT;
    pressing |= progress == RowFeed.Progress.URGENT;
  }

  /** {@code promise} if a close may be among what it has passed. */
  void strayPassed(boolean promise) {
    moved = true;
    strayPassedPromise |= promise;
  }

  /** If the depot has yet to hear of a new program, that mostly takes only a moment. */
  void amended(long now, boolean allRun) {
    amendments++;
    current = false;
    confirmationDue = allRun ? now : now + STRAY_MILLIS;
  }

  /** Seals if there is news. Programs before {@code recent} are far behind. */
  void look(Outflow flow, long now, long recent) {
    long rest = parts.depotCount() / DEPOTS_PER_REST_STEP * REST_STEP_MILLIS;
    long due = passedPromise ? lookDue : Math.max(lookDue, restedAt - RESTS_PUT_OFF * rest);
    if (!pressing && now < due) {
      again.accept(due - now);
      return;
    }
    pressing = false;
    ProgramSet backfilling = summary.backfilling(recent);
    boolean late = pack.size() > 0 && pack.position() < recent;
    lookDue = now + pack.unparkedCount() / PROGRAMS_A_MILLI;
    current =
        current
            || (!rows.isBefore(log.length()) && awaitedBefore(log.length()).findAny().isEmpty());
    List<Suspended> suspended = ordered(parts.suspended(), Suspended::program);
    if (sealed == null
        || passedPromise
        || isConfirmationDue(now)
        || straysAreDue(now)
        || (moved && now - sealedAt >= POSITION_SEAL_MILLIS)
        || (current && !sealed.current())
        || late != sealed.late()
        || !backfilling.equals(sealed.backfilling())
        || !rows.backfilling().equals(sealed.rows().backfilling())
        || !suspended.equals(sealed.suspended())
        || holdsOtherwise(sealed, now)) {
      if (parts.dispatcher().begun().size() <= FEW_PARTS || now >= remarksDue) {
        remark(now);
      } else if (undefinedSeen != parts.works().undefinedChanges().number()) {
        countUndefined();
      }
      sealed =
          new DepotClaim(
              summary.coverage(),
              log.length(),
              current,
              late,
              backfilling,
              holding,
              suspended,
              undefined,
              rows.claim(pack.position()),
              amendments);
      // The rows may pass a close a turn before the pack, and that seal is not the pack's.
      if (passedPromise && sealed.coverage().usual().horizon() > tracedClose) {
        tracedClose = sealed.coverage().usual().horizon();
        parts.traceSeal(tracedClose);
      }
      sealedAt = now;
      restedAt = passedPromise ? restedAt : Math.max(restedAt, now) + rest;
      confirmationDue = Long.MAX_VALUE;
      moved = false;
      passedPromise = false;
      strayPassedPromise = false;

      flow.seal(codec.encode(sealed, flow.nextSerial(), flow.acknowledgedSerial()), now);
    } else if (moved) {
      // No further entry may come, and a drain waits for the end of the log.
      again.accept(sealedAt + POSITION_SEAL_MILLIS - now);
    }
  }

  private boolean isConfirmationDue(long now) {
    if (now < confirmationDue && confirmationDue < Long.MAX_VALUE) {
      again.accept(confirmationDue - now);
    }
    return now >= confirmationDue;
  }

  private boolean straysAreDue(long now) {
    long wait =
        pack.strayCount() == 0 && !rows.isBefore(pack.position())
            ? 0
            : sealedAt + STRAY_MILLIS - now;
    if (strayPassedPromise && wait > 0) {
      again.accept(wait);
    }
    return strayPassedPromise && wait <= 0;
  }

  private boolean holdsOtherwise(DepotClaim last, long now) {
    if (changesSeen == parts.dispatcher().changes()) {
      return false;
    }
    if (now < remarksDue) {
      again.accept(remarksDue - now);
      return false;
    }
    remark(now);
    return !holding.equals(last.holding());
  }

  /** Notes what only people will read. It visits every stateful part. */
  private void remark(long now) {
    long others = Math.max(0, parts.dispatcher().begun().size() - 1);
    remarksDue = now + Math.min(others * HOLDING_MILLIS_A_PART, MAX_HOLDING_MILLIS);
    changesSeen = parts.dispatcher().changes();
    holding = ordered(parts.dispatcher().holding(), DepotClaim.Holding::program);
    countUndefined();
  }

  /** A seal must not cover a result that its count leaves out: a question may end with it. */
  private void countUndefined() {
    undefinedSeen = parts.works().undefinedChanges().number();
    undefined = ordered(parts.undefinedResults(), DepotClaim.Undefined::program);
  }

  /** There are mostly none, and a stream is dear in code that runs cold at each close. */
  private <T> List<T> ordered(Collection<T> remarks, ToLongFunction<T> program) {
    return remarks.isEmpty()
        ? List.of()
        : remarks.stream().filter(one -> pack.isOrdered(program.applyAsLong(one))).toList();
  }

  private Stream<Long> awaitedBefore(long position) {
    Stream<Long> strays =
        pack.straysBefore(position).flatMap(List::stream).map(stray -> stray.program);
    return (pack.position() < position ? Stream.concat(pack.members(), strays) : strays)
        .filter(id -> parts.running(id) instanceof Program program && program.isAwaited());
  }

  static Reach reach(CommittedLog log, long position) {
    CommittedLog.Prefix prefix = log.prefix(position);
    List<Entry.Join> joins = prefix.joins();
    List<String> joined =
        joins.isEmpty() ? List.of() : joins.stream().map(Entry.Join::depot).distinct().toList();
    return new Reach(
        position, prefix.digest(), prefix.marks(), prefix.horizon(), joined, prefix.quorum());
  }
}
