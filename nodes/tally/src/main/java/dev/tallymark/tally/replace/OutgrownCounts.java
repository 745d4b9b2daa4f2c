package dev.tallymark.tally.replace;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.QuestionName;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Gives a new version to each program that counts the rows of a relation which has gained a column.
 * Under the schema that it was deployed with, it takes rows that differ only there for one.
 */
final class OutgrownCounts {
  private record Outgrown(Deployment program, Optional<String> obstacle) {}

  /** The caller hears of the rest as unfinished, and the work goes on. */
  private static final long REPLY_MILLIS = 15_000;

  private static final String UNFINISHED =
      "Its new version has not been made yet. Send the schema again to see whether it has";

  private final Cutover.Context context;
  private final Catalog catalog;
  private final int revision;
  private final Deque<Deployment> waiting = new ArrayDeque<>();

  /** By the name of each program that has no such version, the reason. */
  private final SortedMap<String, String> behind = new TreeMap<>();

  private Consumer<List<String>> done;

  /** {@code done} is called once, with a warning for each program that is left as it was. */
  OutgrownCounts(Cutover.Context context, Catalog catalog, Consumer<List<String>> done) {
    this.context = context;
    this.catalog = catalog;
    this.done = done;
    revision = catalog.current().schema().revision();
  }

  void start() {
    List<Deployment> older =
        catalog.current().programs().values().stream()
            .filter(one -> one.schemaRevision() < revision && !QuestionName.isQuestion(one.name()))
            .toList();
    context
        .workers()
        .map(
            older,
            program ->
                Optional.of(program)
                    .filter(this::countsMoreNow)
                    .map(one -> new Outgrown(one, obstacle(one))),
            found -> {
              found.stream().flatMap(Optional::stream).forEach(this::add);
              context.host().clock().after(REPLY_MILLIS, this::reply);
              next();
            });
  }

  private boolean countsMoreNow(Deployment program) {
    return Language.countedColumns(schemaAt(revision), sourceOf(program))
        > Language.countedColumns(schemaAt(program.schemaRevision()), sourceOf(program));
  }

  /** What else its own text would change under the new revision. */
  private Optional<String> obstacle(Deployment program) {
    Schema before = schemaAt(program.schemaRevision());
    Schema now = schemaAt(revision);
    if (!latenessOf(program, before).equals(latenessOf(program, now))) {
      return Optional.of("The schema's lateness has changed too. Replace it to take both");
    }
    Source source = sourceOf(program);
    return NewSource.objection(Language.outputs(before, source), Language.outputs(now, source))
        .map(_ -> "Its outputs would change. Deploy it again under a new name");
  }

  private void add(Outgrown one) {
    behind.put(one.program.name(), one.obstacle.orElse(UNFINISHED));
    if (one.obstacle.isEmpty()) {
      waiting.add(one.program);
    }
  }

  private void next() {
    if (!(waiting.poll() instanceof Deployment program)) {
      reply();
      return;
    }
    long now = context.host().clock().wallMillis();
    Consumer<ReplaceOutcome> then =
        outcome -> {
          if (outcome instanceof ReplaceOutcome.Done || outcome instanceof ReplaceOutcome.Gone) {
            behind.remove(program.name());
          } else if (outcome instanceof ReplaceOutcome.CannotStart(var reasons)) {
            reasons.forEach(
                (name, why) -> behind.put(name, "It cannot have a new version: " + why));
          }
          next();
        };
    new Cutover(context, catalog, Restart.underSchema(program, revision, now), then).start();
  }

  private void reply() {
    done.accept(
        behind.entrySet().stream()
            .map(
                one ->
                    "`%s` counts rows once if they differ only in an added column. %s"
                        .formatted(one.getKey(), one.getValue()))
            .toList());
    done = _ -> {};
  }

  /** Of the streams whose late facts it counts. */
  private static Map<String, Long> latenessOf(Deployment program, Schema schema) {
    var lateness = new TreeMap<String, Long>();
    Language.check(schema, sourceOf(program))
        .value()
        .map(LateUnions::latenessIn)
        .ifPresent(lateness::putAll);
    lateness.values().removeIf(millis -> millis == 0);
    return lateness;
  }

  private Schema schemaAt(int number) {
    return context.genesis().atRevision(number).schema();
  }

  private static Source sourceOf(Deployment program) {
    return new Source(program.name(), program.source());
  }
}
