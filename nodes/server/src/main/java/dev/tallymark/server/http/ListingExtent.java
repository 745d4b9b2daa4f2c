package dev.tallymark.server.http;

import dev.tallymark.node.Health;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/**
 * How far a listing of a program's rows goes, and what keeps it from being whole. Pages of answers,
 * current tuples and held rows all say so in these words.
 *
 * @param through the progress that it stands at
 * @param isCutOff whether other nodes may have come further
 */
record ListingExtent(
    long through, List<String> writtenOff, Optional<String> suspended, boolean isCutOff) {
  static boolean isCutOff(Session<Tally> session) {
    return session.ask(
        machines ->
            machines.role().readiness() instanceof Health.Serving
                && machines.role().health() instanceof Health.NotServing);
  }

  ObjectNode addTo(ObjectNode reply) {
    if (through != Time.NEVER) {
      reply.put("through", through);
    }
    if (!writtenOff.isEmpty()) {
      reply.set("written_off", Json.tree(writtenOff));
    }
    suspended.ifPresent(why -> reply.put("suspended", why));
    return isCutOff ? reply.put("cut_off", true) : reply;
  }
}
