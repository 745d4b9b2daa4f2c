package dev.tallymark.server.http;

import dev.tallymark.node.Health;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.server.host.Supervisor;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import tools.jackson.databind.JsonNode;

/**
 * {@code GET /metrics}. Nothing is kept for it but a few counts: the rest is read when asked for.
 * It answers while the node cannot serve, too.
 */
final class MetricsCall<R> {
  /** The metrics of one role. */
  interface Role<R> {
    Health health(R role);

    /** Calls back once, with a writer that may run on any thread. */
    void read(Session<R> session, Consumer<Consumer<Exposition>> done);
  }

  private final Genesis genesis;
  private final Supervisor<R> supervisor;
  private final Traffic traffic;
  private final Supplier<Future<JsonNode>> meter;
  private final Role<R> role;

  MetricsCall(
      Genesis genesis,
      Supervisor<R> supervisor,
      Traffic traffic,
      Supplier<Future<JsonNode>> meter,
      Role<R> role) {
    this.genesis = genesis;
    this.supervisor = supervisor;
    this.traffic = traffic;
    this.meter = meter;
    this.role = role;
  }

  void scrape(Exchange exchange) {
    var out = new Exposition();
    traffic.writeCalls(out);
    out.gauge("tallymark_serving", "Whether GET /v1/health gives 200.");
    if (supervisor.running().isEmpty()) {
      finish(exchange, out.flag(false), _ -> {});
      return;
    }
    var session = new Session<>(exchange, supervisor);
    out.flag(session.ask(it -> role.health(it.role())) instanceof Health.Serving);
    session
        .ask(it -> ClockCalls.knownAllowance(genesis, it.role()))
        .ifPresent(
            out.gauge(
                    "tallymark_close_allowance_seconds",
                    "How far behind the wall clock depots close, if they do.")
                ::millis);
    out.gauge("tallymark_catalog_version", "The newest version of the catalog that this node has.")
        .value(session.ask(it -> it.catalog().current().version()));
    role.read(session, rest -> finish(exchange, out, rest));
  }

  private void finish(Exchange exchange, Exposition out, Consumer<Exposition> rest) {
    Future<Buffer> body =
        meter
            .get()
            .compose(
                stats ->
                    exchange
                        .loop()
                        .vertx()
                        .executeBlocking(
                            () -> {
                              process(stats, out);
                              rest.accept(out);
                              return Buffer.buffer(out.toString());
                            }));
    exchange.reply(Exposition.CONTENT_TYPE, body);
  }

  private static void process(JsonNode stats, Exposition out) {
    ToLongFunction<String> of = name -> stats.required(name).longValue();
    out.counter("process_cpu_seconds_total", "CPU time.").millis(of.applyAsLong("cpu_ms"));
    out.gauge("process_start_time_seconds", "When the process started.")
        .millis(of.applyAsLong("started"));
    for (String[] gauge :
        new String[][] {
          {"pss_bytes", "Memory, with shared pages divided among those who share them."},
          {"heap_used_bytes", "The heap in use, garbage included."},
          {"heap_max_bytes", "The limit of the heap."},
          {"disk_bytes", "All that the node keeps on its disk."},
          {"disk_free_bytes", "The room left on that disk."},
          {"scratch_bytes", "Programs' state that has outgrown the heap."}
        }) {
      out.gauge("tallymark_" + gauge[0], gauge[1]).value(of.applyAsLong(gauge[0]));
    }
    for (String[] counter :
        new String[][] {
          {"messages", "messages", "Messages sent to other nodes."},
          {"seals", "seals", "Seals among them."},
          {"bytes", "bytes", "Bytes sent to other nodes."},
          {"bytes_off_site", "off_site_bytes", "Those among them that left a depot's site."}
        }) {
      out.counter("tallymark_sent_" + counter[1] + "_total", counter[2])
          .value(of.applyAsLong(counter[0]));
    }
  }
}
