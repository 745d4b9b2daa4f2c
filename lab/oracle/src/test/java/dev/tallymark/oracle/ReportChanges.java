package dev.tallymark.oracle;

import dev.tallymark.oracle.change.ChangeJudge.Reading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Draws a week of real hours, with reports by local day and rules that only look like reports. The
 * changes move zones, latenesses and filters. Some programs have a start.
 */
final class ReportChanges {
  static final long HOUR = Duration.ofHours(1).toMillis();
  static final String SCHEMA =
      """
      .stream scan(parcel: symbol, depot: symbol owner, at: time clock, status: symbol, grams: number)
      .static zone(depot: symbol, name: symbol)
      .static patience(depot: symbol, hours: number)
      .static stop(route: symbol, depot: symbol)
      """;
  private static final List<String> DEPOTS = List.of("d0", "d1");
  private static final List<String> ZONES =
      List.of("Europe/London", "America/New_York", "Asia/Dubai", "UTC");
  private static final List<String> LATENESSES =
      List.of("", "\n.late scan 1h", "\n.late scan 6h", "\n.late scan 30h");
  private static final List<String> STATUSES = List.of("\"new\"", "\"mid\"", "_");
  private static final long HORIZON = 200 * HOUR;

  /** $S is a status, and $L a label of the day that begins at w in the zone z. */
  private record Shape(String name, String columns, Reading reading, String rules) {}

  private static final List<String> LABELS =
      List.of(
          "format_time(w, \"%F\", z)",
          "cat(d, \" \", format_time(w, \"%d %b %Y\", z))",
          "format_time(end_of(w, \"day\", z), \"%Y/%j\", z)",
          "upper(format_time(w, \"%A %d %B %Y\", z))");

  private static final String LOCAL_DAY = "zone(d, z), tick(1h, w), w = start_of(w, \"day\", z)";
  private static final String OF_A_SCAN =
      "scan{depot: d, status: $S, at: t}, zone(d, z), w = start_of(t, \"day\", z)";
  private static final String IN_THE_DAY =
      "{ scan{depot: d, status: $S, at: u}, w <= u, u <= end_of(w, \"day\", z) }";
  private static final String UTC_DAY =
      "scan{depot: d, status: $S, at: t}, zone(d, _), w = bucket(t, 1d)";
  private static final String GRAMS =
      "n = sum g : { scan{depot: d, status: $S, at: u, grams: g}, w <= u, u < w + %s }";
  private static final String DAILY =
      ".decl daily(w: time, d: symbol, n: number) daily(w, d, n) :- %s, %s. "
          .formatted(UTC_DAY, GRAMS.formatted("1d"));

  private static final Reading ONE_TOTAL = new Reading(row -> row.subList(0, 2), true);
  private static final Function<List<Object>, Object> NEAREST_MIDNIGHT =
      row -> List.of(row.getFirst(), ((Long) row.get(1) + 12 * HOUR) / (24 * HOUR));

  private static final List<Shape> REPORTS =
      List.of(
          labelled("a local day", "o(d, $L, n) :- %s, n = count : %s.", LOCAL_DAY, IN_THE_DAY),
          labelled("a scan's day", "o(d, $L, n) :- %s, n = count : %s.", OF_A_SCAN, IN_THE_DAY),
          labelled(
              "a local day with zeros",
              "o(d, $L, n) :- %s, n = count : %s. o(d, $L, 0) :- %s, !%2$s.",
              OF_A_SCAN,
              IN_THE_DAY,
              LOCAL_DAY),
          labelled(
              "a label on a report",
              ".decl day(d: symbol, w: time, n: number) day(d, w, n) :- %s, n = count : %s."
                  + " o(d, $L, n) :- day(d, w, n), zone(d, z).",
              LOCAL_DAY,
              IN_THE_DAY),
          labelled(
              "a zone or a default",
              "site(\"d0\"). site(\"d1\"). .decl site(d: symbol) o(d, $L, n) :- site(d),"
                  + " (zone(d, z), d = \"d0\"; d != \"d0\", z = \"UTC\"), tick(1h, w),"
                  + " w = start_of(w, \"day\", z), n = count : %s.",
              IN_THE_DAY),
          labelled(
              "a scan's date",
              "o(d, format_time(t, \"%%F\"), n) :- %s, %s.",
              UTC_DAY,
              GRAMS.formatted("1d")),
          labelled(
              "an hour's label",
              "o(d, format_time(w, \"%%F %%H:00\"), n) :- zone(d, _), tick(2h, w), %s.",
              GRAMS.formatted("2h")),
          new Shape(
              "a day's end",
              "symbol time number",
              ONE_TOTAL,
              "o(d, end_of(w, \"day\"), n) :- %s, %s.".formatted(UTC_DAY, GRAMS.formatted("1d"))),
          new Shape(
              "a local day's start",
              "symbol time number",
              new Reading(NEAREST_MIDNIGHT, true),
              "o(d, w, n) :- %s, n = count : %s.".formatted(LOCAL_DAY, IN_THE_DAY)),
          new Shape(
              "a quiet local day",
              "symbol symbol",
              Reading.EACH_ROW,
              "o(d, $L) :- %s, !%s.".formatted(LOCAL_DAY, IN_THE_DAY.replace("$S", "\"lost\""))),
          new Shape(
              "the heaviest depot",
              "time symbol number",
              new Reading(List::getFirst, true),
              DAILY + "o(w, d, n) :- daily(w, d, n), n = max m : { daily(w, _, m) }."));

