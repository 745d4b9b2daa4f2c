package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.oracle.EverydayShapes.Shape;
import dev.tallymark.oracle.change.ChangeJudge.Reading;
import dev.tallymark.seal.Need;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A minimum whose window ends at a fact's own deadline is final at the fact that it finds. */
class MinimaUpToDeadlinesTest {
  /** Each row ends with the time of the scan that was found. */
  private static final List<String> FIRST_SCANS =
      List.of(
          "o(p, t, m) :- ANY, m = min u : { scan{parcel: p, at: u}, t < u, u <= y }.",
          "o(p, t, m) :- ANY, m = min u : { scan{parcel: p, at: u}, t < u, u <= y - $G }.",
          "o(d, t, m) :- ANY, m = min u : { scan{depot: d, at: u}, t < u, u <= y + $G }.",
          """
          o(p, t, m) :- PICKUP, !cancelled(p), m = min u : { scan{parcel: p, status: s, at: u},
            counts(s), t <= u, u <= y }.
          """,
          """
          o(p, t, m) :- PICKUP, patience(d, h), x = y + h, m = min u : { scan{parcel: p, at: u},
            t < u, u <= x }.
          """,
          """
          o(p, t, m) :- ANY, region(d, "north"), m = min u : { scan{parcel: p, at: u}, t < u,
            u <= y }, m > t + 6.
          """);

  private static final List<String> OTHERS =
      List.of(
          """
          o(p, t, g) :- PICKUP, region(d, g), m = min u : { scan{parcel: p, at: u}, t < u, u <= y }.
          """,
          """
          o(p, y, m) :- PICKUP, !cancelled(p), m = min bucket(u, $P) : { scan{parcel: p, at: u},
            t < u, u <= y }.
          """,
          """
          next(p, d, m) :- PICKUP, m = min u : { scan{parcel: p, at: u}, t < u, u <= y }.
          o(p, m) :- next(p, d, m), region(d, "north"), !{ scan{parcel: p, at: v}, m < v,
            v <= m + $W }.
          """,
          """
          o(p, t) :- PICKUP, !cancelled(p), m = min u : { scan{parcel: p, at: u}, t < u, u <= y },
            m > y - $W.
          """);

  @Test
  void eachRowNeedsTheClosesUpToItsScanAndNoMore() {
    int rows = 0;
    for (long seed : Campaign.seeds(36).toArray()) {
      Case subject =
          withCloses(EverydayChanges.of(seed, shapes(FIRST_SCANS)).steps().getFirst().version());
      Layout layout = new Layout.Fleet(new SplittableRandom(seed).nextInt(1, 4));
      Plan plan = Judge.compile(subject, layout).orElseThrow();
      for (Answer answer : Judge.check(subject, plan, layout, seed)) {
        long found = (Long) answer.row().values().getLast();
        assertThat(answer.need().parts().stream().map(Need.Part::through))
            .as("seed %d, %s of %s", seed, answer, subject.program())
            .allMatch(through -> through < found);
        rows++;
      }
    }
    assertThat(rows).isGreaterThan(100);
  }

  @Test
  void noEditOrTableLosesARow() {
    ChangeChecker.run(60, seed -> Optional.of(chain(seed)));
  }

  @Test
  void norWhileFactsExpire() {
    ChangeChecker.run(30, seed -> Optional.of(chain(seed).keepingFactsFor(72 + seed % 13)));
  }

  private static ChangeChain chain(long seed) {
    return EverydayChanges.of(
        seed, shapes(Stream.concat(FIRST_SCANS.stream(), OTHERS.stream()).toList()));
  }

  private static List<Shape> shapes(List<String> texts) {
    return texts.stream()
        .map(
            text ->
                new Shape(
                    "minimum " + texts.indexOf(text),
                    new Reading(row -> row.subList(0, 2), false),
                    List.of(EverydayShapes.writtenOut(text))))
        .toList();
  }

  /** With no lateness. Scans come in order, and each depot closes up to its own. */
  private static Case withCloses(Case version) {
    var history = new ArrayList<Event>();
    version.facts().stream()
        .filter(fact -> fact.stream().equals("scan"))
        .sorted(Comparator.comparingLong(Fact::clock))
        .forEach(
            fact -> {
              history.add(new Event.Close("scan", fact.depot(), fact.clock() - 1));
              history.add(fact);
            });
    String text = version.program().replaceAll("\n.late .*", "");
    return new Case(version.schema(), version.statics(), version.depots(), text, 0, history);
  }
}
