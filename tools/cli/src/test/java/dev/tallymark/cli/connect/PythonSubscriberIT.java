package dev.tallymark.cli.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tallymark.cli.cluster.Shell;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Python's {@code subscribe}, at a scripted node. */
class PythonSubscriberIT {
  private static final String ANSWER =
      "event: answer\ndata: {\"relation\": \"o\", \"row\": {\"n\": %d}, \"seal\": {}}\n\n";
  private static final String PROGRESS = "event: progress\ndata: {\"through\": %d}\n\n";

  private final HttpServer node =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final AtomicInteger undefined = new AtomicInteger();

  PythonSubscriberIT() throws IOException {}

  @AfterEach
  void stop() {
    node.stop(0);
  }

  @Test
  void noAnswerComesTwiceHoweverManyAreAheadOfProgress() throws Exception {
    var connections = new AtomicInteger();
    Consumer<PrintWriter> events =
        out -> {
          boolean isFirst = connections.incrementAndGet() == 1;
          for (int n = 0; n < (isFirst ? 1_000_010 : 100); n++) {
            out.printf(ANSWER, n);
          }
          out.printf(PROGRESS, connections.get());
        };
    assertThat(run(events, "print(sum(1 for _ in fleet.subscribe('p', through=2)), 'answers')"))
        .contains("1000010 answers");
  }

  @Test
  void anAnswerSaysWhetherItCaughtUp() throws Exception {
    String caughtUp = ANSWER.replace("\"seal\"", "\"version\": 2, \"catch_up\": true, \"seal\"");
    Consumer<PrintWriter> events =
        out -> out.printf(ANSWER, 1).printf(caughtUp, 2).printf(PROGRESS, 1);

    assertThat(run(events, "print([(a.version, a.catch_up) for a in fleet.subscribe('p', 1)])"))
        .contains("[(1, False), (2, True)]");
  }

  @Test
  void aSubscriptionThatEndsHasGivenEachCaveatOnce() throws Exception {
    Consumer<PrintWriter> events =
        out -> out.printf(ANSWER, undefined.incrementAndGet()).printf(PROGRESS, 1);
    String output = run(events, "warnings.simplefilter('always'); list(fleet.subscribe('p', 1))");
    assertThat(output)
        .containsOnlyOnce("Caveat: take care")
        .containsOnlyOnce("Caveat: undefined results");
  }

  @Test
  void oneThatGoesOnWarnsOfALaterShortSum() throws Exception {
    Consumer<PrintWriter> events =
        out -> {
          for (int n = 1; n <= 600 && !out.checkError(); n++) {
            undefined.set(n / 30);
            out.printf(PROGRESS, n);
            LockSupport.parkNanos(100_000_000);
          }
          out.printf(ANSWER, 1);
        };
    String script = "warnings.filterwarnings('error', 'undefined'); next(fleet.subscribe('p'))";
    assertThat(run(events, script)).contains("Caveat: undefined results");
  }

  private String run(Consumer<PrintWriter> events, String script) throws Exception {
    String described = "{\"cautions\": [\"take care\"], \"meters\": {\"undefined_results\": %d}}";
    serve("/v1/programs/p", out -> out.printf(described, undefined.get()));
    serve("/v1/programs/p/answers", events);
    node.setExecutor(Thread::startVirtualThread);
    node.start();
    String opening =
        "import tallymark, warnings; fleet = tallymark.Client('http://localhost:%d', 'token')\n"
            .formatted(node.getAddress().getPort());
    String path = "PYTHONPATH=" + Shell.HOME.resolve("tools/python");
    return Shell.run("env", path, "python3", "-B", "-c", opening + script).output();
  }

  private void serve(String path, Consumer<PrintWriter> body) {
    node.createContext(
        path,
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          try (var out = new PrintWriter(exchange.getResponseBody(), false, UTF_8)) {
            body.accept(out);
          }
        });
  }
}
