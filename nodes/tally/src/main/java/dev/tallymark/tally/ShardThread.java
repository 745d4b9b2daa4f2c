package dev.tallymark.tally;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import dev.tallymark.node.MemoryPool;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.Resharding;
import dev.tallymark.node.line.ReplyBundles;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.disclose.DisclosureLimits;
import dev.tallymark.tally.twin.KnownPoints;
import dev.tallymark.tally.twin.Lacks;
import dev.tallymark.tally.twin.Twin;
import dev.tallymark.tally.view.TwinCondition.Hindrance;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The slot of one lane of a shard, which has a thread to itself. So while its twin saves or is
 * busy, the node goes on handing its subscribers what the other twin finds.
 */
final class ShardThread {
  private static final Logger LOG = LoggerFactory.getLogger(ShardThread.class);

  /** A change of programs is a message to every depot, so changes that come fast are joined. */
  private static final long FOLLOW_MILLIS = 20;

  private static final long BURST_MILLIS = 200;

  /**
   * While changes keep coming the wait doubles, up to this much for each depot. Otherwise the
   * depots of a large fleet would do little but amend flows until a burst of deploys had ended.
   */
  private static final long MILLIS_A_DEPOT = 5;

  /** A burst has ended if no change comes for this long after the wait, or for the longest wait. */
  private static final long QUIET_MILLIS = 1_000;

  private static final long LONGEST_FOLLOW_MILLIS = 3_000;

  private final Clock node;
  private final Host host;
  private final LaneShard shard;
  private final Alarm following;
  private final DepotMail mail;
  private final Function<Fleet, TwinSlot> build;

  private volatile @Nullable TwinSlot slot;

  private volatile long followedVersion;

  // Touched on that thread only.
  private final Set<Long> suspendedEverywhere = new HashSet<>();
  private boolean runsOnlySuccessors;
  private @Nullable Fleet newest;
  private long followDue = Long.MIN_VALUE;
  private long followMillis = FOLLOW_MILLIS;

  /**
   * {@code propose}, {@code resume}, {@code handover} and {@code proveNeedless} are called on the
   * node's thread.
   */
  ShardThread(
      Host node,
      ReplyBundles replies,
      LaneShard shard,
      Genesis genesis,
      Function<Deployment, Planned> plans,
      MemoryPool pool,
      KnownPoints points,
      Consumer<Change> propose,
      Consumer<Deployment> resume,
      ShardHandover handover,
      Consumer<Lacks.Lasting> proveNeedless,
      Supplier<DisclosureLimits> disclosureLimits,
      LongPredicate isConfirmed) {
    Priority priority = shard.lane().priority();
    Host thread = node.threads().start("shard-" + shard.shard() + "-" + priority.word(), priority);
    host =
        replies
            .forTwin(thread)
            .withClock(
                new DamageGuard(
                    thread.clock(),
                    thrown -> Optional.ofNullable(slot).ifPresent(it -> it.metDamage(thrown))));
    this.node = node.clock();
    this.shard = shard;
    following = new Alarm(host.clock(), this::followNewest);
    mail = new DepotMail(host.clock(), this::takeMail);
    build =
        first ->
            new TwinSlot(
                host,
                shard,
                first,
                (fleet, store) ->
                    new Twin(
                        host,
                        shard,
                        genesis,
                        fleet,
                        plans,
                        pool,
                        points,
                        store,
                        suspendedEverywhere::contains,
                        () -> runsOnlySuccessors,
                        disclosureLimits,
                        isConfirmed),
                change -> node.clock().after(0, () -> propose.accept(change)),
                program -> node.clock().after(0, () -> resume.accept(program)),
                twins -> node.clock().after(0, () -> handover.areGood(shard.lane(), twins)),
                refusal -> node.clock().after(0, () -> proveNeedless.accept(refusal)));
  }

