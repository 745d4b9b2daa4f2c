package dev.tallymark.server.http;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * A program's {@code start}, {@code since} and {@code reads_from}, as clients write and see them.
 */
final class StartJson {
  private StartJson() {}

  /** Empty if the query names neither time. A {@code since} alone asks for all of its answers. */
  static Optional<StartPoint> ofQuery(Exchange exchange) {
    OptionalLong start = time(exchange, "start");
    // Lets a program or question run although facts that it would read have expired. It is off
    // because hiding facts can change the answers. Turn it on only when those facts are gone
    // (docs/api.md). The gain was not measured. See journal/expiry-is-an-entry-in-the-log.md.
    OptionalLong since = time(exchange, "since");
    return start.isEmpty() && since.isEmpty()
        ? Optional.empty()
        : Optional.of(new StartPoint(start.orElse(Time.NEVER), since));
  }

  /** A program that was stored before look-backs were has no {@code reads_from}. */
  static ObjectNode of(Deployment program) {
    StartPoint asked = program.requestedStart();
    ObjectNode json =
        Json.object()
            .put("start", orNull(program.sourceInForceFrom()))
            .put("since", asked.since().orElse(0));
    if (program.resumedFrom() > program.tenure().from()) {
      json.put("resumed_from", program.resumedFrom());
    }
    if (program.startPoint().scope().gaveUpBefore() != Time.NEVER) {
      json.put("gave_up_before", program.startPoint().scope().gaveUpBefore());
    }
    program.options().lookBack().ifPresent(lookBack -> json.set("reads_from", of(lookBack)));
    return json;
  }

  /** Says of each output in a description after which time it has all rows. */
  static ObjectNode withCompleteFrom(ObjectNode description, Deployment program) {
    long start = program.requestedStart().start();
    ObjectNode outputs = Json.object();
    description
        .path("outputs")
        .forEachEntry(
            (name, output) ->
                outputs
                    .putObject(name)
                    .setAll(output.asObject())
                    .put(
                        "complete_from", orNull(program.addedOutputs().getOrDefault(name, start))));
    return description.has("outputs") ? description.set("outputs", outputs) : description;
  }

  static ObjectNode of(LookBack lookBack) {
    ObjectNode json = Json.object();
    lookBack.readsFrom().forEach((stream, from) -> json.put(stream, orNull(from)));
    return json;
  }

  static @Nullable Long orNull(long time) {
    return time == Time.NEVER ? null : time;
  }

  static OptionalLong time(Exchange exchange, String name) {
    OptionalLong time = Times.parameter(exchange, name);
    if (time.isPresent() && !Times.isClock(time.getAsLong())) {
      throw new Problem(
          400, "`%s` must be %s, within 2^53 ms of 1970.".formatted(name, Times.FORMS));
    }
    return time;
  }
}
