package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.InProcess;
import dev.tallymark.server.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Readers and grants, on real processes. Ann is in the group finance, and Bob is not. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class TeamsIT {
  private static final String FINANCE = "{\"groups\": [\"finance\"]}";
  private static final String OPEN = "{\"groups\": null}";
  private static final String HEAD = ".decl seen(p: symbol) .output seen\nseen(p) :- ";
  private static final String SCANS = HEAD + "scan{parcel: p}.";
  private static final String SEALED =
      HEAD + "scan{parcel: p, at: t}, !dispatch{parcel: p, at: t}.";
  private static final String HOLDS = HEAD + "customs{parcel: p}.";
  private static final String WHY = "{\"relation\": \"seen\", \"row\": {\"p\": \"P1\"}}";

  private IdentityProvider provider;
  private Cluster cluster;
  private Node admin;
  private Node ann;
  private Node bob;
  private String bobsToken;

  @BeforeAll
  void up(@TempDir Path temp) throws Exception {
    provider = new IdentityProvider();
    cluster =
        Cluster.up(
            temp,
            "--depots",
            1,
            "--tallies",
            1,
            "--clock",
            "manual",
            "--oidc-issuer",
            provider.issuer());
    admin = cluster.node("t0").as(cluster.adminToken());
    ann = admin.as(token("ann", "analyst", "finance"));
    bobsToken = token("bob", "analyst", "sales");
    bob = admin.as(bobsToken);
    Node depot = cluster.node("d000-a");
    depot.insist("POST", "/v1/facts/scan", scan("P1", "d000", 1)).is(200);
    String hold = "{\"parcel\": \"P1\", \"depot\": \"d000\", \"at\": 2, \"action\": \"hold\"}";
    depot.insist("POST", "/v1/facts/customs", hold).is(200);
    cluster.closeAll(5);
  }

  @AfterAll
  void down() throws Exception {
    cluster.close();
    provider.close();
  }

  @Test
  void othersSeeOnlyTheNameAndAuthorOfARestrictedProgram() throws Exception {
    String path = "/v1/programs/secret";
    ann.insist("PUT", path + "?readers=finance", SEALED)
        .is(201)
        .includes("{\"readers\": [\"finance\"]}");
    ann.insist("PUT", path + "?readers=sales", SEALED).is(409);
    String seal = "/v1/seals/" + firstAnswer("secret").at("/seal/id").asString();
    admin.kill();
    admin.start();
    admin.awaitServing();

    assertWithheld("secret");
    bob.get(seal).is(403);
    bob.insist("PUT", path, SEALED).is(403);
    bob.insist("PUT", path + "/readers", OPEN).is(403);
    assertThat(admin.as(token("scraper", "monitor", "ops")).get("/metrics").is(200).text())
        .doesNotContain("secret");
    assertThat(admin.as(token("own-scraper", "monitor", "finance")).get("/metrics").text())
        .contains("secret");

    var claims = provider.claims("rita", "tallymark-reader").claim("groups", List.of("finance"));
    for (Node reader :
        List.of(admin.as(token("rob", "reader", "finance")), admin.as(provider.sign(claims)))) {
      reader.get(seal).is(200);
      assertThat(reader.get(path + "/rows").is(200).text()).contains("P1");
      reader.insist("POST", path + "/why", WHY).is(403);
    }
    admin.get(path + "/rows?where=parcel=NG42");
    String monitor = "{\"name\": \"mo\", \"role\": \"monitor\"}";
    admin
        .as(admin.insist("POST", "/v1/tokens", monitor).is(201).json().get("token").asString())
        .get(path + "/rows")
        .is(403);
    Shell.eventually(
        "each read in the audit log",
        () ->
            audited("GET " + path + "/rows")
                .containsAll(List.of("rob 200", "oidc:rita 200", "bob 403", "mo 403")));
    Path log = cluster.dir().resolve("logs/t0.audit.jsonl");
    assertThat(Files.readString(log)).contains("/rows?where=...").doesNotContain("NG42");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(log)))
        .isEqualTo("rw-------");

    ann.insist("DELETE", path, "").is(204);
    ann.insist("PUT", path, SCANS).is(201);
    bob.get(path).is(200);
  }

  @Test
  void aRestrictionEndsTheStreamsThatItForbidsAndNoLateTryLiftsIt() throws Exception {
    String path = "/v1/programs/watched";
    ann.insist("PUT", path, SCANS).is(201);
    String whileOpen = ann.etagOf(path);
    try (Subscriber kept = ann.subscribe("watched");
        Subscriber ended = bob.subscribe("watched")) {
      ended.through(5);
      ann.insist("PUT", path + "/readers", "{}").is(400);
      ann.insist("PUT", path + "/readers", FINANCE).is(200).includes(FINANCE);
      Shell.eventually("the stream to end", ended::ended);
      assertThat(kept.ended()).isFalse();
    }
    ann.insistIfMatch(whileOpen, "PUT", path + "/readers", OPEN).is(412);
    bob.get(path).is(403);
    ann.insist("PUT", path + "/readers", OPEN).is(200);
    bob.get(path).is(200);
  }

  @Test
  void aGrantCoversEveryWayToReadAStream() throws Exception {
    bob.insist("PUT", "/v1/programs/early", HOLDS).is(201);
    ann.insist("PUT", "/v1/programs/once", HOLDS).is(201);
    var _ = firstAnswer("once");
    ann.insist("PUT", "/v1/programs/once?replace=true", SCANS).is(200);
    ann.insist(
            "PUT",
            "/v1/modules/m",
            ".decl any, first, held(p: symbol) .decl other, total(n: number) first(p) :- customs{parcel: p}."
                + "\nany(p) :- scan{parcel: p}. other{n:-1}, held(p) :- first(p). total(n) :- n = count : { customs{at: t}, t < 3 }.")
        .is(201);
    admin.insist("PUT", "/v1/grants/customs_late", FINANCE).is(400);
    admin.insist("PUT", "/v1/grants/customs", FINANCE).is(200);

    for (String rules :
        List.of(
            HOLDS,
            ".output customs",
            ".import m .output m.total",
            HEAD + "customs_late{parcel: p}.",
            HEAD + "customs /* */ (p, _, _, _).",
            ".import m " + HEAD + "m.held(p).")) {
      bob.insist("PUT", "/v1/programs/late", rules).is(403);
      for (String call : List.of("ask", "drafts/analysis", "drafts/estimate")) {
        assertThat(bob.insist("POST", "/v1/" + call, rules).is(403).text()).contains("customs");
      }
      bob.insist("POST", "/v1/drafts/trial", Json.object().put("source", rules).toString()).is(403);
    }
    String redeclared = ".decl customs(parcel: symbol, depot: symbol, at: time, action: symbol)\n";
    bob.insist("POST", "/v1/ask", redeclared + HOLDS).is(422);
    bob.insist("POST", "/v1/ask", ".import m " + HEAD + "m.customs{parcel: p}.").is(422);
    bob.insist(
            "POST", "/v1/ask", HEAD + "scan{parcel: p, depot: customs}, customs != \"customs(\".")
        .is(200);
    bob.insist("POST", "/v1/ask", ".import m " + HEAD + "m.any(p).").is(200);
    assertThat(ann.insist("POST", "/v1/ask", HOLDS).is(200).text()).contains("P1");

    assertWithheld("once");
    assertWithheld("early");
    bob.insist("DELETE", "/v1/programs/early", "").is(204);
    String counted = "/depots/0/closes/customs/count";
    assertThat(ann.get("/v1/fleet").json().at(counted).isNumber()).isTrue();
    assertThat(bob.get("/v1/fleet").json().at(counted).isMissingNode()).isTrue();
    Node depot = cluster.node("d000-a").as(bobsToken);
    Shell.eventually(
        "the depot to hear of it", () -> depot.get("/v1/counts/customs?through=5").status() == 403);
    depot.get("/v1/counts/customs_late?through=5").is(403);
    depot.get("/v1/counts/scan?through=5").is(200);
  }

  @Test
  void theCommandsAndPythonRestrictProgramsAndTables() throws Exception {
    Path fleet = cluster.dir().resolve("cluster.json");
    assertThat(InProcess.run("grant", "region", "finance,audit", "--cluster", fleet).exits(0))
        .contains("region is open to audit, finance.");
    bob.get("/v1/statics/region").is(403);
    assertThat(bob.get("/v1/schema").json().at("/statics/0").has("rows")).isFalse();
    assertThat(ann.get("/v1/schema").json().at("/statics/0").has("rows")).isTrue();
    Shell.succeed(
        Shell.run(
            "python3",
            "-B",
            "-c",
            """
            import sys; sys.path.insert(0, sys.argv[1]); import tallymark
            fleet = tallymark.Client(sys.argv[2], sys.argv[3])
            assert fleet.grants()["region"] == ["audit", "finance"]
            fleet.grant("region", None)
            assert fleet.deploy("scripted", sys.argv[4], readers=[])["readers"] == []
            fleet.set_readers("scripted", "sales")
            """,
            Shell.HOME.resolve("tools/python"),
            admin.url(),
            cluster.adminToken(),
            SCANS));
    bob.get("/v1/statics/region").is(200);
    bob.get("/v1/programs/scripted").is(200);
    assertThat(InProcess.run("programs", "--cluster", fleet).exits(0))
        .containsPattern("scripted +admin +restricted");

    Path file = Files.writeString(cluster.dir().resolve("typed.dl"), SCANS);
    InProcess.run("deploy", file, "--readers", "finance", "--cluster", fleet).exits(0);
    bob.get("/v1/programs/typed").is(403);
    InProcess.run("programs", "readers", "typed", "--open", "--cluster", fleet).exits(0);
    bob.get("/v1/programs/typed").is(200);
  }

  private void assertWithheld(String name) throws Exception {
    String path = "/v1/programs/" + name;
    for (String part :
        List.of(
            "", "?brief=true", "/answers", "/rows", "/versions", "/held", "/waiting", "/readers")) {
      bob.get(path + part).is(403);
    }
    bob.insist("POST", path + "/why", WHY).is(403);
    bob.insist("POST", path + "/resume", "").is(403);
    bob.insist("POST", "/v1/ask?schema_of=" + name, SCANS).is(403);
    bob.insist("POST", "/v1/ask?about=" + name, SCANS).is(403);
    for (String list : List.of("/v1/programs", "/v1/fleet/programs")) {
      assertThat(entry(ann, list, name).has("id")).isTrue();
      assertThat(entry(bob, list, name).propertyNames()).containsExactly("name", "author");
    }
  }

  private static JsonNode entry(Node caller, String list, String name) throws Exception {
    return caller
        .get(list)
        .json()
        .get("programs")
        .valueStream()
        .filter(one -> one.get("name").asString().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private JsonNode firstAnswer(String program) throws Exception {
    try (Subscriber answers = ann.subscribe(program)) {
      answers.through(5);
    }
    return ann.get("/v1/programs/" + program + "/rows").is(200).json().requiredAt("/answers/0");
  }

  private List<String> audited(String call) throws Exception {
    return Files.readAllLines(cluster.dir().resolve("logs/t0.audit.jsonl")).stream()
        .map(Json.MAPPER::readTree)
        .filter(act -> act.path("call").asString("").equals(call))
        .map(act -> act.get("who").asString() + " " + act.get("status"))
        .toList();
  }

  private String token(String name, String role, String group) throws Exception {
    String body =
        "{\"name\": \"%s\", \"role\": \"%s\", \"groups\": [\"%s\"]}".formatted(name, role, group);
    return admin.insist("POST", "/v1/tokens", body).is(201).json().get("token").asString();
  }
}
