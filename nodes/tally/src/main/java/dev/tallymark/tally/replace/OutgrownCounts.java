package dev.tallymark.tally.replace;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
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
  /** {@code versions} are those that have answers left to give. */
  private record Subject(Deployment program, List<ProgramVersion> versions) {}

  private record Outgrown(Deployment program, Optional<String> obstacle) {}

  private static final String REMEDY =
      ". If no two rows will differ only there, make this call with `handover=false`";

  private static final int MOST_OVERTAKEN = 16;

  private final Cutover.Context context;
  private final Catalog catalog;
  private final Catalog asCaller;
  private final SchemaChanges next;
  private final int revision;
  private final boolean handover;
  private final DeployPause pause;
  private final Consumer<ReplaceOutcome> done;

  /** The ids of the programs that have been looked at. */
  private final Set<Long> surveyed = new HashSet<>();

  /** By their names, the programs that are to have such a version. */
  private final SortedMap<String, Long> origins = new TreeMap<>();

  private final SortedSet<String> renewed = new TreeSet<>();
  private final List<String> warnings = new ArrayList<>();

  /** By the name of each program that can have none, the reason. */
  private final SortedMap<String, String> behind = new TreeMap<>();

  /** How often a survey has found a program that the addition outgrows. */
  private int outgrown;

  private int overtaken;

  /**
   * @param handover false if a program that can have no new version is to go on as it is
   * @param done is called once. It has a warning for each such program.
   */
  OutgrownCounts(
      Cutover.Context context,
      Catalog catalog,
      Catalog asCaller,
      SchemaChanges next,
      boolean handover,
      Consumer<ReplaceOutcome> done) {
    this.context = context.supposing(next);
    this.catalog = catalog;
    this.asCaller = asCaller;
    this.next = next;
    this.handover = handover;
    pause = new DeployPause(context, catalog);
    this.done =
        outcome -> {
          pause.end();
          done.accept(outcome);
        };
    revision = next.revision();
  }

  void start() {
    survey(this::attempt);
  }

  private Stream<Deployment> unsurveyed() {
    return counting().filter(one -> !surveyed.contains(one.id()));
  }

  private Stream<Deployment> counting() {
    return catalog.current().programs().values().stream().filter(Deployment::mayCountRows);
  }

  private List<Long> surveyedIds() {
    return counting().map(Deployment::id).filter(surveyed::contains).toList();
  }

  /** See {@link Revision#findUnaffected}. A newcomer that needs no version spoils no plan. */
  private void surveyNewcomers(Consumer<Optional<List<Long>>> then) {
    int known = outgrown;
    Runnable reply = () -> then.accept(Optional.of(surveyedIds()).filter(_ -> outgrown == known));
    if (unsurveyed().findAny().isPresent()) {
      survey(reply);
    } else {
      reply.run(); // answers are held meanwhile, and the workers may be busy
    }
  }

  private void survey(Runnable then) {
    List<Subject> subjects = unsurveyed().map(this::subjectOf).toList();
    subjects.forEach(one -> surveyed.add(one.program.id()));
    context
        .workers()
        .map(
            subjects,
            this::examine,
            found -> {
              found.stream().flatMap(Optional::stream).forEach(this::add);
              then.run();
            });
  }

  private Subject subjectOf(Deployment program) {
    long progress = context.answers().progress(program);
    return new Subject(
        program,
        new Timeline(program.history())
            .periods().stream()
                .filter(period -> period.tenure().until() > progress)
                .map(Timeline.Period::version)
                .toList());
  }

  private Optional<Outgrown> examine(Subject subject) {
    if (subject.versions.stream().noneMatch(one -> one.isOutgrownBy(revision, context.genesis()))) {
      return Optional.empty();
    }
    return Optional.of(
        new Outgrown(
            subject.program,
            subject.versions.stream().map(this::obstacle).flatMap(Optional::stream).findFirst()));
  }

  /** What else its own text would change under the new revision. */
  private Optional<String> obstacle(ProgramVersion version) {
    Schema before = schemaAt(version.schemaRevision());
    Schema now = schemaAt(revision);
    if (!latenessOf(version, before).equals(latenessOf(version, now))) {
      return Optional.of(
          "A new version would have another lateness. Make that change first, and replace the program to take it");
    }
    Source source = sourceOf(version);
    return NewSource.objection(Language.outputs(before, source), Language.outputs(now, source))
        .map(_ -> "A new version would have other outputs. Deploy it again after the addition");
  }

  private void add(Outgrown one) {
    outgrown++;
    one.obstacle.ifPresentOrElse(
        reason -> behind.put(one.program.name(), reason),
        () -> origins.put(one.program.name(), one.program.origin()));
  }

  private void attempt() {
    int known = outgrown;
    boolean isMade = catalog.current().schema().equals(next);
    if (handover && !behind.isEmpty() && !isMade) {
      var reasons = new TreeMap<>(behind);
      reasons.replaceAll(
          (_, reason) ->
              "it would count rows once if they differ only in an added column. "
                  + reason
                  + REMEDY);
      done.accept(new ReplaceOutcome.CannotStart(reasons));
    } else if (!origins.isEmpty()) {
      var change =
          new NewColumns(
              next,
              List.copyOf(origins.values()),
              context.host().clock().wallMillis(),
              this::surveyNewcomers);
      // Once the addition is made, the caller's tag of the schema is stale.
      new Cutover(context, isMade ? catalog : asCaller, change, outcome -> goOn(outcome, known))
          .start();
    } else if (isMade) {
      reply();
    } else {
      asCaller.propose(
          new Change.ScheduleRuns(
              Optional.empty(),
              Optional.empty(),
              List.of(),
              surveyedIds(),
              true,
              Optional.of(next)),
          outcome -> {
            switch (outcome) {
              case CHANGED, ALREADY_SO -> reply();
              case UNKNOWN -> done.accept(new ReplaceOutcome.Unknown());
              case REFUSED -> afterRefusal(known);
            }
          });
    }
  }

  private void goOn(ReplaceOutcome outcome, int knownOutgrown) {
    switch (outcome) {
      case ReplaceOutcome.Done made -> {
        warnings.addAll(made.warnings());
        renewed.addAll(origins.keySet());
        reply();
      }
      case ReplaceOutcome.Refused _ -> afterRefusal(knownOutgrown);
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

  /** The catalog refuses an addition that has overlooked a program. */
  private void afterRefusal(int knownOutgrown) {
    if ((outgrown > knownOutgrown || unsurveyed().findAny().isPresent())
        && ++overtaken < MOST_OVERTAKEN) {
      pause.begin(this::start);
    } else {
      done.accept(new ReplaceOutcome.Refused());
    }
  }

  private void reply() {
    Stream<String> own =
        behind.entrySet().stream()
            .map(
                one ->
                    "`%s` counts rows once if they differ only in an added column. %s"
                        .formatted(one.getKey(), one.getValue()));
    done.accept(
        new ReplaceOutcome.Done(
            Time.NEVER, List.copyOf(renewed), Stream.concat(own, warnings.stream()).toList()));
  }

  /** Of the streams whose late facts it counts. */
  private static Map<String, Long> latenessOf(ProgramVersion version, Schema schema) {
    var lateness = new TreeMap<String, Long>();
    Language.check(schema, sourceOf(version))
        .value()
        .map(LateUnions::latenessIn)
        .ifPresent(lateness::putAll);
    lateness.values().removeIf(millis -> millis == 0);
    return lateness;
  }

  private Schema schemaAt(int number) {
    return context.genesis().atRevision(number).schema();
  }

  private static Source sourceOf(ProgramVersion version) {
    return new Source("program", version.source());
  }
}
