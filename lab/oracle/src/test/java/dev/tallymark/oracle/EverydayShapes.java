package dev.tallymark.oracle;

import dev.tallymark.oracle.change.ChangeJudge.Reading;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The programs of {@link EverydayChanges}. $W, $G and $D are waits, $P is a period and $S a status.
 * An edit changes one of those, or the lateness, or takes another text of the same shape.
 */
final class EverydayShapes {
  record Shape(String name, Reading reading, List<String> texts) {}

  private static final Function<List<Object>, Object> ROW = row -> row;
  private static final Function<List<Object>, Object> FIRST = List::getFirst;
  private static final Function<List<Object>, Object> FIRST_TWO = row -> row.subList(0, 2);
  private static final Pattern HEAD = Pattern.compile("(?<![+-])\\b(\\w+)\\(([^()]*)\\) :-");

  /** Its rows hide {@code due}, which groups the count. So they may have two totals. */
  static final Shape COUNT_FOR_EACH_PARCEL =
      alert(
          "a count for each parcel",
          FIRST,
          """
              o(p, n) :- scan{parcel: p, at: t, due: y}, n = count : { scan{parcel: p, status: s,
                at: u}, counts(s), u <= y + $G }.
              """);

  /** Each waits for a parcel's own deadline, in some of its versions at least. */
  static final List<Shape> UNTIL_DUE =
      List.of(
          alert(
              "due, or cancelled",
              FIRST_TWO,
              "o(p, y) :- PICKUP, !cancelled(p), UNMET_SINCE[y + $G]."),
          alert("a hidden due", FIRST, "o(p) :- PICKUP, !cancelled(p), UNMET_SINCE[y + $G]."),
          alert(
              "a shown grace",
              FIRST,
              "o(p, x) :- PICKUP, !cancelled(p), x = y + $D, UNMET_SINCE[x]."),
          alert(
              "due, but for holidays",
              FIRST_TWO,
              "o(p, y, d) :- PICKUP, !holiday(d, bucket(y, 24)), UNMET_SINCE[y + $G]."),
          alert(
              "a depot's patience after due",
              FIRST_TWO,
              "o(p, y, d) :- PICKUP, patience(d, h), UNMET_SINCE[y + h]."),
          alert(
              "a hidden depot's patience",
              FIRST_TWO,
              "o(p, y) :- PICKUP, !cancelled(p), patience(d, h), UNMET_SINCE[y + h]."),
          alert(
              "due, or a fixed wait",
              FIRST_TWO,
              "o(p, t) :- PICKUP, !cancelled(p), UNMET_SINCE[y].",
              "o(p, t) :- PICKUP, !cancelled(p), UNMET_SINCE[t + $W].",
              "o(p, t) :- PICKUP, UNMET_SINCE[max(y, t + $W)]."),
          alert(
              "due, in two steps",
              FIRST_TWO,
              """
              open(p, t, y) :- PICKUP, !cancelled(p).
              o(p, y) :- open(p, t, y), UNMET_SINCE[y + $G].
              """,
              """
              late(p, y) :- PICKUP, UNMET_SINCE[y + $G].
              o(p, y) :- late(p, y), !cancelled(p).
              """));