  /** No key tells the log which group a row of these is. */
  private static final List<Shape> UNKEYED =
      List.of(
          new Shape(
              "the start of a scan's day, with zeros",
              "symbol time number",
              new Reading(NEAREST_MIDNIGHT, true),
              "o(d, w, n) :- %s, n = count : %s. o(d, w, 0) :- %s, !%2$s."
                  .formatted(OF_A_SCAN, IN_THE_DAY, LOCAL_DAY)),
          labelled(
              "a day of any month",
              "o(d, format_time(w, \"%%d\", z), n) :- %s, n = count : %s.",
              LOCAL_DAY,
              IN_THE_DAY),
          labelled(
              "a scan's day of any month",
              "o(d, format_time(t, \"%%d\", z), n) :- %s, n = count : %s.",
              OF_A_SCAN,
              IN_THE_DAY),
          new Shape(
              "a parcel's first hours",
              "symbol number",
              new Reading(List::getFirst, true),
              "o(p, n) :- scan{parcel: p, depot: d, status: \"new\", at: t}, patience(d, h), x = t + h * 1h,"
                  + " n = count : { scan{parcel: p, at: u}, t < u, u <= x }."),
          new Shape(
              "a busy parcel's first hours",
              "symbol number",
              new Reading(List::getFirst, true),
              "o(p, n) :- scan{parcel: p, depot: d, status: \"new\", at: t}, patience(d, h),"
                  + " n = count : { scan{parcel: p, at: u}, t < u, u <= t + h * 1h }, n > 1."));

  private static final String PICKUP = "scan{parcel: p, depot: d, status: \"new\", at: t}";
  private static final String FIRST_HOURS =
      "n = count : { scan{parcel: p, at: u}, t < u, u <= t + h * 1h }";

  /** Nor of these, which are final sooner than they look, or get their windows in other ways. */
  private static final List<Shape> ROUNDABOUT =
      List.of(
          new Shape(
              "a day's first scan",
              "symbol symbol time",
              ONE_TOTAL,
              "o(d, format_time(w, \"%%d\", z), m) :- %s, m = min u : %s."
                  .formatted(OF_A_SCAN, IN_THE_DAY)),
          ofAParcel(
              "a parcel's first scan after a while",
              "o(p, m + 0) :- %s, patience(d, h), m = min u : { scan{parcel: p, at: u},"
                  + " t + h * 20m < u, u <= t + 30h + h * 20m }."),
          ofAParcel(
              "a count and the next scan",
              "o(p, n + m) :- %s, patience(d, h), %s,"
                  + " m = min v : { scan{parcel: p, at: v}, t < v, v <= t + 45h }."),
          new Shape(
              "a window that only a table dates",
              "symbol number",
              new Reading(List::getFirst, true),
              "o(d, n) :- patience(d, h), x = 60h + h * 2h,"
                  + " n = count : { scan{depot: d, at: u}, u <= x }."),
          ofAParcel(
              "a length by way of another table",
              ".decl hours(k: number, h: number) hours(k, k + 1) :- k = range(0, 40)."
                  + " o(p, n) :- %s, patience(d, k), hours(k, h), %s."),
          ofAParcel(
              "a length with a remark",
              ".decl noted(d: symbol, h: number, note: number) noted(d, h, -h) :- patience(d, h)."
                  + " o(p, n) :- %s, noted(d, h, _), %s."),
          ofAParcel(
              "a shifted count of derived rows",
              ".decl seen(p: symbol, u: time) seen(p, u) :- scan{parcel: p, at: u}."
                  + " o(p, n) :- %s, patience(d, h), w = t + h * 30m,"
                  + " n = count : { seen(p, u), w < u, u <= w + 10h }."),
          new Shape(
              "a count on each later scan",
              "symbol time number",
              ONE_TOTAL,
              ("o(p, v, n) :- %s, patience(d, h), %s, scan{parcel: p, at: v}, t < v, v <= t + 50h.")
                  .formatted(PICKUP, FIRST_HOURS)),
          ofAParcel(
              "a count that a later scan weighs",
              "o(p, n * g) :- %s, patience(d, h), %s,"
                  + " scan{parcel: p, status: \"done\", grams: g, at: v}, t < v, v <= t + 70h."),
          ofAParcel(
              "the heaviest of a parcel's first hours",
              "o(p, n) :- %s, patience(d, h), n = max g : { scan{parcel: p, at: u, grams: g},"
                  + " t < u, u <= t + h * 1h }."));

