package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.share.Extract;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Tuple;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Item;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives the tuples of an extract, which cross the network once, to every engine that reads it. */
public final class ExtractRouter {
  private record Route(
      long program, long since, String relation, Engine engine, InputOwner owner) {}

  private final Map<Long, List<Route>> byExtract = new HashMap<>();

  public void add(Planned planned, int stage, Engine engine, InputOwner owner) {
    for (Extract extract : planned.extracts()) {
      Send send = planned.send(0, extract.send());
      if (send.reaches(stage)) {
        byExtract
            .computeIfAbsent(extract.id(), _ -> new ArrayList<>())
            .add(new Route(planned.id(), planned.sinceOf(extract), send.relation(), engine, owner));
      }
    }
  }

  public void remove(Planned planned) {
    for (Extract extract : planned.extracts()) {
      if (byExtract.get(extract.id()) instanceof List<Route> routes) {
        routes.removeIf(route -> route.program == planned.id());
        if (routes.isEmpty()) {
          byExtract.remove(extract.id());
        }
      }
    }
  }

  public void take(Item.Shared shared) {
    for (Route route : byExtract.getOrDefault(shared.extract(), List.of())) {
      for (Tuple tuple : shared.tuples()) {
        if (route.since <= tuple.stamp()) {
          route.owner.handed(tuple.values());
          route.engine.receive(route.relation, tuple);
        }
      }
    }
  }
}
