package dev.tallymark.client;

import dev.tallymark.client.ReferenceClient.BadRow;
import dev.tallymark.client.ReferenceClient.Difference;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;

/** Sends one snapshot to the office, which works out the difference. */
final class SnapshotSender {
  private static final int LACKS_ROWS = 410;
  private static final int MOST_TRIES = 10;

  private final Nodes nodes;
  private final String path;
  private final UnaryOperator<String> withUnit;
  private final ReentrantLock beginning = new ReentrantLock();
  private boolean hasBegun;

  SnapshotSender(Nodes nodes, String reference, UnaryOperator<String> withUnit) {
    this.nodes = nodes;
    this.withUnit = withUnit;
    path = "/v1/facts/" + reference + "/snapshots/" + UUID.randomUUID();
  }

  Difference send(ReferenceClient.Rows rows) throws IOException, InterruptedException {
    long sent = 0;
    for (int tries = 1; ; tries++) {
      try (var batches = new SnapshotBatches(this::post)) {
        rows.forEach(batches);
        long count = batches.finish();
        if (count < sent) {
          throw new IOException(
              "The snapshot had %d rows, and only %d when the office needed them again. Nothing was stored. Give rows that can be read twice."
                  .formatted(sent, count));
        }
        sent = count;
        return end(count);
      } catch (Refused e) {
        if (e.problem().has("row")) {
          throw badRow(e.problem().get("row").longValue(), e);
        } else if (e.status() == 404) {
          throw new IllegalArgumentException(e.problem().path("detail").asString(""), e);
        } else if (e.status() != LACKS_ROWS || tries == MOST_TRIES) {
          throw e;
        }
      }
    }
  }

  /** Not before there is something to send, since it ends any other snapshot. And only once. */
  private void begin() throws IOException, InterruptedException {
    beginning.lockInterruptibly();
    try {
      if (!hasBegun) {
        nodes.call("POST", path, "");
        hasBegun = true;
      }
    } finally {
      beginning.unlock();
    }
  }

  private void post(long first, List<String> lines) throws IOException, InterruptedException {
    begin();
    for (int sent = 0; sent < lines.size(); ) {
      String target = withUnit.apply(path + "/rows?first=" + (first + sent));
      try {
        sent +=
            nodes
                .postLines(
                    target, lines.subList(sent, lines.size()), new IdempotencyKeys(), (_, _) -> {})
                .lines();
      } catch (Refused e) {
        if (e.problem().has("line")) {
          throw badRow(first + sent + e.problem().get("line").longValue(), e);
        }
        throw e;
      }
    }
  }

  private Difference end(long rows) throws IOException, InterruptedException {
    begin();
    JsonNode reply;
    do {
      // The office holds each call for a while.
      reply = nodes.call("POST", path + "/end?rows=" + rows, "");
    } while (!reply.path("stored").asBoolean());
    return new Difference(
        reply.required("added").longValue(),
        reply.required("changed").longValue(),
        reply.required("deleted").longValue(),
        reply.required("unchanged").longValue(),
        reply.required("superseded").longValue());
  }

  private static BadRow badRow(long number, Refused refusal) {
    String detail = refusal.problem().path("detail").asString("");
    return new BadRow(
        number, detail.replaceFirst("^.*?\\) ", "").replace(". Nothing was stored.", ""));
  }
}
