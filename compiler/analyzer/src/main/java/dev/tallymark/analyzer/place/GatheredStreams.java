package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Tells when spreading a plan is in vain. If one step gathers every fact of a stream, the first
 * shard takes that stream's load whatever else is done, and hashing it for another step only sends
 * it twice.
 */
final class GatheredStreams {
  private GatheredStreams() {}

  /**
   * Whether the depots spread something, and only what comes from streams that they gather whole.
   */
  static boolean areAllThatIsSpread(Outline depots, Namespace names) {
    var gathered = new HashSet<String>();
    var spread = new HashSet<String>();
    for (Send send : depots.sends) {
      if (send instanceof Send.ByKey byKey && byKey.key().isEmpty()) {
        wholeStream(send.relation(), depots, names).ifPresent(gathered::add);
      } else {
        addBeneath(send.relation(), depots, spread);
      }
    }
    spread.removeIf(relation -> !names.isStream(relation));
    return !spread.isEmpty() && gathered.containsAll(spread);
  }

  /** The stream of which the relation keeps the time of every fact. */
  private static Optional<String> wholeStream(String relation, Outline depots, Namespace names) {
    for (Step step : depots.steps) {
      if (step instanceof Step.Join(Atom head, List<Literal> body)
          && head.relation().equals(relation)
          && body.size() == 1
          && body.getFirst() instanceof Atom source
          && source.arguments().equals(List.copyOf(Variables.of(source)))) {
        if (names.isStream(source.relation())) {
          int clock = names.relation(source.relation()).indexOf(Column.Role.CLOCK);
          return Optional.of(source.relation())
              .filter(_ -> head.arguments().contains(source.arguments().get(clock)));
        }
        if (relation.equals(source.relation() + Exchanges.ROUTED)) {
          return wholeStream(source.relation(), depots, names);
        }
      }
    }
    return Optional.empty();
  }

  private static void addBeneath(String relation, Outline depots, Set<String> found) {
    if (found.add(relation)) {
      depots.steps.stream()
          .filter(step -> step.head().relation().equals(relation))
          .flatMap(step -> Steps.inputs(step).stream())
          .forEach(input -> addBeneath(input, depots, found));
    }
  }
}