  private static final String DAYS =
      ".decl day(d: symbol, w: time, z: symbol, n: number) day(d, w, z, n) :- %s, n = sum g : %s. ";
  private static final String GRAMS_OF_THE_DAY = IN_THE_DAY.replace("at: u", "at: u, grams: g");
  private static final Reading TWO_LABELS = new Reading(row -> row.subList(0, 3), true);

  /** The rest of the row leaves open which total one of these shows. */
  private static final List<Shape> JOINED =
      Stream.of(LOCAL_DAY, OF_A_SCAN)
          .map(days -> DAYS.formatted(days, GRAMS_OF_THE_DAY))
          .flatMap(
              days ->
                  Stream.of(
                      new Shape(
                          "a day beside the one before",
                          "symbol symbol number number",
                          ONE_TOTAL,
                          days
                              + "o(d, $L, n, m) :- day(d, w, z, n), day(d, v, z, m), w - 26h < v, v < w."),
                      new Shape(
                          "a day's start beside the day before",
                          "symbol time number number",
                          new Reading(NEAREST_MIDNIGHT, true),
                          days
                              + "o(d, w, n, m) :- day(d, w, z, n), day(d, v, z, m), w - 26h < v, v < w."),
                      new Shape(
                          "a day's growth",
                          "symbol symbol number",
                          ONE_TOTAL,
                          days
                              + "o(d, $L, n - m) :- day(d, w, z, n), day(d, v, z, m), w - 26h < v, v < w."),
                      new Shape(
                          "a day beside the one after",
                          "symbol symbol number number",
                          ONE_TOTAL,
                          days
                              + "o(d, $L, n, m) :- day(d, w, z, n), day(d, v, z, m), w < v, v < w + 26h."),
                      new Shape(
                          "a day beside each of the next two",
                          "symbol symbol symbol number number",
                          TWO_LABELS,
                          days
                              + "o(d, $L, format_time(v, \"%a\", z), n, m) :- day(d, w, z, n),"
                              + " day(d, v, z, m), w < v, v < w + 50h.")))
          .toList();

