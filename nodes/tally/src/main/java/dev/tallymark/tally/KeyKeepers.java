package dev.tallymark.tally;

import dev.tallymark.analyzer.KeptKeys;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.seal.Time;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The running programs that keep a reference's keys for ever. A deploy refuses such rules, but an
 * earlier build may have taken them, or only another program may show that a column has such keys.
 */
final class KeyKeepers {
  /** By the id of a run. Touched only by {@link #follow}. */
  private final Map<Long, KeptKeys> found = new HashMap<>();

  private volatile List<String> names = List.of();

  /** The last step of a purge in which one of them ran. */
  private volatile long heldStep = Time.NEVER;

  /** To be called before the twins hear of that version. */
  void follow(Fleet fleet, Function<Deployment, Planned> plans) {
    if (fleet.office().isEmpty() || fleet.retention().factsMillis().isEmpty()) {
      return;
    }
    List<Deployment> runs =
        fleet.runs().filter(run -> !QuestionName.isQuestion(run.name())).toList();
    found.keySet().retainAll(runs.stream().map(Deployment::id).collect(Collectors.toSet()));
    Function<Deployment, KeptKeys> keys =
        run -> found.computeIfAbsent(run.id(), _ -> KeptKeys.of(plans.apply(run).plan()));
    Set<KeptKeys.Lookup> lookups =
        runs.stream()
            .flatMap(run -> keys.apply(run).lookups().stream())
            .collect(Collectors.toSet());
    names =
        runs.stream()
            .filter(run -> keys.apply(run).refusal(lookups).isPresent())
            .map(Deployment::name)
            .distinct()
            .toList();
    heldStep = names.isEmpty() ? heldStep : fleet.retention().purgedThrough();
  }

  List<String> names() {
    return names;
  }

  /** Only a checkpoint of a later step is sure to be without the last of them. */
  long holdBack(long purgedThrough) {
    return purgedThrough > heldStep ? purgedThrough : Time.NEVER;
  }
}
