package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.flow.Outflow;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides when one flow is sealed, and makes the claim: the pack's reach, and the strays'. */
final class Sealer {
  /** Without closes, a seal still tells the twin how much it need not ask for again. */
  private static final long POSITION_SEAL_MILLIS = 2_000;

  /**
   * A seal costs both ends by the stray, so one that no live answer waits for is spaced by this.
   */
  private static final int PROGRAMS_A_MILLI = 8;

  /** What the depot's own candidates wait for mostly rides on the seals of closes. */
  private static final long HOLDING_MILLIS_A_PART = 100;

  private static final long MAX_HOLDING_MILLIS = 5_000;

  /** Strays pass a close one after another, and share a seal. */
  private static final long STRAY_MILLIS = 100;

  private final CommittedLog log;
  private final Parts parts;
  private final Pack pack;
  private final RowFeed rows;
  private final LongConsumer again;
  private @Nullable DepotClaim sealed;
  private long sealedAt;
  private boolean moved;
  private boolean passedPromise;
  private boolean strayPassedPromise;
  private boolean pressing;
  private long lookDue = Long.MIN_VALUE;
  private long changesSeen;

  Sealer(CommittedLog log, Parts parts, Pack pack, RowFeed rows, LongConsumer again) {
    this.rows = rows;
    this.log = log;
    this.parts = parts;
    this.pack = pack;
    this.again = again;
  }

  void packPassed(Entry entry, boolean old) {
    moved = true;
    if (!(entry instanceof Entry.Facts)) {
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

  /** Seals if there is news. Programs before {@code recent} are far behind. */
  void look(Outflow flow, long now, long recent) {
    if (!pressing && now < lookDue) {
      again.accept(lookDue - now);
      return;
    }
    pressing = false;
    // Until a new program has been moved to its first entry, nobody can tell how far behind it is.
    List<Long> backfilling =
        straysBefore(recent)
            .filter(stray -> stray.placed)
            .map(stray -> stray.program)
            .filter(id -> parts.running(id) != null)
            .sorted()
            .toList();
    boolean late = pack.size() > 0 && pack.position() < recent;
    lookDue = now + (pack.strayCount() + backfilling.size()) / PROGRAMS_A_MILLI;
    boolean current =
        (sealed != null && sealed.current())
            || (!rows.isBefore(log.length()) && awaitedBefore(log.length()).findAny().isEmpty());
    List<Suspended> suspended =
        parts.suspended().stream().filter(one -> pack.isOrdered(one.program())).toList();
    if (sealed == null
        || passedPromise
        || straysAreDue(now)
        || (moved && now - sealedAt >= POSITION_SEAL_MILLIS)
        || (current && !sealed.current())
        || late != sealed.late()
        || !backfilling.equals(sealed.backfilling())
        || !rows.backfilling(recent).equals(sealed.rows().backfilling())
        || !suspended.equals(sealed.suspended())
        || holdsOtherwise(sealed, now)) {
      sealed =
          new DepotClaim(
              coverage(),
              log.length(),
              current,
              late,
              backfilling,
              holding(),
              suspended,
              undefined(),
              rows.claim(pack.position(), recent));
      if (passedPromise) {
        parts.traceSeal(log.prefix(pack.position()).horizon());
      }
      sealedAt = now;
      moved = false;
      passedPromise = false;
      strayPassedPromise = false;
      flow.seal(sealed.encode(), now);
    }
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
    long others = Math.max(0, parts.dispatcher().begun().size() - 1);
    long due = sealedAt + Math.min(others * HOLDING_MILLIS_A_PART, MAX_HOLDING_MILLIS);
    if (now < due) {
      again.accept(due - now);
      return false;
    }
    return !holding().equals(last.holding());
  }

  private List<DepotClaim.Holding> holding() {
    changesSeen = parts.dispatcher().changes();
    return parts.dispatcher().holding().stream()
        .filter(one -> pack.isOrdered(one.program()))
        .toList();
  }

  private List<DepotClaim.Undefined> undefined() {
    return parts.undefinedResults().entrySet().stream()
        .filter(count -> pack.isOrdered(count.getKey()))
        .map(count -> new DepotClaim.Undefined(count.getKey(), count.getValue()))
        .toList();
  }

  private Stream<Pack.Stray> straysBefore(long position) {
    return pack.strays().headMap(position).values().stream().flatMap(List::stream);
  }

  private Stream<Long> awaitedBefore(long position) {
    Stream<Long> strays = straysBefore(position).map(stray -> stray.program);
    return (pack.position() < position ? Stream.concat(pack.members(), strays) : strays)
        .filter(id -> parts.running(id) instanceof Program program && program.isAwaited());
  }

  private Coverage coverage() {
    var coverage = new Coverage(reach(pack.position()), new TreeMap<>());
    pack.strays()
        .forEach(
            (position, group) -> {
              if (position != pack.position()) {
                Reach reach = reach(position);
                group.forEach(stray -> coverage.exceptions().put(stray.program, reach));
              }
            });
    return coverage;
  }

  private Reach reach(long position) {
    return reach(log, position);
  }

  static Reach reach(CommittedLog log, long position) {
    CommittedLog.Prefix prefix = log.prefix(position);
    List<String> joined = prefix.joins().stream().map(Entry.Join::depot).distinct().toList();
    return new Reach(position, prefix.digest(), prefix.marks(), prefix.horizon(), joined);
  }
}
