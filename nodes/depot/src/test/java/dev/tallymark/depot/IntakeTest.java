package dev.tallymark.depot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.log.Log;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IntakeTest {
  /** Else whoever sees two seals could test guesses at the private values between them. */
  @Test
  void theDigestDoesNotFollowFromTheFactsAlone() {
    for (long clock : new long[] {5, 50}) { // one that is kept late, and one on time
      assertThat(digestAfter(clock, 1)).isEqualTo(digestAfter(clock, 1));
      assertThat(digestAfter(clock, 1)).isNotEqualTo(digestAfter(clock, 2));
    }
  }

  @Test
  void aFactThatIsTwiceInOneCallIsStoredOnce() {
    var rows = List.of(Scans.scan("A", 1), Scans.scan("B", 1), Scans.scan("A", 1));
    Intake.Decision decision = append(new Intake(emptyLog(), new SplittableRandom(1)), rows);
    assertThat(decision.reply()).isEqualTo(Rig.acked(3));
    assertThat(Scans.decoded(((Entry.Facts) decision.entries().getFirst()).rows()))
        .isEqualTo(Scans.decoded(rows.subList(0, 2)));
  }

  /** Each of these shares its clock with a stored fact, and one in 256 its stored fingerprint. */
  @Test
  void aNewFactIsNotTakenForAnotherWithTheSameFingerprint() {
    var disk = new FailingDisk();
    var log = new Log(disk, Scans.STREAMS);
    log.rename(1);
    log.append(List.of(new Entry.Facts(Scans.SCAN, oneEachMillisecond("P"))));
    var restarted = new Intake(new Log(disk, Scans.STREAMS), new SplittableRandom(1));
    List<byte[]> others = oneEachMillisecond("Q");
    assertThat(((Entry.Facts) append(restarted, others).entries().getFirst()).rows().size())
        .isEqualTo(others.size());
  }

  private static List<byte[]> oneEachMillisecond(String prefix) {
    return IntStream.range(0, 10_000).mapToObj(i -> Scans.scan(prefix + i, i)).toList();
  }

  private static long digestAfter(long clock, long secret) {
    Log log = emptyLog();
    var intake = new Intake(log, new SplittableRandom(secret));
    log.append(intake.close(10, Scans.ALL).entries());
    log.append(append(intake, List.of(Scans.scan("P", clock))).entries());
    return log.end().digest();
  }

  private static Intake.Decision append(Intake intake, List<byte[]> rows) {
    return intake.append(new Request.Append(Scans.SCAN, rows, true), Time.NEVER, Time.FOR_EVER);
  }

  private static Log emptyLog() {
    var log = new Log(new FailingDisk(), Scans.STREAMS);
    log.rename(1);
    return log;
  }
}