  private static final List<Shape> PLAIN =
      List.of(
          alert("missing", ROW, "o(p, d, t) :- UNDELIVERED, NO_SCAN[t + $W]."),
          alert(
              "missing, with its deadline",
              FIRST_TWO,
              "o(p, t, x) :- UNDELIVERED, x = t + $W, NO_SCAN[x].",
              "o(p, t, x) :- UNDELIVERED, patience(d, h), x = t + h, NO_SCAN[x]."),
          alert(
              "only the deadline is shown",
              FIRST,
              "o(p, x) :- PICKUP, x = t + $W, UNMET_SINCE[x].",
              "o(p, x) :- PICKUP, x = bucket(t, 24) + 24 + $W, UNMET_SINCE[x]."),
          alert(
              "missing, with its region",
              FIRST_TWO,
              "o(p, t, g) :- UNDELIVERED, region(d, g), NO_SCAN[t + $W]."),
          alert(
              "a calendar of deadlines",
              FIRST_TWO,
              """
              o(p, t, x) :- PICKUP, k = sum h : { calendar(d, bucket(t, 24), h) }, x = min(t + 72,
                max(t + $G, t + k)), UNMET_SINCE[x].
              """),
          alert(
              "due, unless cancelled",
              FIRST_TWO,
              "o(p, y) :- PICKUP, !cancelled(p), UNMET_SINCE[y + $G]."),
          alert("due is not shown", FIRST, "o(p) :- PICKUP, !cancelled(p), UNMET_SINCE[y + $G]."),
          alert("grace after due", FIRST, "o(p, x) :- PICKUP, x = y + $D, UNMET_SINCE[x]."),
          alert(
              "another scan starts the wait",
              FIRST,
              "o(p) :- ANY, UNMET_SINCE[t + $W].",
              "o(p) :- scan{parcel: p, at: t, status: s}, counts(s), UNMET_SINCE[t + $W]."),
          alert("another scan, until due", FIRST_TWO, "o(p, y) :- ANY, UNMET_SINCE[y + $G]."),
          alert(
              "listed parcels",
              FIRST,
              "o(p) :- promise(p, t, x, _), UNMET_SINCE[x + $G].",
              """
              o(p) :- promise(p, _, x, "slow"), UNMET[x + $G].
              o(p) :- promise(p, _, x, "fast"), UNMET[x].
              """,
              "o(p) :- promise(p, _, x, _), tick(4, w), w = bucket(x + 3, 4), UNMET[w]."),
          alert(
              "listed, with the deadline",
              FIRST,
              "o(p, x) :- promise(p, t, x, _), UNMET_SINCE[x + $G].",
              "o(p, x) :- promise(p, _, x, _), PICKUP, t <= x, UNMET[x + $G]."),
          alert(
              "a list and a default",
              FIRST,
              """
              o(p) :- promise(p, _, x, _), UNMET[x + $G].
              o(p) :- PICKUP, !promise(p, _, _, _), UNMET_SINCE[t + $W].
              """),
          alert(
              "a timetable by day",
              FIRST_TWO,
              "o(d, w) :- cut_off(d, w, h), !holiday(d, w), QUIET[w + h - 4 < u, u <= w + h]."),
          alert(
              "a timetable by deadline",
              row -> List.of(row.getFirst(), (Long) row.get(1) / 24),
              "o(d, x) :- cut_off(d, w, h), x = w + h, QUIET[x - 4 < u, u <= x]."),
          alert(
              "ticks and holidays",
              ROW,
              """
              o(d, w) :- region(d, _), tick(4, w), w < 220, !holiday(d, bucket(w, 24)), QUIET[w -
                $W < u, u <= w].
              """),
          alert(
              "a row with no time",
              ROW,
              "o(p) :- ANY.",
              """
              o(p) :- ANY, region(d, "north").
              """),
          alert("a row with its day", ROW, "o(p, w) :- ANY, w = bucket(t, 24)."),
          alert(
              "a join becomes one atom",
              ROW,
              "o(p, t) :- PICKUP.",
              """
              o(p, t) :- PICKUP, scan{parcel: p, status: "mid", at: v}, t < v, v <= t + $W.
              """),
          alert(
              "a state",
              ROW,
              """
              .state held(parcel: symbol)
              +held(p) @ t :- scan{parcel: p, at: t, status: "new"}.
              -held(p) @ t :- scan{parcel: p, at: t, status: "done"}.
              o(p, t) :- ANY, held(p) @ t, region(d, "north").
              """),
          alert(
              "a recursion",
              ROW,
              """
              link(p, d, e) :- scan{parcel: p, depot: d, at: t}, region(d, "north"), scan{parcel:
                p, depot: e, at: v}, t < v, v <= t + $W.
              o(p, d, e) :- link(p, d, e).
              o(p, d, f) :- o(p, d, e), link(p, e, f).
              """),
          alert(
              "recursion through negation",
              ROW,
              "o(d, t) :- ANY, !{ o(d, v), t - $W <= v, v < t }."),
          alert(
              "a threshold",
              ROW,
              """
              on(p, g, w) :- ANY, region(d, g), w = bucket(t, 24).
              o(g, w) :- on(_, g, w), count : { on(q, g, w) } >= 3.
              """),
          report(
              "a daily count",
              FIRST_TWO,
              """
              on(p, g, w) :- ANY, region(d, g), w = bucket(t, 24).
              o(g, w, n) :- on(_, g, w), n = count : { on(q, g, w) }.
              """,
              """
              on(p, g, w) :- ANY, region(d, g), w = t - t % 24.
              o(g, w, n) :- on(_, g, w), n = count : { on(q, g, w) }.
              """),
          report(
              "the worst depot",
              FIRST,
              """
              gone(p, d, w) :- UNDELIVERED, w = bucket(t, 24), NO_SCAN[t + $W].
              losses(d, w, n) :- gone(_, d, w), n = count : { gone(q, d, w) }.
              o(w, d, n) :- losses(d, w, n), n = max m : { losses(e, w, m) }.
              """),
          report(
              "a sliding count",
              FIRST_TWO,
              """
              o(d, w, n) :- ANY, w = hop(t, $Wms, 6ms), n = count : { scan{parcel: q, depot: d,
                status: $S, at: u}, w <= u, u < w + $W }.
              """),
          report(
              "a count with zeros",
              FIRST_TWO,
              """
              o(d, w, n) :- ANY, w = bucket(t, 24), n = count : { scan{parcel: q, depot: d,
                status: $S, at: u}, w <= u, u < w + 24 }.
              o(d, w, 0) :- region(d, _), tick(24, w), w < 220, !{ scan{depot: d, status: $S, at:
                v}, w <= v, v < w + 24 }.
              """),
          report(
              "widths from a table",
              FIRST_TWO,
              """
              o(d, w, n) :- ANY, width(d, k), w = t - t % k, n = count : { scan{parcel: q, depot:
                d, status: $S, at: u}, w <= u, u < w + k }.
              """),
          report(
              "a report on ticks",
              FIRST_TWO,
              """
              o(d, w, n) :- region(d, _), tick($P, w), w < 220, n = count : { scan{parcel: q,
                depot: d, status: $S, at: u}, w - $P < u, u <= w }.
              """),
          report(
              "a count by due",
              FIRST_TWO,
              """
              o(d, y, n) :- scan{depot: d, at: t, due: y}, n = count : { scan{parcel: q, depot: d,
                due: y, status: s, at: u}, counts(s), u <= y + $G }.
              """),
          COUNT_FOR_EACH_PARCEL,
          report(
              "a first scan of the day",
              FIRST_TWO,
              """
              o(p, w, m) :- scan{parcel: p, at: t}, w = bucket(t, 24), m = min u : { scan{parcel:
                p, status: s, at: u}, counts(s), w <= u, u < w + 24 }.
              """),
          report(
              "a report beside an alert",
              row -> row.subList(0, 3),
              """
              o("total", d, w, n) :- scan{depot: d, at: t}, w = bucket(t, 24), n = count : {
                scan{parcel: q, depot: d, status: s, at: u}, counts(s), w <= u, u < w + 24 }.
              o("overdue", d, y, 0) :- PICKUP, UNMET_SINCE[y + $G].
              """),
          alert(
              "a calendar over three strata",
              FIRST_TWO,
              """
              due(p, t, x, d) :- PICKUP, k = sum h : { calendar(d, bucket(t, 24), h) }, x = min(t
                + 72, max(t + $G, t + k)).
              seen(p, t, x, d, t) :- due(p, t, x, d).
              seen(p, t, x, e, v) :- due(p, t, x, _), STOP, t < v, v <= t + 48.
              o(p, b, z) :- seen(p, t, x, d, b), k = sum h : { calendar(d, bucket(b, 24), h) }, z
                = max(x, min(b + 72, max(b + $G, b + k))), !{ seen(p, t, x, e, c), b < c, c <= z
                }, UNMET_SINCE[z].
              """),
          alert(
              "a wait after an unbounded join",
              FIRST,
              """
              o(p) :- PICKUP, STOP, !{ scan{parcel: p, status: "done", at: u}, v <= u, u <= v + $W
                }.
              """),
          alert(
              "found again",
              FIRST_TWO,
              """
              gone(p, t, x) :- UNDELIVERED, patience(d, h), x = t + h + $G, NO_SCAN[x].
              back(p, t, v) :- gone(p, t, x), scan{parcel: p, at: v}, x < v, v <= x + 48.
              o(p, t, v) :- back(p, t, v), !{ back(p, t, b), b < v }.
              """),
          alert(
              "a recursion feeds a negation",
              ROW,
              """
              seen(p, t, t) :- PICKUP.
              seen(p, t, v) :- seen(p, t, b), STOP, b < v, v <= b + $W, v <= t + 48.
              o(p, b) :- seen(p, t, b), !{ seen(p, t, c), b < c, c <= b + $W }, UNMET_SINCE[b +
                $W].
              """),
          alert(
              "a state feeds a wait",
              ROW,
              """
              .state held(parcel: symbol)
              +held(p) @ t :- scan{parcel: p, at: t, status: "new"}.
              -held(p) @ t :- scan{parcel: p, at: t, status: "done"}.
              o(p, t) :- UNDELIVERED, held(p) @ t, !cancelled(p), NO_SCAN[t + $W].
              """),
          alert(
              "a tick checks each parcel",
              FIRST,
              """
              o(p, w) :- PICKUP, tick($P, w), w < 250, y + $G <= w, w < y + $G + $P,
                UNMET_SINCE[w].
              """));

