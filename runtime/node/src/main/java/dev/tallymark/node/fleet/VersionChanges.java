package dev.tallymark.node.fleet;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** What the changes that give programs new versions make of a fleet. */
final class VersionChanges {
  private VersionChanges() {}

  static Transition fence(Fleet fleet, Change.FenceAnswers asked) {
    Revisions held = fleet.revisions();
    var fence =
        new AnswerFence(
            fleet.version() + 1, asked.token(), asked.relation(), asked.origins(), asked.limit());
    boolean already = held.fenceWith(asked.token()).isPresent();
    return already || held.fences().values().stream().anyMatch(fence::overlaps)
        ? Transition.unchanged(fleet, already)
        : Transition.changed(fleet.with(fence.id(), fleet.programs(), held.with(fence)));
  }

  static Transition lift(Fleet fleet, long token) {
    return fleet
        .revisions()
        .fenceWith(token)
        .map(fleet.revisions()::without)
        .map(left -> Transition.changed(fleet.with(fleet.version() + 1, fleet.programs(), left)))
        .orElse(Transition.unchanged(fleet, true));
  }

  static Transition note(Fleet fleet, Change.NoteQuestionEnd end) {
    Revisions later = fleet.revisions().with(end);
    return later.askedThrough().equals(fleet.revisions().askedThrough())
        ? Transition.unchanged(fleet, true)
        : Transition.changed(fleet.with(fleet.version() + 1, fleet.programs(), later));
  }

  /** All or nothing. Each new run takes a version of the catalog for its id. */
  static Transition schedule(Fleet fleet, Change.ScheduleRuns change, long reign) {
    Revisions revisions = fleet.revisions();
    if (change.fence().isPresent()) {
      if (!revisions.fences().containsValue(change.fence().get())) {
        return Transition.unchanged(fleet, false);
      }
      revisions = revisions.without(change.fence().get());
    }
    if (change.table().orElse(null) instanceof StaticTable table) {
      if (!mayAdd(fleet, table, change)) {
        return Transition.unchanged(fleet, false);
      }
      revisions = revisions.with(table);
    }
    PagedMap<Deployment> programs = fleet.programs();
    var ids = new AtomicLong(fleet.version());
    for (Change.Schedule schedule : change.schedules()) {
      Deployment draft = schedule.draft();
      if (!(programs.get(draft.name()) instanceof Deployment held)
          || held.id() != schedule.basis()
          || !knowsItsTables(draft, revisions)
          || !(numbered(
                      draft,
                      (change.keepsMoves() ? held.restartable() : held.runs()).toList(),
                      fleet,
                      ids,
                      reign)
                  .orElse(null)
              instanceof Deployment made)) {
        return Transition.unchanged(fleet, false);
      }
      programs = programs.with(made.name(), made);
    }
    Fleet next = fleet.with(Math.max(ids.get(), fleet.version() + 1), programs, revisions);
    SchemaChanges schema = change.schema().orElse(fleet.schema());
    if (schema.equals(fleet.schema())) {
      return Transition.changed(next);
    }
    return schema.revision() == fleet.schema().revision() + 1
            && hasExamined(change, fleet, Deployment::mayCountRows)
        ? Transition.changed(next.withSchema(schema))
        : Transition.unchanged(fleet, false);
  }

  /** Adds a program whose runs have yet to be given their ids. */
  static Transition add(Fleet fleet, Deployment draft, long reign) {
    var ids = new AtomicLong(fleet.version());
    return Optional.of(draft)
        .filter(_ -> knowsItsTables(draft, fleet.revisions()))
        .flatMap(_ -> numbered(draft, List.of(), fleet, ids, reign))
        .map(
            program ->
                Transition.changed(
                    fleet.with(
                        ids.get(),
                        fleet.programs().with(program.name(), program),
                        fleet.revisions())))
        .orElse(Transition.unchanged(fleet, false));
  }

  static Transition endRuns(Fleet fleet, List<Long> ids) {
    var ended = new HashSet<>(ids);
    PagedMap<Deployment> programs = fleet.programs();
    boolean changed = false;
    for (long id : ids) {
      if (fleet.withId(id).map(Deployment::name).map(programs::get).orElse(null)
              instanceof Deployment program
          && program.earlierRuns().stream().anyMatch(run -> run.id() == id)) {
        List<Deployment> left =
            program.earlierWithMoves().stream().filter(run -> !ended.contains(run.id())).toList();
        programs = programs.with(program.name(), program.withEarlierRuns(left));
        changed = true;
      }
    }
    return changed
        ? Transition.changed(fleet.with(fleet.version() + 1, programs, fleet.revisions()))
        : Transition.unchanged(fleet, true);
  }

  /** A program that was planned before a table came would read the wrong one. */
  private static boolean knowsItsTables(Deployment draft, Revisions revisions) {
    return draft.options().versions().tablesKnown() == revisions.tables().size()
        || QuestionName.isQuestion(draft.name())
        || !revisions.mayConcern(draft.source());
  }

  /** No program that may read the relation has been overlooked, or has changed meanwhile. */
  private static boolean mayAdd(Fleet fleet, StaticTable table, Change.ScheduleRuns change) {
    return table.version() == fleet.revisions().tablesOf(table.relation()).size() + 2
        && fleet.revisions().hasRoomFor(table)
        && hasExamined(change, fleet, one -> one.mayRead(table.relation()));
  }

  private static boolean hasExamined(
      Change.ScheduleRuns change, Fleet fleet, Predicate<Deployment> mayBeConcerned) {
    var examined = new HashSet<>(change.unaffected());
    change.schedules().forEach(schedule -> examined.add(schedule.basis()));
    return fleet.programs().values().stream()
        .allMatch(one -> examined.contains(one.id()) || !mayBeConcerned.test(one));
  }

  /** Empty if a run that is to go on has gone, or if a new one lacks its facts or its shards. */
  private static Optional<Deployment> numbered(
      Deployment draft, List<Deployment> running, Fleet fleet, AtomicLong ids, long reign) {
    var runs = new ArrayList<Deployment>();
    for (Deployment run : draft.versionRuns()) {
      Optional<Deployment> made =
          run.id() == Deployment.NO_ID
              ? Optional.of(run)
                  .filter(_ -> fleet.generations().has(run.generation()))
                  .filter(_ -> MissingFacts.ofRun(fleet, run).isEmpty())
                  .filter(_ -> !fleet.retention().isOutlastedBy(run))
                  .filter(
                      _ -> !fleet.revisions().hasDroppedAny(run.startPoint().scope().allTables()))
                  .map(_ -> run.withId(ids.incrementAndGet(), reign))
              : running.stream()
                  .filter(held -> held.id() == run.id())
                  .findFirst()
                  .map(held -> held.withTenure(run.tenure()).withSource(run.source()));
      if (made.isEmpty()) {
        return Optional.empty();
      }
      runs.add(made.get());
    }
    Deployment newest = runs.removeLast();
    return Optional.of(
        newest
            .with(newest.options().withVersions(draft.options().versions()))
            .withEarlierRuns(runs));
  }
}