  /** Rows of these share columns, and are no answers to one question. */
  private static final List<Shape> LOOKALIKES =
      List.of(
          rows(
              "each scan with its origin",
              "symbol symbol symbol time",
              "o(p, e, d, t) :- scan{parcel: p, depot: d, status: $S, at: t}, zone(d, _),"
                  + " _ = min u : { scan{parcel: p, depot: e, at: u} }."),
          rows(
              "each depot with the origin",
              "symbol symbol symbol",
              "o(p, e, d) :- scan{parcel: p, depot: d, status: $S}, zone(d, _),"
                  + " _ = min u : { scan{parcel: p, depot: e, at: u} }."),
          rows(
              "a minimum beside plain events",
              "symbol symbol time",
              "o(d, \"opened\", m) :- zone(d, _), m = min u : { scan{depot: d, at: u} }."
                  + " o(d, \"seen\", t) :- zone(d, _), scan{depot: d, status: $S, at: t}."),
          rows(
              "the scans of yesterday's heaviest depot",
              "time symbol symbol time",
              DAILY
                  + "o(w, d, p, t) :- daily(w, d, n), n = max m : { daily(w, _, m) },"
                  + " scan{parcel: p, depot: d, at: t}, w + 1d <= t, t < w + 2d."),
          rows(
              "the later scans of the heaviest parcels",
              "time symbol time",
              "o(w, p, v) :- tick(1d, w), _ = top(2) g : { scan{parcel: p, at: u, grams: g},"
                  + " w <= u, u < w + 1d }, scan{parcel: p, status: $S, at: v}, w < v, v < w + 3d."),
          rows(
              "two spans",
              "symbol time number",
              "o(d, w, n) :- %1$s, %2$s. o(d, w, n) :- %1$s, %3$s."
                  .formatted(UTC_DAY, GRAMS.formatted("6h"), GRAMS.formatted("1d"))),
          rows(
              "a flag before the total",
              "symbol time number",
              "o(d, w, n) :- %1$s, %2$s. o(d, w, -1) :- %1$s."
                  .formatted(UTC_DAY, GRAMS.formatted("1d"))),
          rows(
              "a label that comes round",
              "symbol symbol number",
              "o(d, format_time(w, \"%%H\"), n) :- zone(d, _), tick(6h, w), %s."
                  .formatted(GRAMS.formatted("6h"))),
          rows(
              "a date for four windows",
              "symbol symbol number",
              "o(d, format_time(w, \"%%F\"), n) :- zone(d, _), tick(6h, w), %s."
                  .formatted(GRAMS.formatted("6h"))),
          rows(
              "a route's stops, each by its own day",
              "symbol symbol number",
              "o(r, $L, n) :- stop(r, d), %s, n = sum g : %s."
                  .formatted(LOCAL_DAY, IN_THE_DAY.replace("at: u", "at: u, grams: g"))));

  private final SplittableRandom random;
  private final Shape shape;
  private final String label;
  private String status;
  private String lateness;
  private String added = "";
  private boolean editsFilters;

  private ReportChanges(long seed) {
    this(seed, Stream.concat(REPORTS.stream(), LOOKALIKES.stream()).toList());
  }

  private ReportChanges(long seed, List<Shape> shapes) {
    random = new SplittableRandom(seed);
    shape = shapes.get((int) (seed % shapes.size()));
    label = any(LABELS);
    status = any(STATUSES);
    lateness = any(LATENESSES);
  }

  static ChangeChain of(long seed) {
    var changes = new ReportChanges(seed);
    return changes.chain(changes::changed);
  }

  static ChangeChain withNoKey(long seed) {
    var changes = new ReportChanges(seed, UNKEYED);
    return changes.chain(changes::changed);
  }

  static ChangeChain withNoKeyAndOtherFilters(long seed) {
    var changes = new ReportChanges(seed, UNKEYED.subList(0, 3));
    changes.editsFilters = true;
    return changes.chain(changes::changed);
  }

  static ChangeChain withRoundaboutGroups(long seed) {
    var changes = new ReportChanges(seed, ROUNDABOUT);
    changes.lateness = changes.anyLateness();
    return changes.chain(changes::changed);
  }

  static ChangeChain withJoinedTotals(long seed) {
    var changes = new ReportChanges(seed, JOINED);
    return changes.chain(changes::changed);
  }

  /** Each change adds an output, or gives a zone to a depot that has no part in any row. */
  static ChangeChain thatAlterNoRule(long seed) {
    var changes = new ReportChanges(seed);
    return changes.chain(changes::withAnIdleChange);
  }

  private ChangeChain chain(Function<Case, Case> change) {
    List<List<Object>> zones = DEPOTS.stream().map(d -> List.<Object>of(d, any(ZONES))).toList();
    List<List<Object>> stops = DEPOTS.stream().map(d -> List.<Object>of("r", d)).toList();
    var version =
        new Case(
            SCHEMA,
            Map.of("zone", zones, "stop", stops, "patience", patience()),
            DEPOTS,
            text(),
            0,
            history());
    long start = random.nextInt(3) == 0 ? random.nextLong(50, 70) * HOUR : Event.NEVER;
    ChangeChain chain = ChangeChain.of(shape.name, shape.reading, version, start);
    // Most changes come in the hours around midnight, where versions disagree on what is past.
    for (long day : random.longs(random.nextInt(1, 3), 3, 6).distinct().sorted().toArray()) {
      long hour = random.nextInt(4) == 0 ? random.nextLong(8, 18) : random.nextLong(-2, 8);
      version = change.apply(version);
      chain = chain.then(version, (24 * day + hour) * HOUR + 1_000, random);
      if (hasNoKey() && random.nextBoolean()) {
        version = change.apply(version);
        chain = chain.then(version, (24 * day + hour + random.nextLong(1, 4)) * HOUR, random);
      }
    }
    return chain;
  }

