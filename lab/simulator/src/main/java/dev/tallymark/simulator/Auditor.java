package dev.tallymark.simulator;

import dev.tallymark.depot.DepotNode;
import dev.tallymark.depot.Recount;
import dev.tallymark.fakes.Machine;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Has every node of a healed depot count its log again, as {@code verify} does, and checks the
 * count.
 */
final class Auditor {
  private final Set<String> open = new TreeSet<>();

  private record Question(String asked, DepotRecord depot, int stream, long through) {}

  void ask(DepotRecord depot) {
    for (Machine<Node.AtDepot> machine : depot.machines()) {
      for (int stream = 0; stream < machine.node().depot().schema().streams().size(); stream++) {
        for (long through : List.of(Workload.LAST / 2L, depot.horizon(), depot.closed(stream))) {
          var question =
              new Question(
                  machine.name() + " counts " + stream + " to " + through, depot, stream, through);
          if (open.add(question.asked)) {
            machine.call(node -> proceed(node.depot(), question, Optional.empty()));
          }
        }
      }
    }
  }

  Stream<String> unanswered() {
    return open.stream();
  }

  // With no result it begins again, since the log's start may have passed its place.
  private void proceed(DepotNode node, Question question, Optional<Recount> from) {
    node.recount(
        question.stream,
        question.through,
        from,
        step -> {
          if (step.isPresent() && step.get().isDone()) {
            check(question, step.get());
            open.remove(question.asked);
          } else if (step.isPresent() || from.isPresent()) {
            proceed(node, question, step);
          }
        });
  }

  private static void check(Question question, Recount recount) {
    long truth = question.depot.count(question.stream, question.through);
    long most = recount.held() + recount.expired();
    long least = recount.expiredThrough() <= question.through ? most : recount.held();
    Violation.check(
        least <= truth
            && truth <= most
            && recount.closed() == question.depot.closed(question.stream),
        "a recount finds what was committed",
        question.asked,
        recount,
        truth);
  }
}
