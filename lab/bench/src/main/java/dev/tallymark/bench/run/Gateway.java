package dev.tallymark.bench.run;

import dev.tallymark.bench.traffic.Fact;
import io.vertx.core.http.HttpMethod;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * One depot's client. It sends each batch and close when it is due, whatever is still unanswered,
 * and again until the reply is definite. A close waits only for batches that it would make late.
 *
 * <p>Under the wall clock it makes closes only until it has caught up with the timetable. Then it
 * hands closing over to the depot, and takes it back at the end.
 */
final class Gateway implements Uplink {
  static final String CLOCK = "/v1/clock";
  static final String MANUAL = "{\"mode\":\"manual\"}";

  static final String WALL =
      "{\"mode\":\"wall\",\"allowance_ms\":" + Settings.ALLOWANCE_MILLIS + "}";

  /**
   * By this close, the scanners have sent what was due between the history and the timetable. An
   * earlier one could pass that, so none is made.
   */
  private static final long FIRST_WALL_CLOSE = 3;

  private static final int CONNECTIONS = 8;
  private static final int REFUSALS_SHOWN = 3;

  private final Http http;
  private final List<Cluster.Node> members;
  private final SiteCalls site;

  /** The depot's own. A close with the admin's would wait for the audit log of the node called. */
  private final String token;

  private final Timetable timetable;
  private final Run run;
  private final Totals totals;
  private final PriorityQueue<Long> earliestUnacked = new PriorityQueue<>();
  private final ArrayDeque<Long> closes = new ArrayDeque<>();
  private final AtomicInteger unacked = new AtomicInteger();
  private int refusalsShown;
  private boolean handedOver;
  private boolean takenBack;

  Gateway(Http http, List<Cluster.Node> members, Run run) {
    this.http = http;
    this.members = members;
    this.run = run;
    timetable = run.timetable();
    totals = run.totals();
    token = members.getFirst().token();
    List<Cluster.Node> nodes = run.cluster().site(members.getFirst().depot().orElseThrow());
    site = new SiteCalls(http, nodes.stream().map(Cluster.Node::url).toList(), totals.retries());
  }

  /** {@code threads} makes a thread that has so many connections to a node. */
  static Map<String, Gateway> forEachDepot(Run run, IntFunction<Http> threads) {
    int count = run.settings().senders();
    List<Http> senders =
        IntStream.range(0, count).mapToObj(_ -> threads.apply(CONNECTIONS)).toList();
    var gateways = new LinkedHashMap<String, Gateway>();
    run.cluster()
        .sites()
        .forEach(
            (depot, members) ->
                gateways.put(
                    depot, new Gateway(senders.get(gateways.size() % count), members, run)));
    return gateways;
  }

  /** How many batches are under way. */
  int unacked() {
    return unacked.get();
  }

  @Override
  public void upload(Batch batch) {
    unacked.incrementAndGet();
    totals.open().increment();
    http.run(
        () -> {
          long earliest =
              batch.late()
                  ? Long.MAX_VALUE
                  : batch.facts().stream().mapToLong(Fact::at).min().orElseThrow();
          earliestUnacked.add(earliest);
          send(
              batch,
              batch.facts(),
              () -> {
                earliestUnacked.remove(earliest);
                unacked.decrementAndGet();
                totals.open().decrement();
                sendCloses();
              });
        });
  }

  @Override
  public void close(long close) {
    totals.open().increment();
    http.run(
        () -> {
          if (handedOver || (run.settings().wallClock() && close < FIRST_WALL_CLOSE)) {
            totals.open().decrement();
          } else {
            closes.add(close);
            sendCloses();
          }
        });
  }

  /** Stops the depot's clock, which must happen while its scanners still run. */
  CompletableFuture<?> stopClock() {
    return CompletableFuture.runAsync(() -> takenBack = true, http::run)
        .thenCompose(_ -> http.insist(HttpMethod.PUT, members, CLOCK, MANUAL));
  }

  private boolean mayHandOver(long close) {
    return !takenBack
        && close == timetable.closeDueBy(Timetable.now())
        && closes.isEmpty()
        && timetable.closesItself(members.getFirst().depot().orElseThrow());
  }

  private void sendCloses() {
    while (!closes.isEmpty()
        && (earliestUnacked.isEmpty()
            || timetable.through(closes.getFirst()) < earliestUnacked.element())) {
      long close = closes.removeFirst();
      if (mayHandOver(close)) {
        handedOver = true;
        totals.open().increment();
        var _ = http.insist(HttpMethod.PUT, members, CLOCK, WALL).thenRun(totals.open()::decrement);
      }
      site.post(
          "/v1/close",
          token,
          "{\"through\":" + timetable.through(close) + "}",
          _ -> {
            run.closed(close);
            totals.open().decrement();
          });
    }
  }

  private void send(Batch batch, List<Fact> facts, Runnable done) {
    long sent = Timetable.now();
    site.post(
        "/v1/facts/" + facts.getFirst().stream(),
        token,
        Fact.json(facts),
        reply -> {
          if (reply.status() == 200) {
            run.acked(members, batch.due(), facts);
            done.run();
            return;
          }
          var late = new BitSet();
          reply.json().path("late").forEach(line -> late.set(line.asInt()));
          totals.refused().add(late.cardinality());
          if (!batch.late()) {
            tellOfRefusal(batch, late.cardinality(), sent);
          }
          List<Fact> rest =
              IntStream.range(0, facts.size())
                  .filter(line -> !late.get(line))
                  .mapToObj(facts::get)
                  .toList();
          if (rest.isEmpty()) {
            done.run();
          } else {
            send(batch, rest, done);
          }
        });
  }

  /** So that the cause can be told: this process sent it late, or the site took long. */
  private void tellOfRefusal(Batch batch, int facts, long sent) {
    totals.refusedOnTime().add(facts);
    if (refusalsShown++ < REFUSALS_SHOWN) {
      System.err.printf(
          Locale.ROOT,
          "%s refused %d punctual facts as late. Their batch was due at %s, left %d ms later, and was answered after %d ms more%n",
          batch.facts().getFirst().depot(),
          facts,
          Instant.ofEpochMilli(batch.due() / 1000),
          (sent - batch.due()) / 1000,
          (Timetable.now() - sent) / 1000);
    }
  }
}
