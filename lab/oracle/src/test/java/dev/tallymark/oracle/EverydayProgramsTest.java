package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.oracle.random.RandomCases;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** What the language adds to Soufflé for everyday questions, on random data and interleavings. */
class EverydayProgramsTest {
  /**
   * Each capital in angle brackets is drawn once for a program. Random clocks are a few
   * milliseconds, so {@code <STRETCH>} spreads them over several periods, and {@code <MIDNIGHT>}
   * puts them around the edge of one.
   */
  private static final List<String> RULES =
      List.of(
          "out(p, t, m) :- scan{parcel: p, at: t}, m = min u : { scan{parcel: p, at: u}, u > t }.",
          "out(e, t, m) :- scan{parcel: p, at: t}, m = min u : { move{parcel: p, next: e, at: u}, u >= t }.",
          "out(d, t, m) :- scan{depot: d, at: t}, m = min u + 2 : { move{depot: d, at: u}, u > t + 1 }.",
          "out(p, 0, m) :- quota(p, _), m = min u : { scan{parcel: p, at: u}, !{ move{parcel: p, at: v}, v <= u } }.",
          "out(d, w, n) :- scan{depot: d, at: t}, w = hop(t, 6ms, 2ms), n = <COUNT> : { scan{parcel: p, depot: d, at: u, weight: x}, w <= u, u < w + 6 }.",
          "out(\"all\", w, n) :- scan{at: t}, w = hop(t, 4ms, 2ms), n = <COUNT> : { scan{parcel: p, at: u, weight: x}, w <= u, u < w + 4 }.",
          "out(d, w, n) :- scan{depot: d, at: t}, w = bucket(t, 4), n = <FOLD> : { scan{parcel: p, depot: d, at: u, weight: x}, bucket(u, 4) = w }.",
          "out(r, w, n) :- tick(5, w), region(_, r), n = <FOLD> : { region(d, r), scan{parcel: p, depot: d, at: u, weight: x}, bucket(u, 5) = w }.",
          "out(\"all\", t, n) :- move{at: t}, n = <FOLD> : { scan{parcel: p, at: u, weight: x}, u <= t, u > t - 6 }.",
          "out(p, w, n) :- scan{at: t}, w = bucket(t, 8), n = <RANK> : { scan{parcel: p, at: u, weight: x}, bucket(u, 8) = w }.",
          "out(d, u, 0) :- move{parcel: p, at: t}, _ = <RANK> : { scan{parcel: p, depot: d, at: u, weight: x}, u <= t + 2 }.",
          "out(d, w, s) :- scan{depot: d, at: t}, w = bucket(t, 8), s = sum n : { n = <RANK> : { scan{parcel: p, depot: d, at: u, weight: x}, bucket(u, 8) = w } }.",
          "out(p, t, 0) :- move{parcel: p, at: t}, !{ n = <RANK> : { scan{parcel: p, at: u, weight: x}, u <= t }, n = 2 }.",
          "out(d, 0, 0) :- move{depot: d}, <DISTINCT> : { scan{parcel: p, depot: d, weight: x} } >= 2.",
          "out(\"all\", w, n) :- scan{at: t}, w = <EDGE>(t<STRETCH>), n = <FOLD> : { scan{parcel: p, at: u, weight: x}, <EDGE>(u<STRETCH>) = w }.",
          "out(p, t, 0) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, u > t, <EDGE>(u<STRETCH>) <= <OTHER_EDGE>(t<STRETCH>) }.",
          "out(d, w, n) :- scan{depot: d, at: t}, w = <EDGE>(t<MIDNIGHT>), n = <FOLD> : { scan{parcel: p, depot: d, at: u, weight: x}, <EDGE>(u<MIDNIGHT>) = w, u <= t + 9 }.",
          "out(p, t, 0) :- scan{parcel: p, at: t, due: e}, !{ move{parcel: p, at: u}, u > t - 3, <EDGE>(u<MIDNIGHT>) < <OTHER_EDGE>(e<MIDNIGHT>) }.",
          "out(<TEXT>, t, <NUMBER>) :- scan{parcel: p, depot: d, at: t, weight: x}, !{ move{parcel: p, at: u}, u <= t, u > t - 2 }.");

  private static final Map<String, List<String>> CHOICES = new LinkedHashMap<>();

