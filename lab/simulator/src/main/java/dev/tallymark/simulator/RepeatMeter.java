package dev.tallymark.simulator;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Forward;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Holds the bytes that depots send in their flows against those that were needed. A twin needs each
 * body once, whichever flow brings it, so a pass that is ordered again counts as a repeat too.
 */
final class RepeatMeter implements Consumer<Envelope> {
  private record Body(String to, Route twin, int length, int hash) {}

  private final Set<Body> seen = new HashSet<>();
  private long sent;
  private long needed;

  @Override
  public void accept(Envelope message) {
    if (message.topic() != Topic.FLOW) {
      return;
    }
    var in = new In(message.body());
    Route route = Route.read(in);
    if (route.from() == Route.DEPOT && Forward.read(in) instanceof Forward.Data data) {
      int length = data.body().length;
      var twin = new Route(route.lane(), route.from(), route.to());
      sent += length;
      needed +=
          seen.add(new Body(message.to(), twin, length, Arrays.hashCode(data.body()))) ? length : 0;
    }
  }

  long sent() {
    return sent;
  }

  long needed() {
    return needed;
  }
}
