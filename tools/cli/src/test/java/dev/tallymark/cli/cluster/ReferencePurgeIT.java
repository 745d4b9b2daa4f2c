package dev.tallymark.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.InProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A customer is erased from a running fleet, whose office is then backed up and restored. */
@SuppressWarnings("NullAway.Init")
class ReferencePurgeIT {
  private static final String SCHEMA =
      """
      .stream booked(parcel: symbol, depot: symbol owner, at: time clock, customer: symbol)
      .reference account(customer: symbol key, at: time clock, tier: symbol, name: symbol)
      """;
  private static final String NAMES =
      """
      .decl o(p: symbol, n: symbol)
      .output o
      o(p, n) :- booked{parcel: p, customer: c, at: t}, account{customer: c, name: n} @ t.
      """;
  private static final String GOLD =
      """
      .decl o(w: time, n: number)
      .output o
      o(w, n) :- tick(1h, w), n = count : { account{tier: "gold"} @ w + 1 }.
      """;
  private static final long START = 1_800_000_000_000L;
  private static final long HOUR = 3_600_000;
  private static final List<String> SECRETS = List.of("zz9Qk7xW", "Vb3nR8mYt2", "Hf6Lp0sJd4");

  @TempDir private Path temp;
  private Cluster cluster;

  @Test
  void aDeletedCustomerLeavesEveryFileAndTheOthersOutlastARestore() throws Exception {
    Path schema = write("schema.dl", SCHEMA);
    try (Cluster up =
        Cluster.up(
            temp,
            "--depots",
            1,
            "--tallies",
            2,
            "--office",
            "--spares",
            "--clock",
            "manual",
            "--retain",
            "4h",
            "--retain-answers",
            "30d",
            "--schema",
            schema)) {
      cluster = up;
      String others = "customer,tier,name\nann,gold,Ann\nbob,basic,Bob\n";
      snapshot(others + "%s,gold,%s\n".formatted(SECRETS.get(0), SECRETS.get(1)));
      run("deploy", write("names.dl", NAMES), "--since", START).exits(0);
      run("deploy", write("gold.dl", GOLD), "--since", START).exits(0);
      cluster.closeAll(START + 1);
      snapshot(others + "%s,gold,%s\n".formatted(SECRETS.get(0), SECRETS.get(2)));
      cluster.closeAll(START + HOUR);
      snapshot(others);
      book("first", "ann", START + 2 * HOUR);
      cluster.closeAll(START + 3 * HOUR);
      for (String node : List.of("t0", "t1", "office-a", "office-b", "office-c")) {
        Shell.eventually("the rows at " + node, () -> !filesWithSecrets(node).isEmpty());
      }

      book("second", "bob", START + 7 * HOUR);
      cluster.closeAll(START + 8 * HOUR);
      for (String node : List.of("office-a", "office-b", "office-c", "t0", "t1")) {
        Shell.eventually("the erasure at " + node, () -> filesWithSecrets(node).isEmpty());
      }
      try (Subscriber counts = cluster.node("t0").subscribe("gold")) {
        assertThat(counts.through(START + 2 * HOUR).column("n")).startsWith("2", "2", "1");
      }
      cluster
          .node("t0")
          .as(cluster.analystToken())
          .insist(
              "PUT",
              "/v1/programs/past",
              ".decl o(c: symbol) .output o o(c) :- account{customer: c} @ %d.".formatted(START))
          .is(422)
          .includes("{\"purged_through\": %d}".formatted(START + 4 * HOUR));
      try (Subscriber names = cluster.node("t0").subscribe("names")) {
        JsonNode answer = names.through(START + 8 * HOUR).answers().getLast();
        assertThat(run("verify", answer.at("/seal/id").asString()).exits(0)).contains("office");
      }

      restoreTheOffice();
      run(
              "deploy",
              write("later.dl", NAMES.replace("name: n", "tier: n")),
              "--since",
              START + 5 * HOUR)
          .exits(0);
      book("third", "ann", START + 9 * HOUR);
      cluster.closeAll(START + 9 * HOUR);
      try (Subscriber later = cluster.node("t0").subscribe("later")) {
        assertThat(later.through(START + 9 * HOUR).column("n"))
            .containsExactlyInAnyOrder("basic", "gold");
      }
      assertThat(snapshot(others)).contains("0 deleted, 2 unchanged");
      assertThat(cluster.node("office-a").insist("GET", "/v1/facts/account", "").text())
          .hasLineCount(2);
    }
  }

  private void restoreTheOffice() throws Exception {
    Path backup = temp.resolve("backup");
    Shell.succeed(
        Shell.tallymark("backup", "--dir", cluster.dir(), ownerOfTheOffice(), "--to", backup));
    String salvaged =
        Shell.tallymark(
                "salvage", "--dir", cluster.dir(), "account", "--from", backup, "--as", "office")
            .output()
            .lines()
            .filter(line -> line.startsWith("{"))
            .collect(Collectors.joining("\n"));
    List<Node> site = Stream.of("office-a", "office-b", "office-c").map(cluster::node).toList();
    for (Node node : site) {
      node.signal("STOP");
    }
    for (Node node : site) {
      node.kill();
      Files.move(node.data(), temp.resolve("lost " + node.name()));
    }
    Shell.succeed(Shell.tallymark("restore", "--dir", cluster.dir(), "office-a", "--from", backup));
    Shell.succeed(Shell.tallymark("up", "--dir", cluster.dir()));
    assertThat(salvaged).contains("Ann", "Bob");
    assertThat(run("reference", "account", write("salvaged.jsonl", salvaged)).exits(0))
        .contains("0 added, 0 changed, 0 deleted, 2 unchanged");
  }

  private String ownerOfTheOffice() throws Exception {
    return cluster
        .node("t0")
        .as(cluster.adminToken())
        .insist("GET", "/v1/depots", "")
        .is(200)
        .json()
        .get("depots")
        .valueStream()
        .filter(site -> site.get("depot").asString().equals("office"))
        .findAny()
        .orElseThrow()
        .get("owner")
        .asString();
  }

  private List<Path> filesWithSecrets(String node) throws IOException {
    var found = new ArrayList<Path>();
    try (Stream<Path> files = Files.walk(cluster.node(node).data())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String text = new String(Files.readAllBytes(file), ISO_8859_1);
        if (SECRETS.stream().anyMatch(text::contains)) {
          found.add(file);
        }
      }
    } catch (NoSuchFileException | UncheckedIOException _) {
      return filesWithSecrets(node);
    }
    return found;
  }

  private String snapshot(String rows) throws IOException {
    return run("reference", "account", write("accounts.csv", rows)).exits(0);
  }

  private void book(String parcel, String customer, long at) throws Exception {
    String fact = "{\"parcel\":\"%s\",\"depot\":\"d000\",\"at\":%d,\"customer\":\"%s\"}";
    cluster
        .node("d000-a")
        .insist("POST", "/v1/facts/booked", fact.formatted(parcel, at, customer))
        .is(200);
  }

  private InProcess run(Object... words) {
    return InProcess.run(
        Stream.concat(Stream.of(words), Stream.of("--cluster", cluster.dir())).toArray());
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(temp.resolve(name), text);
  }
}
