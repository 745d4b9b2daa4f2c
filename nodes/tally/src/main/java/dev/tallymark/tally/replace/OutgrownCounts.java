package dev.tallymark.tally.replace;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds to the schema, and in the same step gives a new version to each program that counts the rows
 * of a relation which gains a column. Under the schema that it was deployed with, it would take
 * rows that differ only there for one.
 */
final class OutgrownCounts {
  private record Outgrown(Deployment program, Optional<String> obstacle) {}

  private final Cutover.Context context;
  private final Catalog catalog;
  private final SchemaChanges next;
  private final int revision;
  private final Consumer<ReplaceOutcome> done;

  /** By their names, the programs that are to have such a version. */
  private final SortedMap<String, Long> origins = new TreeMap<>();

  /** By the name of each program that can have none, the reason. */
  private final SortedMap<String, String> behind = new TreeMap<>();

  /** {@code done} is called once. It has a warning for each program that is left as it was. */
  OutgrownCounts(
      Cutover.Context context, Catalog catalog, SchemaChanges next, Consumer<ReplaceOutcome> done) {
    this.context = context.supposing(next);
    this.catalog = catalog;
    this.next = next;
    this.done = done;
    revision = next.revision();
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
              attempt();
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
    one.obstacle.ifPresentOrElse(
        reason -> behind.put(one.program.name(), reason),
        () -> origins.put(one.program.name(), one.program.origin()));
  }

  private void attempt() {
    if (!origins.isEmpty()) {
      var change =
          new NewColumns(next, List.copyOf(origins.values()), context.host().clock().wallMillis());
      new Cutover(context, catalog, change, this::goOn).start();
    } else if (catalog.current().schema().equals(next)) {
      reply(List.of());
    } else {
      catalog.propose(
          new Change.ExtendSchema(next),
          outcome -> {
            switch (outcome) {
              case CHANGED, ALREADY_SO -> reply(List.of());
              case UNKNOWN -> done.accept(new ReplaceOutcome.Unknown());
              case REFUSED -> done.accept(new ReplaceOutcome.Refused());
            }
          });
    }
  }

  /** No program bars the addition for longer than a node is silent. */
  private void goOn(ReplaceOutcome outcome) {
    switch (outcome) {
      case ReplaceOutcome.Done made -> reply(made.warnings());
      case ReplaceOutcome.CannotStart(var reasons) -> without(reasons.keySet(), reasons::get);
      case ReplaceOutcome.FarAhead(var reached) ->
          without(reached.keySet(), name -> "it has had an answer at " + reached.get(name));
      case ReplaceOutcome.TooLate(var reached) ->
          without(reached.keySet(), _ -> "every depot has closed for ever");
      case ReplaceOutcome.SwitchedOff(var depots) ->
          without(
              Set.copyOf(origins.keySet()),
              _ ->
                  "it needs %s, which is off. Send the schema again once that is back"
                      .formatted(String.join(" and ", depots)));
      default -> done.accept(outcome);
    }
  }

  private void without(Set<String> names, Function<String, @Nullable String> reason) {
    names.forEach(name -> behind.put(name, "It cannot have a new version: " + reason.apply(name)));
    origins.keySet().removeAll(names);
    attempt();
  }

  private void reply(List<String> ofThePlans) {
    Stream<String> own =
        behind.entrySet().stream()
            .map(
                one ->
                    "`%s` counts rows once if they differ only in an added column. %s"
                        .formatted(one.getKey(), one.getValue()));
    done.accept(
        new ReplaceOutcome.Done(
            Time.NEVER,
            List.copyOf(origins.keySet()),
            Stream.concat(own, ofThePlans.stream()).toList()));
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
