package dev.tallymark.tally.links;

import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.StageCuts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Works out the cuts that gates admit, for one round. Most programs are in the same state, and get
 * the same objects, so that each is computed and stated only once (I6).
 */
public final class CutMeets {
  private record Meet(
      StageCuts offered, List<Integer> stages, List<Cut> answered, long stamp, StageCuts before) {}

  private record Replacement(StageCuts offered, List<Integer> stages, StageCuts admitted) {}

  private final Map<Meet, StageCuts> meets = new HashMap<>();
  private final Map<Replacement, StageCuts> replacements = new HashMap<>();

  /** For those stages, what is offered and answered up to a stamp, unless they had more before. */
  StageCuts of(
      StageCuts offered, List<Integer> stages, List<Cut> answered, long stamp, StageCuts before) {
    return meets.computeIfAbsent(
        new Meet(offered, stages, answered, stamp, before),
        meet ->
            StageCuts.of(
                stages.getLast(), stage -> stages.contains(stage) ? at(stage, meet) : null));
  }

  private static @Nullable Cut at(int stage, Meet meet) {
    Cut before = meet.before.at(stage);
    if (!(meet.offered.at(stage) instanceof Cut offered)) {
      return before;
    }
    Cut least = meet.answered.stream().reduce(offered, Cut::meet);
    if (meet.stamp != Time.FOR_EVER) {
      least = least.meet(Cut.level(least.roster(), least.streams(), meet.stamp));
    }
    return before != null && before.includes(least) ? before : least;
  }

  /**
   * The offered cuts, with the admitted ones for those stages. The same object if it admits all.
   */
  StageCuts replace(StageCuts offered, List<Integer> stages, StageCuts admitted) {
    return replacements.computeIfAbsent(
        new Replacement(offered, stages, admitted),
        _ ->
            stages.stream().allMatch(stage -> includes(admitted.at(stage), offered.at(stage)))
                ? offered
                : StageCuts.of(
                    offered.last(),
                    stage -> (stages.contains(stage) ? admitted : offered).at(stage)));
  }

  private static boolean includes(@Nullable Cut admitted, @Nullable Cut offered) {
    return offered == null || (admitted != null && admitted.includes(offered));
  }
}
