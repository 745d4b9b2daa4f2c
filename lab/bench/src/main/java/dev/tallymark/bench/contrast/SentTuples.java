package dev.tallymark.bench.contrast;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Forward;
import java.util.List;
import java.util.function.Consumer;

/**
 * Counts the tuples in a fleet's messages, for one twin: those that the first twin of each shard is
 * sent by depots and by other shards' first twins, and their answers to one other node.
 */
final class SentTuples implements Consumer<Envelope> {
  private final List<String> firstTwins;
  private final String subscribed;
  private long forOneTwin;
  private long inAll;

  SentTuples(Fleet fleet) {
    firstTwins = fleet.shards().stream().map(List::getFirst).toList();
    subscribed = fleet.shards().getFirst().getLast();
  }

  @Override
  public void accept(Envelope message) {
    if (message.topic() != Topic.FLOW || message.from().equals(message.to())) {
      return;
    }
    var in = new In(message.body());
    Route route = Route.read(in);
    if (Forward.read(in) instanceof Forward.Data data) {
      byte[] items = route.from() == Route.DEPOT ? Squeeze.unpack(data.body()) : data.body();
      long tuples =
          Item.readAll(items).stream()
              .mapToLong(
                  item ->
                      switch (item) {
                        case Item.Derived _ -> 1;
                        case Item.Shared shared -> shared.tuples().size();
                        case Item.Rows rows -> rows.count();
                        default -> 0;
                      })
              .sum();
      boolean from = route.from() == Route.DEPOT || firstTwins.contains(message.from());
      boolean to =
          route.to() == Route.ANSWERS
              ? message.to().equals(subscribed)
              : firstTwins.contains(message.to());
      forOneTwin += from && to ? tuples : 0;
      inAll += tuples;
    }
  }

  long forOneTwin() {
    return forOneTwin;
  }

  /** With every twin's copy, and the answers to every tally node. */
  long inAll() {
    return inAll;
  }
}
