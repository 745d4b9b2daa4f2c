package dev.tallymark.simulator;

import dev.tallymark.fakes.Machine;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Holds the tally nodes' answers against each other, once all have come. */
final class Comparison {
  private record AtNode(String node, Map<Judge.Row, Tally.Answer> answers, long expiredThrough) {}

  private static final int POLLS_AT_THE_END = 3;

  private Comparison() {}

  /**
   * The rows that one node has and another lacks, or has from another version. Only a streamed row
   * may bear two.
   */
  static Stream<String> differences(Cluster cluster, Judge judge) {
    List<AtNode> nodes = cluster.tallies().stream().map(machine -> read(machine, judge)).toList();
    var differences = new ArrayList<String>();
    for (AtNode one : nodes) {
      for (AtNode other : nodes) {
        one.answers.forEach(
            (row, answer) -> {
              Tally.Answer there = other.answers.get(row);
              boolean same =
                  (there != null
                          && (there.version() == answer.version()
                              || judge
                                  .models()
                                  .isStreamed(row, Math.max(answer.version(), there.version()))))
                      || judge.mayHaveExpired(
                          row, Math.max(one.expiredThrough, other.expiredThrough));
              if (!same) {
                differences.add(
                    "%s of %s has version %d at %s, and %s at %s"
                        .formatted(
                            row,
                            judge.program().name(),
                            answer.version(),
                            one.node,
                            there == null ? "is missing" : there.version(),
                            other.node));
              }
            });
      }
    }
    return differences.stream();
  }

  private static AtNode read(Machine<Node.AtTally> machine, Judge judge) {
    Tally.Subscription subscription =
        machine.node().tally().subscribe(judge.program(), Optional.empty(), () -> {});
    var answers = new HashMap<Judge.Row, Tally.Answer>();
    long expiredThrough = Time.NEVER;
    for (int left = POLLS_AT_THE_END; left > 0; left -= subscription.unread() == 0 ? 1 : 0) {
      for (Tally.Event event : subscription.poll(Tally.Subscription.EVENTS_A_POLL)) {
        if (event instanceof Tally.Answer answer) {
          answers.put(ProgramModel.rowOf(answer.relation(), answer.values()), answer);
        } else if (event instanceof Tally.Expired(long through, _)) {
          expiredThrough = through;
        }
      }
    }
    subscription.cancel();
    return new AtNode(machine.name(), answers, expiredThrough);
  }
}
