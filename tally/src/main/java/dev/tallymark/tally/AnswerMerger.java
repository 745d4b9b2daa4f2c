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
import dev.tallymark.tally.exchange.Verdict;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After each write-off, copies a lane's answers and progress from every other tally node, once. The
 * lane goes on without a node that is silent, whose answers are then copied when it is back.
 */
final class AnswerMerger {
  private static final Logger LOG = LoggerFactory.getLogger(AnswerMerger.class);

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
      search.restart();
    }
    List<String> left = answers.progress().isEmpty() ? List.of() : unmerged(fleet);
    if (!merge.hasPassed(round) && (left.isEmpty() || search.verdict(fleet) == Verdict.TIMED_OUT)) {
      merge.pass(round, lost.depots());
      answers.inbox().resume();
    }
    search.ask(left);
  }

  void receive(String from, Note note) {
    switch (note) {
      case Note.Offer offer -> {
        // A node that has not heard of the round's end may still be taking answers from before it.
        if (offer.version() >= endedAt
            && search.heard(from, offer)
            && fetch == null
            && !merge.hasMerged(round, from)) {
          LOG.info("merging the answers of {}, after a write-off", from);
          fetch =
              new Fetch(
                  host, place, from, patience, answers.loan().merger(whole -> ended(from, whole)));
        }
      }
      case Note.Piece piece -> {
        patience.heard(piece);
        Optional.ofNullable(fetch).ifPresent(it -> it.receive(piece));
      }
      case Note.Withdrawn gone -> Optional.ofNullable(fetch).ifPresent(it -> it.receive(gone));
      case Note.Ask _, Note.Pull _ -> {}
    }
  }

  private void ended(String lender, boolean whole) {
    fetch = null;
    if (whole) {
      merge.noteMerged(round, lender);
      search.restart();
      look();
    }
  }

  private List<String> unmerged(Fleet fleet) {
    return fleet.tallies().stream()
        .filter(node -> !node.equals(host.name()) && !merge.hasMerged(round, node))
        .toList();
  }
}
