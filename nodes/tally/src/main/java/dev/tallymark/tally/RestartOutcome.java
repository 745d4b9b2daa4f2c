package dev.tallymark.tally;

import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.Optional;

/** How a resume or a change of priority ended. */
public sealed interface RestartOutcome {
  /** The program as it is now. */
  record Done(Deployment program) implements RestartOutcome {}

  /** Somebody has removed the program. */
  record Gone() implements RestartOutcome {}

  /** One of its runs is critical, and the caller may not change that. */
  record Critical() implements RestartOutcome {}

  /** One of its runs {@linkplain Deployment#isStranded is stranded}. */
  record Stranded() implements RestartOutcome {}

  /** The run would read facts that are gone, by its own plan or by this later one. */
  record FactsMissing(Deployment run, Optional<CompiledProgram> later) implements RestartOutcome {}

  /** It would stand still for these depots, which have closed ahead or left, and are off. */
  record SwitchedOff(List<String> depots) implements RestartOutcome {}

  /** It needed a new version, and could not have one. */
  record NoNewVersion(ReplaceOutcome why) implements RestartOutcome {}

  /** The catalog has no room for its plan, or the caller's token or precondition has failed. */
  record Refused() implements RestartOutcome {}

  /** The catalog did not answer. The same request again is safe. */
  record Unknown() implements RestartOutcome {}
}
