package dev.tallymark.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.bench.programs.Program;
import dev.tallymark.bench.programs.Shape;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Parcels A, B and C are scanned at 10, 20 and 30, and each answer needs a close 5 later. The scan
 * of D is in the sample only for its depot.
 */
class ExaminerTest {
  private Shape.Scope scope = Shape.Scope.PARCEL;

  @TempDir Path directory;

  @BeforeEach
  void scans() throws IOException {
    try (var ledger = new Ledger(directory)) {
      ledger.add(
          "scan",
          """
          true 0 A d 10 r out 0 s
          true 0 B d 20 r out 0 s
          true 0 C d 30 r out 0 s
          false 0 D d 30 r out 0 s
          """
              .replace(' ', '\t'));
    }
  }

  private static final Settings SETTINGS =
      new Settings(1, 1, 1, 1, 0, 3, List.of(), 1, Pauses.Mode.NONE, List.of());

  private Analyst hearing(long since, long start, long progress, Map<String, Integer> needs) {
    var unobserved =
        new Analyst.Observer() {
          @Override
          public void answered(Analyst analyst, Heard answer) {}

          @Override
          public void progressed(Analyst analyst, long from, long through) {}
        };
    var timetable = new Timetable(SETTINGS, 0, new ClockOffsets());
    timetable.warmUp();
    String query = "SELECT parcel, t + 5 AS need FROM scan";
    var seen = Program.of(new Shape("seen", Shape.Family.SEALED, 0, scope, "", query));
    var analyst =
        new Analyst(seen, Analyst.Role.CROWD, timetable, new Sample(SETTINGS), unobserved);
    analyst.accepted(new Deployer.Terms(since, start, "fleet"));
    needs.forEach(
        (row, need) -> analyst.answer(new Heard(0, "t0#1", "", OptionalLong.of(need), "all", row)));
    analyst.progress(progress);
    return analyst;
  }

  private Report.Verdict verdict(Analyst analyst, long lastClose) throws SQLException, IOException {
    try (var judge = new Judge(new Ledger(directory), lastClose)) {
      Examiner.prepare(judge);
      try (var examiner = new Examiner(judge, lastClose, 30)) {
        return examiner.check(analyst, _ -> {});
      }
    }
  }

  @Test
  void anAnswerFromBeforeItsSinceOrBeyondTheLastCloseIsWrong() throws SQLException, IOException {
    assertThat(verdict(hearing(15, -1, 34, Map.of("A", 15, "B", 25, "C", 35)), 34))
        .isEqualTo(new Report.Verdict(1, 2, 0, 0, 0, 0));
  }

  @Test
  void answersFromBeforeItsStartMayComeAndLaterOnesMust() throws SQLException, IOException {
    assertThat(verdict(hearing(0, 25, 99, Map.of("A", 15)), 99))
        .isEqualTo(new Report.Verdict(1, 0, 1, 0, 0, 0));
  }

  @Test
  void onlyAnswersAboutADepotAreJudgedByItsOtherParcels() throws SQLException, IOException {
    Map<String, Integer> journeys = Map.of("A", 15, "B", 25, "C", 35);
    assertThat(verdict(hearing(0, -1, 99, journeys), 99))
        .isEqualTo(new Report.Verdict(3, 0, 0, 0, 0, 0));
    scope = Shape.Scope.DEPOT;
    assertThat(verdict(hearing(0, -1, 99, journeys), 99))
        .isEqualTo(new Report.Verdict(4, 0, 1, 0, 0, 0));
  }

  @Test
  void findsWhatIsMissingMislabeledOrRepeated() throws SQLException, IOException {
    Analyst analyst = hearing(0, -1, 99, Map.of("A", 15, "B", 24));
    analyst.answer(new Heard(1, "t0#1", "", OptionalLong.of(15), "all", "A"));
    assertThat(verdict(analyst, 99)).isEqualTo(new Report.Verdict(3, 0, 1, 1, 1, 0));
  }

  @Test
  void aRemovedProgramOwesWhatItsProgressPromisedAndMayHaveMore() throws SQLException, IOException {
    Analyst analyst = hearing(0, -1, 25, Map.of("A", 15, "C", 35));
    analyst.remove();
    assertThat(verdict(analyst, 99)).isEqualTo(new Report.Verdict(2, 0, 1, 0, 0, 0));
  }
}
