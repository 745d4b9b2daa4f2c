package dev.tallymark.tally.twin;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.copy.Holdings;
import dev.tallymark.tally.exchange.Inbox;
import dev.tallymark.tally.exchange.TrimmedParts;
import dev.tallymark.tally.exchange.Verdict;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a twin needs and its senders no longer have: a part of a depot's log, or of another shard's
 * outbox. The programs concerned are not sealed past it, so they wait and are never wrong (I4).
 */
public final class Lacks {
  /** Starts the reason of each suspension that a fresh evaluation would cure. */
  private static final String LOST = "its state is lost: ";

  /** By then a copy has mostly ended a refusal, at the receiver or at the sender. */
  private static final long LASTING_MILLIS = 75_000;

  /**
   * A refusal by other shards that no copy has ended.
   *
   * @param lastStages by id, of the programs that run here and may have had tuples in those parts
   */
  public record Lasting(TrimmedParts parts, SortedMap<Long, Integer> lastStages) {}

  private final Frontier frontier;
  private final Inbox inbox;
  private final Evaluations evaluations;
  private final Function<Deployment, Planned> plans;
  private final Runnable changed;
  private @Nullable TrimmedParts trimmed;
  private long trimmedSince;

  Lacks(
      Frontier frontier,
      Inbox inbox,
      Evaluations evaluations,
      Function<Deployment, Planned> plans,
      Runnable changed) {
    this.frontier = frontier;
    this.inbox = inbox;
    this.evaluations = evaluations;
    this.plans = plans;
    this.changed = changed;
  }

  public static String reason(String why) {
    return LOST + why;
  }

  public static boolean isLoss(String reason) {
    return reason.startsWith(LOST);
  }

  public boolean any() {
    return inbox.isRefused() || !frontier.refusals().isEmpty();
  }

  /** Rises with each new refusal. */
  public long news() {
    return inbox.refusalsHeard() + frontier.refusals().count();
  }

  public boolean areEasedBy(Holdings others) {
    return inbox.isHelpedBy(others.trails())
        || frontier.refusals().byDepot().entrySet().stream()
            .anyMatch(refusal -> isAhead(others, refusal.getKey(), refusal.getValue()));
  }

  /** To be called now and then. It has the same parts for as long as the refusal lasts. */
  public Optional<Lasting> lasting(long now) {
    if (trimmed == null || !inbox.stillLacks(trimmed)) {
      trimmed = inbox.isRefused() ? inbox.trimmedParts() : null;
      trimmedSince = now;
    }
    if (trimmed == null
        || now - trimmedSince < LASTING_MILLIS
        || trimmed.version() > evaluations.version()) {
      return Optional.empty();
    }
    var lastStages = new TreeMap<Long, Integer>();
    for (Evaluation one : evaluations.all()) {
      long id = one.program().id();
      if (id <= trimmed.version() && isFedByShards(id)) {
        lastStages.put(id, one.planned().plan().stages().size() - 1);
      }
    }
    return Optional.of(new Lasting(trimmed, lastStages));
  }

  /** All the programs have had from other twins whatever was in those parts. */
  public void passOver(TrimmedParts parts) {
    // A twin that has started again since may have gone back to before it had that.
    if (parts.equals(trimmed) && inbox.stillLacks(parts)) {
      inbox.passOver(parts);
    }
  }

  /** No node has offered a copy that would help. */
  public void giveUp(Verdict verdict, boolean replayable) {
    inbox.giveUp(
        verdict,
        replayable,
        evaluations.version(),
        last ->
            loseIfFedByShards(
                evaluations.ids().stream().filter(program -> program <= last).toList(),
                "no node has what other shards sent to one of its shards"));
    if (verdict == Verdict.NOBODY_HAS_IT) {
      frontier
          .refusals()
          .byDepot()
          .forEach(
              (depot, programs) ->
                  lose(
                      programs,
                      frontier.sites().isOffice(depot)
                          ? "the office has purged or lost rows that it was built from. Unless it goes on within a minute, it still needs them: delete the program, and add it again with a later `start`"
                          : "no node has a copy, and %s has expired facts that it was built from. Add the program again, with a later `start`, or with a `since`"
                              .formatted(depot)));
    }
  }

  /** The programs that are suspended here because their state is lost. */
  public List<Long> lost() {
    return evaluations.suspended().stream()
        .filter(one -> isLoss(one.reason()))
        .map(Suspended::program)
        .toList();
  }

  /** Depots can send everything again, but other shards have trimmed their outboxes. */
  void loseIfFedByShards(List<Long> programs, String why) {
    lose(programs.stream().filter(this::isFedByShards).toList(), why);
  }

  /** A rebuilt shard has nothing of a lost site, and would contradict what it has answered. */
  void loseThoseThatForgot(WrittenOffSites lost) {
    for (Deployment run : evaluations.all().stream().map(Evaluation::program).toList()) {
      List<String> sites = lost.forgottenBy(run);
      if (!sites.isEmpty()) {
        lose(
            List.of(run.id()),
            "no node has a copy, and it was built from facts of %s that are written off. Unless it goes on by itself beyond them, add it again with a `since`"
                .formatted(String.join(" and ", sites)));
      }
    }
  }

  /** A change that was made while a site was silent waits for facts that will never come (I8). */
  void suspendIfItMissed(
      Deployment run, WrittenOffSites lost, BiPredicate<Deployment, String> mayRead) {
    List<String> sites =
        lost
            .missedBy(
                run,
                depot -> latestClose(frontier.sealed(depot, run.id())),
                depot -> latestClose(frontier.coverage(depot).usual()),
                depot -> frontier.sealed(depot, run.id()).position() == 0)
            .stream()
            .filter(depot -> !QuestionName.isQuestion(run.name()) && mayRead.test(run, depot))
            .toList();
    if (!sites.isEmpty()) {
      evaluations.suspend(
          run.id(),
          "it was changed while %s was silent, and lacks the facts of that site, which is written off. Replace it with `handover=false` and a `start` whose look-back is beyond them, or add it again with a `since`"
              .formatted(String.join(" and ", sites)));
      changed.run();
    }
  }

  private static long latestClose(Reach reach) {
    return reach.marks().stream().mapToLong(Mark::through).max().orElse(Time.NEVER);
  }

  private boolean isFedByShards(long program) {
    return evaluations
        .get(program)
        .filter(one -> plans.apply(one.program()).plan().stages().size() > 2)
        .isPresent();
  }

  private void lose(List<Long> programs, String why) {
    programs.forEach(program -> evaluations.suspend(program, reason(why)));
    changed.run();
  }

  private boolean isAhead(Holdings others, String depot, List<Long> programs) {
    return programs.stream()
        .anyMatch(program -> others.position(depot, program) > frontier.position(depot, program));
  }
}
