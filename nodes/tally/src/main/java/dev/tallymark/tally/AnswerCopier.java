package dev.tallymark.tally;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.tally.answers.AnswerBorrower;
import dev.tallymark.tally.answers.AnswerLane;
import dev.tallymark.tally.answers.LogContents;
import dev.tallymark.tally.copy.Fetch;
import dev.tallymark.tally.copy.Note;
import dev.tallymark.tally.copy.Patience;
import dev.tallymark.tally.copy.Search;
import dev.tallymark.tally.exchange.Inbox;
import dev.tallymark.tally.exchange.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the answers of a lane that no twin will bring, from one other node at a time. It asks what
 * the others have, and takes the first of these reasons that some offer serves:
 *
 * <ol>
 *   <li>A site has been written off ({@link WriteOffRound}).
 *   <li>The twins have trimmed what this node lacks.
 *   <li>A program has gone on from a progress that its log here had not reached.
 *   <li>A peer has more, and no twin adds to the log ({@link PeerGoals}).
 * </ol>
 */
final class AnswerCopier {
  private static final Logger LOG = LoggerFactory.getLogger(AnswerCopier.class);
  private static final long LOOK_MILLIS = 250;
  private static final int LOOKS_A_CURE = 4;

  /** An offer, with its summary read. */
  record Offer(String lender, long version, AnswerSummary summary) {}

  /** A copy that would help. {@code reason} is for people. */
  record Copy(Offer offer, AnswerBorrower.Scope scope, String reason, Runnable whenWhole) {}

  private final Host host;
  private final Catalog catalog;
  private final AnswerLane answers;
  private final LaneShard place;
  private final ProgramRestarts restarts;
  private final Search search;
  private final Patience patience;
  private final WriteOffRound writeOff;
  private final PeerGoals goals;

  /** When a copy from each node last broke off. The others are tried first. */
  private final Map<String, Long> failedAt = new HashMap<>();

  private List<Deployment> withGaps = List.of();
  private @Nullable Fetch fetch;
  private long looks;

  AnswerCopier(Host host, Catalog catalog, AnswerLane answers, ProgramRestarts restarts) {
    this.restarts = restarts;
    this.host = host;
    this.catalog = catalog;
    this.answers = answers;
    place = LaneShard.answersOf(answers.lane());
    patience = new Patience(host.clock());
    search = new Search(host, place);
    writeOff = new WriteOffRound(host, answers, search::restart);
    goals = new PeerGoals(host, catalog, answers);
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
            ? goals.awaited()
            : lender()
                .map(node -> "copying from " + node)
                .or(() -> Optional.of("catching up with the shards"));
    return step.map(text -> place + ": " + text);
  }

  PeerGoals goals() {
    return goals;
  }

  void receive(String from, Note note) {
    switch (note) {
      case Note.Ask(long name) ->
          new Note.Offer(
                  name,
                  catalog.current().version(),
                  false,
                  AnswerSummary.of(answers),
                  false,
                  false,
                  false,
                  List.of())
              .send(host, from, place);
      case Note.Offer offer -> {
        if (search.heard(from, offer)) {
          goals.heard(from, AnswerSummary.read(offer.summary()).logs());
          if (search.hasHeard(catalog.current().tallies())) {
            copyIfHelpful();
          }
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

  private void look() {
    Fleet fleet = catalog.current();
    Inbox inbox = answers.inbox();
    var asked = new HashSet<>(writeOff.look(fleet));
    asked.addAll(goals.look(fetch == null && !inbox.isRefused() && inbox.hasHeardEveryShard()));
    copyIfHelpful();
    if (fetch == null && inbox.isRefused()) {
      search.restartUnlessFor(inbox.refusalsHeard());
      inbox.giveUp(search.verdict(fleet), fleet.isReplayable(), fleet.version(), answers::lose);
      asked.addAll(fleet.tallies());
    }
    if (++looks % LOOKS_A_CURE == 0) {
      asked.addAll(lookAtGaps(fleet));
      Losses.cures(fleet, answers.lost()).forEach(cure -> catalog.propose(cure, _ -> {}));
    }
    if (fetch == null) {
      search.ask(fleet.tallies().stream().filter(asked::contains).toList());
    }
    host.clock().after(LOOK_MILLIS, this::look);
  }

  /**
   * Answers that no node has any more are derived again, if their facts are still there.
   *
   * @return the nodes to ask
   */
  private List<String> lookAtGaps(Fleet fleet) {
    List<Deployment> before = withGaps;
    withGaps = answers.withGaps();
    if (withGaps.isEmpty() || fetch != null) {
      return List.of();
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
    return fleet.tallies();
  }

  private void copyIfHelpful() {
    var reasons = new ArrayList<Function<Offer, Optional<Copy>>>();
    if (writeOff.isUnderWay()) {
      reasons.add(writeOff::copyOf);
    }
    if (answers.inbox().isRefused()) {
      reasons.add(this::copyOfTrimmed);
    }
    if (!withGaps.isEmpty()) {
      reasons.add(this::copyOfGaps);
    }
    if (goals.isCopyDue()) {
      reasons.add(goals::copyOf);
    }
    if (fetch != null || reasons.isEmpty()) {
      return;
    }
    List<Offer> offers =
        search.offers().entrySet().stream()
            .map(
                one ->
                    new Offer(
                        one.getKey(),
                        one.getValue().version(),
                        AnswerSummary.read(one.getValue().summary())))
            .toList();
    reasons.stream()
        .flatMap(reason -> offers.stream().flatMap(offer -> reason.apply(offer).stream()))
        .min(Comparator.comparing(copy -> failedAt.getOrDefault(copy.offer.lender, Long.MIN_VALUE)))
        .ifPresent(this::begin);
  }

  private Optional<Copy> copyOfTrimmed(Offer offer) {
    return answers.inbox().isHelpedBy(offer.summary.places())
        ? Optional.of(
            new Copy(
                offer, new AnswerBorrower.WholeLane(), "the twins have trimmed some", () -> {}))
        : Optional.empty();
  }

  private Optional<Copy> copyOfGaps(Offer offer) {
    Set<Long> filled =
        withGaps.stream()
            .filter(
                one ->
                    offer.summary.logs().get(one.origin()) instanceof LogContents log
                        && answers.isGapFilledBy(one, log))
            .map(Deployment::origin)
            .collect(Collectors.toSet());
    String reason = filled.size() + " programs have gone on without this node";
    return filled.isEmpty()
        ? Optional.empty()
        : Optional.of(new Copy(offer, new AnswerBorrower.Logs(filled), reason, () -> {}));
  }

  private void begin(Copy copy) {
    LOG.info("copying answers and evidence from {}, since {}", copy.offer.lender, copy.reason);
    var borrower =
        new AnswerBorrower(
            answers, copy.scope, copy.offer.summary.logs(), whole -> ended(copy, whole));
    fetch = new Fetch(host, place, copy.offer.lender, patience, borrower);
  }

  private void ended(Copy copy, boolean whole) {
    LOG.info(
        "the copy of answers {} after {} bytes",
        whole ? "is whole" : "broke off",
        requireNonNull(fetch).bytes());
    fetch = null;
    withGaps = List.of();
    search.restart();
    if (whole) {
      failedAt.remove(copy.offer.lender);
      copy.whenWhole.run();
    } else {
      failedAt.put(copy.offer.lender, host.clock().steadyMillis());
    }
  }
}
