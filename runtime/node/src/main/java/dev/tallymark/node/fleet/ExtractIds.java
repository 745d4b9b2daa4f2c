package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.share.Extract;
import dev.tallymark.analyzer.share.Form;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Shared tuples name their extract by 64 bits of a hash. Chance does not make two collide, but an
 * author can search for such a pair, and a twin would then give the tuples of one to the other.
 */
final class ExtractIds {
  private ExtractIds() {}

  /** Whether the change brings an extract that has the id of a different one. */
  static boolean collide(Fleet before, Fleet after) {
    Map<Long, Form> brought = new HashMap<>();
    for (Deployment program : after.programsNotIn(before)) {
      formsOf(program).forEach(form -> brought.put(form.id(), form));
    }
    return !brought.isEmpty()
        && Stream.concat(before.programs().values().stream(), after.programs().values().stream())
            .flatMap(ExtractIds::formsOf)
            .anyMatch(form -> !brought.getOrDefault(form.id(), form).equals(form));
  }

  private static Stream<Form> formsOf(Deployment program) {
    return program
        .runs()
        .flatMap(run -> run.outline().stream())
        .flatMap(outline -> outline.extracts().stream())
        .map(Extract::form);
  }
}
