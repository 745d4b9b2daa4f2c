package dev.tallymark.server.http;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.Recount;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.node.ObjectNode;

/** A depot's own count of its facts, against which a seal is verified. No fact is in the reply. */
final class CountCalls {
  /** A long log takes many calls, so that none looks like a node that has died. */
  private static final long CALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Scanners come first: one count at a time, and a rest after each part of it. */
  private static final int REST_MILLIS = 2;

  private final DepotCalls depot;
  private final Supervisor<Depot> supervisor;
  private final ReadTurns turns = new ReadTurns();

  /** The names that have a count under way or waiting. One each, so none keeps the others out. */
  private final Set<String> callers = new HashSet<>();

  private record Question(int stream, long through, long askedNanos) {}

  CountCalls(DepotCalls depot, Supervisor<Depot> supervisor) {
    this.depot = depot;
    this.supervisor = supervisor;
  }

  void count(Exchange exchange) {
    depot.withStream(exchange, stream -> count(exchange, stream));
  }

  private void count(Exchange exchange, int stream) {
    exchange.reads().requireRelation(exchange.path("stream"));
    long through =
        Times.parameter(exchange, "through")
            .orElseThrow(() -> new Problem(400, "`through` must be " + Times.FORMS + "."));
    Optional<Recount> from = exchange.query("from").map(CountCalls::decode);
    String caller = exchange.bearer().name();
    if (!callers.add(caller)) {
      throw Problem.overloaded();
    }
    exchange.whenFinished(() -> callers.remove(caller));
    var session = new Session<>(exchange, supervisor);
    var question = new Question(stream, through, System.nanoTime());
    turns.join(exchange);
    turns.take(exchange, () -> proceed(session, question, from));
  }

  private void proceed(Session<Depot> session, Question question, Optional<Recount> from) {
    session.<Optional<Recount>>await(
        (machines, done) -> machines.role().recount(question.stream, question.through, from, done),
        step -> {
          Recount recount =
              step.orElseThrow(
                  () ->
                      Problem.unavailable(
                          "it cannot be sure of its log, or the log has moved on. Start again without `from`"));
          if (recount.isDone()) {
            session.exchange().reply(200, json(question.through, recount));
          } else if (System.nanoTime() - question.askedNanos > CALL_NANOS) {
            session.exchange().reply(200, Json.object().put("next", encode(recount)));
          } else {
            session.exchange().after(REST_MILLIS, () -> proceed(session, question, step));
          }
        });
  }

  private ObjectNode json(long through, Recount recount) {
    ObjectNode json = Json.object().put("depot", depot.depot()).put("through", through);
    json.put("closed", recount.closed() == Time.NEVER ? null : Long.valueOf(recount.closed()));
    json.put("held", recount.held()).put("expired", recount.expired());
    return recount.expired() == 0 ? json : json.put("expired_through", recount.expiredThrough());
  }

  private static String encode(Recount recount) {
    var out = new Out();
    recount.write(out);
    return HexFormat.of().formatHex(out.toBytes());
  }

  private static Recount decode(String text) {
    try {
      return Recount.read(new In(HexFormat.of().parseHex(text)));
    } catch (IllegalArgumentException | In.Malformed _) {
      throw new Problem(400, "`from` must be the `next` of the reply before.");
    }
  }
}
