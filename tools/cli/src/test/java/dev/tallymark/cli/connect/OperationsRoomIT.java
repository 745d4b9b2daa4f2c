package dev.tallymark.cli.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Shell;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** The tutorial's last step, as its one command. The long checks hold its rows against a model. */
class OperationsRoomIT {
  /** P1 has two customers and was scanned again. P2 was written off, and an edit took P3 away. */
  @Test
  void itsDashboardCountsEachAlertOnceAndOnlyScansAsTurningUp() throws Exception {
    String script = Files.readString(Shell.HOME.resolve("examples/carrier/dashboard.sql"));
    String query = script.split("turned up\n")[1].split(";")[0];
    try (var database = new Postgres()) {
      database.query(
          """
          create schema tallymark;
          create table tallymark.alert as
            select parcel, timestamptz '2026-11-03 01:00Z' as due from unnest(array['P1', 'P1', 'P2', 'P3', 'P4']) parcel;
          create table tallymark.cases_open as
            select parcel, due, due + late as at, change, seal::jsonb as _seal
            from tallymark.alert join (values
              ('P1', interval '2 days', 'delete', '{"needs": [{"stream": "scan"}]}'),
              ('P2', interval '14 days', 'delete', '{"needs": [{"stream": "scan"}]}'),
              ('P3', interval '3 days', 'delete', '{"needs": []}'),
              ('P4', interval '0 days', 'insert', '{"needs": [{"stream": "scan"}]}'))
              as changes(parcel, late, change, seal) using (parcel)
          """);

      assertThat(database.query(query)).containsExactly("2026-11-03|5|2");
    }
  }

  @Test
  void itsDashboardShowsOpenCases() throws Exception {
    Shell.Outcome run =
        Shell.run(
            "python3",
            "-B",
            Shell.HOME.resolve("examples/carrier/run.py"),
            "--days=4",
            "--depots=1");

    Shell.succeed(run);
    assertThat(run.output())
        .containsPattern("cases +\\| 2026-12-17 23:59:59.999")
        .containsPattern("d000 +\\| express +\\| +[1-9]");
  }
}
