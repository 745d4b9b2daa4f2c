package dev.tallymark.depot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A stream that is declared {@code late}, under a manual clock. */
class LateIntakeTest {
  private static final String SCHEMA =
      ".stream scan(parcel: symbol, depot: symbol owner, at: time clock) late 10ms";

  private final Log log =
      new Log(
          new FailingDisk(),
          new Streams(Language.schema(new Source("schema.dl", SCHEMA)).orElseThrow()));
  private final Intake intake = new Intake(log, new SplittableRandom(1));

  LateIntakeTest() {
    log.rename(1);
  }

  @Test
  void aCloseTakesTheCompanionAlong() {
    close(20);
    assertThat(Mark.of(log.marks(), Scans.SCAN_LATE).through()).isEqualTo(20);
  }

  @Test
  void aFactIsTooLateOnlyBeyondTheLateness() {
    close(20);
    assertThat(append(10, 11, 21)).isEqualTo(new Depot.Acked(3, List.of(0, 1), List.of(0)));
  }

  @Test
  void aRetryIsJudgedByItsFirstStamp() {
    close(20);
    Depot.Reply first = append(10, 11);
    close(Time.FOR_EVER);
    assertThat(append(10, 11)).isEqualTo(first);
  }

  private void close(long through) {
    log.append(intake.close(through, List.of(Scans.SCAN)).entries());
  }

  private Depot.Reply append(long... clocks) {
    List<byte[]> rows = LongStream.of(clocks).mapToObj(at -> Scans.scan("P", at)).toList();
    Intake.Decision decision =
        intake.append(new Request.Append(Scans.SCAN, rows, true), Time.NEVER, Time.FOR_EVER);
    if (!decision.entries().isEmpty()) {
      log.append(decision.entries());
    }
    return decision.reply();
  }
}
