package dev.tallymark.tally;

import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.answers.Answers;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongConsumer;

/**
 * Finds the progress from which a program may go on under a new id. The answers that it covers are
 * not derived again, so two tally nodes must have saved them (I8).
 */
final class ProgressPoll {
  private static final long ROUND_MILLIS = 100;

  /** For so many rounds it waits to hear every node, and not only two. */
  private static final int ROUNDS_FOR_ALL = 3;

  /** Until this round it waits for nodes that are behind, which would have to copy the answers. */
  private static final int ROUNDS_FOR_LAGGARDS = 10;

  private static final int MOST_ROUNDS = 30;

  private static final class Poll {
    final long origin;
    final LongConsumer done;
    final Map<String, Long> saved = new HashMap<>();
    OptionalLong chosen = OptionalLong.empty();
    int rounds;

    Poll(long origin, LongConsumer done) {
      this.origin = origin;
      this.done = done;
    }
  }

  private final Host host;
  private final Catalog catalog;
  private final Answers answers;
  private final Map<Long, Poll> open = new HashMap<>();

  ProgressPoll(Host host, Catalog catalog, Answers answers) {
    this.host = host;
    this.catalog = catalog;
    this.answers = answers;
    host.network().listen(Topic.PROGRESS, this::receive);
  }

  /** Calls back once, with {@link Time#NEVER} if too few nodes reply. */
  void start(Deployment program, LongConsumer done) {
    long name = host.random().nextLong();
    open.put(name, new Poll(program.origin(), done));
    askAgain(name);
  }

  private void askAgain(long name) {
    if (open.get(name) instanceof Poll poll) {
      byte[] question = new Out().fixed(name).flag(true).natural(poll.origin).toBytes();
      catalog
          .current()
          .tallies()
          .forEach(node -> host.network().send(node, Topic.PROGRESS, question));
      host.clock().after(ROUND_MILLIS, () -> askAgain(name));
      poll.rounds++;
      finishIfDue(name, poll);
    }
  }

  private void receive(String from, byte[] body) {
    var in = new In(body);
    long name = in.fixed();
    if (in.flag()) {
      answers.saveProgress(
          in.natural(),
          progress ->
              host.network()
                  .send(
                      from,
                      Topic.PROGRESS,
                      new Out().fixed(name).flag(false).signed(progress).toBytes()));
    } else if (open.get(name) instanceof Poll poll) {
      poll.saved.merge(from, in.signed(), Math::max);
      finishIfDue(name, poll);
    }
  }

  private void finishIfDue(long name, Poll poll) {
    int nodes = catalog.current().tallies().size();
    int copies = Math.min(2, nodes);
    List<Long> saved = poll.saved.values().stream().sorted(Comparator.reverseOrder()).toList();
    if (poll.chosen.isEmpty() && saved.size() >= (poll.rounds > ROUNDS_FOR_ALL ? copies : nodes)) {
      poll.chosen = OptionalLong.of(saved.get(copies - 1));
    }
    boolean due =
        poll.chosen.isPresent()
            ? saved.getLast() >= poll.chosen.getAsLong() || poll.rounds > ROUNDS_FOR_LAGGARDS
            : poll.rounds > MOST_ROUNDS;
    if (due) {
      open.remove(name);
      poll.done.accept(poll.chosen.orElse(Time.NEVER));
    }
  }
}
