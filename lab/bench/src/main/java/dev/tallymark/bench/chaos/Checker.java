package dev.tallymark.bench.chaos;

import dev.tallymark.bench.run.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Holds a run's record against the promises. It reads only the files, and shares no code with the
 * fleet.
 */
public final class Checker {
  private static final int EXAMPLES = 3;

  private final Dossier dossier;
  private final Path home;
  private final List<Verdict.Breach> breaches = new ArrayList<>();

  private Checker(Dossier dossier, Path home) {
    this.dossier = dossier;
    this.home = home;
  }

  /** {@code home} is the repository, which has the examples. */
  public static Verdict check(Path record, Path home) throws IOException, SQLException {
    try (var dossier = new Dossier(record)) {
      return new Checker(dossier.loadAll(), home).check();
    }
  }

  private Verdict check() throws IOException, SQLException {
    dossier.execute(Dossier.script("run.sql"));
    apply(Check.Scope.RUN, "the run");
    for (List<String> program :
        dossier.rows("SELECT program, workload, since FROM program ORDER BY time")) {
      evaluate(program.get(0), program.get(1), Long.parseLong(program.get(2)));
      dossier.execute(Dossier.script("program.sql"));
      apply(Check.Scope.PROGRAM, program.get(0));
    }
    var sizes = new LinkedHashMap<String, Long>();
    for (List<String> size : dossier.rows("SELECT what, size FROM sizes ORDER BY position")) {
      sizes.put(size.get(0), Long.parseLong(size.get(1)));
    }
    return new Verdict(
        sizes,
        dossier.rows("FROM stalls").stream().map(List::getFirst).toList(),
        List.copyOf(breaches));
  }

  /**
   * Makes {@code expected}, a single machine's answers, and {@code wanted}, the closes that each
   * needs.
   */
  private void evaluate(String program, String workload, long since)
      throws IOException, SQLException {
    Needs needs = Needs.of(workload);
    dossier.execute(
        "SET VARIABLE program = "
            + Dossier.quoted(program)
            + "; SET VARIABLE since = "
            + since
            + "::BIGINT");
    dossier.execute("CREATE OR REPLACE TABLE model AS " + Workload.named(workload, home).query());
    List<String> columns =
        dossier.rows("DESCRIBE model").stream()
            .map(column -> "m.\"" + column.getFirst() + '"')
            .toList();
    String tuple =
        "concat_ws(' ', " + String.join(", ", columns.subList(0, columns.size() - 1)) + ")";
    String need = needs.isMonotone() ? "0" : "m.need";
    dossier.execute(
        "DELETE FROM model m WHERE %s > getvariable('through') OR %s"
            .formatted(need, needs.ticks() ? "m.w < " + since : "false"));
    dossier.execute(
        "CREATE OR REPLACE TABLE expected AS SELECT %s AS tuple, %s AS stamp FROM model m"
            .formatted(tuple, needs.stamp()));
    dossier.execute(
        """
        CREATE OR REPLACE TABLE wanted AS
        SELECT %s AS tuple, s.stream, r.depot, %s - s.less AS through
        FROM model m, region r, (VALUES %s) s(stream, less) WHERE %s"""
            .formatted(tuple, need, needs.streams(), needs.depots()));
  }

  private void apply(Check.Scope scope, String where) throws SQLException {
    for (Check check : Check.values()) {
      long cases = check.scope == scope ? dossier.count(check.query()) : 0;
      if (cases > 0) {
        List<String> examples =
            dossier.rows(check.query() + " ORDER BY ALL LIMIT " + EXAMPLES).stream()
                .map(String::valueOf)
                .toList();
        breaches.add(new Verdict.Breach(check, where, cases, examples));
      }
    }
  }
}