  /** A parcel's minimum takes a minute to plan under a lateness. */
  private String anyLateness() {
    return shape.rules.contains("min u : { scan{parcel: p, at: u}") || shape.rules.contains("min v")
        ? ""
        : any(LATENESSES);
  }

  private boolean hasNoKey() {
    return UNKEYED.contains(shape) || ROUNDABOUT.contains(shape) || JOINED.contains(shape);
  }

  private Case changed(Case version) {
    // An edit of the filter and then of the wait would be refused.
    switch (editsFilters ? random.nextInt(2) * 3 : random.nextInt(hasNoKey() ? 1 : 0, 5)) {
      case 0 -> status = any(STATUSES);
      case 1, 2 -> lateness = anyLateness();
      default -> {
        return shape.rules.contains("patience")
            ? with(version, "patience", patience())
            : withZones(version, DEPOTS.stream().map(d -> List.<Object>of(d, any(ZONES))));
      }
    }
    return version.withProgram(text());
  }

  private Case withAnIdleChange(Case version) {
    if (shape.rules.contains("tick(") || random.nextBoolean()) {
      added +=
          " .decl b%1$d(t: time) .output b%1$d b%1$d(t) :- scan{status: \"lost\", at: t}."
              .formatted(added.length());
      return version.withProgram(text());
    }
    List<List<Object>> zones = version.statics().getOrDefault("zone", List.of());
    List<Object> unused = List.of("x" + zones.size(), "UTC");
    return withZones(version, Stream.concat(zones.stream(), Stream.of(unused)));
  }

  private static Case withZones(Case version, Stream<List<Object>> zones) {
    return with(version, "zone", zones.toList());
  }

  private List<List<Object>> patience() {
    return DEPOTS.stream()
        .filter(_ -> shape.rules.contains("patience"))
        .map(d -> List.<Object>of(d, random.nextLong(4, 40)))
        .toList();
  }

  private static Case with(Case version, String relation, List<List<Object>> rows) {
    var tables = new LinkedHashMap<>(version.statics());
    tables.put(relation, rows);
    return version.withStatics(tables);
  }

  private String text() {
    var columns = new ArrayList<String>();
    for (String type : shape.columns.split(" ", -1)) {
      columns.add("c" + columns.size() + ": " + type);
    }
    String rules = shape.rules.replace("$L", label).replace("$S", status);
    return ".decl o(%s) .output o %s%s%s"
        .formatted(String.join(", ", columns), rules, added, lateness);
  }

  private List<Event> history() {
    var history = new ArrayList<Event>();
    for (int parcel = 0; parcel < 12; parcel++) {
      long at = (26 + 9L * parcel) * HOUR;
      for (String step : List.of("new", "mid", "mid", "done")) {
        at += random.nextLong(1, 20 * HOUR);
        history.add(scan("p" + parcel, at, step));
      }
    }
    for (String depot : DEPOTS) {
      history.add(new Event.Close("scan", depot, HORIZON));
      history.add(new Event.Close("scan_late", depot, HORIZON));
    }
    return history;
  }

  private Fact scan(String parcel, long at, String step) {
    String depot = any(DEPOTS);
    long grams = random.nextLong(1, 1_000_000);
    long recorded = at + random.nextLong(1, 8 * HOUR);
    return random.nextInt(5) == 0
        ? new Fact("scan_late", depot, recorded, List.of(parcel, depot, at, step, grams, recorded))
        : new Fact("scan", depot, at, List.of(parcel, depot, at, step, grams));
  }

  private static Shape labelled(String name, String rules, Object... parts) {
    return new Shape(name, "symbol symbol number", ONE_TOTAL, rules.formatted(parts));
  }

  private static Shape ofAParcel(String name, String rules) {
    var reading = new Reading(List::getFirst, true);
    return new Shape(name, "symbol number", reading, rules.formatted(PICKUP, FIRST_HOURS));
  }

  private static Shape rows(String name, String columns, String rules) {
    return new Shape(name, columns, Reading.EACH_ROW, rules);
  }

  private <T> T any(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }
}
