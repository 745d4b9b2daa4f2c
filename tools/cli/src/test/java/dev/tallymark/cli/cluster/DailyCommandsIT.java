package dev.tallymark.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.InProcess;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An analyst's and an operator's day, on a fleet with TLS. */
class DailyCommandsIT {
  private static final int ROWS = 40_000;
  private static final String HEADER = "parcel,depot,at,route,status,due,signer\n";
  private static final Path MISSING = Shell.HOME.resolve("examples/northgate/programs/missing.dl");

  @TempDir private Path temp;

  @Test
  void fromDeployingAProgramToVerifyingItsAlert() throws Exception {
    try (Cluster cluster =
        Cluster.up(temp, "--depots", 2, "--tallies", 3, "--clock", "manual", "--tls")) {
      assertThat(run("status").exits(0)).contains("3 of 3 serve", "4 of 4 serve");
      assertThat(run("depot").exits(0)).containsPattern("d001 +d001-a +d001-b");
      assertThat(Files.readString(cluster.dir().resolve("run/depot.options")))
          .contains("tallymark-server")
          .doesNotContain("lsp4j", "gson", "commons-csv");
      deployAsAnn(cluster);
      ingestAcrossACrash(cluster);

      // From here on, the first node that each command tries is gone.
      cluster.node("t0").kill();
      assertThat(run("status").exits(1))
          .containsPattern("t0 .* nothing listens")
          .contains("its twin on t0 is");
      run("depot", "close", "d000", "--through", "2d").exits(0);
      Shell.eventually(
          "d001 to be named alone",
          () -> run("waiting", "missing").exits(0).matches("(?s).*DEPOT[^\n]*\nd001 [^\n]*\n"));
      run("depot", "close", "--all", "--through", "2d").exits(0);
      assertThat(
              run("tail", "missing", "--through", "2d")
                  .exits(0)
                  .lines()
                  .filter(line -> line.startsWith("missing ")))
          .singleElement()
          .asString()
          .contains("parcel=\"Lost\\u001B[2J\"", "last_seen=1970-01-01T01:00:00Z");
      reportLateRows();
      verify(cluster);

      run("programs", "delete", "missing").exits(4);
      run("programs", "resume", "missing", "--quotas", 2).exits(0);
      run("programs", "delete", "missing", "--admin").exits(0);
      run("tail", "missing").exits(1);
    }
  }

  /** She has only her own token, and it is on no command line. */
  private void deployAsAnn(Cluster cluster) throws Exception {
    JsonNode issued = json(run("token", "issue", "ann", "--expires", "1h", "--json").exits(0));
    Path token = write("ann.token", issued.get("token").asString() + "\n");
    List<Object> ann =
        List.of(
            "env",
            "TALLYMARK_URL=" + cluster.node("t1").url(),
            "TALLYMARK_TOKEN_FILE=" + token,
            "TALLYMARK_AUTHORITY=" + cluster.dir().resolve("config/authority.pem"),
            Shell.HOME.resolve("bin/tallymark"));
    Shell.eventually(
        "t1 to know her",
        () -> cluster.node("t1").as(issued.get("token").asString()).get("/v1/me").status() == 200);
    Shell.Outcome deployed =
        Shell.run(Stream.concat(ann.stream(), Stream.of("deploy", MISSING)).toArray());
    Shell.succeed(deployed);
    assertThat(deployed.output()).contains("every depot has closed scan through t + 24h");

    Path bad = write("bad.dl", Cluster.program("missing").replace(", u <= t + 24h", ""));
    assertThat(run("deploy", bad).exits(1)).contains("unbounded-need", bad + ":6:");
    assertThat(run("programs").exits(0)).containsPattern("missing +ann .* running");
    assertThat(run("programs", "show", "missing", "--source").exits(0))
        .isEqualTo(Cluster.program("missing"));
    run("token", "list", "--token-file", token).exits(4);
    run("token", "revoke", issued.get("id").asString()).exits(0);
    run("token", "whoami", "--token-file", token).exits(4);
  }