  static {
    CHOICES.put(
        "FOLD",
        List.of(
            "<COUNT>",
            "median x",
            "percentile(90) x",
            "percentile(0) (x - u)",
            "percentile(33.3) <NUMBER>",
            "top(2) x",
            "bottom(3) (x - u)",
            "top(1) <NUMBER>",
            "sum <NUMBER>",
            "max <NUMBER>"));
    CHOICES.put("RANK", List.of("top(2) x", "bottom(2) x", "top(3) x * x", "bottom(1) 12 / x"));
    CHOICES.put("COUNT", List.of("count", "<DISTINCT>", "<DISTINCT>"));
    CHOICES.put(
        "DISTINCT",
        List.of(
            "count distinct p",
            "count distinct x",
            "count distinct x % 2",
            "count distinct upper(p)"));
    CHOICES.put(
        "NUMBER",
        List.of(
            "if(x > 1, x, -1)",
            "if(x != 0, 12 / x, 0)",
            "if((x <= 2; contains(\"a\", p)), 1, 0)",
            "if(!(x >= 1, p = \"b\"), strlen(p), 7)",
            "abs(x - 2)",
            "div_round(7 - x, 2)",
            "index_of(p, \"b\")",
            "to_fixed(format_fixed(x, 2), 1)",
            "to_number(round(to_float(x) / 8.0, 2) * 100.0)",
            "to_number(floor(sqrt(to_float(abs(x)))) + ceil(ln(exp(1.5))))"));
    CHOICES.put(
        "TEXT",
        List.of(
            "upper(d)",
            "lower(upper(d))",
            "trim(cat(\" \", p))",
            "replace(d, \"0\", p)",
            "split_part(d, \"0\", x)",
            "if(match(\"a.*\", p), d, p)",
            "format_time(t * 5h, \"%F %H:%M %a %z\", \"Asia/Kathmandu\")",
            "to_string(part_of(t * 5h, \"weekday\", \"America/Denver\"))"));
    CHOICES.put("EDGE", List.of("start_of", "end_of"));
    CHOICES.put("OTHER_EDGE", List.of("start_of", "end_of"));
    CHOICES.put(
        "STRETCH",
        List.of(
            " * 5h + \"2026-10-24T00:00:00Z\", \"day\", \"Europe/London\"",
            " * 2d + \"2026-03-20T00:00:00Z\", \"week\", \"America/Santiago\"",
            " * 9d, \"month\", \"Asia/Tokyo\""));
    CHOICES.put(
        "MIDNIGHT",
        List.of(
            " - 6, \"day\", \"UTC\"",
            " + \"2026-10-24T22:59:59.995Z\", \"day\", \"Europe/London\"",
            " - 8, \"year\", \"UTC\""));
  }

  static String program(long seed) {
    var random = new SplittableRandom(seed);
    String rule = RULES.get(random.nextInt(RULES.size()));
    for (var choice : CHOICES.entrySet()) {
      rule =
          rule.replace(
              "<" + choice.getKey() + ">",
              choice.getValue().get(random.nextInt(choice.getValue().size())));
    }
    return ".decl out(name: symbol, at: time, value: number)\n.output out\n" + rule + "\n";
  }

  @Test
  void keepEveryPromise() {
    Campaign.run(
        500,
        seed ->
            seed % 10 == 0
                ? RandomCases.lengthyAround(program(seed), seed)
                : RandomCases.around(program(seed), seed),
        seed -> seed % 4 == 0 ? new Layout.OneProcess() : new Layout.Fleet(Math.floorMod(seed, 4)));
  }

  @Test
  void theDayOnWhichClocksGoBackIsWaitedForInFull() {
    // Clock 0 is the first millisecond of that day, and clock 12 is in its twenty-fifth hour.
    String day = "start_of(%s * 2h + \"2026-10-24T23:00:00Z\", \"day\", \"Europe/London\")";
    String program =
        """
      .decl out(day: time, scans: number)
      .output out
      out(w, n) :- scan{at: t}, w = %s, n = count : { scan{at: u}, %s = w }.
      """
            .formatted(day.formatted("t"), day.formatted("u"));
    var layout = new Layout.OneProcess();
    for (long seed = 0; seed < 10; seed++) {
      Case subject = RandomCases.around(program, seed);
      Plan plan = Judge.compile(subject, layout).orElseThrow();
      long schedule = seed;
      assertThatNoException().isThrownBy(() -> Judge.check(subject, plan, layout, schedule));
    }
  }
}
