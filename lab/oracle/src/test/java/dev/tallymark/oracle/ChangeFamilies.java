package dev.tallymark.oracle;

import dev.tallymark.oracle.change.ChangeJudge.Reading;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Draws chains whose tables are made anew at each change, and whose rows may hide any value. */
final class ChangeFamilies {
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol, depot: symbol owner, at: time clock, status: symbol, due: time)
      .static promise(parcel: symbol, ordered: time, by: time, service: symbol)
      .static cut_off(depot: symbol, day: time, hour: number)
      .static shift(depot: symbol, hour: number)
      .static holiday(depot: symbol, day: time)
      .static local(depot: symbol, offset: number, width: number, note: number)
      .static workday(day: time)
      """;
  private static final int HORIZON = 260;
  private static final int PARCELS = 16;
  static final String UNMET = "!{ scan{parcel: p, status: \"done\", at: u}, u <= %s }.";

  /** Rules that may replace each other. G and H are random waits, and S is a status. */
  private static final List<String> LISTED =
      List.of(
          "o(p, 0) :- promise(p, _, x, _), " + UNMET.formatted("x + $G"),
          "o(p, 0) :- promise(p, s, x, _), " + UNMET.formatted("x + $G, s <= u"),
          "o(p, 0) :- promise(p, _, x, \"slow\"), "
              + UNMET.formatted("x + $G")
              + " o(p, 0) :- promise(p, _, x, \"fast\"), "
              + UNMET.formatted("x + $H"),
          "o(p, 0) :- promise(p, _, x, _), tick(4, w), w = bucket(x + 3, 4), "
              + UNMET.formatted("w"),
          "o(p, 0) :- promise(p, _, x, _), tick(5, w), x <= w, w < x + 5, " + UNMET.formatted("w"),
          "o(p, 0) :- promise(p, _, x, _), tick(1, x), " + UNMET.formatted("x"),
          "on(p, x) :- promise(p, _, x, _), "
              + UNMET.formatted("x")
              + " o(p, 0) :- on(p, x), "
              + UNMET.formatted("x + $G"));

  private static final List<String> PICKED_UP =
      List.of(
          "o(p, 0) :- promise(p, _, x, _), scan{parcel: p, status: \"new\", at: t}, t <= x, "
              + UNMET.formatted("x + $G"),
          "o(p, 0) :- scan{parcel: p, status: \"new\", at: t}, " + UNMET.formatted("t + 30 + $G"));

  /**
   * @param subject what a row is about, whatever else it shows
   */
  record Family(
      String name, Function<List<Object>, Object> subject, Function<Choices, String> rules) {
    Family(String name, Function<List<Object>, Object> subject, List<String> texts) {
      this(name, subject, choose -> choose.anew(texts));
    }
  }

  /** Draws the parts of one chain's texts. An edit draws some again, and keeps the others. */
  static final class Choices {
    private final SplittableRandom random;
    private final Map<String, String> made = new HashMap<>();

    Choices(SplittableRandom random) {
      this.random = random;
    }

    String anew(List<String> options) {
      return options.get(random.nextInt(options.size()));
    }

    String once(String part, String... options) {
      return made.computeIfAbsent(part, _ -> anew(List.of(options)));
    }

    String often(String part, String... options) {
      if (random.nextInt(3) == 0) {
        made.remove(part);
      }
      return once(part, options);
    }
  }

  static final String QUIET = "!{ scan{depot: d, at: u}, %s < u, u <= %s }.";
  private static final String COUNT =
      "on(p, w) :- scan{parcel: p, depot: d, status: $S, at: t}, shift(d, h), h < 9, w = %s."
          + " o(to_string(n), w) :- on(_, w), n = count : { on(_, w) }.";
  static final Function<List<Object>, Object> DAY =
      row -> List.of(row.getFirst(), (Long) row.getLast() / 12);

  private static final Function<List<Object>, Object> DEPOTS_WINDOW =
      row -> List.of(row.getFirst().toString().substring(0, 2), row.getLast());
  private static final String BY_DEPOT =
      "o(cat(d, to_string(n)), w) :- scan{depot: d, status: $S, at: t}, %s,"
          + " n = count : { scan{depot: d, status: $S, at: u}, w <= u, u < w + %s }. ";

  static final List<Family> WRITTEN =
      List.of(
          new Family("listed parcels", List::getFirst, LISTED),
          new Family(
              "listed or picked up",
              List::getFirst,
              Stream.of(LISTED, PICKED_UP, PICKED_UP).flatMap(List::stream).toList()),
          new Family(
              "shown deadlines",
              List::getFirst,
              List.of(
                  "o(p, x) :- promise(p, _, x, _), " + UNMET.formatted("x + $G"),
                  "o(p, x) :- promise(p, _, x, _), " + UNMET.formatted("50 + $G"))),
          new Family(
              "timetables by day",
              DAY,
              List.of(
                  "o(d, w) :- cut_off(d, w, h), "
                      + QUIET.formatted("w + h - 2", "w + h + $G / 8"))),
          new Family(
              "timetables by deadline",
              DAY,
              List.of(
                  "o(d, x) :- cut_off(d, w, h), x = w + h / 3, " + QUIET.formatted("x - 2", "x"),
                  "o(d, x) :- cut_off(d, w, h), x = w + h / 9, !holiday(d, w), "
                      + QUIET.formatted("x - 2", "x"))),
          new Family(
              "daily ticks",
              DAY,
              List.of(
                  "o(d, bucket(w, 12)) :- shift(d, h), tick(1, w), w % 12 = h, w < 200, "
                      + QUIET.formatted("w - 2", "w"))),
          new Family(
              "timetables or ticks",
              DAY,
              List.of(
                  "o(d, bucket(w, 12)) :- shift(d, h), tick(1, w), w % 12 = $G / 3, w < 200, "
                      + QUIET.formatted("w - 2", "w"),
                  "o(d, w) :- cut_off(d, w, h), " + QUIET.formatted("w + h - 2", "w + h"))),
          new Family(
              "shown ticks",
              DAY,
              List.of(
                  "o(d, w) :- shift(d, h), tick(1, w), w % 12 = h / 2, w < 200, "
                      + QUIET.formatted("w - 2", "w"))),
          new Family(
              "ticks and holidays",
              row -> row,
              List.of(
                  "o(d, w) :- shift(d, _), tick(2, w), w < 200, " + QUIET.formatted("w - 6", "w"),
                  "o(d, w) :- shift(d, _), tick(2, w), w < 200, !holiday(d, bucket(w, 12)), "
                      + QUIET.formatted("w - 6", "w"))),
          new Family(
              "waits from facts",
              List::getFirst,
              List.of(
                  "o(p, t) :- scan{parcel: p, depot: d, status: \"new\", at: t}, shift(d, h), "
                      + UNMET.formatted("t + h + $G"),
                  "o(p, x) :- scan{parcel: p, status: \"new\", at: t}, x = bucket(t, 12) + 12 + $G, "
                      + UNMET.formatted("x"))),
          new Family(
              "days",
              List::getLast,
              Stream.of("t - t % 12", "bucket(t, 12)", "t / 12 * 12")
                  .map(COUNT::formatted)
                  .toList()),
          new Family(
              "sliding windows",
              List::getLast,
              List.of(
                  COUNT.formatted("hop(t, 12ms, 4ms)"),
                  "o(to_string(n), w) :- scan{status: $S, at: t}, w = hop(t, 12ms, 4ms), n = count : { scan{status: $S, at: u}, w <= u, u < w + 12 }.",
                  "o(\"any\", w) :- scan{status: $S, at: t}, w = hop(t, 12ms, 4ms), !{ scan{status: \"lost\", at: u}, w <= u, u < w + 12 + $G }.")),
          new Family(
              "local days",
              DEPOTS_WINDOW,
              List.of(
                  "zone(\"d0\", 0). zone(\"d1\", 5). o(cat(d, to_string(n)), w) :- scan{depot: d, status: $S, at: t}, zone(d, z),"
                      + " w = bucket(t + z, 12) - z, n = count : { scan{depot: d, status: $S, at: u}, w <= u, u < w + 12 }.")),
          new Family(
              "a rule for each zone",
              DEPOTS_WINDOW,
              List.of(
                  BY_DEPOT.formatted("d = \"d0\", w = bucket(t, 12)", "12")
                      + BY_DEPOT.formatted("d = \"d1\", w = bucket(t + 5, 12) - 5", "12"))),
          new Family(
              "widths by a remainder",
              DEPOTS_WINDOW,
              List.of(
                  "zone(\"d0\", 7). zone(\"d1\", 12). "
                      + BY_DEPOT.formatted("zone(d, z), w = t - t % z", "z"))),
          new Family(
              "widths by a quotient",
              DEPOTS_WINDOW,
              List.of(
                  "zone(\"d0\", 7). zone(\"d1\", 12). "
                      + BY_DEPOT.formatted("z = max k : { zone(d, k) }, w = t / z * z", "z"))),
          new Family(
              "windows of ticks",
              List::getLast,
              List.of(
                  "o(to_string(n), w) :- tick(4, w), scan{status: $S, at: t}, w - 12 < t, t <= w, n = count : { scan{status: $S, at: u}, w - 12 < u, u <= w }.")));

  /** Their rules are put together from parts. */
  static final List<Family> COMPOSED =
      List.of(
          new Family("alerts from any scan", List::getFirst, ChangeFamilies::alertsFromAnyScan),
          new Family("a list and a default", List::getFirst, ChangeFamilies::listAndDefault),
          new Family("daily deadlines", DAY, ChangeFamilies::dailyDeadlines),
          new Family("reports", DEPOTS_WINDOW, ChangeFamilies::reports),
          new Family("windows from a table", DEPOTS_WINDOW, ChangeFamilies::windowsFromATable),
          new Family("rounded deadlines", List::getFirst, ChangeFamilies::roundedDeadlines),
          new Family("minima", List::getFirst, ChangeFamilies::minima));

  private static final String SCAN = "scan{parcel: p, depot: d, status: \"%s\", at: t, due: y}";

  private ChangeFamilies() {}

  /** One rule, or two that share the parcels out by a table. No row shows the time of a scan. */
  private static String alertsFromAnyScan(Choices choose) {
    String shown = choose.once("shown", "0", "y");
    String split = choose.often("split", "", "promise(p, _, _, _)", "promise(p, _, _, \"fast\")");
    var rules = new StringBuilder();
    for (String share : split.isEmpty() ? List.of("") : List.of(", " + split, ", !" + split)) {
      String own = share.contains("!") ? "second " : "first ";
      String anchor =
          choose.often(
              own + "anchor",
              SCAN.formatted("new"),
              SCAN.formatted("mid"),
              "seen(p, t, y)",
              SCAN.formatted("new")
                  + ", scan{parcel: p, status: \"mid\", at: v}, t <= v, v <= t + 30");
      String end = choose.often(own + "end", "y", "y + 9", "t + 35", "t + 12");
      rules.append("o(p, %s) :- %s%s, %s ".formatted(shown, anchor, share, UNMET.formatted(end)));
    }
    return rules
        + "seen(p, t, y) :- %s.".formatted(SCAN.formatted(choose.often("on", "new", "mid")));
  }

  private static String listAndDefault(Choices choose) {
    String head = "o(p, %s) :- ".formatted(choose.once("shown", "0", "x"));
    String listed =
        head
            + "promise(p, _, b, %s), x = b + %s, "
                .formatted(
                    choose.once("service", "_", "\"slow\""), choose.often("grace", "0", "3", "20"))
            + UNMET.formatted("x");
    String other =
        head
            + SCAN.formatted("new")
            + "%s, x = "
            + choose.often("end", "y", "t + 10", "t + 40", "bucket(t, 12) + 36")
            + ", "
            + UNMET.formatted("x");
    return switch (choose.often("rules", "both", "both", "both", "listed", "other")) {
      case "listed" -> listed;
      case "other" -> other.formatted("");
      default ->
          listed
              + " "
              + other.formatted(", !promise(p, _, _, %s)".formatted(choose.once("service")));
    };
  }

  private static String dailyDeadlines(Choices choose) {
    return "o(d, %s) :- %s, %s, x = w + %s, w <= x, x < w + 12, %s%s"
        .formatted(
            choose.once("shown", "w", "w", "x"),
            choose.once("hours", "shift(d, h)", "shift(d, h), h != 3", "local(d, h, _, _)"),
            choose.often("days", "tick(12, w), w < 200", "tick(12, w)", "workday(w)"),
            choose.often("hour", "h", "h", "h / 2", "11", "2"),
            choose.often("holidays", "", "!holiday(d, w), ", "!holiday(d, w), "),
            QUIET.formatted("x - 2", "x"));
  }

  /** Counts for each depot and window, from facts, from ticks, or with a rule for zeros. */
  private static String reports(Choices choose) {
    String kind = choose.once("kind", "sliding", "zoned", "plain");
    String member =
        "scan{depot: d, status: %s, at: %%s}"
            .formatted(choose.often("status", "\"new\"", "\"mid\"", "_"));
    String members = "{ %s, w <= u, u < w + 12 }".formatted(member.formatted("u"));
    String ofFact =
        member.formatted("t")
            + ", zone(d, z), "
            + switch (kind) {
              case "sliding" -> "w = hop(t, 12ms, 4ms)";
              case "zoned" -> "w = bucket(t - z, 12) + z";
              default -> "w = bucket(t, 12)";
            };
    String ofTick =
        "zone(d, z), "
            + switch (kind) {
              case "sliding" -> "tick(4, w)";
              case "zoned" -> "0 <= z, tick(12, k), w = k + z";
              default -> "tick(12, w)";
            };
    String count = "o(cat(d, to_string(n)), w) :- %s, n = count : " + members + ". ";
    return "zone(\"d0\", 0). zone(\"d1\", 5). "
        + switch (choose.often("from", "facts", "zeros", "zeros", "ticks")) {
          case "facts" -> count.formatted(ofFact);
          case "ticks" -> count.formatted(ofTick);
          default ->
              count.formatted(ofFact)
                  + "o(cat(d, \"0\"), w) :- %s, !%s.".formatted(ofTick, members);
        };
  }

  /** A row shows the start of its window, or the number of its local day. */
  private static String windowsFromATable(Choices choose) {
    String window =
        choose.once(
            "window",
            "k = 12, local(d, z, _, _), s = bucket(t + z, 12) - z, w = s",
            "k = 12, local(d, z, _, _), w = bucket(t + z, 12), s = w - z",
            "local(d, _, k, _), w = t - t % k",
            "local(d, _, k, _), w = t / k * k");
    String status = choose.often("status", "\"new\"", "_", "_");
    return ("o(cat(d, to_string(n)), w) :- scan{depot: d, status: %s, at: t}, %s,"
            + " n = count : { scan{depot: d, status: %s, at: u}, %4$s <= u, u < %4$s + k }.")
        .formatted(status, window, status, window.contains("s =") ? "s" : "w");
  }

  /** A deadline that is rounded must not pass for a window. */
  private static String roundedDeadlines(Choices choose) {
    String rule = "o(p, x) :- " + SCAN.formatted("new") + ", %s, " + UNMET.formatted("x") + " ";
    String split =
        rule.formatted("d = \"d0\", x = bucket(t, 4) + 36")
            + rule.formatted("d != \"d0\", x = bucket(t, 4) + 8");
    return choose.anew(
        List.of(
            rule.formatted("shift(d, h), x = bucket(t, 4) + 4 + h * 4"),
            rule.formatted("x = bucket(t, 4) + 36"),
            split,
            split.replace("d0", "d1")));
  }

  private static String minima(Choices choose) {
    return "o(p, m + %s) :- %s, shift(d, h), m = min u : { scan{parcel: p, status: \"%s\", at: u}, t < u, u <= %s }."
        .formatted(
            choose.once("shown", "0", "h"),
            SCAN.formatted("new"),
            choose.once("sought", "mid", "done"),
            choose.often("end", "y", "y + 5", "t + 40", "t + h * 5"));
  }

  static ChangeChain chain(Family family, long seed) {
    var random = new SplittableRandom(seed);
    String schema = random.nextBoolean() ? SCHEMA : SCHEMA.replaceFirst("symbol", "symbol blinded");
    List<Event> history = history(family, random);
    var choices = new Choices(random);
    var version =
        new Case(
            schema, tables(random), List.of("d0", "d1"), text(family, choices, random), 0, history);
    ChangeChain chain =
        ChangeChain.of(family.name(), new Reading(family.subject(), false), version);
    for (long at : ChangeChain.times(random, 40, 90)) {
      int kind = random.nextInt(7);
      version =
          kind < 3
              ? version.withStatics(tables(random))
              : version.withProgram(
                  kind < 6 ? text(family, choices, random) : version.program() + " // edited");
      chain = chain.then(version, at, random);
    }
    return chain;
  }

  private static String text(Family family, Choices choices, SplittableRandom random) {
    return ".decl seen(p: symbol, t: time, y: time) .decl on, zone, o(p: symbol, t: time) .output o "
        + family
            .rules
            .apply(choices)
            .replace("$G", "" + random.nextInt(25))
            .replace("$H", "" + random.nextInt(25))
            .replace("$S", random.nextBoolean() ? "\"new\"" : "\"done\"")
        + (random.nextInt(5) == 0 ? "\n.late scan %dms".formatted(random.nextInt(1, 12)) : "");
  }

  /** Most rows stay from one table to the next. */
  private static Map<String, List<List<Object>>> tables(SplittableRandom random) {
    var promises = new ArrayList<List<Object>>();
    for (int i = 0; i < PARCELS; i++) {
      if (random.nextInt(8) > 0) {
        long by = random.nextInt(4) == 0 ? random.nextLong(30, 120) : 35L + 4L * i;
        promises.add(List.of("p" + i, (long) i, by, random.nextInt(4) == 0 ? "fast" : "slow"));
      }
    }
    var cutOffs = new ArrayList<List<Object>>();
    var shifts = new ArrayList<List<Object>>();
    var holidays = new ArrayList<List<Object>>();
    var locals = new ArrayList<List<Object>>();
    for (String depot : List.of("d0", "d1")) {
      long hour = random.nextLong(12);
      LongStream.range(random.nextInt(3), random.nextInt(8, 12))
          .forEach(day -> cutOffs.add(List.of(depot, 12 * day, hour)));
      shifts.add(List.of(depot, hour));
      long holiday = random.nextLong(3, 9);
      holidays.add(List.of(depot, 12 * holiday));
      long usual = depot.equals("d0") ? 1 : 10;
      locals.add(List.of(depot, holiday < 5 ? hour : usual, hour < 4 ? 3 + hour : 12, hour));
    }
    List<List<Object>> workdays =
        LongStream.range(1, 12).mapToObj(day -> List.<Object>of(12 * day)).toList();
    return Map.of(
        "promise", promises, "cut_off", cutOffs, "shift", shifts, "holiday", holidays, "local",
        locals, "workday", workdays);
  }

  /** Each parcel is picked up, and half are delivered. Some scans are late. */
  private static List<Event> history(Family family, SplittableRandom random) {
    var history = new ArrayList<Event>();
    for (int i = 0; i < PARCELS; i++) {
      long at = random.nextLong(20 + 4L * i);
      long due = at + 15 + 7L * i % 40;
      history.add(scan("p" + i, at, "new", due, random));
      if (COMPOSED.contains(family) || SwapFamilies.ALL.contains(family)) {
        history.add(scan("p" + i, at + random.nextLong(1, 30), "mid", due, random));
      }
      if (random.nextBoolean()) {
        history.add(scan("p" + i, at + random.nextLong(1, 90), "done", due, random));
      }
    }
    for (String depot : List.of("d0", "d1")) {
      history.add(new Event.Close("scan", depot, HORIZON));
      history.add(new Event.Close("scan_late", depot, HORIZON));
    }
    return history;
  }

  private static Fact scan(
      String parcel, long at, String status, long due, SplittableRandom random) {
    String depot = "d" + random.nextInt(2);
    long recorded = at + random.nextLong(8);
    return random.nextInt(5) == 0
        ? new Fact("scan_late", depot, recorded, List.of(parcel, depot, at, status, due, recorded))
        : new Fact("scan", depot, at, List.of(parcel, depot, at, status, due));
  }
}
