package dev.tallymark.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallymark.server.config.BlindingKeys;
import dev.tallymark.server.config.Blueprint;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import dev.tallymark.server.config.PermitFile;
import dev.tallymark.server.config.Presence;
import dev.tallymark.server.config.Tokens;
import dev.tallymark.server.log.JsonLog;
import dev.tallymark.server.wire.Address;
import dev.tallymark.server.wire.Loop;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.PemTrustOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;

/**
 * The smallest fleet doing the main job, so that the JVM can record which classes a node needs and
 * keep them in a cache. This process is the tally node and the client, and its output is for a
 * {@link DepotRehearsal}.
 */
public final class Rehearsal {
  public static final List<String> NODES = List.of("d000-a", "d000-b", "d000-c", "t0");

  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, signer: symbol private)
      .static region(depot: symbol, name: symbol)
      """;

  private static final String PROGRAM =
      """
      .decl missing(parcel: symbol, at: time)
      .decl busy(name: symbol, hour: time, scans: number)
      .output missing, busy
      missing(p, t) :- scan{parcel: p, at: t}, p != "", !{ scan{parcel: p, at: u}, t < u, u <= t + 1h }.
      busy(r, w, n) :- scan{depot: d, at: t}, region(d, r), w = bucket(t, 1h),
                       n = count : { scan{depot: d, at: u}, bucket(u, 1h) = w }.
      """;

  private static final String FACT =
      """
      {"parcel": "P", "depot": "d000", "at": "1970-01-01T00:00:01Z", "signer": ""}
      """;

  private final Tokens tokens = Tokens.create(List.of("d000"));
  private SocketFactory sockets = SocketFactory.getDefault();
  private final long start = System.nanoTime();

  private Rehearsal() {}

  /** An empty directory to work in. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    JsonLog.install("rehearsal");
    int status = 1;
    try {
      new Rehearsal().play(new FleetDir(Path.of(arguments[0])));
      status = 0;
    } catch (IOException | RuntimeException e) {
      e.printStackTrace();
    } finally {
      System.exit(status);
    }
  }

  private void play(FleetDir dir) throws IOException, InterruptedException {
    var here = List.of(Address.LOOPBACK);
    var blueprint = new Blueprint(1, 1, 1, 1, OptionalLong.empty(), false, here, here);
    Iterator<Integer> ports = freePorts(blueprint.ports()).iterator();
    var blinding = new BlindingKeys(dir);
    FleetDir.writeJson(
        dir.fleetFile(),
        blueprint.place(tokens, _ -> ports.next()).withBlindingKey(blinding.create()));
    FleetDir.write(dir.schemaFile(), SCHEMA.getBytes(UTF_8));
    FleetDir.write(dir.statics().resolve("region.facts"), "d000\tnorth\n".getBytes(UTF_8));
    new Presence(dir, "rehearsal").claim();
    Files.createDirectories(requireNonNull(dir.log("t0").getParent()));
    FleetConfig config = dir.config();
    blinding.distribute(config.nodes());
    PermitFile.grantAtFounding(dir, config, config.nodes());
    System.out.println(DepotRehearsal.START);
    Endpoint tally = config.process("t0");
    start(dir, tally);
    if (new Keys(dir).authority().orElse(null) instanceof String pem) {
      sockets = trusting(pem);
    }
    Endpoint depot = config.process("d000-b");
    call(depot, "GET /v1/health", "", "serving");
    call(tally, "PUT /v1/programs/p", PROGRAM, "since");
    call(depot, "POST /v1/facts/scan", FACT, "acked");
    call(config.process("d000-c"), "POST /v1/facts/scan", FACT, "acked");
    System.out.println(DepotRehearsal.HAND_OVER);
    call(tally, "GET /v1/depots", "", "\"owner\":\"d000-b\"");
    call(depot, "POST /v1/close", "{\"through\": 86400000}", "\"through\"");
    call(depot, "GET /metrics", "", "tallymark_sent_off_site_bytes_total");
    call(tally, "GET /v1/programs/p/answers", "", "\"missing\"");
    call(depot, "PUT /v1/clock", "{\"mode\": \"wall\", \"allowance_ms\": 5000}", "\"wall\"");
    System.out.println(DepotRehearsal.END);
  }

  static NodeServer start(FleetDir dir, Endpoint node) throws IOException {
    var server = new NodeServer(dir, node.name(), dir.defaultData().resolve(node.name()));
    server.start();
    return server;
  }

  private static SocketFactory trusting(String authority) throws IOException {
    try {
      var trust = new PemTrustOptions().addCertValue(Buffer.buffer(authority));
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagerFactory(Loop.threads(1)).getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (Exception e) {
      throw new IOException(e);
    }
  }

  private static List<Integer> freePorts(int count) throws IOException {
    var ports = new LinkedHashSet<Integer>();
    while (ports.size() < count) {
      try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        ports.add(socket.getLocalPort());
      }
    }
    return List.copyOf(ports);
  }

  // On a bare socket, because a client's classes would be cached for every node too.
  private void call(Endpoint node, String line, String body, String expected)
      throws IOException, InterruptedException {
    String request =
        "%s HTTP/1.1\r\nHost: here\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Length: %s\r\n\r\n%s"
            .formatted(line, tokens.admin(), body.length(), body);
    String last = "";
    while (System.nanoTime() - start < PATIENCE_NANOS) {
      try (var socket = sockets.createSocket(node.host(), node.httpPort());
          var reply = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))) {
        socket.setSoTimeout(10_000);
        socket.getOutputStream().write(request.getBytes(UTF_8));
        for (String next = reply.readLine(); next != null; next = reply.readLine()) {
          if (next.contains(expected) && !next.contains("\"detail\"")) {
            return;
          }
          last = next;
        }
      } catch (ConnectException notYet) {
        last = notYet.toString();
      }
      Thread.sleep(50);
    }
    throw new IOException(line + " did not succeed: " + last);
  }
}
