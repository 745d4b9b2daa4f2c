package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.share.Extract;
import dev.tallymark.analyzer.share.Form;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Shared tuples name their extract by 64 bits of a hash. Chance does not make two collide, but an
 * author can search for such a pair, and a twin would then give the tuples of one to the other.
 */
final class ExtractIds {
  private static final PagedMap.Summary<Deployment, Map<Long, List<Form>>> FORMS_BY_ID =
      page ->
          page.stream()
              .flatMap(ExtractIds::formsOf)
              .distinct()
              .collect(Collectors.groupingBy(Form::id));

  private ExtractIds() {}

  /** Whether the change brings an extract that has the id of a different one. */
  static boolean collide(Fleet before, Fleet after) {
    return after.programsNotIn(before).stream()
        .flatMap(ExtractIds::formsOf)
        .anyMatch(form -> hasAnotherWithIdOf(before, form) || hasAnotherWithIdOf(after, form));
  }

  private static boolean hasAnotherWithIdOf(Fleet fleet, Form form) {
    return fleet.programs().summaries(FORMS_BY_ID).stream()
        .flatMap(page -> page.getOrDefault(form.id(), List.of()).stream())
        .anyMatch(other -> !other.equals(form));
  }

  private static Stream<Form> formsOf(Deployment program) {
    return program
        .runs()
        .flatMap(run -> run.outline().stream())
        .flatMap(outline -> outline.extracts().stream())
        .map(Extract::form);
  }
}
