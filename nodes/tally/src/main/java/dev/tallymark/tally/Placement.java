package dev.tallymark.tally;

import static dev.tallymark.tally.times.TallyTimes.TIMES;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.tally.copy.Note;
import dev.tallymark.tally.copy.Search;
import java.util.List;

/** Asks the two nodes that are to keep a shard whether they can be trusted with it alone (I8). */
final class Placement {

  private final Host host;
  private final LaneShard shard;
  private final Search search;

  Placement(Host host, LaneShard shard) {
    this.host = host;
    this.shard = shard;
    search = new Search(host, shard);
  }

  void heard(String from, Note.Offer offer) {
    search.heard(from, offer);
  }

  /** Goes by the answers to its last call, and asks again. */
  boolean isSound(Fleet fleet, boolean goodHere) {
    List<String> keepers = fleet.shards().get(shard.shard()).stream().limit(2).toList();
    boolean sound =
        search.millis() < TIMES.offerMillis()
            && keepers.stream()
                .allMatch(
                    node ->
                        node.equals(host.name())
                            ? goodHere
                            : search.offers().get(node) instanceof Note.Offer offer
                                && offer.good());
    search.restart();
    search.ask(keepers);
    return sound;
  }
}
