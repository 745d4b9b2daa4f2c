package dev.tallymark.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.InProcess;
import dev.tallymark.cli.remote.FakeNodes.Reply;
import dev.tallymark.cli.remote.FakeNodes.Request;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code ingest} stores every row and every value, or says that it has not. */
@Timeout(120)
class IngestTest {
  private static final String SCHEMA =
      """
      {'depot': 'd0', %s 'streams': [{'name': 'scan', 'columns': [%s
        {'name': 'depot', 'type': 'symbol', 'role': 'owner'}, {'name': 'at', 'type': 'time', 'role': 'clock'}]}]}
      """;
  private static final String NO_UNIT = "--time-unit=unknown";
  private static final String WEIGHT = "{'name': 'weight', 'type': 'number', 'default': 0},";

  @TempDir private Path temp = Path.of("");
  private final Set<String> stored = ConcurrentHashMap.newKeySet();
  private final FakeNodes nodes = new FakeNodes();

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void aHistoryThatAnotherFleetHasHadIsSentWhole() throws Exception {
    write("archive/scan/a.csv", "depot,at\nd0,1\nd0,2\n");
    loadHistory(request -> request.method().equals("PUT") ? new Reply(403, "{}") : depot(request))
        .exits(4);
    stored.clear();
    loadHistory(this::depot).exits(0);
    assertThat(stored).hasSize(2);
  }

  @Test
  void aHistoryIsNotClosedOverAFileThatIsEmpty() throws Exception {
    write("archive/scan/a.csv", "depot,at\nd0,1\n");
    for (String nothing : List.of("", "\r\n \n", "\uFEFF")) {
      write("archive/scan/b.csv", nothing);
      assertThat(loadHistory(this::depot).exits(1)).contains("b.csv is empty");
      assertThat(stored).isEmpty();
    }
    write("archive/scan/b.csv", "\n\ndepot,at\n");
    loadHistory(this::depot).exits(0);
    assertThat(stored).hasSize(1);
  }

  @Test
  void aLoadThatHasEndedMayBeRunAgainButNotWithOtherRows() throws Exception {
    FakeNodes.Script handedOver =
        request ->
            request.target().equals("/v1/clock") ? Reply.ok("{'mode': 'wall'}") : depot(request);
    write("archive/scan/a.csv", "depot,at\nd0,1\nd0,2\n");
    loadHistory(this::depot).exits(0);
    for (int again = 0; again < 2; again++) {
      stored.clear();
      loadHistory(handedOver).exits(0);
      assertThat(stored).hasSize(2);
    }

    write("archive/scan/b.csv", "depot,at\nd0,3\n");
    assertThat(loadHistory(handedOver).exits(1)).contains("Nothing was sent");
    assertThat(stored).hasSize(2);
  }

  @Test
  void aHistoryGoesOnPastRowsThatHaveExpired() throws Exception {
    write("archive/scan/a.csv", "depot,at\nd0,1\nd0,2\n");
    var handedOver = new AtomicBoolean();
    String output =
        loadHistory(
                request -> {
                  handedOver.compareAndSet(false, request.method().equals("PUT"));
                  return request.body().contains(":1}\n")
                      ? new Reply(409, "{'late': [0], 'expired_through': 1}")
                      : depot(request);
                })
            .exits(5);
    assertThat(output).contains("1 older than the retention");
    assertThat(handedOver).isTrue();
  }

  @Test
  void aDepotThatItsClientsCloseStaysSoAfterItsHistory() throws Exception {
    write("archive/scan/a.csv", "depot,at\nd0,1\n");
    assertThat(
            loadHistory(
                    request ->
                        request.method().equals("PUT") && request.target().equals("/v1/clock")
                            ? new Reply(409, "{}")
                            : depot(request))
                .exits(0))
        .contains("manual-depots.txt: d0");
  }

  @Test
  void aDamagedGzipMemberIsNotTakenForTheEnd() throws Exception {
    var random = new Random(1);
    var file = new ByteArrayOutputStream();
    int lastMember = 0;
    for (int rows : List.of(1, 500, 0, 30, 2)) {
      lastMember = file.size();
      try (var member = new GZIPOutputStream(file)) {
        for (int i = 0; i < rows; i++) {
          member.write(
              ("{\"depot\": \"d0\", \"at\": " + random.nextLong(1L << 40) + "}\n").getBytes(UTF_8));
        }
      }
    }
    byte[] bytes = file.toByteArray();
    Path archive = write("archive/scan/a.gz", "");
    Files.write(archive, bytes);
    ingest(this::depot, "--history", temp.resolve("archive"), "--time-unit", "ms").exits(0);
    assertThat(stored).hasSize(533);

    stored.clear();
    bytes[lastMember] = 0;
    Files.write(archive, bytes);
    assertThat(
            ingest(this::depot, "--history", temp.resolve("archive"), "--time-unit", "ms").exits(2))
        .contains("damaged");
    assertThat(stored).isEmpty();
  }

