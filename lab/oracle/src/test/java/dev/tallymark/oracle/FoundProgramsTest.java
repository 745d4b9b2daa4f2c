package dev.tallymark.oracle;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.oracle.random.RandomCases;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shrunk programs that once failed, kept as text because a change to the generator moves seeds. */
class FoundProgramsTest {
  /** Both were refused by the planner's own check that no private value leaves. */
  private static final String COUNT_OF_A_PRIVATE_RELATION_AT_A_NAMED_DEPOT =
      """
      .decl signed(depot: symbol, signer: symbol, again: symbol, at: time)
      signed(d, s, d, t) :- scan{depot: d, at: t, signer: s}.
      .decl out(n: number)
      .output out
      out(n) :- signed(d, _, _, t), n = count : { signed("d002", _, d, t) }.
      """;

  private static final String SUM_AT_A_DEPOT_THAT_IS_NAMED_TWICE =
      """
      .decl out(at: time, n: number)
      .output out
      out(t, n) :- pack{at: t, depot: d}, n = sum w : { scan{depot: d, at: t, weight: w}, d = "d000" }.
      """;

  /** The engine was told to order candidates by a variable that they did not have. */
  private static final String WITNESS_OF_A_MINIMUM_ON_A_TEMPORAL_CYCLE =
      """
      .decl out(parcel: symbol, at: time)
      .output out
      .decl first(earliest: time, depot: symbol, at: time)
      out(p, t) :- scan{depot: d, at: t}, !{ first(_, d, u), u < t }, pack{at: v, container: p}, v < t + 5ms.
      first(e, d, t) :- p != "z", e = min u : { out(p, u), u + 1ms <= t }, move{depot: d, at: t},
                        min v : { scan{at: v}, v < t + 6ms, t + 1ms < v } <= e.
      """;

  /** The parcel was taken for two variables, so any parcel in the state was an answer. */
  private static final String STATE_READ_AT_A_MAXIMUM_WITH_ITS_WITNESS =
      """
      .state moved(parcel: symbol)
      +moved(p) @ t :- move{parcel: p, at: t}.
      .decl out(parcel: symbol)
      .output out
      out(p) :- last = max t : { move{parcel: p, at: t}, t < 12 }, moved(p) @ last.
      """;

  /** The comparison went ahead of its atom, and so the private column was to be joined on. */
  private static final String PRIVATE_FILTER_ON_AN_ATOM_THAT_WAITS_FOR_A_COUNT =
      """
      .decl out(depot: symbol)
      .output out
      out(d) :- move{at: t}, n = count : { move{at: t} }, scan{depot: d, weight: n, signer: s},
                s = "SIGNER-y".
      """;

  /** The count is never made, so the plan forgot that answers wait for its stream. */
  private static final String NEGATION_OF_A_THRESHOLD_THAT_ALWAYS_HOLDS =
      """
      .decl seen(parcel: symbol, at: time)
      .output seen
      seen(p, t) :- pack{item: p, at: t}, count : { move{at: u}, u <= t } >= 0.
      .decl out(parcel: symbol, at: time)
      .output out
      out(p, t) :- pack{container: p, at: t}, !{ seen(p, u), u < t }.
      """;

  /** A state's changes were sent whole, so the planner's last check refused the program. */
  private static final String STATE_OF_PRIVATE_VALUES_READ_AT_A_CONSTANT =
      """
      .state signed(signer: symbol)
      +signed(s) @ t :- scan{at: t, signer: s, weight: 1}.
      -signed(s) @ t :- scan{at: t, signer: s, weight: 2}.
      .decl out(parcel: symbol, at: time)
      .output out
      out(p, t) :- move{parcel: p, at: t}, signed("SIGNER-x") @ t.
      """;

  @ParameterizedTest(name = "program {index}")
  @ValueSource(
      strings = {
        COUNT_OF_A_PRIVATE_RELATION_AT_A_NAMED_DEPOT,
        SUM_AT_A_DEPOT_THAT_IS_NAMED_TWICE,
        WITNESS_OF_A_MINIMUM_ON_A_TEMPORAL_CYCLE,
        STATE_READ_AT_A_MAXIMUM_WITH_ITS_WITNESS,
        PRIVATE_FILTER_ON_AN_ATOM_THAT_WAITS_FOR_A_COUNT,
        NEGATION_OF_A_THRESHOLD_THAT_ALWAYS_HOLDS,
        STATE_OF_PRIVATE_VALUES_READ_AT_A_CONSTANT
      })
  void keepsEveryPromiseInEveryLayout(String program) {
    for (long seed = 0; seed < 12; seed++) {
      int shards = (int) seed % 4;
      Layout layout = shards == 0 ? new Layout.OneProcess() : new Layout.Fleet(shards);
      Case subject = RandomCases.around(program, seed);
      Judge.check(subject, Judge.compile(subject, layout).orElseThrow(), layout, seed);
    }
  }
}
