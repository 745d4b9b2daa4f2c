package dev.tallymark.tally.why;

import dev.tallymark.analyzer.lookback.Stretch;
import dev.tallymark.analyzer.lookback.WindowEdge;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.Timeline;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The candidates of one output that are a version's to decide. A probe runs its rules over all of
 * history, so it also finds those of other versions' times. They are told apart as answers are: by
 * their positive facts, and by the time at which they would be final.
 */
final class Share {
  private static final Stretch ALL = new Stretch(Time.NEVER, Time.FOR_EVER, true, Time.FOR_EVER);
  private static final Stretch NO_FACT = new Stretch(0, 0, true, Time.FOR_EVER);

  private final Stretch stretch;
  private final long from;
  private final long until;
  private final Stretch within;

  /** A derivation with such a fact is final only after the version has begun. */
  private final Stretch afterTheChange;

  private final long lastClock;
  private final boolean hasEnded;
  private final boolean locatesFacts;
  private boolean isInDoubt;

  /**
   * @param locatesFacts whether the probe is to find the times of facts, which doubles its size
   */
  Share(
      Timeline.Period period,
      String output,
      Optional<Stretch> ofAnswers,
      long progress,
      boolean locatesFacts) {
    this.locatesFacts = locatesFacts;
    stretch = ofAnswers.orElse(ALL);
    from = period.tenure().from();
    until = endOf(period);
    long firstClock =
        Math.min(from, period.version().division().clocks().getOrDefault(output, from));
    afterTheChange = from == Time.NEVER ? ALL : new Stretch(firstClock, until, true, Time.FOR_EVER);
    // What it has given up is no other version's either.
    lastClock =
        period.end().givesUpEarlier()
            ? period.end().clocks().getOrDefault(output, Time.FOR_EVER)
            : stretch.through();
    within =
        new Stretch(
            Math.min(stretch.after(), stretch.readsBackAfter()),
            Math.min(lastClock, until),
            lastClock <= until && stretch.usesLaterFacts(),
            Time.FOR_EVER);
    hasEnded = until != Time.FOR_EVER && until <= progress;
  }

  static long endOf(Timeline.Period period) {
    return Math.max(period.tenure().until(), period.replacedAt());
  }

  /** Whether some candidate's key has not shown whose it is, so that its facts must be located. */
  boolean isInDoubt() {
    return isInDoubt;
  }

  /** The part of the share that one rule has. */
  final class OfRule {
    private final Subject subject;
    private final Rule rule;
    private final Phase first;
    private final List<Literal> facts;
    private final boolean hasOtherFacts;
    private final boolean readsAStream;
    private final Map<Stretch, String> outputs = new HashMap<>();
    private final Map<Stretch, Set<List<Term>>> keys = new HashMap<>();

    OfRule(Subject subject, ProbeProgram probe, Rule rule, Phase first) {
      this.subject = subject;
      this.rule = rule;
      this.first = first;
      facts =
          first.body().stream()
              .filter(one -> one instanceof Literal.Atom && !subject.needs().timeless(one))
              .toList();
      hasOtherFacts = rule.body().stream().anyMatch(one -> subject.addsFactsLater(one, rule));
      readsAStream = facts.stream().anyMatch(one -> subject.clockOf(one).isPresent());
      for (Stretch sought : List.of(within, afterTheChange, readsAStream ? ALL : NO_FACT)) {
        if (locatesFacts && !facts.isEmpty() && !sought.equals(ALL)) {
          outputs.computeIfAbsent(sought, _ -> probe.output(first.key(), first.body(), sought));
        }
      }
    }

    void load(ProbeRows rows) {
      outputs.forEach((sought, output) -> keys.put(sought, new HashSet<>(rows.of(output))));
    }

    boolean has(Candidates.Fate fate) {
      long stamp = leastStamp(fate);
      boolean isLateEnough = from == Time.NEVER || from < stamp || fate.mayWaitLonger();
      if ((hasEnded && fate.mayWaitLonger()) || isOfAnotherWindow(fate)) {
        return false;
      }
      if ((within.equals(ALL) || hasOtherFacts || stretch.passedOver().bridge().isPresent())
          && isLateEnough
          && stamp <= until) {
        return true;
      }
      if (facts.isEmpty() || (!readsAStream && isDerivedIn(NO_FACT, fate))) {
        long last = Math.max(stretch.factlessUntil(), stretch.passedOver().lastDeadline());
        return stamp == Time.NEVER || (isLateEnough && stamp <= Math.min(last, until));
      }
      return (lastClock != Time.FOR_EVER || stamp <= until)
          && (within.equals(ALL) || isDerivedIn(within, fate))
          && (isLateEnough || isDerivedIn(afterTheChange, fate));
    }

    /** Whether the candidate follows from a fact in the stretch, or from none at all. */
    private boolean isDerivedIn(Stretch sought, Candidates.Fate fate) {
      if (keys.get(sought) instanceof Set<List<Term>> found) {
        return found.contains(first.key().stream().map(fate.key()::get).toList());
      }
      List<Long> clocks = clocksOf(facts, fate).toList();
      isInDoubt |= clocks.size() < facts.size();
      return clocks.stream().anyMatch(it -> sought.after() < it && it <= sought.through())
          && (sought.usesLaterFacts() || Collections.max(clocks) <= sought.through());
    }

    private Stream<Long> clocksOf(List<Literal> body, Candidates.Fate fate) {
      return body.stream()
          .flatMap(literal -> subject.clockOf(literal).stream())
          .flatMap(clock -> timeOf(clock, fate).stream());
    }

    private long leastStamp(Candidates.Fate fate) {
      return clocksOf(rule.body(), fate).reduce(fate.waitsThrough(), Math::max);
    }

    private boolean isOfAnotherWindow(Candidates.Fate fate) {
      return stretch.afterWindow().flatMap(edge -> isUpTo(edge, fate)).orElse(false)
          || !stretch.passedOver().lastWindow().flatMap(edge -> isUpTo(edge, fate)).orElse(true);
    }

    private Optional<Boolean> isUpTo(WindowEdge edge, Candidates.Fate fate) {
      return timeOf(rule.head().arguments().get(edge.column()), fate).map(it -> it <= edge.last());
    }
  }

  private static Optional<Long> timeOf(Term term, Candidates.Fate fate) {
    return fate.key().getOrDefault(term, term) instanceof Term.Numeric time
        ? Optional.of(time.bits())
        : Optional.empty();
  }
}
