package dev.tallymark.tally.links;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.engine.Engine;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.StageCuts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the cuts of one program's fetching stages, on its home shard. Such a stage has every
 * link that follows from a cut once it is at rest, and every shard has answered all its requests
 * under that cut.
 *
 * <p>New facts might bring new requests for ever. So while it waits, the gate <i>pins</i> the cuts
 * that it was offered, and the engines postpone whatever comes with a later stamp.
 */
public final class LinkGate {
  /** The program, as the twin runs it. */
  public interface Program {
    boolean isAtRest();

    /** Its fetching stages' engines. */
    List<Engine> engines();

    void wake();
  }

  /**
   * All tuples but links had come for these cuts and drains.
   *
   * @param stamp only tuples after this are postponed
   */
  private record Pin(StageCuts cuts, long stamp, List<Long> drains) {}

  private final long id;
  private final List<Integer> stages;
  private final List<Integer> streams;
  private final Program program;
  private final LinkOwners owners;

  /** The drains that have all their other inputs, and whether each has all its links too. */
  private final Map<Long, Boolean> drains = new TreeMap<>();

  private LinkReceipt.Mark lastRequest;
  private StageCuts admitted = StageCuts.NONE;
  private @Nullable Pin pin;
  private boolean isHoldingBack;

  /** {@code mark} covers whatever requests the program has sent before, as in an earlier run. */
  public LinkGate(long id, Plan plan, Program program, LinkOwners owners, LinkReceipt.Mark mark) {
    this.id = id;
    stages = plan.fetchingStages();
    streams = plan.streams().stream().map(plan.schema()::streamNumber).toList();
    this.program = program;
    this.owners = owners;
    lastRequest = mark;
  }

  public void requested(LinkReceipt.Mark mark) {
    lastRequest = mark;
  }

  /** Whether its requests have been answered, but under less than it was offered. */
  public boolean awaitsLaterCuts() {
    return isHoldingBack && pin == null;
  }

  /** Whether what it has waited for has come, so that {@link #admit} should be called again. */
  public boolean isDue() {
    return pin != null && answeredUnder().isPresent();
  }

  /** The part of these cuts that the program may be given. */
  public StageCuts admit(StageCuts offered, long wallMillis, CutMeets meets) {
    Optional<List<Cut>> answered = answeredUnder();
    boolean hadPostponed = hasPostponed();
    if (answered.isPresent()) {
      admitted =
          pin != null && hadPostponed
              ? meets.of(pin.cuts, stages, answered.get(), pin.stamp, admitted)
              : meets.of(offered, stages, answered.get(), Time.FOR_EVER, admitted);
      unpin();
    }
    StageCuts given = meets.replace(offered, stages, admitted);
    isHoldingBack = !given.equals(offered);
    if (pin == null && (answered.isEmpty() || hadPostponed)) {
      pinIfWaiting(offered, wallMillis);
    }
    return given;
  }

  /**
   * Whether the program has worked through every link that follows from the logs of a drain. It
   * must have had all its other inputs from those.
   */
  public boolean hasLinksOf(long drain) {
    boolean hasNow =
        program.isAtRest() && !hasPostponed() && owners.haveAnsweredFor(drain, id, lastRequest);
    return drains.merge(drain, hasNow, Boolean::logicalOr);
  }

  /** It has had further inputs for that drain, or the drain is over. */
  public void forget(long drain) {
    drains.remove(drain);
    if (pin != null) {
      pin.drains.remove((Long) drain);
    }
  }

  private Optional<List<Cut>> answeredUnder() {
    return program.isAtRest() ? owners.answeredUnder(id, lastRequest) : Optional.empty();
  }

  private boolean hasPostponed() {
    return pin != null && program.engines().stream().anyMatch(Engine::hasPostponed);
  }

  private void pinIfWaiting(StageCuts offered, long wallMillis) {
    var waiting = new ArrayList<Long>();
    long stamp = leadingClose(offered.at(stages.getFirst()), wallMillis);
    for (Map.Entry<Long, Boolean> drain : drains.entrySet()) {
      OptionalLong greatestClock = owners.greatestClockOf(drain.getKey());
      if (!drain.getValue() && greatestClock.isPresent()) {
        waiting.add(drain.getKey());
        stamp = Math.max(stamp, greatestClock.getAsLong());
      }
    }
    if (isHoldingBack || !waiting.isEmpty()) {
      pin = new Pin(offered, stamp, waiting);
      postponeAfter(stamp);
    }
  }

  private void unpin() {
    if (pin != null) {
      for (long drain : pin.drains) {
        drains.merge(drain, owners.haveAnsweredFor(drain, id, lastRequest), Boolean::logicalOr);
      }
      if (hasPostponed()) {
        program.wake();
      }
      postponeAfter(Time.FOR_EVER);
      pin = null;
    }
  }

  private void postponeAfter(long stamp) {
    program.engines().forEach(engine -> engine.postponeAfter(stamp));
  }

  /** A depot that has closed ahead of the clock, or for ever, would let every new fact in. */
  private long leadingClose(@Nullable Cut cut, long wallMillis) {
    return cut == null
        ? Time.NEVER
        : streams.stream()
            .mapToLong(stream -> cut.leading(stream, Math.max(wallMillis, cut.through(stream))))
            .reduce(Time.NEVER, Math::max);
  }
}
