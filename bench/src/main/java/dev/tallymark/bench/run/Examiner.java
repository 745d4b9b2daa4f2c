package dev.tallymark.bench.run;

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
  private final long lastClose;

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

  Examiner(Judge judge, long lastClose) throws SQLException {
    this.lastClose = lastClose;
    connection = judge.duplicate();
    sql = connection.createStatement();
    for (String stream : List.of("scan", "dispatch", "packed", "customs")) {
      sql.execute(
          "CREATE TEMP VIEW %s AS FROM memory.main.%s WHERE t BETWEEN getvariable('since') AND getvariable('until')"
              .formatted(stream, stream.equals("scan") ? "followed" : stream));
    }
  }

  /** {@code each} is given every answer that should have come. */
  Report.Verdict check(Analyst analyst, Consumer<Judge.Expected> each) throws SQLException {
    Map<String, Basis> allowed = model(analyst, FOR_EVER, lastClose);
    OptionalLong removed = analyst.removedAt();
    Set<String> owed =
        removed.isEmpty()
            ? allowed.keySet()
            : model(analyst, removed.getAsLong(), Math.max(-1, removed.getAsLong())).keySet();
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
          } else if (owed.contains(row)) {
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

  /** The answers that follow from the facts up to one time, and need no close after another. */
  private Map<String, Basis> model(Analyst analyst, long until, long through) throws SQLException {
    sql.execute(
        "SET VARIABLE since = %d; SET VARIABLE until = %d; SET VARIABLE through = %d::BIGINT"
            .formatted(analyst.since(), until, through));
    var model = new HashMap<String, Basis>();
    try (ResultSet rows = sql.executeQuery(analyst.program().query())) {
      int last = rows.getMetaData().getColumnCount();
      boolean monotone = rows.getMetaData().getColumnLabel(last).equals("sent");
      while (rows.next()) {
        var row = new ArrayList<String>();
        for (int column = 1; column < last; column++) {
          row.add(rows.getString(column));
        }
        long value = rows.getLong(last);
        if (monotone || value <= through) {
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
