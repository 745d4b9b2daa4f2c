package dev.tallymark.tally.question;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookup.LookupPlan;
import dev.tallymark.analyzer.privacy.Guesses;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.ClosedAhead;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.link.LogEnd;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.twin.SwitchedOffDepots.Debt;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Finds where one question ends, and starts its runs: as lookups if it can, and else deployed. */
final class QuestionRuns {
  /** A depot that is slow to reply must not make a question fail at once. */
  private static final int POLLS = 8;

  record Fetched(LookupPlan plan, DepotReplies replies) {}

  private final Caller caller;
  private final KeptFacts kept;

  /** Whom the ledgers and the caps charge. Only {@link QuestionName#ASK} discloses by a lookup. */
  private final String account;

  private final Source source;
  private final AwaitedSites sites;

  /** The logs of the depots that gave no reply, and are known to have closed far enough. */
  private final SortedMap<String, ClosedAhead> switchedOff = new TreeMap<>();

  /** Its guesses count only once it has a plan that can run. */
  private Optional<Guesses> uncharged;

  QuestionRuns(
      Caller caller,
      KeptFacts kept,
      String account,
      Source source,
      AwaitedSites sites,
      Guesses guesses) {
    this.caller = caller;
    this.kept = kept;
    this.account = account;
    this.source = source;
    this.sites = sites;
    uncharged = Optional.of(guesses);
  }

  /** Asks the depots before the question's end is known. */
  Optional<Fetched> fetchAhead(LookupPlan plan) {
    if (!account.equals(QuestionName.ASK)) {
      return Optional.empty();
    }
    chargeFor(plan.lookBack());
    var lookup = new Lookup(plan, QuestionName.ASK, OptionalLong.empty()).awaiting(sites);
    return RunningLookup.fetch(caller, kept, lookup, 0).map(got -> new Fetched(plan, got));
  }

  /**
   * Sites that have closed ahead of the depots and of the time of day put no table off. The
   * office's closes put none off at all, and bring no tick.
   */
  long usualEnd(
      List<Integer> streams, boolean readsATable, boolean hasTicks, Optional<Fetched> ahead) {
    long closed = closedThrough(streams, ahead);
    if (areReferences(streams) && (readsATable || hasTicks)) {
      return Math.min(closed, usualEndForReferences(hasTicks));
    }
    if (!readsATable || sites.depots().equals(Depots.ALL)) {
      return closed;
    }
    long now = timeOfDay();
    return closed <= now ? closed : Math.clamp(closedByAllInReach(streams), now, closed);
  }

  /** One with no tick needs no depot. It goes by their closes only to put no table off. */
  private long usualEndForReferences(boolean hasTicks) {
    if (!hasTicks && ClosingClock.allowanceOf(caller.fleet(), caller.genesis()).isPresent()) {
      return timeOfDay();
    }
    DepotLogs logs = caller.pollSites(Depots.ALL, false);
    if (hasTicks && logs.ends().isEmpty() && !logs.silent().isEmpty()) {
      throw noReplyFrom(logs.silent());
    }
    return hasTicks || leastHorizon(logs) != Time.NEVER ? leastHorizon(logs) : timeOfDay();
  }

  private static long leastHorizon(DepotLogs logs) {
    return logs.ends().values().stream().mapToLong(LogEnd::horizon).min().orElse(Time.NEVER);
  }

  /**
   * For a question that has ended: sees to it that no table of those relations begins before its
   * end. Unless it has waited for every depot, those that a table asks may not have come so far.
   */
  void keepTablesUpTo(long end, Set<String> relations, List<Integer> streams) {
    if ((sites.equals(AwaitedSites.EVERY) && !areReferences(streams)) || isNoted(end, relations)) {
      return;
    }
    long now = timeOfDay();
    if (end > now) {
      // No caller may put everybody's tables off into the future.
      long last = Math.max(now, closedByAllInReach(streams));
      if (end > last) {
        throw new QuestionFailed(
            QuestionFailed.Kind.REFUSED,
            "A new table may yet begin at %d, so answers that read `%s` are final only up to then. Give that as `through`, or leave it out."
                .formatted(last, relations.iterator().next()));
      }
    }
    var note = new Change.NoteQuestionEnd(List.copyOf(relations), end);
    var _ = caller.<Catalog.Outcome>await((node, done) -> node.catalog().propose(note, done));
    if (!isNoted(end, relations)) {
      throw new QuestionFailed(
          QuestionFailed.Kind.UNAVAILABLE, "Most of the tally nodes are out of reach. Ask again.");
    }
  }

  private boolean isNoted(long end, Set<String> relations) {
    Revisions revisions = caller.fleet().revisions();
    return relations.stream().allMatch(relation -> revisions.askedThrough(relation) >= end);
  }

