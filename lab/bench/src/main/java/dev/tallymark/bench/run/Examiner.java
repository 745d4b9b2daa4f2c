package dev.tallymark.bench.run;

import static java.util.Objects.requireNonNull;

import dev.tallymark.bench.programs.Shape;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/** Checks one analyst after another with the SQL of its shape, on a connection of its own. */
final class Examiner implements AutoCloseable {
  /** The last column of a query: {@code need}, or else {@code sent}. */
  private record Basis(OptionalLong need, long sent) {}

  private static final long FOR_EVER = Long.MAX_VALUE;

  private final Connection connection;
  private final Statement sql;
  private final long closedAtMost;
  private final long latestFact;

  /**
   * Once, before any is made. The scans are sorted, so that a query about one depot skips the
   * others.
   */
  static void prepare(Judge judge) throws SQLException {
    try (Connection connection = judge.duplicate();
        Statement sql = connection.createStatement()) {
      sql.execute("CREATE TABLE followed AS FROM with_next ORDER BY depot");
    }
  }

  /** No depot has closed beyond {@code closedAtMost}, and no fact is after {@code latestFact}. */
  Examiner(Judge judge, long closedAtMost, long latestFact) throws SQLException {
    this.closedAtMost = closedAtMost;
    this.latestFact = latestFact;
    connection = judge.duplicate();
    sql = connection.createStatement();
    for (String stream :
        List.of("scan", "dispatch", "packed", "customs", "booked", "voided", "moved")) {
      sql.execute(
          """
          CREATE TEMP VIEW %s AS SELECT * EXCLUDE on_journey FROM memory.main.%s
          WHERE t BETWEEN getvariable('since') AND getvariable('until')
            AND (on_journey OR getvariable('whole_depots'))"""
              .formatted(stream, stream.equals("scan") ? "followed" : stream));
    }
  }

  /**
   * Checks the answers that the sample decides. Any that came must follow from all the facts. The
   * program owes those that its last {@code progress} promised, but for those from before its
   * start. {@code each} is given all that came, and those that should have come by the last close.
   */
  Report.Verdict check(Analyst analyst, Consumer<Judge.Expected> each) throws SQLException {
    Deployer.Terms terms = analyst.terms().orElseThrow();
    // A sampled depot's other parcels lack their scans elsewhere, so millions of them seem lost.
    sql.execute(
        "SET VARIABLE whole_depots = " + (analyst.program().shape().scope() == Shape.Scope.DEPOT));
    long promised = Math.max(-1, analyst.promised());
    Map<String, Basis> allowed = model(analyst, FOR_EVER, Math.max(promised, closedAtMost));
    Set<String> earlier =
        terms.start() < terms.since()
            ? Set.of()
            : model(analyst, terms.start(), terms.start()).keySet();
    Set<String> owed =
        promised >= latestFact
            ? within(allowed, promised)
            : model(analyst, promised, promised).keySet();
    owed.removeAll(earlier);
    var first = new HashMap<String, Heard>();
    var seen = new HashSet<List<String>>();
    long repeated = 0;
    long mislabeled = 0;
    for (Heard answer : analyst.heard()) {
      first.putIfAbsent(answer.row(), answer);
      repeated += seen.add(List.of(answer.link(), answer.row())) ? 0 : 1;
      Basis basis = allowed.get(answer.row());
      mislabeled += basis != null && !basis.need.equals(answer.need()) ? 1 : 0;
    }
    allowed.forEach(
        (row, basis) -> {
          Heard answer = first.get(row);
          if (answer != null) {
            each.accept(
                new Judge.Expected(
                    basis.need, basis.sent, OptionalLong.of(answer.arrival()), answer.depots()));
          } else if (owed.contains(row)
              || (!analyst.isRemoved() && basis.need.isPresent() && !earlier.contains(row))) {
            each.accept(new Judge.Expected(basis.need, basis.sent, OptionalLong.empty(), ""));
          }
        });
    return new Report.Verdict(
        owed.size(),
        first.keySet().stream().filter(row -> !allowed.containsKey(row)).count(),
        owed.stream().filter(row -> !first.containsKey(row)).count(),
        mislabeled,
        repeated,
        0);
  }

  private static Set<String> within(Map<String, Basis> model, long through) {
    var rows = new HashSet<>(model.keySet());
    rows.removeIf(row -> requireNonNull(model.get(row)).need.orElse(through) > through);
    return rows;
  }

  /** The answers that follow from the facts up to one time, and need no close after another. */
  private Map<String, Basis> model(Analyst analyst, long until, long through) throws SQLException {
    long since = analyst.terms().orElseThrow().since();
    sql.execute(
        "SET VARIABLE since = %d; SET VARIABLE until = %d; SET VARIABLE through = %d::BIGINT"
            .formatted(since, until, through));
    var model = new HashMap<String, Basis>();
    try (ResultSet rows = sql.executeQuery(analyst.program().query())) {
      int last = rows.getMetaData().getColumnCount();
      boolean monotone = rows.getMetaData().getColumnLabel(last).equals("sent");
      while (rows.next()) {
        long value = rows.getLong(last);
        // A tick from before the facts that it reads is true, but there are millions of them.
        if (!monotone && (value > through || value < since - 1)) {
          continue;
        }
        var row = new ArrayList<String>();
        for (int column = 1; column < last; column++) {
          row.add(rows.getString(column));
        }
        if (analyst.decides(String.join(" ", row))) {
          model.merge(
              String.join(" ", row),
              monotone
                  ? new Basis(OptionalLong.empty(), value)
                  : new Basis(OptionalLong.of(value), 0),
              (one, other) -> one.sent <= other.sent ? one : other);
        }
      }
    }
    return model;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
