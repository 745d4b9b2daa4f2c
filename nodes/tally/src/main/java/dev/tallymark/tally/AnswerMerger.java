package dev.tallymark.tally;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.WriteOff;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.tally.answers.AnswerLane;
import dev.tallymark.tally.answers.WriteOffMerge;
import dev.tallymark.tally.copy.Fetch;
import dev.tallymark.tally.copy.Note;
import dev.tallymark.tally.copy.Patience;
import dev.tallymark.tally.copy.Search;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After each write-off, copies a lane's answers and progress from every other tally node, once. A
 * node that is silent may be the only one to have delivered some, so the lane waits until that node
 * is back or has been removed, or until it has copied a node that waits no more.
 */
final class AnswerMerger {
  private static final Logger LOG = LoggerFactory.getLogger(AnswerMerger.class);
  private static final long WARN_MILLIS = 10_000;

  /** How long a node is given to hear from the catalog that the round has ended. */
  private static final long NEWS_MILLIS = 3_000;

  private final Host host;
  private final Catalog catalog;
  private final AnswerLane answers;
  private final WriteOffMerge merge;
  private final LaneShard place;
  private final Search search;
  private final Patience patience;
  private @Nullable Fetch fetch;

  /** The newest round that has ended, and a version of the catalog that says so. */
  private long round;

  private long endedAt;
  private long waitingSince;
  private long warnedAt;

  /** The nodes that were copied when they knew only that the round had begun. */
  private final Set<String> copiedEarly = new HashSet<>();

  /** The last round for which it has copied a node that had merged all the others. */
  private long copiedRound;

  AnswerMerger(Host host, Catalog catalog, AnswerLane answers) {
    this.host = host;
    this.catalog = catalog;
    this.answers = answers;
    merge = answers.merge();
    place = LaneShard.answersOf(answers.lane());
    search = new Search(host, place);
    patience = new Patience(host.clock());
  }

  /** To be called now and then. */
  void look() {
    Fleet fleet = catalog.current();
    WrittenOffSites lost = WrittenOffSites.of(fleet);
    if (!(lost.newest().orElse(null) instanceof WriteOff last)
        || !lost.haveEnded(last.round())
        || fetch != null) {
      return;
    }
    if (round != last.round()) {
      round = last.round();
      endedAt = fleet.version();
      waitingSince = host.clock().steadyMillis();
      warnedAt = waitingSince;
      copiedEarly.clear();
      search.restart();
    }
    List<String> left = answers.hasPrograms() ? unmerged(fleet) : List.of();
    if (!merge.hasPassed(round) && (copiedEarly.containsAll(left) || copiedRound == round)) {
      merge.pass(round, lost.depots());
      answers.inbox().resume();
    }
    if (merge.hasPassed(round)) {
      search.ask(left);
      return;
    }
    search.ask(fleet.tallies());
    if (host.clock().steadyMillis() - warnedAt > WARN_MILLIS) {
      warnedAt = host.clock().steadyMillis();
      LOG.warn("since a write-off, answers wait for those of {}. Start or remove them", left);
    }
  }

  void receive(String from, Note note) {
    switch (note) {
      case Note.Offer offer -> {
        if (offer.version() >= round && search.heard(from, offer) && fetch == null) {
          if (offer.version() >= endedAt) {
            copy(from, AnswerSummary.read(offer.summary()).passedRound() >= round);
          } else {
            copyEarly(from);
          }
        }
      }
      case Note.Piece piece -> {
        patience.heard(piece);
        Optional.ofNullable(fetch).ifPresent(it -> it.receive(piece));
      }
      case Note.Withdrawn gone -> Optional.ofNullable(fetch).ifPresent(it -> it.receive(gone));
      case Note.Ask _, Note.Pull _, Note.Damaged _, Note.AboutFiles _ -> {}
    }
  }

  private void copy(String lender, boolean hasAll) {
    if (!merge.hasMerged(round, lender) || (hasAll && !merge.hasPassed(round))) {
      fetchFrom(
          lender,
          () -> {
            merge.noteMerged(round, lender);
            copiedRound = hasAll ? round : copiedRound;
          });
    }
  }

  /**
   * Its progress stands still, so the lane need not wait for more. But it may still take answers
   * that stream from a twin that was not chosen, and so it is copied again when it knows.
   */
  private void copyEarly(String lender) {
    if (!merge.hasPassed(round)
        && !copiedEarly.contains(lender)
        && host.clock().steadyMillis() - waitingSince > NEWS_MILLIS) {
      fetchFrom(lender, () -> copiedEarly.add(lender));
    }
  }

  private void fetchFrom(String lender, Runnable whenWhole) {
    LOG.info("merging the answers of {}, after a write-off", lender);
    Fetch.Taker taker =
        answers
            .loan()
            .merger(
                whole -> {
                  fetch = null;
                  if (whole) {
                    whenWhole.run();
                    search.restart();
                    look();
                  }
                });
    fetch = new Fetch(host, place, lender, patience, taker);
  }

  private List<String> unmerged(Fleet fleet) {
    return fleet.tallies().stream()
        .filter(node -> !node.equals(host.name()) && !merge.hasMerged(round, node))
        .toList();
  }
}
