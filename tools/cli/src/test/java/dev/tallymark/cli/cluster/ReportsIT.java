package dev.tallymark.cli.cluster;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Pages and questions come to an end, and descriptions follow changes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class ReportsIT {
  private static final int SCANS = 900;

  private Cluster cluster;

  @BeforeAll
  void up(@TempDir Path temp) throws Exception {
    cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual");
    String scans =
        IntStream.range(0, SCANS).mapToObj(i -> Cluster.scan("P", "d000", i)).collect(joining());
    cluster.node("d000-a").insist("POST", "/v1/facts/scan", scans).is(200);
    cluster.closeAll(0);
  }

  @AfterAll
  void down() throws Exception {
    cluster.close();
  }

  @Test
  void pagesOfOneAnswerEndThoughAllAreAheadOfProgress() throws Exception {
    String rules = ".decl o(route: symbol, at: time) .output o o(r, t) :- scan{route: r, at: t}.";
    call("PUT", "programs/paged", rules);
    Shell.eventually(
        "all answers", () -> call("GET", "programs/paged/rows", "").get("answers").size() == SCANS);
    var times = new ArrayList<Long>();
    String after = "";
    for (boolean more = true; more; ) {
      JsonNode page = call("GET", "programs/paged/rows?where=route=R1&limit=1" + after, "");
      page.get("answers").forEach(answer -> times.add(answer.at("/row/at").asLong()));
      more = page.get("more").asBoolean();
      String next = "&after=" + page.get("next").asString();
      assertThat(more && next.equals(after)).as("a page that stands still").isFalse();
      after = next;
    }
    assertThat(times).hasSize(SCANS).doesNotHaveDuplicates();
  }

  @Test
  void aLongChainOfRelationsIsAnsweredOrRefusedForItsSize() throws Exception {
    int length = 3_500;
    var rules = new StringBuilder(".decl o(t: time) .output o o(t) :- r0(_, t).\n");
    for (int i = 0; i <= length; i++) {
      String body = i < length ? "r" + (i + 1) + "(p, t)" : "scan{parcel: p, at: t}";
      rules.append(".decl r%d(p: symbol, t: time) r%d(p, t) :- %s.\n".formatted(i, i, body));
    }
    assertThat(cluster.node("t0").insist("POST", "/v1/ask", rules.toString()).text())
        .containsAnyOf("\"row\":{\"t\":0}", "too-large");
  }

  @Test
  void theSchemaCountsTheRowsOfTheNewestTable() throws Exception {
    call("PUT", "statics/region", "d000\tnorth\nd001\tsouth\nd002\teast\n");
    assertThat(call("GET", "schema", "").get("statics").valueStream())
        .filteredOn(table -> table.get("name").asString().equals("region"))
        .map(table -> table.get("rows").asInt())
        .containsExactly(3);
  }

  @Test
  void aModuleThatIsPutAgainTakesNoVersionThatAProgramRemembers() throws Exception {
    String module = ".decl valid(t: time) valid(t) :- scan{at: t, status: \"%s\"}.";
    String head = ".decl o(t: time) .output o\n";
    call("PUT", "modules/m", module.formatted("old"));
    call("PUT", "programs/importer", ".import m\n" + head + "o(t) :- m.valid(t).");
    call("PUT", "programs/importer?replace=true&start=1000", head + "o(t) :- scan{at: t}.");
    cluster.node("t0").as(cluster.adminToken()).insist("DELETE", "/v1/modules/m", "").is(204);
    call("PUT", "modules/m", module.formatted("new"));
    assertThat(call("GET", "modules/m", "").get("version").asInt()).isEqualTo(2);
  }

  private JsonNode call(String method, String path, String body) throws Exception {
    var reply = cluster.node("t0").as(cluster.adminToken()).insist(method, "/v1/" + path, body);
    assertThat(reply.status()).as(reply.text()).isIn(200, 201);
    return reply.json();
  }
}
