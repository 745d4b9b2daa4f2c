package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.program;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.tallymark.server.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Who may do what, on real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class AccessIT {
  private IdentityProvider provider;
  private Cluster cluster;
  private Node admin;

  @BeforeAll
  void up(@TempDir Path temp) throws Exception {
    provider = new IdentityProvider();
    cluster =
        Cluster.up(
            temp,
            "--depots",
            2,
            "--tallies",
            1,
            "--clock",
            "manual",
            "--oidc-issuer",
            provider.issuer());
    admin = cluster.node("t0").as(cluster.adminToken());
  }

  @AfterAll
  void down() throws Exception {
    cluster.close();
    provider.close();
  }

  /** The nodes list their own routes, so a new one fails here until {@code routes.txt} has it. */
  @Test
  void everyRouteIsTriedWithEveryRole() throws Exception {
    var roles = new LinkedHashMap<String, String>();
    roles.put("nobody", "");
    roles.put("stranger", "0".repeat(48));
    roles.put("own-depot", issue("gate", "\"depot\", \"depot\": \"d000\"").get("token").asString());
    roles.put(
        "other-depot", issue("far", "\"depot\", \"depot\": \"d001\"").get("token").asString());
    roles.put("monitor", issue("prometheus", "\"monitor\"").get("token").asString());
    roles.put("reader", issue("rob", "\"reader\"").get("token").asString());
    roles.put("analyst", cluster.analystToken());
    roles.put("analyst by sign-in", provider.sign(provider.claims("ann", "tallymark-analyst")));
    roles.put("admin", cluster.adminToken());
    roles.put("admin by sign-in", provider.sign(provider.claims("root", "tallymark-admin")));
    for (String name : List.of("d000-a", "t0")) {
      Node node = cluster.node(name);
      Map<String, String> table = table(name.equals("t0") ? "tally" : "depot");
      assertThat(table.keySet()).containsExactlyInAnyOrderElementsOf(routesOf(node));
      for (var route : table.entrySet()) {
        String[] call = route.getKey().replaceAll(":\\w+|\\*", "nothing").split(" ", -1);
        for (var role : roles.entrySet()) {
          Shell.eventually(
              "a token to reach " + name,
              () ->
                  !role.getKey().matches(".*depot|monitor|reader")
                      || isKnown(node.as(role.getValue())));
          int status = node.as(role.getValue()).call(call[0], call[1], "?").status();
          assertThat(status == 401 || status == 403 ? status : 0)
              .as("%s at %s as %s gave %s", route.getKey(), name, role.getKey(), status)
              .isEqualTo(refusal(route.getValue(), role.getKey(), name.equals("t0")));
        }
      }
    }
  }

  @Test
  void onlyTheAdminMovesAProgramIntoOrOutOfTheCriticalLane() throws Exception {
    Node cleo = admin.as(issue("cleo", "\"analyst\"").get("token").asString());
    String path = "/v1/programs/cleos";
    cleo.call("PUT", path + "?priority=critical", program("missing")).is(403);
    cleo.call("PUT", path + "?priority=urgent", program("missing")).is(400);
    cleo.call("PUT", path + "?priority=background", program("missing")).is(201);
    cleo.call("PUT", path + "?priority=normal", program("missing")).is(409);
    cleo.call("PUT", path + "/priority", "{\"priority\": \"critical\"}").is(403);
    admin.call("PUT", path + "/priority", "{\"priority\": \"critical\"}").is(200);
    cleo.call("PUT", path + "/priority", "{\"priority\": \"normal\"}").is(403);
    assertThat(cleo.call("PUT", path, program("missing")).is(200).json().get("priority").asString())
        .isEqualTo("critical");
    cleo.call("DELETE", path, "").is(403);
    admin.call("DELETE", path, "").is(204);
  }

  @Test
  void noAnalystIsGivenTheAdminsName() throws Exception {
    admin.call("POST", "/v1/tokens", "{\"name\": \"admin\", \"role\": \"analyst\"}").is(400);
  }

  @Test
  void anAnalystChangesOnlyTheirOwnPrograms() throws Exception {
    Node ann = admin.as(issue("ann", "\"analyst\"").get("token").asString());
    Node bob = admin.as(issue("bob", "\"analyst\"").get("token").asString());
    Node namesake = admin.as(provider.sign(provider.claims("ann", "tallymark-analyst")));
    ann.call("PUT", "/v1/programs/anns", program("missing")).is(201);
    namesake.call("PUT", "/v1/programs/other", program("reached")).is(201);
    assertThat(bob.get("/v1/programs/anns").is(200).json().get("author").asString())
        .isEqualTo("ann");
    for (Node other : List.of(bob, namesake)) {
      other.call("DELETE", "/v1/programs/anns", "").is(403);
      other.call("POST", "/v1/programs/anns/resume", "").is(403);
    }
    ann.call("DELETE", "/v1/programs/other", "").is(403);
    admin.call("DELETE", "/v1/programs/other", "").is(204);
    Node annAgain = admin.as(issue("ann", "\"analyst\"").get("token").asString());
    annAgain.call("DELETE", "/v1/programs/anns", "").is(204);
  }

  @Test
  void theAuditLogCountsTheGuessesAtAPrivateColumnWithoutNamingThem() throws Exception {
    String source =
        ".decl r(p: symbol) .output r r(p) :- scan{parcel: p, signer: s}, (s = \"kim\"; s = \"lee\").";
    var added = admin.call("PUT", "/v1/programs/guesser", source).is(201);
    assertThat(added.json().get("guesses").toString()).isEqualTo("{\"scan.signer\":2}");
    Path audit = cluster.dir().resolve("logs/t0.audit.jsonl");
    Shell.eventually(
        "the guesses in the audit log",
        () -> Files.readString(audit).contains("\"guesses\":{\"scan.signer\":2}"));
    assertThat(Files.readString(audit)).doesNotContain("\"kim\"");
  }

  @Test
  void aTokenThatExpiresOrIsRevokedLosesItsStreamToo() throws Exception {
    admin.call("PUT", "/v1/programs/watched", program("missing")).is(201);
    JsonNode revoked = issue("leaver", "\"analyst\"");
    Node leaver = admin.as(revoked.get("token").asString());
    try (Subscriber kept = admin.subscribe("watched");
        Subscriber first = leaver.subscribe("watched");
        Visit second = subscribeWithABriefToken("watched")) {
      admin.call("DELETE", "/v1/tokens/" + revoked.get("id").asString(), "").is(204);
      leaver.get("/v1/programs").is(401);
      Shell.eventually("both streams to end", () -> first.ended() && second.stream().ended());
      assertThat(second.node().get("/v1/programs").is(401).text()).contains("expired");
      assertThat(kept.ended()).isFalse();
    }
    String audit = Files.readString(cluster.dir().resolve("logs/t0.audit.jsonl"));
    assertThat(audit).doesNotContain(revoked.get("token").asString(), cluster.adminToken());
    assertThat(audit.lines().map(Json.MAPPER::readTree))
        .filteredOn(act -> act.at("/token/name").asString("").equals("leaver"))
        .map(act -> act.get("who").asString() + " " + act.get("status"))
        .containsExactly("admin 201", "admin 204");
  }

  private record Visit(Node node, Subscriber stream) implements AutoCloseable {
    @Override
    public void close() {
      stream.close();
    }
  }

  /** If the machine stalls for the whole life of the token, it takes another. */
  private Visit subscribeWithABriefToken(String program) throws Exception {
    for (int tries = 1; ; tries++) {
      long soon = System.currentTimeMillis() + 4_000;
      try {
        JsonNode issued = issue("visitor", "\"analyst\", \"expires\": " + soon);
        Node brief = admin.as(issued.get("token").asString());
        return new Visit(brief, brief.subscribe(program));
      } catch (AssertionError refused) {
        if (System.currentTimeMillis() < soon || tries == 3) {
          throw refused;
        }
      }
    }
  }

  @Test
  void aFoundingTokenStaysRevokedAfterARestartButTheLastAdminsCannotGo() throws Exception {
    Node depot = cluster.node("d001-a");
    admin.call("DELETE", "/v1/tokens/" + idOf("admin"), "").is(409);
    admin.call("DELETE", "/v1/tokens/" + idOf("d001"), "").is(204);
    Shell.eventually("the depot to hear of it", () -> !isKnown(depot));
    // A close is synced, and with it all that the node wrote before.
    depot.as(cluster.adminToken()).insist("POST", "/v1/close", "{\"through\": 1}").is(200);
    depot.kill();
    depot.start();
    depot.awaitServing();
    depot.call("POST", "/v1/close", "{\"through\": 2}").is(401);
  }

  @Test
  void aTokenThatIsRevokedWhileItsBodyIsOnTheWayDoesNothing() throws Exception {
    JsonNode leaver = issue("old-admin", "\"admin\"");
    Node depot = cluster.node("d000-b").as(leaver.get("token").asString());
    depot.get("/v1/me").is(200);
    String mint = "{\"name\": \"minted\", \"role\": \"admin\"}";
    String close = "{\"through\": 9223372036854775807}";
    try (Socket minting = begin(admin, "/v1/tokens", leaver, mint);
        Socket closing = begin(depot, "/v1/close", leaver, close)) {
      admin.call("DELETE", "/v1/tokens/" + leaver.get("id").asString(), "").is(204);
      Shell.eventually("the depot to hear of it", () -> !isKnown(depot));
      assertThat(finish(minting, mint)).contains("401");
      assertThat(finish(closing, close)).contains("401");
    }
  }

  @Test
  void aNodeThatRestartsNeitherRevivesARevokedTokenNorRefusesAValidOne() throws Exception {
    Node founding = cluster.node("d000-a");
    Node valid =
        founding.as(issue("new", "\"depot\", \"depot\": \"d000\"").get("token").asString());
    admin.call("DELETE", "/v1/tokens/" + idOf("d000"), "").is(204);
    founding.kill();
    Shell.succeed(Shell.run("rm", "-r", founding.data().resolve("store").toString()));
    founding.start();
    for (int status = 0; status != 200; ) {
      try {
        assertThat(founding.get("/v1/me").status()).isIn(401, 503);
        status = valid.get("/v1/me").status();
        assertThat(status).isIn(200, 503);
      } catch (ConnectException _) {
        Thread.sleep(5);
      }
    }
    founding.awaitServing();
  }

  @Test
  void aDepotThatCannotReachTheCatalogTakesFactsAfterARestart() throws Exception {
    String token = issue("alone", "\"depot\", \"depot\": \"d001\"").get("token").asString();
    Node depot = cluster.node("d001-b").as(token);
    String scan =
        """
        {"parcel": "P", "depot": "d001", "at": %d, "route": "", "status": "", "due": 0, "signer": ""}
        """;
    depot.get("/v1/me").is(200);
    depot.insist("POST", "/v1/facts/scan", scan.formatted(100)).is(200);
    admin.kill();
    try {
      depot.kill();
      depot.start();
      depot.awaitServing();
      depot.insist("POST", "/v1/facts/scan", scan.formatted(101)).is(200);
      depot.as("1".repeat(48)).get("/v1/me").is(503);
    } finally {
      admin.start();
      admin.awaitServing();
    }
  }

  /** Sends the headers, and returns once the node has accepted them. */
  private static Socket begin(Node node, String path, JsonNode token, String body)
      throws IOException {
    URI uri = node.request(path).build().uri();
    var socket = new Socket(uri.getHost(), uri.getPort());
    String head =
        "POST %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %s\r\n"
            .formatted(path, token.get("token").asString(), body.length());
    assertThat(finish(socket, head + "Expect: 100-continue\r\n\r\n")).contains("100");
    return socket;
  }

  /** Sends the text, and returns the first line of the reply. */
  private static String finish(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
  }

  @Test
  void onlyTheProvidersOwnTokensSignIn() throws Exception {
    String role = "tallymark-admin";
    var bySecret =
        new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), provider.claims("x", role).build());
    bySecret.sign(new MACSigner(provider.key.toRSAPublicKey().getEncoded()));
    for (String forged :
        List.of(
            IdentityProvider.sign(provider.claims("x", role), IdentityProvider.newKey()),
            new PlainJWT(provider.claims("x", role).build()).serialize(),
            bySecret.serialize(),
            provider.sign(provider.claims("x", role).audience("payroll")),
            provider.sign(provider.claims("x", role).issuer("https://elsewhere.example")),
            provider.sign(provider.claims("x", role).expirationTime(null)),
            provider.sign(
                provider
                    .claims("x", role)
                    .expirationTime(Date.from(Instant.now().minusSeconds(5)))),
            "a.b.c")) {
      admin.as(forged).get("/v1/me").is(401);
    }
    admin.as(provider.sign(provider.claims("x", "cook"))).get("/v1/me").is(403);
    Node signedIn = admin.as(provider.sign(provider.claims("x", role)));
    assertThat(signedIn.get("/v1/me").is(200).json().get("name").asString()).isEqualTo("oidc:x");
  }

  private static int refusal(String allowed, String role, boolean atTally) {
    if (allowed.equals("everyone")) {
      return 0;
    }
    if (role.equals("nobody")
        || role.equals("stranger")
        || (role.endsWith("sign-in") && !atTally)) {
      return 401;
    }
    boolean may =
        role.startsWith("admin")
            || allowed.equals("any-token")
            || role.startsWith(allowed)
            || (allowed.equals("reader") && role.startsWith("analyst"))
            || (allowed.equals("any-depot") && role.endsWith("depot"));
    return may ? 0 : 403;
  }

  private static Map<String, String> table(String role) throws IOException {
    var table = new LinkedHashMap<String, String>();
    for (String line :
        Files.readAllLines(Shell.HOME.resolve("tools/cli/src/test/resources/routes.txt"))) {
      String[] words = line.split(" +", -1);
      if (words[0].equals(role) || words[0].equals("both")) {
        table.put(words[1] + " " + words[2], words[3]);
      }
    }
    return table;
  }

  private static List<String> routesOf(Node node) throws Exception {
    String listed = node.get("/v1/nowhere").is(404).json().get("detail").asString();
    var routes = new ArrayList<String>();
    for (String path : listed.replaceAll(".*There are: |\\.$", "").split(", ", -1)) {
      Reply refused = node.call("PATCH", path.replaceAll(":\\w+|\\*", "nothing"), "").is(405);
      for (String method :
          refused.response().headers().firstValue("Allow").orElseThrow().split(", ", -1)) {
        routes.add(method + " " + path);
      }
    }
    return routes;
  }

  private static boolean isKnown(Node node) throws Exception {
    return node.get("/v1/me").status() == 200;
  }

  private JsonNode issue(String name, String rest) throws Exception {
    String body = "{\"name\": \"%s\", \"role\": %s}".formatted(name, rest);
    return admin.call("POST", "/v1/tokens", body).is(201).json();
  }

  private String idOf(String name) throws Exception {
    return admin
        .get("/v1/tokens")
        .is(200)
        .json()
        .get("tokens")
        .valueStream()
        .filter(token -> token.get("name").asString().equals(name))
        .findFirst()
        .orElseThrow()
        .get("id")
        .asString();
  }
}
