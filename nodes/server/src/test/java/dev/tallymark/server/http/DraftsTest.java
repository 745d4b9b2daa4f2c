package dev.tallymark.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.engine.Values;
import dev.tallymark.input.TimeRule;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Modules;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.seal.Time;
import dev.tallymark.server.CompileGuard;
import dev.tallymark.server.Json;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

class DraftsTest {
  private static final String QUIET =
      """
      .decl quiet(parcel: symbol)
      .output quiet
      quiet(p) :- scan(p, _, t, _), !{ scan(p, _, u, _), t < u, u <= t + 10 }, region(_).
      """;
  private static final String SCANS =
      """
      {"scan": [{"parcel": "a", "depot": "d0", "at": 1, "signer": ""},
                {"parcel": "b", "depot": "d0", "at": 1, "signer": ""},
                {"parcel": "b", "depot": "d1", "at": 5, "signer": ""}]}""";

  private final Drafts drafts =
      new Drafts(
          new Genesis(
              Language.schema(
                      new Source(
                          "schema",
                          """
                          .stream scan(parcel: symbol, depot: symbol owner, at: time clock, signer: symbol private)
                          .static region(name: symbol)"""))
                  .orElseThrow(),
              Map.of("region", List.of(Values.encode(List.of("north")))),
              OptionalLong.empty(),
              new Fleet(
                  0,
                  new TreeMap<>(),
                  List.of("t0"),
                  List.of(List.of("t0")),
                  new TreeMap<>(),
                  new TreeMap<>(),
                  Retention.FOR_EVER)));

  @Test
  void anAnalysisSaysWhatEachRelationReads() {
    JsonNode analysis = drafts.analysis(linked(QUIET), () -> {});
    assertThat(analysis.at("/outputs/quiet/coordination").asString()).isEqualTo("fleet");
    assertThat(analysis.at("/relations/0/reads").toString()).isEqualTo("[\"scan\",\"region\"]");
  }

  @Test
  void aDiagnosticHasItsPlace() {
    String source = QUIET.replace("region", "regoin");
    JsonNode analysis = drafts.analysis(linked(source), () -> {});
    JsonNode first = analysis.at("/diagnostics/0");
    assertThat(analysis.get("accepted").asBoolean()).isFalse();
    assertThat(source.substring(first.get("start").asInt(), first.get("end").asInt()))
        .startsWith("regoin");
  }

  @Test
  void aTrialGivesOnlyWhatIsFinal() {
    assertThat(trial(QUIET, SCANS, 10).get("answers")).isEmpty();
    assertThat(trial(QUIET, SCANS, 11).get("answers").toString())
        .isEqualTo(
            "[{\"relation\":\"quiet\",\"row\":{\"parcel\":\"a\"},\"needs\":[{\"stream\":\"scan\",\"through\":11,\"depots\":\"all\"}]}]");
    assertThat(trial(QUIET, SCANS, Time.FOR_EVER).get("answers")).hasSize(2);
  }

  @Test
  void aTrialRefusesWhatTheFleetWould() {
    assertThatThrownBy(
            () -> trial(".decl who(s: symbol) .output who who(s) :- scan(_, _, _, s).", "{}", 1))
        .hasMessageContaining("private");
    assertThatThrownBy(() -> trial(".decl f(s: symbol) .input f .output f", "{}", 1))
        .hasMessageContaining("reads a file");
    assertThatThrownBy(() -> trial(QUIET, "{\"scan\": [{\"parcel\": \"a\"}]}", 1))
        .hasMessageContaining("In `scan`: Line 0");
  }

  @Test
  void aTrialThatRunsAwayIsCutShort() {
    String numbers = ".decl n(x: number) .decl out(x: number) .output out ";
    JsonNode many = trial(numbers + "out(x) :- x = range(0, 5000).", "{}", 1);
    assertThat(many.get("answers")).hasSize(Trial.MAX_ANSWERS);
    assertThat(many.get("stopped").asString()).contains("answers");
    assertThat(stopped(numbers + "out(x) :- x = range(0, 1000000000000), x * x = 2."))
        .contains("too long");
    assertThat(
            stopped(
                """
                .decl s(x: symbol) .decl out(x: number) .output out
                s("ab"). s(cat(x, "0123456789012345678901234567890123456789")) :- s(x).
                out(1) :- s(x), strlen(x) = 1."""))
        .contains("32 MiB");
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void thirtyThresholdsCompile() {
    String counts =
        IntStream.rangeClosed(1, 30)
            .mapToObj(i -> ", count : { scan{parcel: p, at: u}, u > " + i + " } >= strlen(p)")
            .collect(Collectors.joining());
    String source = ".decl out(p: symbol) .output out out(p) :- scan{parcel: p}" + counts + ".";
    assertThat(
            drafts.analysis(linked(source), () -> {}).get("diagnostics").findValuesAsString("code"))
        .isEmpty();
  }

  @Test
  void aRuleThatNodesWouldTakeLongToStartIsRefused() {
    assertThat(drafts.analysis(linked(selfJoin(20)), () -> {}).get("accepted").asBoolean())
        .isTrue();
    assertThat(
            drafts.analysis(linked(selfJoin(150)), () -> {}).at("/diagnostics/0/code").asString())
        .isEqualTo("too-large");
  }

  @Test
  void aDraftThatNobodyWaitsForIsCancelled() {
    var abandoned = new CompileGuard(() -> true);
    assertThatThrownBy(() -> drafts.analysis(linked(selfJoin(150)), abandoned))
        .isInstanceOf(CancellationException.class);
    String endless = ".decl out(x: number) .output out out(x) :- x = range(0, 1000000000), x < 0.";
    assertThatThrownBy(
            () -> drafts.trial(linked(endless), Json.object(), TimeRule.MILLISECONDS, abandoned))
        .isInstanceOf(CancellationException.class);
  }

  private static Source linked(String text) {
    return Modules.NONE.link(new Source("draft.dl", text));
  }

  private static String selfJoin(int atoms) {
    return IntStream.range(0, atoms)
        .mapToObj(i -> ", scan{parcel: p, at: u#}, t <= u#, u# <= t + 1h".replace("#", "" + i))
        .collect(
            Collectors.joining(
                "", ".decl out(p: symbol) .output out out(p) :- scan{parcel: p, at: t}", "."));
  }

  private String stopped(String source) {
    return trial(source, "{}", 1).path("stopped").asString("");
  }

  private JsonNode trial(String source, String facts, long through) {
    var request = Json.object().put("source", source).put("through", through);
    return Json.MAPPER.readTree(
        drafts.trial(
            linked(source),
            request.set("facts", Json.MAPPER.readTree(facts)),
            TimeRule.MILLISECONDS,
            () -> {}));
  }
}
