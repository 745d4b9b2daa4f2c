package dev.tallymark.tally;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.WriteOff;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.tally.AnswerCopier.Copy;
import dev.tallymark.tally.AnswerCopier.Offer;
import dev.tallymark.tally.answers.AnswerBorrower;
import dev.tallymark.tally.answers.AnswerLane;
import dev.tallymark.tally.answers.WriteOffMerge;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After each write-off, a lane needs the answers and progress of every other tally node, once. A
 * node that is silent may be the only one to have delivered some, so the lane waits until that node
 * is back or has been removed, or until it has copied a node that waits no more.
 */
final class WriteOffRound {
  private static final Logger LOG = LoggerFactory.getLogger(WriteOffRound.class);
  private static final long WARN_MILLIS = 10_000;

  /** How long a node is given to hear from the catalog that the round has ended. */
  private static final long NEWS_MILLIS = 3_000;

  private final Host host;
  private final AnswerLane answers;
  private final WriteOffMerge merge;
  private final Runnable whenEnded;

  /** The newest round that has ended, and a version of the catalog that says so. */
  private long round;

  private long endedAt;
  private long waitingSince;
  private long warnedAt;

  /** The nodes that it still asks for offers. */
  private List<String> asked = List.of();

  /** The nodes that were copied when they knew only that the round had begun. */
  private final Set<String> copiedEarly = new HashSet<>();

  /** The last round for which it has copied a node that had merged all the others. */
  private long copiedRound;

  WriteOffRound(Host host, AnswerLane answers, Runnable whenEnded) {
    this.host = host;
    this.answers = answers;
    this.whenEnded = whenEnded;
    merge = answers.merge();
  }

  /** To be called now and then. It returns the nodes to ask. */
  List<String> look(Fleet fleet) {
    WrittenOffSites lost = WrittenOffSites.of(fleet);
    if (!(lost.newest().orElse(null) instanceof WriteOff last) || !lost.haveEnded(last.round())) {
      asked = List.of();
      return asked;
    }
    if (round != last.round()) {
      round = last.round();
      endedAt = fleet.version();
      waitingSince = host.clock().steadyMillis();
      warnedAt = waitingSince;
      copiedEarly.clear();
      whenEnded.run();
    }
    List<String> left = answers.hasPrograms() ? unmerged(fleet) : List.of();
    if (!merge.hasPassed(round) && (copiedEarly.containsAll(left) || copiedRound == round)) {
      merge.pass(round, lost.depots());
      answers.inbox().resume();
    }
    if (!merge.hasPassed(round) && host.clock().steadyMillis() - warnedAt > WARN_MILLIS) {
      warnedAt = host.clock().steadyMillis();
      LOG.warn("since a write-off, answers wait for those of {}. Start or remove them", left);
    }
    asked = merge.hasPassed(round) ? left : fleet.tallies();
    return asked;
  }

  boolean isUnderWay() {
    return !asked.isEmpty();
  }

  Optional<Copy> copyOf(Offer offer) {
    if (offer.version() < endedAt) {
      return earlyCopyOf(offer);
    }
    boolean hasAll = offer.summary().passedRound() >= round;
    if (merge.hasMerged(round, offer.lender()) && (!hasAll || merge.hasPassed(round))) {
      return Optional.empty();
    }
    return copy(
        offer,
        () -> {
          merge.noteMerged(round, offer.lender());
          copiedRound = hasAll ? round : copiedRound;
        });
  }

  /**
   * Its progress stands still, so the lane need not wait for more. But it may still take answers
   * that stream from a twin that was not chosen, and so it is copied again when it knows.
   */
  private Optional<Copy> earlyCopyOf(Offer offer) {
    return offer.version() >= round
            && !merge.hasPassed(round)
            && !copiedEarly.contains(offer.lender())
            && host.clock().steadyMillis() - waitingSince > NEWS_MILLIS
        ? copy(offer, () -> copiedEarly.add(offer.lender()))
        : Optional.empty();
  }

  /** A copy counts only for the round in which it began. */
  private Optional<Copy> copy(Offer offer, Runnable whenWhole) {
    long begunIn = round;
    return Optional.of(
        new Copy(
            offer,
            new AnswerBorrower.AfterWriteOff(),
            "a site has been written off",
            () -> {
              if (round == begunIn) {
                whenWhole.run();
              }
            }));
  }

  private List<String> unmerged(Fleet fleet) {
    return fleet.tallies().stream()
        .filter(node -> !node.equals(host.name()) && !merge.hasMerged(round, node))
        .toList();
  }
}
