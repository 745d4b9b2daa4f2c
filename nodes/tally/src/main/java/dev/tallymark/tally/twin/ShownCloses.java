package dev.tallymark.tally.twin;

import dev.tallymark.node.link.Item;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.Outbox;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Puts the closes that answers rely on into their outbox, unless earlier ones there cover them. */
final class ShownCloses {
  /** The names in one bulk, with those of the depots that have joined. It stays a short message. */
  private static final int NAMES_A_BULK = 2_048;

  private record Close(String depot, int stream) {}

  /** All depots but those {@code leftOut} have been shown to have closed a stream so far. */
  private record Bulk(long through, List<String> leftOut) {}

  private final Frontier frontier;
  private final Outbox answers;
  private final Map<Close, Long> singly = new HashMap<>();
  private final Map<Integer, Bulk> byStream = new HashMap<>();
  private int rosterSize;

  ShownCloses(Frontier frontier, Outbox answers) {
    this.frontier = frontier;
    this.answers = answers;
  }

  void cover(Need.Part part) {
    List<String> depots =
        part.depots() instanceof Depots.Named(var names) ? names : bulkFor(part).leftOut;
    for (String depot : depots) {
      show(depot, part.stream(), part.through());
    }
  }

  /** Shows every newest close. What it has shown before may have been trimmed since. */
  void showAll(int streams) {
    singly.clear();
    for (String depot : frontier.roster().names()) {
      for (int stream = 0; stream < streams; stream++) {
        if (frontier.sites().holds(depot, stream)) {
          show(depot, stream, frontier.markOf(depot, stream).through());
        }
      }
    }
  }

  private Bulk bulkFor(Need.Part part) {
    if (rosterSize != frontier.roster().size()) {
      rosterSize = frontier.roster().size();
      byStream.clear();
    }
    return byStream.compute(
        part.stream(),
        (stream, last) ->
            last != null && last.through >= part.through()
                ? last
                : showInBulk(stream, part.through()));
  }

  /** It leaves out those that have no such close, like a depot that is written off. */
  private Bulk showInBulk(int stream, long through) {
    var leftOut = new ArrayList<String>();
    var closes = new ArrayList<Item.Evidence>();
    long least = Time.FOR_EVER;
    int names = 0;
    for (String depot : frontier.sites().depots().names()) {
      Mark mark = frontier.markOf(depot, stream);
      if (mark.through() < through) {
        leftOut.add(depot);
        continue;
      }
      if (names >= NAMES_A_BULK) {
        answers.add(Item.BulkEvidence.of(closes));
        closes.clear();
        names = 0;
      }
      closes.add(new Item.Evidence(depot, stream, mark, frontier.joinedVia(depot)));
      names += 1 + closes.getLast().joined().size();
      least = Math.min(least, mark.through());
    }
    if (!closes.isEmpty()) {
      answers.add(Item.BulkEvidence.of(closes));
    }
    return new Bulk(least, leftOut);
  }

  private void show(String depot, int stream, long through) {
    var close = new Close(depot, stream);
    long known = singly.getOrDefault(close, Time.NEVER);
    Mark mark = known >= through ? Mark.NONE : frontier.markOf(depot, stream);
    if (mark.through() > known) {
      answers.add(new Item.Evidence(depot, stream, mark, frontier.joinedVia(depot)));
      singly.put(close, mark.through());
    }
  }
}