  @Test
  void aColumnThatTheDepotHadNotHeardOfKeepsItsValue() throws Exception {
    Path file = write("archive/scan/a.csv", "depot,at,weight,remark\nd0,1,750,none\n");
    ingest(this::depot, "scan", file, "--ignore-column", "remark").exits(0);
    ingest(this::depot, "--history", temp.resolve("archive"), "--ignore-column", "scan.remark")
        .exits(0);
    assertThat(stored).singleElement().asString().contains("\"weight\":750");
  }

  @Test
  void noColumnIsLeftOutWhileNobodyCanConfirmTheSchema() throws Exception {
    Path file = write("a.csv", "depot,at,weight\nd0,1,750\n");
    ingest(
            request -> request.target().contains("confirm") ? new Reply(503, "{}") : depot(request),
            "scan",
            file,
            "--timeout",
            "1s")
        .exits(3);
    assertThat(stored).isEmpty();
  }

  @Test
  void aRowIsStoredOnceThoughAColumnThatWasLeftOutHasBeenAdded() throws Exception {
    Path file = write("a.csv", "depot,at,weight\nd0,1,750\n");
    FakeNodes.Script beforeTheColumn =
        request ->
            request.target().startsWith("/v1/schema")
                ? Reply.ok(SCHEMA.formatted("'confirmed': true,", ""))
                : depot(request);
    assertThat(ingest(beforeTheColumn, "scan", file).exits(1))
        .contains("a.csv:1:", "`weight`", "--ignore-column");
    assertThat(stored).isEmpty();
    ingest(beforeTheColumn, "scan", file, "--ignore-column", "weight").exits(0);
    FakeNodes.Script afterTheColumn =
        request ->
            request.target().startsWith("/v1/schema")
                ? Reply.ok(SCHEMA.formatted("'confirmed': true,", WEIGHT))
                : depot(request);
    ingest(afterTheColumn, "scan", file, "--ignore-column", "weight").exits(0);
    assertThat(stored).as("the facts of one row").hasSize(1);
    assertThat(ingest(this::depot, "scan", file, "--ignore-column", "at").exits(2))
        .contains("no default");
  }

  @Test
  void spacesAndCompressionChangeNoFact() throws Exception {
    Path packed = temp.resolve("b.csv.gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(packed))) {
      out.write("At; Depot\r\n1; d0\r\n".getBytes(UTF_8));
    }
    ingest(this::depot, "scan", write("a.csv", "at, depot\n1, d0\n"), packed).exits(0);
    assertThat(stored).containsExactly("{\"depot\":\"d0\",\"at\":1}");
  }

  @Test
  void aBadLastLineKeepsEveryFileFromBeingStored() throws Exception {
    Path good = write("a.csv", "depot,at\n" + "d0,1\n".repeat(200_000));
    for (String bad : List.of("d0,noon", "d9,1", "d0,9007199254740993")) {
      assertThat(
              ingest(this::depot, "scan", good, write("b.csv", "depot,at\nd0,2\n" + bad)).exits(1))
          .contains("b.csv:3:", "Nothing was stored");
    }
    assertThat(stored).isEmpty();
  }

  @Test
  void soDoesATimeThatTheDepotFindsTooFarAhead() throws Exception {
    Path file = write("a.csv", "depot,at\n" + "d0,1\n".repeat(200_000) + "d0,9000000000000");
    FakeNodes.Script wall =
        request ->
            request.body().contains("9000000000000")
                ? new Reply(400, "{'far_ahead': [0]}")
                : depot(request);
    assertThat(ingest(wall, "scan", file).exits(1)).contains("a.csv:200002:");
    assertThat(stored).isEmpty();
  }

  @Test
  void norIsAHistoryClosedBeforeSuchARowIsRefused() throws Exception {
    write("archive/scan/a.csv", "depot,at\nd0,2062-01-04\nd0,2026-01-04\n");
    FakeNodes.Script wall =
        request ->
            request.target().equals("/v1/schema")
                ? Reply.ok(SCHEMA.formatted("'live': true,", ""))
                : depot(request);
    assertThat(loadHistory(wall).exits(1)).contains("a.csv:2:", "ahead");
    assertThat(stored).isEmpty();
  }

  @Test
  void aHistoryHoldsOtherSourcesBackUntilItsLastLoadHasEnded() throws Exception {
    write("archive/scan/a.csv", "depot,at\nd0,2026-01-04\n");
    String claim = "{'claims':{'history':'*'}}";
    String withdrawal = "{'claims':{'history':null}}";

    assertThat(callsOfALoad(new Reply(409, "{'late': [0]}"))).containsExactly(claim, "facts");
    assertThat(callsOfALoad(Reply.ok("{}"), "--keep-open")).containsExactly(claim, "facts");
    assertThat(callsOfALoad(Reply.ok("{}"), "--keep-late"))
        .containsExactly(claim, "facts", withdrawal);
    assertThat(callsOfALoad(Reply.ok("{}"))).containsExactly(claim, "facts", withdrawal);
  }

