package dev.tallymark.node.fleet;

import static java.util.function.Predicate.not;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import dev.tallymark.seal.Time;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * The part of a {@link Deployment} that can grow. It passes unchanged from the request to add a
 * program into the catalog. Each field has a tag, and a default for programs stored without it.
 *
 * @param outline made by the node that accepted the program. Without one, each depot compiles it.
 * @param lookBack its start point and what that makes it read. A program without one was deployed
 *     with a {@code since} alone.
 * @param plan what every tally node runs
 * @param previous set by the catalog while a change of priority or a resharding is under way
 * @param localWork what the plan was made for, and what any later plan of the program is made for
 * @param requested the start point that its author gave, once it has been evaluated from another
 * @param suspension why it is never evaluated: it took the place of a suspended run in a resharding
 */
public record ProgramOptions(
    Optional<Outline> outline,
    Optional<LookBack> lookBack,
    Optional<StoredPlan> plan,
    Lane lane,
    Optional<PreviousRun> previous,
    LocalWork localWork,
    Optional<StartPoint> requested,
    Versions versions,
    Optional<String> suspension) {
  public static final ProgramOptions DEFAULT =
      new ProgramOptions(
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          Lane.founding(Priority.NORMAL),
          Optional.empty(),
          LocalWork.AT_DEPOTS,
          Optional.empty(),
          Versions.NONE,
          Optional.empty());

  // Version 1 of the store had a flag for the outline here, and nothing else.
  private static final int UNTAGGED_EMPTY = 0;
  private static final int UNTAGGED_OUTLINE = 1;
  private static final int TAGGED = 2;

  private static final int OUTLINE_TAG = 1;
  private static final int LANE_TAG = 2;
  private static final int LOOK_BACK_TAG = 3;
  private static final int PLAN_TAG = 4;
  private static final int LOCAL_WORK_TAG = 5;
  private static final int REQUESTED_TAG = 6;
  private static final int SUSPENSION_TAG = 12;
  private static final int PREVIOUS_TAG = 21;
  private static final int VERSIONS_TAG = 22;

  public Priority priority() {
    return lane.priority();
  }

  /** See {@link LookBack#firstRead}. */
  public long firstRead() {
    return lookBack().map(LookBack::firstRead).orElse(Time.FOR_EVER);
  }

  /** See {@link LookBack#lateReadMillis}. */
  public OptionalLong lateReadMillis() {
    return lookBack().map(LookBack::lateReadMillis).orElse(OptionalLong.empty());
  }

  public ProgramOptions withCompiled(CompiledProgram compiled) {
    return new ProgramOptions(
        Optional.of(compiled.outline()),
        Optional.of(compiled.lookBack()),
        Optional.of(compiled.plan()),
        lane,
        previous,
        localWork,
        requested,
        versions,
        suspension);
  }

  public ProgramOptions withVersions(Versions kept) {
    return new ProgramOptions(
        outline, lookBack, plan, lane, previous, localWork, requested, kept, suspension);
  }

  public ProgramOptions withRequested(StartPoint asked) {
    return new ProgramOptions(
        outline,
        lookBack,
        plan,
        lane,
        previous,
        localWork,
        Optional.of(asked),
        versions,
        suspension);
  }

  /** As version 1 of the store had it: with an outline, but no plan. */
  public ProgramOptions withOutline(Outline made) {
    return new ProgramOptions(
        Optional.of(made),
        lookBack,
        plan,
        lane,
        previous,
        localWork,
        requested,
        versions,
        suspension);
  }

  ProgramOptions mapPlans(UnaryOperator<StoredPlan> change) {
    return new ProgramOptions(
        outline,
        lookBack,
        plan.map(change),
        lane,
        previous.map(run -> run.mapPlans(change)),
        localWork,
        requested,
        versions.mapPlans(change),
        suspension);
  }

  public ProgramOptions withPriority(Priority priority) {
    return in(lane.generation().lane(priority));
  }

  /** The plan must be for that generation. */
  public ProgramOptions withGeneration(Generation generation) {
    return in(generation.lane(priority()));
  }

  private ProgramOptions in(Lane other) {
    return new ProgramOptions(
        outline, lookBack, plan, other, previous, localWork, requested, versions, suspension);
  }

  public ProgramOptions withLocalWork(LocalWork where) {
    return new ProgramOptions(
        outline, lookBack, plan, lane, previous, where, requested, versions, suspension);
  }

  ProgramOptions withSuspension(Optional<String> reason) {
    return new ProgramOptions(
        outline, lookBack, plan, lane, previous, localWork, requested, versions, reason);
  }

  ProgramOptions withPrevious(Optional<PreviousRun> run) {
    return new ProgramOptions(
        outline, lookBack, plan, lane, run, localWork, requested, versions, suspension);
  }

  /** The start point of a program that reads the facts from that time on. */
  StartPoint startPoint(long since) {
    return lookBack.map(LookBack::startPoint).orElseGet(() -> StartPoint.hidingBefore(since));
  }

  public void write(Out out) {
    new TaggedFields()
        .putIfPresent(OUTLINE_TAG, outline, Outline::write)
        .put(LANE_TAG, lane, Lane::write)
        .putIfPresent(LOOK_BACK_TAG, lookBack, LookBack::write)
        .putIfPresent(PLAN_TAG, plan, StoredPlan::write)
        .put(LOCAL_WORK_TAG, localWork, (where, o) -> o.octet(where.ordinal()))
        .putIfPresent(REQUESTED_TAG, requested, StartPoint::write)
        .putIfPresent(SUSPENSION_TAG, suspension, (reason, o) -> o.text(reason))
        .putIfPresent(PREVIOUS_TAG, previous, PreviousRun::write)
        .putIfPresent(
            VERSIONS_TAG, Optional.of(versions).filter(not(Versions.NONE::equals)), Versions::write)
        .write(out.octet(TAGGED));
  }

  public static ProgramOptions read(In in) {
    return switch (in.octet()) {
      case UNTAGGED_EMPTY -> DEFAULT;
      case UNTAGGED_OUTLINE -> DEFAULT.withOutline(Outline.read(in));
      case TAGGED -> {
        TaggedFields fields = TaggedFields.read(in);
        yield of(fields, Versions::read).withPrevious(fields.get(PREVIOUS_TAG, PreviousRun::read));
      }
      default -> throw new In.Malformed("not a program's options");
    };
  }

  /** A run in an old lane has none of its own, so no input can nest them deeply. */
  static ProgramOptions readOfPreviousRun(In in, boolean mayBeMoving) {
    if (in.octet() != TAGGED) {
      throw new In.Malformed("not a run's options");
    }
    TaggedFields fields = TaggedFields.read(in);
    return of(fields, Versions::readOfRun)
        .withPrevious(mayBeMoving ? fields.get(PREVIOUS_TAG, PreviousRun::read) : Optional.empty());
  }

  private static ProgramOptions of(TaggedFields fields, Function<In, Versions> readVersions) {
    return new ProgramOptions(
        fields.get(OUTLINE_TAG, Outline::read),
        fields.get(LOOK_BACK_TAG, LookBack::read),
        fields.get(PLAN_TAG, StoredPlan::read),
        fields.get(LANE_TAG, Lane::read).orElse(DEFAULT.lane),
        Optional.empty(),
        fields
            .get(LOCAL_WORK_TAG, in -> in.constant(LocalWork.values()))
            .orElse(LocalWork.AT_DEPOTS),
        fields.get(REQUESTED_TAG, StartPoint::read),
        fields.get(VERSIONS_TAG, readVersions).orElse(Versions.NONE),
        fields.get(SUSPENSION_TAG, In::text));
  }
}
