package dev.tallymark.tally.twin;

import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.tally.copy.TwinStore;
import dev.tallymark.tally.exchange.Inbox;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Says how far a twin can be relied on as a copy of its shard (I8).
 *
 * <ol>
 *   <li>It has <em>caught up</em> once its programs have worked through what the depots have.
 *   <li>It is <em>served by all</em> once every sender has accepted it, and it lacks nothing.
 *   <li>It is <em>whole</em> while both hold.
 *   <li>It is <em>good</em> once a checkpoint is durable that began after it was whole, and for as
 *       long as nothing casts doubt on its state.
 * </ol>
 */
final class CopySoundness {
  /** For so many heartbeats it waits even for programs that are in their first backfill. */
  private static final int PATIENT_BEATS = 5;

  /** The parts of the twin that have a say. */
  record Parts(
      Frontier frontier,
      Inbox inbox,
      Evaluations evaluations,
      ProgramBudgets budgets,
      Lacks lacks,
      WriteOffFence fence,
      Savings savings,
      TwinStore store) {}

  private final Parts twin;
  private final LongPredicate isSuspendedEverywhere;
  private final BooleanSupplier runsOnlySuccessors;
  private final EstablishedPrograms established = new EstablishedPrograms();

  private boolean caughtUp;
  private int beatsBehind;

  CopySoundness(
      Parts twin, LongPredicate isSuspendedEverywhere, BooleanSupplier runsOnlySuccessors) {
    this.runsOnlySuccessors = runsOnlySuccessors;
    this.twin = twin;
    this.isSuspendedEverywhere = isSuspendedEverywhere;
  }

  EstablishedPrograms established() {
    return established;
  }

  boolean hasCaughtUp() {
    return caughtUp;
  }

  /** A program has been added. */
  void fallBehind() {
    caughtUp = false;
  }

  /** Says whether it has just caught up. The last cut must have every seal. */
  boolean catchUp() {
    boolean catchesUp =
        !caughtUp
            && twin.evaluations.areSettled()
            && twin.frontier.refusals().isEmpty()
            && twin.frontier.status().isCurrent(this::mayStayBehind);
    caughtUp |= catchesUp;
    return catchesUp;
  }

  /**
   * At each heartbeat, takes the twin to have caught up if only programs in their first backfill
   * are far behind. Says whether it has just done so.
   */
  boolean excuseFirstBackfills(ProgramSet programs, LongPredicate hasHadProgress) {
    beatsBehind = caughtUp ? 0 : beatsBehind + 1;
    if ((caughtUp && !established.lacksAnyOf(programs))
        || !(twin.frontier.status().farBehind().orElse(null) instanceof ProgramSet behind)) {
      return false;
    }
    established.add(programs.without(behind).filter(hasHadProgress), programs);
    boolean catchesUp =
        !caughtUp
            && beatsBehind > PATIENT_BEATS
            && twin.frontier.refusals().isEmpty()
            && established.excuse(behind, this::mayStayBehind);
    caughtUp |= catchesUp;
    return catchesUp;
  }

  private boolean mayStayBehind(long program) {
    return twin.evaluations.strains(program) || twin.budgets.waitsForMemory(program);
  }

  /** Whether it has worked through the log of every depot, with no excuse for a first backfill. */
  boolean hasWorkedThroughEveryLog() {
    return caughtUp
        && twin.frontier.status().isCurrent(twin.evaluations::strains)
        && twin.frontier.status().hasHeardEveryDepot()
        && !mayBeRefusedByTheOffice();
  }

  /** The office purges only what both twins have saved, so it serves one that has kept its disk. */
  private boolean mayBeRefusedByTheOffice() {
    return twin.frontier.status().lacksTheOffice() && twin.evaluations.readAsOfAPurgedTime();
  }

  /**
   * Whether senders may drop what it has saved. The worst that can befall a successor is to be
   * given up, so new shards that have nothing else keep no facts for the sake of a silent depot.
   */
  boolean mayVouch() {
    return isServedByAll() || (runsOnlySuccessors.getAsBoolean() && isBeyondDoubt());
  }

  /**
   * Until then the twin may have to trade its checkpoint for a copy that is behind it elsewhere.
   */
  private boolean isServedByAll() {
    return twin.frontier.status().hasHeardEveryDepot()
        && twin.inbox.hasHeardEveryShard()
        && !mayBeRefusedByTheOffice()
        && isBeyondDoubt();
  }

  boolean isWhole() {
    return caughtUp && isServedByAll();
  }

  /** Whether it counts as one of its shard's two copies. */
  boolean isGood() {
    return twin.savings.isGood() && isSound();
  }

  private boolean isSound() {
    return isBeyondDoubt() && !twin.store.files().isChecking();
  }

  /**
   * Whether the other twin may be stopped. A twin that has restarted need not save again for that,
   * if every sender still had all that follows its checkpoint: none drops any of it from then on,
   * whatever a newer disk of this node may have said (I4).
   */
  boolean couldServeAlone() {
    return isGood()
        || (twin.savings.hasGoneOnFromCheckpoint()
            && twin.lacks.news() == 0
            && twin.inbox.hasHeardEveryTwin()
            && twin.savings.durablyFenced().round() == twin.fence.state().round()
            && isSound());
  }

  /**
   * For people: the first step that it has yet to take to be good.
   *
   * @param checkpoint what the checkpoints are doing
   */
  String awaited(Supplier<String> checkpoint) {
    if (twin.lacks.any()) {
      return "a sender refuses it, so it needs a copy";
    } else if (!suspendedAlone().isEmpty()) {
      return "it alone has suspended %d programs".formatted(suspendedAlone().size());
    } else if (!isBeyondDoubt()) {
      return "it waits for a write-off, or may go back to an earlier checkpoint";
    } else if (twin.savings.isGood()) {
      return "checking its files";
    } else if (twin.savings.hasBeenWhole() || isWhole()) {
      return "it has caught up, and " + checkpoint.get();
    } else if (!twin.frontier.status().hasHeardEveryDepot()) {
      return "waiting for the first seal of some depots";
    } else if (mayBeRefusedByTheOffice()) {
      return "waiting for the first seal of the office";
    } else if (!twin.inbox.hasHeardEveryShard()) {
      return "waiting for the first seal of some shards";
    }
    return "catching up: %s, and %d tuples wait for its programs"
        .formatted(twin.frontier.status().describeLag(), twin.evaluations.backlog());
  }

  private boolean isBeyondDoubt() {
    return !twin.lacks.any()
        && suspendedAlone().isEmpty()
        && twin.fence.isSettled()
        && !twin.store.mayHaveKept();
  }

  /**
   * The programs that it has suspended, for whatever reason, while the other twin may run them and
   * hold the only copy of their state.
   */
  List<Long> suspendedAlone() {
    return twin.evaluations.suspended().stream()
        .map(Suspended::program)
        .filter(program -> !isSuspendedEverywhere.test(program))
        .toList();
  }
}
