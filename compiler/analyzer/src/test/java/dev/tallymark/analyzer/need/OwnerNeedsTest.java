package dev.tallymark.analyzer.need;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.explain.Analyzed;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnerNeedsTest {
  private static final String RELATIONS =
      """
      .decl hub(d: symbol)
      hub(d) :- region(d, "hub").
      .decl seen(d: symbol, t: time)
      seen(d, t) :- packed{depot: d, at: t}.
      .decl regional(r: symbol, t: time)
      regional(r, t) :- seen(d, t), region(d, r).
      .decl mixed(d: symbol, t: time)
      mixed(d, t) :- seen(d, t), hub(d).
      mixed(d, t) :- seen(d, t), region(d, "port").
      .decl gone(d: symbol, t: time)
      gone(d, t) :- seen(d, t), !packed{at: t, item: "x"}.
      .decl quiet(d: symbol, t: time)
      quiet(d, t) :- seen("d9", t), seen(d, t), !{ seen(d, t), hub(d) }.
      .decl bound_for(d: symbol, r: symbol, t: time)
      bound_for(d, r, t) :- packed{depot: "d9", container: d, at: t}, region(d, r).
      .decl onward(d: symbol, t: time)
      onward(d, t) :- seen(d, t).
      onward(d, t) :- onward(e, t), route_stop(e, d).
      .decl o(t: time)
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          packed{at: t}                                     | every depot
          packed{at: t, depot: n}                           | depot n
          packed{at: t, depot: "d1"}                        | depot "d1"
          seen(d, t), d = n                                 | depot n
          seen(d, t), d = cat(n, "x")                       | depot cat(n, "x")
          seen(d, t), d != n                                | every depot
          seen(d, t), !hub(d)                               | every depot
          seen(d, t), (d = "d1"; d = "d2")                  | depot "d1"; depot "d2"
          seen(n, t), region(n, r)                          | depot n
          seen(n, t), n = "d1"                              | depot n
          seen(n, t), seen(_, t)                            | every depot
          seen(d, t), region(d, r)                          | each depot d with region(d, r)
          seen(d, t), region(d, "north")                    | each depot d with region(d, "north")
          seen(d, t), region(d, _)                          | each depot d with region(d, x)
          seen(d, t), hub(d)                                | each depot d with hub(d)
          seen(d, t), region(d, r), d != n                  | each depot d with region(d, r), d != n
          seen(d, t), region(d, r), !hub(d)                 | each depot d with region(d, r), !hub(d)
          seen(d, t), region(d, g), region(n, g)            | each depot d with region(d, x), region(n, x)
          seen(d, t), region(d, r), route_stop(r, _)        | each depot d with region(d, r)
          regional(r, t)                                    | each depot d with region(d, r)
          regional("north", t)                              | each depot d with region(d, "north")
          regional(_, t)                                    | each depot d with region(d, x)
          regional(g, t), region(n, g)                      | each depot d with region(d, x), region(n, x)
          mixed(_, t)                                       | each depot d with hub(d); each depot d with region(d, "port")
          mixed(n, t)                                       | depot n
          gone(n, t)                                        | every depot
          quiet(_, t)                                       | every depot
          bound_for(d, r, t), seen(d, t)                    | depot "d9"; each depot d with region(d, r)
          region(d, r), seen("d9", t), !seen(d, t)          | depot "d9"; each depot d with region(d, r)
          onward(n, t)                                      | every depot
          """)
  void waitsForTheDepotsThatCanMatch(String body, String depots) {
    String program = RELATIONS + "o(t) :- scan{depot: n, route: r, at: t}, !{ " + body + " }.";
    assertThat(Analyzed.needs("o", program))
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(depots.split("; ", -1)).map(d -> "packed, " + d + ", t").toList());
  }

  /** The point below waits for its depot whether or not that is a hub, so the one above must. */
  @Test
  void aConditionInsideAPointDoesNotNarrowTheNeedAboveIt() {
    String program =
        RELATIONS
            + """
            .decl idle(d: symbol, t: time)
            idle(d, t) :- dispatch{next: d, depot: "d9", at: t}, !{ seen(d, t), hub(d) }.
            o(t) :- scan{at: t}, !idle(_, t).
            """;
    assertThat(Analyzed.needs("o", program))
        .containsExactly("dispatch, depot \"d9\", t", "packed, every depot, t");
  }
}
