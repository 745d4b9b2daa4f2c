package dev.tallymark.cli.connect;

import static dev.tallymark.cli.cluster.Cluster.program;
import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tallymark.cli.cluster.Node;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Scans go from Kafka through a fleet to Kafka and a pager, while each part is killed. A parcel is
 * picked up on one partition and delivered on another, which lags by more than a day. So a close
 * that overtook a record, or a record that was lost, would raise an alert that is false.
 */
class KafkaCrashIT {
  private static final long HOUR = 3_600_000;
  private static final int PARCELS_AN_HOUR = 40;
  private static final int LAG_HOURS = 30;

  private final Set<String> lost = ConcurrentHashMap.newKeySet();
  private final List<String> scanned = new ArrayList<>();
  private final AtomicInteger hour = new AtomicInteger();
  private final Map<String, String> pagesByKey = new ConcurrentHashMap<>();
  private volatile boolean playing = true;

  @Test
  void nothingIsLostOrMadeUp(@TempDir Path temp) throws Exception {
    HttpServer pager = pager();
    try (var site = new Site(temp, "--depots", 1, "--tallies", 2, "--clock", "manual")) {
      site.topic("scans", 3);
      site.topic("alerts", 2);
      site.cluster.node("t0").call("PUT", "/v1/programs/missing", program("missing")).is(201);
      Connector source = site.start("kafka-source --depot d000 --topic scans=scan --closes marks");
      Connector sink =
          site.start(
              "kafka-sink --program missing --topic alerts --cursor " + temp.resolve("sink"));
      Connector hook =
          site.start(
              "webhook --program missing --to http://127.0.0.1:"
                  + pager.getAddress().getPort()
                  + " --cursor "
                  + temp.resolve("hook"));
      var traffic = new FutureTask<>(() -> play(site));
      Thread.ofPlatform().daemon().start(traffic);

      awaitMoreAlerts(site, source);
      for (Connector one : List.of(source, sink, hook)) {
        one.crashAndRestart();
      }
      awaitMoreAlerts(site, source);

      // The source now holds records that it has read and cannot deliver, and is killed with them.
      Node owner = site.cluster.node("d000-a");
      owner.kill();
      int then = hour.get();
      Site.eventually(source, "a backlog", () -> hour.get() > then + 20);
      source.crashAndRestart();
      owner.start();
      awaitMoreAlerts(site, source);

      // The sink starts again while the broker and one of its tally nodes are away.
      Node tally = site.cluster.node("t0");
      tally.kill();
      site.broker.kill();
      Thread.sleep(1_000);
      sink.crashAndRestart();
      site.broker.start();
      tally.start();
      awaitMoreAlerts(site, source);

      playing = false;
      long records = traffic.get();
      Site.eventually(sink, "every alert in Kafka", () -> alerts(site).containsAll(lost));
      Site.eventually(hook, "every page", () -> pagesByKey.values().containsAll(lost));
      Site.eventually(
          source, "the offsets", () -> site.broker.committed("tallymark-d000") == records);

      assertThat(alerts(site)).isEqualTo(lost);
      assertThat(pagesByKey.values().stream().sorted().toList())
          .isEqualTo(lost.stream().sorted().toList());
      assertThat(site.parcels("d000", "scan").stream().sorted().toList())
          .isEqualTo(scanned.stream().sorted().toList());
      assertThat(site.parcels("d000", "scan_late")).isEmpty();

      var alert = site.broker.read("alerts").getFirst();
      JsonNode seal = Json.MAPPER.readTree(alert.headers().lastHeader("tallymark-seal").value());
      assertThat(seal).isEqualTo(Json.MAPPER.readTree(alert.value()).get("seal"));
      tally.insist("GET", "/v1/seals/" + seal.get("id").asString(), "").is(200);
    } finally {
      playing = false;
      pager.stop(0);
    }
  }

  /** An hour every tenth of a second. Returns how many records it has written. */
  private long play(Site site) throws Exception {
    var sent = new ArrayList<Future<?>>();
    int now = 0;
    for (; playing; now = hour.incrementAndGet()) {
      for (int i = 0; i < PARCELS_AN_HOUR; i++) {
        sent.add(
            site.producer.send(
                Site.record("scans", i % 2, scan(parcel(now, i), "d000", now * HOUR + 1 + i))));
        scanned.add(parcel(now, i));
      }
      sent.add(site.producer.send(Site.mark("scans", 0, (now + 1) * HOUR)));
      sent.add(site.producer.send(Site.mark("scans", 1, (now + 1) * HOUR)));
      deliver(site, now - LAG_HOURS, sent);
      Thread.sleep(100);
    }
    for (int left = now - LAG_HOURS; left < now; left++) {
      deliver(site, left, sent);
    }
    for (int partition = 0; partition < 3; partition++) {
      sent.add(site.producer.send(Site.mark("scans", partition, (now + 48) * HOUR)));
    }
    for (Future<?> one : sent) {
      one.get();
    }
    return sent.size();
  }

  private void deliver(Site site, int then, List<Future<?>> sent) {
    if (then < 0) {
      return;
    }
    lost.add(parcel(then, 0));
    for (int i = 1; i < PARCELS_AN_HOUR; i++) {
      String delivered =
          scan(parcel(then, i), "d000", then * HOUR + 1_000 + i).replace("arrive", "delivered");
      sent.add(site.producer.send(Site.record("scans", 2, delivered)));
      scanned.add(parcel(then, i));
    }
    sent.add(site.producer.send(Site.mark("scans", 2, (then + 1) * HOUR)));
  }

  private static String parcel(int hour, int number) {
    return "P" + hour + "-" + number;
  }

  /** Until both sinks have an alert that needs a mark which has not been written yet. */
  private void awaitMoreAlerts(Site site, Connector source) throws Exception {
    String next = parcel(Math.max(0, hour.get() - LAG_HOURS - 23), 0);
    Site.eventually(
        source,
        "the alert for " + next,
        () -> pagesByKey.containsValue(next) && alerts(site).contains(next));
  }

  private static Set<String> alerts(Site site) throws Exception {
    var byKey = new HashMap<String, String>();
    site.broker
        .read("alerts")
        .forEach(
            one ->
                byKey.put(
                    one.key(), Json.MAPPER.readTree(one.value()).at("/row/parcel").asString()));
    assertThat(byKey.values()).doesNotHaveDuplicates();
    return Set.copyOf(byKey.values());
  }

  /** It fails one call in ten. */
  private HttpServer pager() throws IOException {
    var calls = new AtomicInteger();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          boolean fails = calls.incrementAndGet() % 10 == 0;
          if (!fails) {
            pagesByKey.put(
                exchange.getRequestHeaders().getFirst("Idempotency-Key"),
                Json.MAPPER.readTree(exchange.getRequestBody()).at("/row/parcel").asString());
          }
          exchange.sendResponseHeaders(fails ? 503 : 204, -1);
          exchange.close();
        });
    server.start();
    return server;
  }
}