  /**
   * A member dies with half of the rows still in the pipe. The count that verify finds shows that
   * none was lost.
   */
  private void ingestAcrossACrash(Cluster cluster) throws Exception {
    var builder =
        new ProcessBuilder(
                Shell.HOME.resolve("bin/tallymark").toString(),
                "ingest",
                "scan",
                "-",
                "--json",
                "-c",
                cluster.dir().toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("TALLYMARK_NO_BUILD", "1");
    Process ingest = builder.start();
    try (Writer pipe = ingest.outputWriter(UTF_8)) {
      pipe.append(HEADER + "Lost\u001b[2J,d000,1970-01-01T01:00:00Z,R1,arrive,0,\n").flush();
      Shell.eventually(
          "a lone row to be sent",
          () -> cluster.node("d000-a").get("/v1/facts/scan").text().contains("Lost"));
      for (int i = 0; i < ROWS; i++) {
        pipe.append("P" + i + ",d00" + i % 2 + "," + i + ",R1,delivered,0,\n");
        if (i == ROWS / 2) {
          cluster.node("d000-a").kill();
          cluster.node("d000-a").start();
        }
      }
    }
    JsonNode receipt = json(new String(ingest.getInputStream().readAllBytes(), UTF_8));
    assertThat(ingest.waitFor()).isZero();
    assertThat(receipt.get("stored").asInt()).isEqualTo(ROWS + 1);
    cluster.node("d000-a").awaitServing();
  }

  private void reportLateRows() throws IOException {
    Path rows =
        write(
            "rows.csv",
            HEADER
                + "P1,d001,1,R1,delivered,0,\nLate,d001,5,R1,arrive,0,\nNew,d001,200000000,R1,arrive,0,\n");
    Path late = temp.resolve("late.ndjson");
    assertThat(run("ingest", "scan", rows, "--late-rows", late).exits(5))
        .contains("2 rows stored", "rows.csv:3: late");
    assertThat(run("ingest", "scan", late, "--keep-late").exits(0)).contains("1 kept as late");
    Path malformed =
        write("bad.ndjson", Cluster.scan("P", "d000", 200_000_000) + "\n{\"depot\": \"d001\"}\n");
    assertThat(run("ingest", "scan", malformed).exits(1)).contains("bad.ndjson:3: this line");
  }

  private void verify(Cluster cluster) throws Exception {
    String answer =
        run("tail", "missing", "--json", "--limit", 1).exits(0).lines().toList().getLast();
    assertThat(run("verify", write("answer.json", answer)).exits(0))
        .contains("The seal holds: 40,001 facts at 2 depots.");
    String id = json(answer).at("/seal/id").asString();
    assertThat(run("seal", id).exits(0))
        .containsPattern("d001 +scan +1970-01-03T00:00:00Z +20,000");

    String seal = json(run("seal", id, "--json").exits(0)).toString();
    assertThat(run("verify", write("short.json", seal.replace("20001", "20000"))).exits(1))
        .contains("the depot's log has 20,001", "1 of 2 marks");
    assertThat(run("verify", write("early.json", seal.replace("172800000", "172800001"))).exits(1))
        .contains("has closed only through");
    assertThat(
            run("verify", write("other.json", answer.replace("\"scan\"", "\"packed\""))).exits(1))
        .contains("the seal lacks it");

    cluster.node("d001-a").kill();
    cluster.node("d001-b").kill();
    assertThat(run("verify", id, "--timeout", "1s").exits(3))
        .containsPattern("d001 .* unreachable");
  }

  private InProcess run(Object... words) {
    return InProcess.run(
        Stream.concat(Stream.of(words), Stream.of("--cluster", temp.resolve("a fleet"))).toArray());
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(temp.resolve(name), text);
  }

  /** After any notes on standard error. */
  private static JsonNode json(String output) {
    return Json.MAPPER.readTree(output.substring(output.indexOf('{')));
  }
}
