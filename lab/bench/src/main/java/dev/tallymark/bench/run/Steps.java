package dev.tallymark.bench.run;

import java.util.Optional;

/**
 * The programs {@code steps1} to {@code steps8}: that many negations in a row. Each drops a
 * delivery that follows another of its lot within a second. A lot is three digits of the barcode,
 * other digits at each step, so shards must exchange between any two steps. Every depot is needed,
 * through the millisecond before the delivery, so there are answers at every close.
 */
public final class Steps {
  private Steps() {}

  static Optional<Workload> named(String name) {
    return name.matches("steps[1-8]")
        ? Optional.of(name.charAt("steps".length()) - '0')
            .map(steps -> new Workload(name, source(steps), query(steps)))
        : Optional.empty();
  }

  public static String source(int steps) {
    var text =
        new StringBuilder(
            """
            .decl step0(parcel: symbol, lot: symbol, at: time)
            step0(p, l, t) :- scan{parcel: p, at: t, status: "delivered"}, l = substr(p, %d, 3).
            """
                .formatted(lotAfter(0)));
    for (int step = 1; step <= steps; step++) {
      text.append(
          """
          .decl step%1$d(parcel: symbol, lot: symbol, at: time)
          step%1$d(p, m, t) :- step%2$d(p, l, t), !{ step%2$d(_, l, u), t - 1s <= u, u < t }, m = substr(p, %3$d, 3).
          """
              .formatted(step, step - 1, lotAfter(step)));
    }
    return text + ".output step" + steps + "\n";
  }

  private static String query(int steps) {
    var text =
        new StringBuilder(
            "WITH step0 AS (SELECT DISTINCT parcel, t FROM scan WHERE status = 'delivered')");
    for (int step = 1; step <= steps; step++) {
      text.append(
          """
          , step%d AS (FROM step%d QUALIFY 0 = count(*) OVER (
            PARTITION BY substr(parcel, %d, 3) ORDER BY t RANGE BETWEEN 1000 PRECEDING AND 1 PRECEDING))
          """
              .formatted(step, step - 1, lotAfter(step - 1) + 1));
    }
    return text
        + "SELECT parcel, substr(parcel, %d, 3) AS lot, t, t - 1 AS need FROM step%d"
            .formatted(lotAfter(steps) + 1, steps);
  }

  private static int lotAfter(int step) {
    return 13 - step;
  }
}
