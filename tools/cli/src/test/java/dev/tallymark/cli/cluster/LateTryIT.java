package dev.tallymark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tallymark.cli.InProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A try that a command has given up does not undo a later change when it arrives (P3). */
class LateTryIT {
  private static final String PYTHON =
      """
      import sys, tallymark
      client = tallymark.Client(sys.argv[1].split(','), sys.argv[2])
      client.delete('by-python')
      """;

  private final List<HttpRequest.Builder> stalled = new CopyOnWriteArrayList<>();

  @Test
  void triesThatArriveAfterTheirCommandsHaveEndedChangeNothing(@TempDir Path temp)
      throws Exception {
    HttpServer line =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual");
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Node tally = cluster.node("t0").as(cluster.adminToken());
      line.createContext("/", exchange -> stallChanges(exchange, tally));
      line.start();
      String urls = "http://localhost:" + line.getAddress().getPort() + "," + tally.url();
      String source = ".decl seen(p: symbol)\n.output seen\nseen(p) :- scan{parcel: p}.\n";
      Path rules = Files.writeString(temp.resolve("added.dl"), source);
      Path table = Files.writeString(temp.resolve("region.facts"), "d000\tmistake\n");
      tally.insist("PUT", "/v1/programs/deleted", source);
      tally.insist("PUT", "/v1/programs/by-python", source);

      String path = "PYTHONPATH=" + Shell.HOME.resolve("tools/python");
      List<Callable<Integer>> commands =
          List.of(
              () -> run(urls, tally, "programs", "delete", "deleted"),
              () -> run(urls, tally, "deploy", rules, "--name", "added"),
              () -> run(urls, tally, "static", "region", table),
              () -> run(urls, tally, "cap", "--fleet", "5"),
              () -> Shell.run("env", path, "python3", "-Bc", PYTHON, urls, tally.token()).status());
      for (var status : threads.invokeAll(commands)) {
        assertThat(status.get()).isZero();
      }
      tally.insist("PUT", "/v1/programs/deleted", source);
      tally.insist("PUT", "/v1/programs/by-python", source);
      tally.insist("DELETE", "/v1/programs/added", "");
      tally.insist("PUT", "/v1/statics/region", "d000\tcorrected\n").is(200);
      tally.insist("PUT", "/v1/blinding/caps", "{\"values\": null}").is(200);
      String corrected = tally.insist("GET", "/v1/statics/region", "").text();

      assertThat(stalled).hasSizeGreaterThanOrEqualTo(commands.size());
      for (HttpRequest.Builder request : stalled) {
        tally.send(request).is(412);
      }
      assertThat(tally.insist("GET", "/v1/programs", "").json().findValuesAsString("name"))
          .containsExactlyInAnyOrder("deleted", "by-python");
      assertThat(tally.insist("GET", "/v1/statics/region", "").text()).isEqualTo(corrected);
      assertThat(tally.insist("GET", "/v1/blinding", "").json().get("caps")).isEmpty();
    } finally {
      line.stop(0);
    }
  }

  /** The caller is one like curl, which does not say which program it means. */
  @Test
  void norDoesATryWithNoTag(@TempDir Path temp) throws Exception {
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      Node tally = cluster.node("t0").as(cluster.adminToken());
      String source = ".decl seen(p: symbol)\n.output seen\nseen(p) :- scan{parcel: p}.\n";
      tally.insist("PUT", "/v1/programs/p", source);
      HttpRequest.Builder givenUp = tally.request("/v1/programs/p").DELETE();
      tally.insist("DELETE", "/v1/programs/p", "").is(204);
      assertThat(tally.insist("PUT", "/v1/programs/p", source).status()).isIn(200, 201);

      Shell.eventually("the try to be read", () -> tally.send(givenUp).status() != 503);

      assertThat(tally.insist("GET", "/v1/programs", "").json().findValuesAsString("name"))
          .as("the program that was added after the try was given up")
          .containsExactly("p");
    }
  }

  private static int run(String urls, Node tally, Object... words) {
    Stream<Object> where = Stream.of("--url", urls, "--token", tally.token(), "--timeout", "2m");
    InProcess command = InProcess.run(Stream.concat(Stream.of(words), where).toArray());
    command.exits(0);
    return command.status();
  }

  /** It passes reads on. It keeps a change for later, and breaks its connection. */
  private void stallChanges(HttpExchange exchange, Node tally) throws IOException {
    try (exchange) {
      HttpRequest.Builder request =
          tally
              .request(exchange.getRequestURI().toString())
              .method(
                  exchange.getRequestMethod(),
                  HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
      if (exchange.getRequestHeaders().getFirst("If-Match") instanceof String tag) {
        request.header("If-Match", tag);
      }
      if (List.of("PUT", "DELETE").contains(exchange.getRequestMethod())) {
        stalled.add(request);
        return;
      }
      var reply = tally.http().send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      reply
          .headers()
          .firstValue("ETag")
          .ifPresent(tag -> exchange.getResponseHeaders().add("ETag", tag));
      exchange.sendResponseHeaders(reply.statusCode(), 0);
      exchange.getResponseBody().write(reply.body());
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
  }
}
