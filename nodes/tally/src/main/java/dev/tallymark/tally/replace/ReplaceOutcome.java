package dev.tallymark.tally.replace;

import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * How a request for new versions ended. Unless it is {@link Done} or {@link Unknown}, nothing has
 * changed.
 */
public sealed interface ReplaceOutcome {
  /**
   * The new versions give the answers after this time.
   *
   * @param warnings say what an old version cannot decide, or may be suspended for
   */
  record Done(long at, List<String> programs, List<String> warnings) implements ReplaceOutcome {
    public Done(long at, List<String> programs) {
      this(at, programs, List.of());
    }

    /** The same request again has the same outcome, though it plans nothing to warn of. */
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Done done && done.at == at && done.programs.equals(programs);
    }

    @Override
    public int hashCode() {
      return Objects.hash(at, programs);
    }
  }

  /** For each of these programs, the time that an answer or a progress has reached. */
  record TooLate(SortedMap<String, Long> reached) implements ReplaceOutcome {}

  /** The fleet was to choose the time, and these programs have answered for times far ahead. */
  record FarAhead(SortedMap<String, Long> reached) implements ReplaceOutcome {}

  /** For each of these programs, why it cannot have the runs that it would need. */
  record CannotStart(SortedMap<String, String> reasons) implements ReplaceOutcome {}

  /** The program has been removed. */
  record Gone() implements ReplaceOutcome {}

  /** The catalog has no room, or other changes or answers kept coming between. */
  record Refused() implements ReplaceOutcome {}

  /** The tables that are still needed leave no room for this one. */
  record NoRoomForTable() implements ReplaceOutcome {}

  /** These tally nodes did not say how far their subscribers have come. */
  record Silent(List<String> nodes) implements ReplaceOutcome {}

  /** Some tally node has not yet worked out again how far subscribers had come. */
  record Unsure() implements ReplaceOutcome {}

  /** The shards did not say which waits of these programs are open on facts that are gone. */
  record Unlisted(List<String> programs) implements ReplaceOutcome {}

  /** Too few depots replied. */
  record TooFewDepots() implements ReplaceOutcome {}

  /** The new versions would need facts of these depots, which have closed ahead and are off. */
  record SwitchedOff(List<String> depots) implements ReplaceOutcome {}

  /** The table would begin before this time, through which a depot has closed. */
  record Closed(long through) implements ReplaceOutcome {}

  /** The catalog did not answer. The same request again tells whether it was made. */
  record Unknown() implements ReplaceOutcome {}
}
