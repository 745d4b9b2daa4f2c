package dev.tallymark.tally.disclose;

import dev.tallymark.node.fleet.AnswerFence;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;

/**
 * Which answers a node's twins may have disclosed. It goes by what the node's answer logs go by,
 * since a twin hears of changes later, and a value that is disclosed cannot be taken back.
 *
 * @param fences those that hold answers back at this node
 * @param isSure whether the node is known to have missed no fence
 */
public record DisclosureLimits(Fleet fleet, List<AnswerFence> fences, boolean isSure) {
  /** The run's answers that are stamped later must wait, since they may turn out to be nobody's. */
  long waitsAfter(Deployment run) {
    if (!isSure || (run.id() <= fleet.version() && asItIsNow(run).isEmpty())) {
      return Time.NEVER;
    }
    return fences.stream()
        .filter(fence -> fence.origins().contains(run.origin()))
        .mapToLong(AnswerFence::limit)
        .min()
        .orElse(Time.FOR_EVER);
  }

  /** No node keeps the run's answers that are stamped later. */
  long endsAt(Deployment run) {
    return asItIsNow(run).map(now -> now.tenure().until()).orElse(Time.FOR_EVER);
  }

  private Optional<Deployment> asItIsNow(Deployment run) {
    return Optional.ofNullable(fleet.programs().get(run.name()))
        .flatMap(program -> program.runs().filter(one -> one.id() == run.id()).findFirst());
  }
}