  private List<String> callsOfALoad(Reply toFacts, Object... options) throws Exception {
    var calls = new CopyOnWriteArrayList<String>();
    loadHistory(
        request -> {
          if (request.target().startsWith("/v1/facts/scan")) {
            calls.add("facts");
            return toFacts;
          }
          if (request.method().equals("PUT") && request.target().equals("/v1/sources")) {
            calls.add(request.body().replace('"', '\''));
          }
          return depot(request);
        },
        options);
    return calls;
  }

  @Test
  void secondsThatWereRoundedAreRefused() throws Exception {
    assertThat(ingest(this::depot, "scan", clocks("1.79906e+09"), "--time-unit", "s").exits(1))
        .contains("every digit");
    ingest(this::depot, "scan", clocks("1.799055001e+09 1.79905501E9"), "--time-unit", "s")
        .exits(0);
    assertThat(stored).hasSize(2);
  }

  @Test
  void secondsAreNotTakenForMilliseconds() throws Exception {
    Path file = write("archive/scan/a.csv", "depot,at\nd0,1799055000");
    assertThat(ingest(this::depot, "--history", temp.resolve("archive"), NO_UNIT).exits(1))
        .contains("a.csv:2:", "--time-unit");
    assertThat(ingest(this::depot, "scan", file, NO_UNIT).exits(1)).contains("looks like seconds");
    assertThat(stored).isEmpty();
    ingest(this::depot, "scan", file, "--time-unit", "s").exits(0);
    assertThat(stored).singleElement().asString().endsWith(":1799055000000}");

    stored.clear();
    ingest(this::depot, "scan", file, "--time-unit", "ms").exits(0);
    assertThat(stored).singleElement().asString().endsWith(":1799055000}");
  }

  @Test
  void aDateWithoutItsHyphensIsNoCountOfAnyUnit() throws Exception {
    String dates =
        "20270112 20260104093000 260104093000 46399 46023.39583 20829 260104 04012026 31122026 12312026 311226 010126 2026 202601";
    for (String date : dates.split(" ", -1)) {
      for (String unit : List.of(NO_UNIT, "--time-unit=s")) {
        assertThat(ingest(this::depot, "scan", clocks("2027-01-04 " + date), unit).exits(1))
            .contains("a.csv:3:", "outside the years 2000 to 2099");
      }
    }
    assertThat(stored).isEmpty();
  }

  @Test
  void noOtherRowVouchesForANumber() throws Exception {
    for (String times :
        List.of(
            "1799055000 4294967295",
            "900000001 1799055000",
            "0 1799055000 4102444800",
            "5 1799055000 9999999999",
            "315532800 800000001 1799055000",
            "0 700000001 1799055000",
            "20270104 99991231",
            "46391 2958465")) {
      assertThat(ingest(this::depot, "scan", clocks(times), NO_UNIT).exits(1))
          .contains("a.csv:2:", "outside the years");
    }
    assertThat(stored).isEmpty();
  }

  @Test
  void namedMillisecondsMayLieAnywhere() throws Exception {
    ingest(this::depot, "scan", clocks("1 2026 260104 1799055000"), "--time-unit=ms").exits(0);
    ingest(this::depot, "scan", clocks("2ms 20829ms"), NO_UNIT).exits(0);
    assertThat(stored).hasSize(6);
  }

  @Test
  void aTimeThatIsSpelledOutIsNeverDoubted() throws Exception {
    ingest(this::depot, "scan", clocks("1970-01-01T12:00:00Z"), "--time-unit", "s").exits(0);
    ingest(this::depot, "scan", clocks("1970-01-21T19:44:15Z"), NO_UNIT).exits(0);
    assertThat(stored)
        .containsExactly(
            "{\"depot\":\"d0\",\"at\":43200000}", "{\"depot\":\"d0\",\"at\":1799055000}");
  }

  private Path clocks(String times) throws IOException {
    return write("a.csv", "depot,at\nd0," + times.replace(" ", "\nd0,"));
  }

  /** It hears of the column {@code weight} only when it asks the catalog. */
  private Reply depot(Request request) {
    return switch (request.target()) {
      case "/v1/schema" -> Reply.ok(SCHEMA.formatted("", ""));
      case "/v1/schema?confirm=true" -> Reply.ok(SCHEMA.formatted("'confirmed': true,", WEIGHT));
      case "/v1/facts/scan?time_unit=ms" -> {
        request.body().lines().forEach(stored::add);
        yield Reply.ok("{}");
      }
      default -> Reply.ok("{'mode': 'manual', 'role': 'admin', 'now': 1799055000000}");
    };
  }

  private InProcess loadHistory(FakeNodes.Script depot, Object... options) throws IOException {
    var words = new ArrayList<Object>(List.of("--history", temp.resolve("archive")));
    words.addAll(List.of(options));
    return ingest(depot, words.toArray());
  }

  private InProcess ingest(FakeNodes.Script depot, Object... more) throws IOException {
    var words =
        new ArrayList<Object>(List.of("ingest", "--url", nodes.start(depot), "--token", "t"));
    words.addAll(List.of(more));
    return InProcess.run(words.toArray());
  }

  private Path write(String name, String text) throws IOException {
    Files.createDirectories(temp.resolve(name).getParent());
    return Files.writeString(temp.resolve(name), text);
  }
}
