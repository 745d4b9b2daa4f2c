package dev.tallymark.tally;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.tally.answers.AnswerLane;
import dev.tallymark.tally.answers.LogContents;
import dev.tallymark.tally.copy.Fetch;
import dev.tallymark.tally.copy.Note;
import dev.tallymark.tally.copy.Patience;
import dev.tallymark.tally.copy.Search;
import dev.tallymark.tally.exchange.Inbox;
import dev.tallymark.tally.exchange.Trails;
import dev.tallymark.tally.exchange.Verdict;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a lane's answers and evidence from another node, when the twins have trimmed what this one
 * lacks, or a program has gone on from a progress that this one had not reached. The copy is merged
 * with what is here, so it can break off anywhere, and subscribers can stay.
 */
final class AnswerMender {
  private static final Logger LOG = LoggerFactory.getLogger(AnswerMender.class);
  private static final long LOOK_MILLIS = 250;
  private static final int LOOKS_A_CURE = 4;

  private final Host host;
  private final Catalog catalog;
  private final AnswerLane answers;
  private final LaneShard place;
  private final ProgramRestarts restarts;
  private final Search search;
  private final Patience patience;
  private final AnswerMerger merger;
  private final PeerAnswers peers;
  private List<Deployment> withGaps = List.of();
  private @Nullable Fetch fetch;
  private long looks;

  AnswerMender(Host host, Catalog catalog, AnswerLane answers, ProgramRestarts restarts) {
    this.restarts = restarts;
    this.host = host;
    this.catalog = catalog;
    this.answers = answers;
    place = LaneShard.answersOf(answers.lane());
    patience = new Patience(host.clock());
    search = new Search(host, place);
    merger = new AnswerMerger(host, catalog, answers);
    peers = new PeerAnswers(host, catalog, answers);
    host.clock().after(LOOK_MILLIS, this::look);
  }

  /** The node whose answers are being copied. */
  Optional<String> lender() {
    return Optional.ofNullable(fetch).map(Fetch::lender);
  }

  /** For people: why this node's answers of the lane do not count as a copy, if they do not. */
  Optional<String> awaited() {
    Optional<String> step =
        answers.isWhole()
            ? peers.awaited()
            : lender()
                .map(node -> "copying from " + node)
                .or(() -> Optional.of("catching up with the shards"));
    return step.map(text -> place + ": " + text);
  }

  PeerAnswers peers() {
    return peers;
  }

  void receive(String from, Note note) {
    merger.receive(from, note);
    peers.receive(from, note);
    switch (note) {
      case Note.Ask(long name) ->
          new Note.Offer(
                  name,
                  catalog.current().version(),
                  false,
                  AnswerSummary.of(answers),
                  false,
                  false,
                  false)
              .send(host, from, place);
      case Note.Offer offer -> {
        if (search.heard(from, offer) && fetch == null && isHelpful(offer)) {
          LOG.info("copying answers and evidence from {}", from);
          fetch = new Fetch(host, place, from, patience, answers.loan().borrower(this::ended));
        }
      }
      case Note.Pull pull -> answers.loan().lend(pull).send(host, from, place);
      case Note.Piece piece -> {
        patience.heard(piece);
        Optional.ofNullable(fetch).ifPresent(it -> it.receive(piece));
      }
      case Note.Withdrawn gone -> Optional.ofNullable(fetch).ifPresent(it -> it.receive(gone));
      case Note.Damaged _, Note.AboutFiles _ -> {}
    }
  }

  private boolean isHelpful(Note.Offer offer) {
    AnswerSummary summary = AnswerSummary.read(offer.summary());
    Trails places = summary.places();
    return answers.inbox().isHelpedBy(places)
        || withGaps.stream()
            .anyMatch(
                one ->
                    summary.logs().get(one.origin()) instanceof LogContents log
                        && answers.isGapFilledBy(one, log));
  }

  /** Answers that no node has any more are derived again, if their facts are still there. */
  private void fillGaps(Fleet fleet) {
    List<Deployment> before = withGaps;
    withGaps = answers.withGaps();
    if (withGaps.isEmpty() || fetch != null) {
      return;
    }
    if (!new HashSet<>(before).containsAll(withGaps)) {
      search.restart();
    }
    Verdict verdict = search.verdict(fleet);
    for (Deployment program : withGaps) {
      // A node that has not heard of the run may keep its log in another lane.
      if (verdict == Verdict.NOBODY_HAS_IT
          && search.offers().values().stream().allMatch(offer -> offer.version() >= program.id())) {
        restarts.goBack(program, () -> answers.loseEarlierAnswers(program.id()));
      } else if (verdict == Verdict.TIMED_OUT && fleet.isReplayable()) {
        restarts.goBack(program, () -> {});
      }
    }
    search.ask(fleet.tallies());
  }

  private void ended(boolean whole) {
    LOG.info(
        "the copy of answers {} after {} bytes",
        whole ? "is whole" : "broke off",
        requireNonNull(fetch).bytes());
    fetch = null;
    withGaps = List.of();
    search.restart();
  }

  private void look() {
    Fleet fleet = catalog.current();
    Inbox inbox = answers.inbox();
    if (fetch == null && inbox.isRefused()) {
      search.restartUnlessFor(inbox.refusalsHeard());
      inbox.giveUp(search.verdict(fleet), fleet.isReplayable(), fleet.version(), answers::lose);
      search.ask(fleet.tallies());
    }
    merger.look();
    peers.look(fetch == null && !inbox.isRefused() && inbox.hasHeardEveryShard());
    if (++looks % LOOKS_A_CURE == 0) {
      fillGaps(fleet);
      Losses.cures(fleet, answers.lost()).forEach(cure -> catalog.propose(cure, _ -> {}));
    }
    host.clock().after(LOOK_MILLIS, this::look);
  }
}