  static final List<Shape> ALL =
      Stream.concat(
              PLAIN.stream(),
              Stream.of(
                  mixed(
                      "any alert becomes any other",
                      "due is not shown",
                      "another scan starts the wait",
                      "listed parcels",
                      "a list and a default"),
                  mixed(
                      "the same, with a time shown",
                      "only the deadline is shown",
                      "due, unless cancelled",
                      "grace after due",
                      "another scan, until due",
                      "listed, with the deadline")))
          .toList();

  private EverydayShapes() {}

  private static Shape alert(String name, Function<List<Object>, Object> subject, String... texts) {
    return new Shape(name, new Reading(subject, false), writtenOut(texts));
  }

  private static Shape report(String name, Function<List<Object>, Object> key, String... texts) {
    return new Shape(name, new Reading(key, true), writtenOut(texts));
  }

  private static Shape mixed(String name, String... names) {
    List<String> texts =
        PLAIN.stream()
            .filter(one -> List.of(names).contains(one.name))
            .flatMap(one -> one.texts.stream())
            .toList();
    return new Shape(name, new Reading(FIRST, false), texts);
  }

  private static List<String> writtenOut(String... texts) {
    return Stream.of(texts).map(EverydayShapes::writtenOut).toList();
  }

  static String writtenOut(String text) {
    return text.replaceAll("\\s+", " ")
        .replace("PICKUP", "scan{parcel: p, depot: d, at: t, status: \"new\", due: y}")
        .replace("ANY", "scan{parcel: p, depot: d, at: t, status: $S, due: y}")
        .replace("UNDELIVERED", "scan{parcel: p, depot: d, at: t, status: s}, s != \"done\"")
        .replace("STOP", "scan{parcel: p, depot: e, status: \"mid\", at: v}")
        .replaceAll(
            "UNMET_SINCE\\[(.*?)]",
            "!{ scan{parcel: p, status: \"done\", at: u}, t <= u, u <= $1 }")
        .replaceAll("UNMET\\[(.*?)]", "!{ scan{parcel: p, status: \"done\", at: u}, u <= $1 }")
        .replaceAll("NO_SCAN\\[(.*?)]", "!{ scan{parcel: p, at: u}, t < u, u <= $1 }")
        .replaceAll("QUIET\\[(.*?)]", "!{ scan{depot: d, at: u}, $1 }");
  }

  /** A column's type follows from the first letter of what the first rule puts in it. */
  static String declarationsOf(String rules) {
    var heads = new LinkedHashMap<String, String>();
    HEAD.matcher(rules).results().forEach(head -> heads.putIfAbsent(head.group(1), head.group(2)));
    return heads.entrySet().stream()
        .map(head -> ".decl %s(%s) ".formatted(head.getKey(), columnsOf(head.getValue())))
        .collect(Collectors.joining("", "", ".output o\n"));
  }

  private static String columnsOf(String head) {
    List<String> terms = List.of(head.split(", "));
    return IntStream.range(0, terms.size())
        .mapToObj(i -> "c" + i + ": " + typeOf(terms.get(i)))
        .collect(Collectors.joining(", "));
  }

  private static String typeOf(String term) {
    return switch (term.charAt(0)) {
      case 'p', 'd', 'e', 'f', 'g', '"' -> "symbol";
      case 'n', '0' -> "number";
      default -> "time";
    };
  }
}
