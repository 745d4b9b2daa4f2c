package dev.tallymark.tally.why;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.why.Candidates.Fate;
import dev.tallymark.tally.why.VersionSpan.Place;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * Says of which version's time each candidate of a probe is. Most keys show the clocks of their
 * facts. For the others, the probe has given the stamp of the derivation that it met first, and
 * only if that is another version's does a second probe look for one of this version.
 */
final class CandidatePlaces {
  private final Subject subject;
  private final VersionSpan span;
  private final ProbeRows rows;
  private final LongFunction<ProbeRows> probeAfter;
  private final Map<Long, ProbeRows> probed = new HashMap<>();

  /**
   * @param probeAfter gives the bindings that have a derivation after a time, and by the span's end
   */
  CandidatePlaces(
      Subject subject, VersionSpan span, ProbeRows rows, LongFunction<ProbeRows> probeAfter) {
    this.subject = subject;
    this.span = span;
    this.rows = rows;
    this.probeAfter = probeAfter;
  }

  Place of(Fate fate) {
    Place shown = span.placeOf(subject, fate);
    if ((shown != Place.WITHIN && shown != Place.BEFORE) || !hidesAClock(fate)) {
      return shown;
    }
    boolean isLateEnough = fate.mayWaitLonger() || span.from() < fate.shownStamp(subject);
    long after = isLateEnough ? Time.NEVER : span.from();
    List<Term> row = List.copyOf(fate.key().values());
    long stamp = rows.stamp(fate.output(), row).orElseThrow();
    if (stamp == Time.NEVER) {
      return shown;
    }
    if ((after < stamp && stamp <= span.until())
        || probed.computeIfAbsent(after, probeAfter::apply).stamp(fate.output(), row).isPresent()) {
      return Place.WITHIN;
    }
    return stamp > span.until() ? Place.AFTER : Place.BEFORE;
  }

  private boolean hidesAClock(Fate fate) {
    return fate.phase().body().stream()
        .filter(literal -> literal instanceof Literal.Atom)
        .filter(atom -> !subject.needs().timeless(atom))
        .anyMatch(
            atom ->
                subject
                    .clockOf(atom)
                    .filter(clock -> Subject.isConstant(fate.key().getOrDefault(clock, clock)))
                    .isEmpty());
  }
}
