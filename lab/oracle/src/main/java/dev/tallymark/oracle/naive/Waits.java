package dev.tallymark.oracle.naive;

import dev.tallymark.oracle.FinalTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * How long a negation, an aggregate or a read of a state waits: until "the upper bound that your
 * rule puts on the clock column".
 */
final class Waits {
  private final Relations relations;
  private final Set<String> entered = new HashSet<>();

  Waits(Relations relations) {
    this.relations = relations;
  }

  FinalTime of(Subgoal.Point point, UpperBounds outer) {
    return point.body().stream()
        .map(branch -> ofBody(branch, outer))
        .reduce(FinalTime.AT_ONCE, FinalTime::and);
  }

  /** A read that holds waits for the deletes. Its insert may have been final long before. */
  FinalTime ofPositive(Subgoal.Read read, UpperBounds bounds) {
    return ofChanges(Clause.deletes(read.state()), read, bounds)
        .and(ofChanges(Clause.inserts(read.state()), read, bounds).orSooner());
  }

  private FinalTime ofBody(List<Subgoal> body, UpperBounds outer) {
    UpperBounds bounds = outer.within(body);
    if (!bounds.canHold()) {
      return FinalTime.UNKNOWN;
    }
    FinalTime time = FinalTime.AT_ONCE;
    for (Subgoal subgoal : body) {
      time = time.and(ofSubgoal(subgoal, bounds));
    }
    // In a join, a table or another rule may leave no depot to wait for, or narrow the window.
    long atoms =
        body.stream()
            .filter(one -> one instanceof Subgoal.Match || one instanceof Subgoal.Read)
            .count();
    boolean onlyStreams = body.stream().filter(this::isStream).count() == atoms;
    boolean isAlone = atoms == 1 && body.stream().noneMatch(Subgoal.Point.class::isInstance);
    return bounds.followedAll() && (isAlone || onlyStreams) ? time : time.orSooner();
  }

  boolean isStream(Subgoal subgoal) {
    return subgoal instanceof Subgoal.Match match && relations.isStream(match.relation());
  }

  FinalTime ofSubgoal(Subgoal subgoal, UpperBounds bounds) {
    return switch (subgoal) {
      case Subgoal.Match match when isStream(match) -> {
        long clock = bounds.greatest(relations.clockOf(match));
        yield clock == UpperBounds.NONE
            ? FinalTime.UNKNOWN
            : FinalTime.at(clock + relations.late().latenessOf(match.relation()));
      }
      case Subgoal.Match match -> ofRules(match.relation(), match.arguments(), bounds);
      case Subgoal.Read read ->
          ofChanges(Clause.inserts(read.state()), read, bounds)
              .and(ofChanges(Clause.deletes(read.state()), read, bounds));
      case Subgoal.Point point -> of(point, bounds);
      case Subgoal.Tick _ -> FinalTime.UNKNOWN;
      case Subgoal.Compare _, Subgoal.Range _ -> FinalTime.AT_ONCE;
    };
  }

  private FinalTime ofChanges(String changes, Subgoal.Read read, UpperBounds bounds) {
    long time = bounds.greatest(read.time());
    if (read.reference().isPresent()) {
      return time == UpperBounds.NONE ? FinalTime.UNKNOWN : FinalTime.at(time - 1);
    }
    var arguments = new ArrayList<>(read.arguments());
    arguments.add("@");
    return time == UpperBounds.NONE
        ? FinalTime.UNKNOWN
        : ofRules(changes, arguments, UpperBounds.of("@", time - 1));
  }

  private FinalTime ofRules(String relation, List<String> arguments, UpperBounds bounds) {
    if (!entered.add(relation)) {
      return FinalTime.UNKNOWN;
    }
    FinalTime time = FinalTime.AT_ONCE;
    for (Clause rule : relations.rulesOf(relation)) {
      time = time.and(ofBody(rule.body(), bounds.renamed(arguments, rule.head())));
    }
    entered.remove(relation);
    return time;
  }
}
