package dev.tallymark.cli.remote;

import dev.tallymark.cli.remote.Receipt.Late;
import dev.tallymark.client.Calls;
import dev.tallymark.client.IdempotencyKeys;
import dev.tallymark.client.Posted;
import dev.tallymark.client.Refused;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Sends batches of rows to their depots, and notes what became of each. Threads may share it. */
final class FactSender {
  /** What a depot is asked to do with rows whose time is closed. */
  enum LatePolicy {
    BY_SCHEMA(""),
    KEEP("&late=keep"),
    REFUSE("&late=refuse");

    private final String query;

    LatePolicy(String query) {
      this.query = query;
    }
  }

  private final Fleet fleet;
  private final Receipt receipt;
  private final LatePolicy policy;
  private final Map<String, Calls> sites = new ConcurrentHashMap<>();

  FactSender(Fleet fleet, Receipt receipt, LatePolicy policy) {
    this.fleet = fleet;
    this.receipt = receipt;
    this.policy = policy;
  }

  Calls site(String depot) {
    return sites.computeIfAbsent(depot, fleet::asDepot);
  }

  /** One late row gets its whole batch refused, so the others go again without it. */
  int send(String stream, List<FactRow> batch) throws IOException, InterruptedException {
    String depot = batch.getFirst().depot();
    Calls site = site(depot);
    int total = 0;
    var keys = new IdempotencyKeys();
    String path = "/v1/facts/" + RemoteCommand.segment(stream) + "?time_unit=ms" + policy.query;
    for (List<FactRow> rows = batch; !rows.isEmpty(); ) {
      try {
        Posted posted = site.postLines(path, rows.stream().map(FactRow::fact).toList(), keys);
        int stored = withoutLate(rows.subList(0, posted.lines()), posted.reply(), Late.KEPT).size();
        receipt.stored(depot, stored);
        total += stored;
        rows = rows.subList(posted.lines(), rows.size());
      } catch (Refused e) {
        JsonNode problem = e.problem();
        if (problem.has("line")) {
          String what =
              problem
                  .path("detail")
                  .asString()
                  .replaceAll("^Line \\d+ \\(counting from 0\\)| Nothing was stored\\.$", "");
          throw new Failure(
              Failure.ofCall(e).exit(),
              rows.get(problem.get("line").asInt()).place() + ": this line" + what);
        }
        if (!problem.path("far_ahead").isEmpty()) {
          throw new Failure(
              Exit.NO,
              rows.get(problem.at("/far_ahead/0").asInt()).place()
                  + ": this line's time is too far ahead of its depot's.");
        }
        if (problem.path("late").isEmpty()) {
          throw e;
        }
        rows =
            withoutLate(
                rows, problem, problem.has("expired_through") ? Late.EXPIRED : Late.REFUSED);
      }
    }
    return total;
  }

  private List<FactRow> withoutLate(List<FactRow> rows, JsonNode reply, Late why) {
    var late = new BitSet();
    reply.path("late").forEach(line -> late.set(line.asInt()));
    var tooLate = new BitSet();
    reply.path("too_late").forEach(line -> tooLate.set(line.asInt()));
    late.stream()
        .forEach(line -> receipt.late(rows.get(line), tooLate.get(line) ? Late.TOO_LATE : why));
    return IntStream.range(0, rows.size())
        .filter(line -> !late.get(line))
        .mapToObj(rows::get)
        .toList();
  }
}
