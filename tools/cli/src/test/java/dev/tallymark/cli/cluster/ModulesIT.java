package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.InProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ModulesIT {
  private static final String VALID =
      ".decl valid(p: symbol, t: time)\nvalid(p, t) :- scan{parcel: p, depot: d, at: t}, region(d, _), t %% 2 = %d.";
  private static final String SEEN =
      ".import parcels\n.decl seen(p: symbol) .output seen\nseen(p) :- parcels.valid{p: p}.";
  private static final String ONE = ".decl n(x: number) n(1).";

  private Cluster cluster;
  private Node tally;

  @BeforeAll
  void up(@TempDir Path temp) throws Exception {
    cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual");
    tally = cluster.node("t0");
  }

  @AfterAll
  void down() throws Exception {
    cluster.close();
  }

  @Test
  void aProgramKeepsItsVersionsUntilItIsReplaced() throws Exception {
    String seen = "/v1/programs/seen";
    assertThat(tally.insist("PUT", seen, SEEN).is(422).text()).contains("unknown module");
    put("parcels", VALID.formatted(0)).is(201).includes("{\"version\": 1}");
    tally.insist("PUT", seen, SEEN).is(201).includes("{\"imports\": {\"parcels\": 1}}");
    scanOneOfEach(10);
    put("parcels", VALID.formatted(1))
        .is(200)
        .includes("{\"version\": 2, \"dependents\": [\"seen\"], \"outdated\": [\"seen\"]}");
    put("parcels", VALID.formatted(1)).is(200).includes("{\"version\": 2}");
    tally.insist("PUT", seen, SEEN).is(200).includes("{\"imports\": {\"parcels\": 1}}");
    assertThat(tally.insist("POST", "/v1/ask", SEEN).is(200).text())
        .contains("P11")
        .doesNotContain("P10");
    assertThat(tally.insist("POST", "/v1/ask?schema_of=seen", SEEN).is(200).text())
        .contains("P10")
        .doesNotContain("P11");
    assertThat(
            tally
                .insist(
                    "POST", seen + "/why", "{\"relation\": \"seen\", \"row\": {\"p\": \"P10\"}}")
                .is(200)
                .text())
        .contains("parcels.valid");

    tally.as(cluster.adminToken()).insist("PUT", "/v1/statics/region", "d000\tmoved\n").is(200);
    tally.kill();
    tally.start();
    tally.awaitServing();
    scanOneOfEach(20);
    assertThat(tally.get(seen).json().get("source").asString()).isEqualTo(SEEN);
    tally
        .insist("PUT", seen + "?replace=true", SEEN)
        .is(200)
        .includes("{\"imports\": {\"parcels\": 2}}");
    scanOneOfEach(30);
    tally
        .insist("POST", seen + "/versions/1/restore", "")
        .is(200)
        .includes("{\"imports\": {\"parcels\": 1}}");
    scanOneOfEach(40);
    try (Subscriber answers = tally.subscribe("seen")) {
      // The rows show no time, so each edit catches up on all that its module lets through.
      assertThat(answers.through(45).answers())
          .map(one -> one.at("/row/p").asString() + (one.has("catch_up") ? " caught up" : ""))
          .containsExactlyInAnyOrder(
              "P10", "P20", "P11 caught up", "P21 caught up", "P31", "P30 caught up", "P40");
    }
    tally.insist("DELETE", "/v1/modules/parcels", "").is(409);
  }

  @Test
  void aProgramImportsTheVersionOfAnotherThatItMayRead() throws Exception {
    String base = ".import digits .decl b(x: number) .output b b(10 * x) :- digits.n(x).";
    String next = ".import base .decl c(x: number) .output c c(x + 1) :- base.b(x).";
    put("digits", ONE).is(201);
    tally.insist("PUT", "/v1/programs/base", base).is(201);
    put("digits", ".decl n(x: number) n(2).").is(200);
    Reply deployed = tally.insist("PUT", "/v1/programs/next", next).is(201);
    deployed.includes("{\"imports\": {\"base\": 1, \"digits\": 1}}");
    assertThat(deployed.json().get("outputs").propertyNames()).containsExactly("c");
    assertThat(tally.insist("POST", "/v1/ask", next).is(200).text()).contains("\"x\":11");
    assertThat(tally.insist("POST", "/v1/ask", ".import digits " + next).is(422).text())
        .contains("two-versions");

    tally.insist("PUT", "/v1/programs/base?replace=true", base).is(200);
    assertThat(tally.insist("POST", "/v1/ask", ".import digits " + next).is(200).text())
        .contains("\"x\":21");
    tally.insist("DELETE", "/v1/programs/base", "").is(204);
    assertThat(tally.insist("POST", "/v1/ask?schema_of=next", next).is(200).text())
        .contains("\"x\":11");
    assertThat(tally.insist("POST", "/v1/ask", next).is(422).text()).contains("unknown module");

    Node admin = tally.as(cluster.adminToken());
    admin.insist("PUT", "/v1/programs/base?readers=finance", base).is(201);
    tally.insist("POST", "/v1/ask", next).is(403);
    tally.insist("POST", "/v1/drafts/analysis", next).is(403);
    tally.insist("PUT", "/v1/programs/other", next).is(403);
  }

  @Test
  void anImporterShowsRestrictedRulesToNoOtherGroupUntilItIsOpened() throws Exception {
    Node admin = tally.as(cluster.adminToken());
    String hidden = ".decl h(x: number) .output h h(177).";
    String alone = ".decl s(x: number) .output s s(1).";
    String shown = ".import hidden .decl s(x: number) .output s s(x) :- hidden.h(x).";
    admin.insist("PUT", "/v1/programs/hidden?readers=audit,finance", hidden).is(201);

    assertThat(admin.insist("PUT", "/v1/programs/shown", shown).is(403).text())
        .contains("`hidden`", "readers");
    admin.insist("PUT", "/v1/programs/shown?readers=finance,sales", shown).is(403);
    admin.insist("PUT", "/v1/programs/alone", alone).is(201);
    admin.insist("PUT", "/v1/programs/alone?replace=true", shown).is(403);
    assertThat(tally.insist("GET", "/v1/programs/alone", "").is(200).text())
        .doesNotContain("h(177)");

    admin.insist("PUT", "/v1/programs/shown?readers=finance", shown).is(201);
    admin.insist("PUT", "/v1/programs/shown/readers", "{\"groups\": null}").is(200);
    admin.insist("PUT", "/v1/programs/shown?replace=true", shown + " s(2).").is(200);
    tally.insist("GET", "/v1/programs/shown", "").is(200);

    // Opening it shared the rules of that day, and no later ones.
    admin.insist("PUT", "/v1/programs/hidden?replace=true", hidden + " h(178).").is(200);
    admin.insist("PUT", "/v1/programs/shown?replace=true", shown + " s(2).").is(403);
    assertThat(tally.insist("GET", "/v1/programs/shown/versions", "").is(200).text())
        .doesNotContain("h(178)");
  }

  @Test
  void aRestrictionNamesTheImportersInItsWay() throws Exception {
    Node admin = tally.as(cluster.adminToken());
    String importer = ".import plain .decl s(x: number) .output s s(x) :- plain.h(x).";
    String finance = "{\"groups\": [\"finance\"]}";
    admin.insist("PUT", "/v1/programs/plain", ".decl h(x: number) .output h h(1).").is(201);
    admin.insist("PUT", "/v1/programs/mine", importer).is(201);
    tally.insist("PUT", "/v1/programs/theirs", importer).is(201);

    admin
        .insist("PUT", "/v1/programs/plain/readers", finance)
        .is(409)
        .includes("{\"programs\": [\"theirs\"]}");
    tally.insist("PUT", "/v1/programs/theirs/readers", finance).is(200);
    admin
        .insist("PUT", "/v1/programs/plain/readers", finance)
        .is(200)
        .includes("{\"restricted_importers\": [\"mine\"]}");
    tally.insist("GET", "/v1/programs/mine", "").is(403);

    tally.insist("POST", "/v1/drafts/analysis", importer).is(403);
    Shell.eventually(
        "the draft's line in the audit log",
        () ->
            Files.readAllLines(cluster.dir().resolve("logs/t0.audit.jsonl")).stream()
                .anyMatch(line -> line.contains("drafts/analysis") && line.contains("\"plain\"")));
  }

  @Test
  void onlyItsAuthorOrAnAdminChangesAModuleAndNoLateTryDoes() throws Exception {
    String path = "/v1/modules/own";
    Node admin = tally.as(cluster.adminToken());
    String token =
        admin
            .insist("POST", "/v1/tokens", "{\"name\": \"bo\", \"role\": \"analyst\"}")
            .json()
            .get("token")
            .asString();
    String free = tally.get(path).is(404).etag();
    String first = tally.insistIfMatch(free, "PUT", path, ONE).is(201).etag();
    tally.insistIfMatch(free, "PUT", path, ONE).is(200);
    tally.as(token).insist("PUT", path, ONE + " n(2).").is(403);
    tally.as(token).insist("DELETE", path, "").is(403);
    admin.insist("PUT", path, ONE + " n(3).").is(200);
    tally.insistIfMatch(first, "PUT", path, ONE).is(412);
    tally.insistIfMatch(first, "DELETE", path, "").is(412);
    tally.insist("DELETE", path, "").is(204);
    tally.insistIfMatch(free, "PUT", path, ONE).is(412);
  }

  @Test
  void aModuleThatNoProgramCouldImportIsRefused() throws Exception {
    put("low", ONE).is(201);
    put("high", ".import low .decl m(x: number) m(x) :- low.n(x).").is(201);
    assertThat(put("low", ".import high " + ONE).is(422).text()).contains("import-cycle");
    assertThat(put("low", ONE + "\n.output n").is(422).text()).contains("low.dl:2");
    assertThat(put("low", ONE + " n(").is(422).text()).contains("syntax");
    put("count", ONE).is(400);
    tally.insist("DELETE", "/v1/modules/low", "").is(409);
    tally.get("/v1/modules/low").includes("{\"version\": 1, \"imported_by\": [\"high\"]}");

    put("long", ONE + "//" + "x".repeat(120_000)).is(201);
    assertThat(put("longer", ONE + "//" + "x".repeat(120_000)).is(409).text()).contains("no room");
  }

  @Test
  void theCommandAndPythonStoreAndShowModules(@TempDir Path temp) throws Exception {
    Path file = Files.writeString(temp.resolve("numbers.dl"), ONE);
    Path fleet = cluster.dir().resolve("cluster.json");
    assertThat(InProcess.run("module", "put", file, "--cluster", fleet).exits(0))
        .contains("numbers has version 1");
    Shell.succeed(
        Shell.run(
            "python3",
            "-B",
            "-c",
            """
            import sys; sys.path.insert(0, sys.argv[1]); import tallymark
            fleet = tallymark.Client.from_cluster(sys.argv[2])
            fleet.put_module("numbers", fleet.module("numbers")["source"] + " n(2).")
            assert "numbers" in [one["name"] for one in fleet.modules()]
            """,
            Shell.HOME.resolve("tools/python"),
            fleet));
    assertThat(InProcess.run("module", "--cluster", fleet).exits(0)).containsPattern("numbers +2");
    assertThat(InProcess.run("module", "show", "numbers", "--cluster", fleet).exits(0))
        .contains("n(2).");
    InProcess.run("module", "delete", "numbers", "--cluster", fleet).exits(0);
    tally.get("/v1/modules/numbers").is(404);
  }

  private void scanOneOfEach(long at) throws Exception {
    String scans = scan("P" + at, "d000", at) + "\n" + scan("P" + (at + 1), "d000", at + 1);
    cluster.node("d000-a").insist("POST", "/v1/facts/scan", scans).is(200);
    cluster.closeAll(at + 5);
    try (Subscriber answers = tally.subscribe("seen")) {
      answers.through(at + 5);
    }
  }

  private Reply put(String name, String source) throws Exception {
    return tally.insist("PUT", "/v1/modules/" + name, source);
  }
}