  private boolean areReferences(List<Integer> streams) {
    return !streams.isEmpty() && streams.stream().allMatch(caller.genesis().schema()::isReference);
  }

  private long timeOfDay() {
    return caller.await((node, done) -> done.accept(node.tally().questions().wallMillis()));
  }

  /** By the depots that reply: those streams, or for references any stream. */
  private long closedByAllInReach(List<Integer> streams) {
    boolean areReferences = areReferences(streams);
    DepotLogs logs = caller.pollSites(Depots.ALL, !areReferences);
    return areReferences
        ? leastHorizon(logs)
        : new AwaitedSites(Depots.ALL, true)
            .closedThrough(logs, streams, caller.genesis().schema());
  }

  private long closedThrough(List<Integer> streams, Optional<Fetched> ahead) {
    Schema schema = caller.genesis().schema();
    boolean readsAReference = streams.stream().anyMatch(schema::isReference);
    if (readsAReference && caller.fleet().office().isEmpty()) {
      throw new QuestionFailed(
          QuestionFailed.Kind.REFUSED,
          "This reads a reference, and the fleet has no office. Add one with `tallymark depot add office --office`.");
    }
    var withinReach = new AwaitedSites(sites.depots(), true);
    for (int poll = 1; ; poll++) {
      DepotLogs logs =
          poll == 1 && ahead.isPresent()
              ? ahead.get().replies.logs()
              : caller.pollSites(sites.depots(), readsAReference);
      Fleet fleet = caller.fleet();
      long others = withinReach.closedThrough(logs, streams, schema);
      if (sites.skipsSilent()) {
        return others;
      }
      long least = logs.ends().isEmpty() ? Time.FOR_EVER : others;
      List<String> unknown =
          logs.silent().stream()
              .filter(depot -> closedAhead(fleet, depot, least).isEmpty())
              .toList();
      if (unknown.isEmpty()) {
        logs.silent()
            .forEach(
                depot -> switchedOff.put(depot, closedAhead(fleet, depot, least).orElseThrow()));
        return least;
      }
      if (poll == POLLS) {
        throw noReplyFrom(unknown);
      }
    }
  }

  QuestionRun run(AskPlans plans, StartPoint start, long until, Optional<Fetched> ahead) {
    Supplier<QuestionRun> deploy = () -> deploy(plans.deployable(start, Time.NEVER), until);
    if (!switchedOff.isEmpty()
        || !account.equals(QuestionName.ASK)
        || !(plans.lookup(start, Time.NEVER).orElse(null) instanceof LookupPlan plan)) {
      return deploy.get();
    }
    chargeFor(plan.lookBack());
    var lookup = new Lookup(plan, QuestionName.ASK, OptionalLong.of(until)).awaiting(sites);
    Optional<DepotReplies> replies =
        ahead
            .filter(fetched -> fetched.plan.equals(plan))
            .map(Fetched::replies)
            .filter(got -> sites.skipsSilent() || got.logs().silent().isEmpty())
            .or(() -> RunningLookup.fetch(caller, kept, lookup, 0));
    return new RunningLookup(caller, kept, lookup, replies, deploy);
  }

  RunningQuestion deploy(Caller.Accepted plan, long until) {
    Compiler.Compiled compiled = plan.plan().compiled();
    Debt debt = Debt.of(compiled.plan(), compiled.lookBack().earliest());
    List<String> needed =
        switchedOff.entrySet().stream()
            .filter(off -> !debt.isSettledBy(off.getKey(), off.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    if (!needed.isEmpty()) {
      throw noReplyFrom(needed);
    }
    chargeFor(plan.compiled().lookBack());
    return RunningQuestion.start(
        caller, kept, account, source.text(), plan, OptionalLong.of(until), sites);
  }

  List<String> unreachedBy(Question.Complete run) {
    return run.logs().map(sites::unreached).orElse(List.of());
  }

  private void chargeFor(LookBack lookBack) {
    if (uncharged.orElse(null) instanceof Guesses all) {
      kept.require(caller.fleet(), lookBack);
      caller.charge(all);
      uncharged = Optional.empty();
    }
  }

  private static QuestionFailed noReplyFrom(List<String> depots) {
    return new QuestionFailed(
        QuestionFailed.Kind.UNAVAILABLE,
        ("These depots do not reply, and the answers may be among their facts: %s. Ask again"
                + " later, give `through` to wait for them, or `partial=true` to go without them.")
            .formatted(String.join(", ", depots)));
  }

  /** Its log, if it may be switched off, and is known to have closed through that time before. */
  private static Optional<ClosedAhead> closedAhead(Fleet fleet, String depot, long time) {
    return Optional.ofNullable(fleet.sites().get(depot))
        .flatMap(site -> site.status().closedAhead())
        .filter(log -> log.through() >= time);
  }
}
