package dev.tallymark.tally.why;

import dev.tallymark.language.core.Term;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.question.Caller;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Looks through the answers that a program has given, for those that match a row. */
final class LoggedAnswers {
  private record Page(List<Tally.Event> events, long unread) {}

  private final Caller caller;
  private final String relation;
  private final Map<Integer, Term> wanted;
  private final Tally.Subscription subscription;
  private long firstStamp = Time.NEVER;
  private long lastStamp = Time.FOR_EVER;
  private int version;
  private long progress = Time.NEVER;
  private long lacksThrough;

  LoggedAnswers(Caller caller, Deployment program, String relation, Map<Integer, Term> wanted) {
    this.caller = caller;
    this.relation = relation;
    this.wanted = wanted;
    lacksThrough = program.requestedStart().start();
    subscription =
        caller.await(
            (node, done) -> {
              Tally.Subscription opened =
                  node.tally().subscribe(program, Optional.empty(), () -> {});
              node.atEnd().accept(opened::cancel);
              if (wanted.get(0) instanceof Term first) {
                opened.narrow(relation, first);
              }
              done.accept(opened);
            });
  }

  /** From now on it finds only the answers with a stamp between these two. */
  void keepTo(long first, long last) {
    firstStamp = first;
    lastStamp = last;
  }

  /** Goes on from where it stopped, unless that takes reading more than so many answers. */
  List<List<Term>> find(long mostRead, int enough) {
    var found = new ArrayList<List<Term>>();
    long unread = caller.<Long>await((_, done) -> done.accept(subscription.unread()));
    if (unread > mostRead && !wanted.containsKey(0)) {
      return found;
    }
    long pollsLeft = 2 * (mostRead / Tally.Subscription.EVENTS_A_POLL);
    do {
      Page page =
          caller.await(
              (_, done) ->
                  done.accept(
                      new Page(
                          subscription.poll(Tally.Subscription.EVENTS_A_POLL),
                          subscription.unread())));
      page.events.forEach(event -> take(event, found));
      unread = page.unread;
    } while (unread > 0 && found.size() < enough && --pollsLeft > 0);
    found.sort(ProbeRows.ORDER);
    return found;
  }

  /** The version that gave the rows which were found last. */
  int version() {
    return version;
  }

  /** The program's last progress among the answers that have been read. */
  long progress() {
    return progress;
  }

  /** Rows with a stamp up to this time have expired, or are from before the program's start. */
  long lacksThrough() {
    return lacksThrough;
  }

  private void take(Tally.Event event, List<List<Term>> found) {
    if (event instanceof Tally.Progress newer) {
      progress = newer.through();
    } else if (event instanceof Tally.Expired expired) {
      lacksThrough = Math.max(lacksThrough, expired.through());
    } else if (event instanceof Tally.Answer answer
        && answer.relation().name().equals(relation)
        && firstStamp <= answer.stamp()
        && answer.stamp() <= lastStamp) {
      List<Term> row = Probes.rowOf(answer);
      if (wanted.entrySet().stream()
          .allMatch(column -> row.get(column.getKey()).equals(column.getValue()))) {
        version = found.isEmpty() ? answer.version() : version;
        if (answer.version() == version) {
          found.add(row);
        }
      }
    }
  }
}
