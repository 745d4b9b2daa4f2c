package dev.tallymark.bench.run;

import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Hot;
import dev.tallymark.bench.traffic.Selection;
import dev.tallymark.bench.traffic.Traffic;
import io.vertx.core.http.HttpMethod;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Asks where parcels have been, on a schedule that the fleet cannot slow, and checks every reply.
 * It asks through the warm-up and in every other ten measured seconds, so that one run shows the
 * wait of the main job with questions and without.
 */
public final class CallCentre {
  private static final String QUESTION =
      """
      .decl seen(depot: symbol, at: time, status: symbol)
      .output seen
      seen(d, t, s) :- scan{parcel: "%s", depot: d, at: t, status: s}.
      """;
  private static final long BLOCK = 10 * Timetable.SECOND;

  // A few parcels of many journeys, since those of one journey lie in the same entries of the logs.
  private static final long FACTS_MADE_AGAIN = 20_000_000;
  private static final long FACTS_KEPT = 500_000;

  /** More than a run can take. */
  private static final long FUTURE_MILLIS = 3 * 3_600_000;

  /** Below what one node runs for one person. Further questions wait, and that counts. */
  private static final int OPEN_AT_A_NODE = 160;

  private record Scan(String row, long uploadedAt) {}

  private record Parcel(String barcode, List<Scan> scans) {}

  private final int rate;
  private final List<Parcel> parcels;
  private final Latency warming = new Latency();
  private final Latency measured = new Latency();
  private final Map<String, Long> outcomes = new ConcurrentSkipListMap<>();
  private final List<String> lines = new ArrayList<>();

  /** Makes the facts of some parcels from the seed. With a rate of 0 it does nothing. */
  public CallCentre(Settings settings, int rate) {
    this.rate = rate;
    parcels = rate == 0 ? List.of() : parcelsOf(settings);
  }

  static int connectionsToANode() {
    return OPEN_AT_A_NODE;
  }

  private static List<Parcel> parcelsOf(Settings settings) {
    long facts = settings.rate() * settings.history().millis() / 1000;
    long oneJourneyIn = Math.max(1, facts / FACTS_MADE_AGAIN);
    long oneParcelIn = Math.max(1, facts / oneJourneyIn / FACTS_KEPT);
    long present = settings.profile().start() + settings.history().millis();
    var found = new LinkedHashMap<String, Parcel>();
    new Traffic(settings.profile(), Selection.ofJourneys(number -> number % oneJourneyIn == 0))
        .until(
            present + FUTURE_MILLIS,
            upload -> {
              for (Fact fact : upload.facts()) {
                if (fact instanceof Fact.Scan scan
                    && !upload.late()
                    && scan.parcel().hashCode() % oneParcelIn == 0) {
                  found
                      .computeIfAbsent(scan.parcel(), name -> new Parcel(name, new ArrayList<>()))
                      .scans
                      .add(
                          new Scan(
                              scan.depot() + " " + scan.at() + " " + scan.status(), upload.time()));
                }
              }
            });
    found.remove(Hot.BARCODE);
    return found.values().stream()
        .filter(one -> one.scans.getFirst().uploadedAt <= present)
        .toList();
  }

  /** Call it when the warm-up starts. Every upload up to {@code loadedUntil} is closed by then. */
  void ask(Run run, Http http, long loadedUntil) throws InterruptedException {
    if (parcels.isEmpty()) {
      return;
    }
    Timetable timetable = run.timetable();
    List<Cluster.Node> nodes = run.cluster().tallies();
    var random = new SplittableRandom(run.settings().seed());
    var replies = new Semaphore(0);
    long from = Timetable.now();
    int asked = 0;
    for (long number = 0, due = from;
        due < timetable.measuredUntil();
        due = from + ++number * Timetable.SECOND / rate) {
      if (asksAt(timetable, due)) {
        Timetable.sleepUntil(due);
        long askedAt = due;
        Parcel parcel = parcels.get(random.nextInt(parcels.size()));
        String url = nodes.get(asked++ % nodes.size()).url() + "/v1/ask";
        var _ =
            http.ask(HttpMethod.POST, url, QUESTION.formatted(parcel.barcode))
                .thenAccept(reply -> note(timetable, askedAt, judge(reply, parcel, loadedUntil)))
                .thenRun(replies::release);
      }
    }
    if (!replies.tryAcquire(asked, Bench.DRAIN, TimeUnit.MICROSECONDS)) {
      outcomes.put("unanswered", (long) asked - replies.availablePermits());
    }
  }

  private static boolean asksAt(Timetable timetable, long moment) {
    return Math.max(0, moment - timetable.measuredFrom()) / BLOCK % 2 == 0;
  }

  private void note(Timetable timetable, long due, String outcome) {
    outcomes.merge(outcome, 1L, Long::sum);
    (timetable.measures(due) ? measured : warming)
        .add(outcome.equals("right") ? Timetable.now() - due : Latency.FOR_EVER);
  }

  private static String judge(Http.Reply reply, Parcel parcel, long loadedUntil) {
    if (reply.status() != 200) {
      return reply.status()
          + " "
          + reply.body().toString().replaceAll("(?s).*\"detail\":|\\d|\\n", "");
    }
    List<JsonNode> body =
        reply.body().toString().lines().map(JsonMapper.shared()::readTree).toList();
    if (body.isEmpty() || !body.getLast().has("done")) {
      return "not done";
    }
    Set<String> rows = new HashSet<>();
    for (JsonNode answer : body.subList(0, body.size() - 1)) {
      if (!rows.add(
          String.join(" ", answer.get("row").valueStream().map(JsonNode::asString).toList()))) {
        return "WRONG";
      }
    }
    boolean hasHistory =
        parcel.scans.stream()
            .allMatch(scan -> scan.uploadedAt > loadedUntil || rows.contains(scan.row));
    parcel.scans.forEach(scan -> rows.remove(scan.row));
    return hasHistory && rows.isEmpty() ? "right" : "WRONG";
  }

  /** Call it once the programs' answers have been timed. */
  void finish(Run run) {
    if (rate == 0) {
      return;
    }
    var beside = new Latency();
    var alone = new Latency();
    run.totals()
        .timeline()
        .summary()
        .getOrDefault(Analysts.MAIN_JOB, new TreeMap<>())
        .forEach(
            (second, millis) ->
                (asksAt(run.timetable(), second * Timetable.SECOND) ? beside : alone)
                    .add(1000 * millis));
    lines.add("questions: %d a second; %s".formatted(rate, outcomes));
    lines.add(Report.row("  in the warm-up", warming.spread()));
    lines.add(Report.row("  measured", measured.spread()));
    lines.add(Report.row("  missing, each close, beside them", beside.spread()));
    lines.add(Report.row("  missing, each close, without them", alone.spread()));
  }

  public List<String> lines() {
    return lines;
  }

  public boolean isRight() {
    return !outcomes.containsKey("WRONG");
  }
}
