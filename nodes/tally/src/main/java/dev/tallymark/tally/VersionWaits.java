package dev.tallymark.tally;

import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Who holds a program back, over all its versions that still owe answers. */
final class VersionWaits {
  private VersionWaits() {}

  /** Calls back once, with nothing if some shard could not be asked. */
  static void gather(
      Deployment program, Inquiries inquiries, Consumer<Optional<List<Tally.Waiting>>> done) {
    if (program.earlierRuns().isEmpty()) {
      inquiries.waiting(program, done);
      return;
    }
    List<Deployment> runs = program.versionRuns();
    var replies = new ArrayList<Optional<List<Tally.Waiting>>>();
    for (Deployment run : runs) {
      inquiries.waiting(
          run,
          reply -> {
            // What an old version waits for beyond its end is no longer its to answer.
            replies.add(
                reply.map(
                    all ->
                        all.stream().filter(one -> one.needed() <= run.tenure().until()).toList()));
            if (replies.size() == runs.size()) {
              done.accept(
                  replies.contains(Optional.empty())
                      ? Optional.empty()
                      : Optional.of(merged(replies)));
            }
          });
    }
  }

  private static List<Tally.Waiting> merged(List<Optional<List<Tally.Waiting>>> replies) {
    var named = new HashSet<List<String>>();
    return replies.stream()
        .flatMap(reply -> reply.orElseThrow().stream())
        .sorted(
            Comparator.comparingLong(Tally.Waiting::through)
                .thenComparingLong(Tally.Waiting::needed))
        .filter(one -> named.add(List.of(one.depot(), one.stream())))
        .toList();
  }
}