  /** Starts the twin, or stops it, as the catalog places the shard. */
  void follow(Fleet fleet) {
    host.clock()
        .after(
            0,
            () -> {
              newest = fleet;
              if (twin().isEmpty() || host.clock().steadyMillis() >= followDue) {
                followNewest();
              } else {
                following.by(followDue);
                twin().ifPresent(twin -> twin.expectChange(followDue));
              }
            });
  }

  /** Stops the twin for good, and then calls back on the node's thread. */
  void retire(Runnable stopped) {
    host.clock()
        .after(
            0,
            () -> {
              following.stop();
              newest = null;
              Optional.ofNullable(slot).ifPresent(TwinSlot::retire);
              slot = null;
              node.after(0, stopped);
            });
  }

  /** The program has stopped for good. That is remembered for a twin that starts later. */
  void suspend(Suspended one) {
    host.clock()
        .after(
            0,
            () -> {
              suspendedEverywhere.add(one.program());
              twin().ifPresent(twin -> twin.suspend(one.program(), one.reason()));
            });
  }

  /** Hands the twin a message, if there is a twin. The flows' windows bound what can queue up. */
  void hand(Consumer<Twin> message) {
    handToSlot(place -> place.twin().ifPresent(message));
  }

  void handToSlot(Consumer<TwinSlot> message) {
    host.clock().after(0, () -> take(message));
  }

  void handFromDepot(DepotMail.Letter letter) {
    mail.add(letter);
  }

  private void takeMail(List<DepotMail.Letter> letters) {
    for (DepotMail.Letter one : letters) {
      take(
          place ->
              place.twin().ifPresent(twin -> twin.receive(one.route(), one.from(), one.message())));
    }
    mail.spaceBy(twin().map(Twin::mailMillis).orElse(0L));
  }

  private void take(Consumer<TwinSlot> message) {
    try {
      Optional.ofNullable(slot).ifPresent(message);
    } catch (In.Malformed e) {
      LOG.warn("{} dropped a malformed message", shard, e);
    }
  }

  /** Whether its twin counts as one of the shard's two copies. */
  boolean isGood() {
    return slot instanceof TwinSlot place && place.wasGood();
  }

  /** For people, while it is not good. */
  String awaited() {
    return slot instanceof TwinSlot place ? place.awaited() : AwaitedStep.STARTING;
  }

  /** Whether its twin, if it has one, goes by that version of the catalog or a later one. */
  boolean hasFollowed(long version) {
    return followedVersion >= version;
  }

  long purgedThrough() {
    return slot instanceof TwinSlot place ? place.purgedThrough() : Time.NEVER;
  }

  boolean isOutOfRoom() {
    return slot instanceof TwinSlot place && place.wasOutOfRoom();
  }

  Hindrance hindrance() {
    return slot instanceof TwinSlot place ? place.hindrance() : Hindrance.NONE;
  }

  long bytes() {
    return slot instanceof TwinSlot place ? place.bytes() : 0;
  }

  boolean mayHoldACopy() {
    return !(slot instanceof TwinSlot place) || place.holdsACopy();
  }

  Optional<String> awaitedCopy() {
    return Optional.ofNullable(slot).flatMap(TwinSlot::awaitedCopy);
  }

  private Optional<Twin> twin() {
    return Optional.ofNullable(slot).flatMap(TwinSlot::twin);
  }

  private void followNewest() {
    if (newest == null) {
      return;
    }

    Fleet own = newest.inLane(shard.lane());
    runsOnlySuccessors = Resharding.runsOnlySuccessors(newest, shard.lane());
    if (slot == null) {
      slot = build.apply(own);
    }
    slot.follow(own);
    followedVersion = own.version();
    suspendedEverywhere.removeIf(own::hasRemoved);
    newest = null;
    long now = host.clock().steadyMillis();
    long longest =
        Math.clamp(own.sites().size() * MILLIS_A_DEPOT, BURST_MILLIS, LONGEST_FOLLOW_MILLIS);
    followMillis =
        now > followDue + Math.min(QUIET_MILLIS, longest)
            ? FOLLOW_MILLIS
            : Math.min(2 * followMillis, longest);
    followDue = now + followMillis;
  }
}
