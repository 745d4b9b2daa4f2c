package dev.tallymark.depot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The log says truly how far it has a source's records, and takes no call that assumes more. */
class LoggedSourcesTest {
  private static final String PARTITION = "g/scans/0";
  private static final String TOPIC_ID = "0123456789abcdefghij-_";

  private final FailingDisk disk = new FailingDisk();
  private Log log = new Log(disk, new Streams(Scans.SCHEMA));
  private Intake intake = new Intake(log, new SplittableRandom(1));

  LoggedSourcesTest() {
    log.rename(1);
  }

  @Test
  void aSourceThatSleptThroughARestoreCanNeitherCloseNorAppend() {
    append(Map.of(), at(0, 1), 10);
    long backup = log.length();
    append(at(0, 1), at(0, 2), 20);
    log.truncate(backup);
    restart();

    assertThat(close(at(0, 2), 100)).isEqualTo(new Depot.BehindSource());
    assertThat(append(at(0, 2), at(0, 3), 30)).isEqualTo(new Depot.BehindSource());
    assertThat(log.length()).isEqualTo(backup);
    assertThat(state().offsets()).isEqualTo(at(0, 1));

    append(at(0, 1), at(0, 2), 20);
    assertThat(close(at(0, 2), 100)).isEqualTo(new Depot.Closed(100));
  }

  @Test
  void norCanOneWhoseOffsetsWereResetAfterTheBackup() {
    append(Map.of(), at(0, 1), 10);

    assertThat(close(at(-1, 9), 100)).isEqualTo(new Depot.BehindSource());
    assertThat(append(at(-1, 9), at(0, 10), 30)).isEqualTo(new Depot.BehindSource());

    append(at(0, 1), at(0, 9), 20);
    assertThat(close(at(-1, 9), 100)).isEqualTo(new Depot.Closed(100));
  }

  @Test
  void refusedFactsMoveNoOffset() {
    close(Map.of(), 100);
    assertThat(append(Map.of(), at(0, 1), 50)).isInstanceOf(Depot.Late.class);
    assertThat(state()).isEqualTo(SourceState.NONE);
  }

  @Test
  void aStandbyThatIsBehindMayCloseAndSetsNothingBack() {
    append(Map.of(), at(0, 9), 10);
    assertThat(append(at(0, 1), at(0, 2), 10)).isInstanceOf(Depot.Acked.class);
    assertThat(close(at(0, 2), 5)).isEqualTo(new Depot.Closed(5));
    assertThat(state().offsets()).isEqualTo(at(0, 9));
  }

  @Test
  void aRecordThatTheLogHasIsNotTakenAgainAsAnotherFact() {
    append(Map.of(), at(0, 2), 10);
    var other = new Request.Append(Scans.SCAN, List.of(Scans.scan("Q", 10)), false);
    Function<Map<String, SourceOffset>, Depot.Reply> startingWith =
        first ->
            record(
                intake.fromSource(
                    new SourceStep(Map.of(), first, at(0, 3), List.of()),
                    () -> intake.append(other, Time.NEVER, Time.FOR_EVER)));

    assertThat(startingWith.apply(at(0, 2))).isEqualTo(new Depot.BehindSource());
    assertThat(startingWith.apply(at(0, 3))).isInstanceOf(Depot.Acked.class);
  }

  @Test
  void aStreamIsClosedThroughTheLeastThatItsSourcesHaveAskedFor() {
    var claim = new SourceClaim("scan", Time.NEVER);
    var claims = Map.of("0", claim, "1", claim, "2", claim);
    record(intake.changeSources(new SourceState(Map.of(), Map.of(), claims, 0)));
    long[] asked = {Time.NEVER, Time.NEVER, Time.NEVER};
    var random = new SplittableRandom(1);
    for (int i = 0; i < 500; i++) {
      int source = random.nextInt(4);
      long through = i + random.nextInt(20);
      // The fourth closes the stream without feeding it.
      if (source < asked.length) {
        asked[source] = Math.max(asked[source], through);
      }
      record(
          intake.closeFromSource(
              SourceStep.ofClose(Map.of(), List.of("" + source)), through, Scans.ALL));
      restart();
      for (int stream : Scans.ALL) {
        assertThat(Mark.of(log.marks(), stream).through())
            .isEqualTo(Math.min(asked[0], Math.min(asked[1], asked[2])));
      }
    }
  }

  @Test
  void offsetsThatABrokerGivesOutAgainAreNotTakenForThoseItLost() {
    append(Map.of(), at(0, 9), 10);
    assertThat(close(at(1, 3), 5)).isEqualTo(new Depot.BehindSource());
    append(at(0, 9), at(1, 3), 20);
    assertThat(state().offsets()).isEqualTo(at(1, 3));
  }

  @Test
  void norAreThoseOfAnotherTopicOfThatName() {
    append(Map.of(), at(0, 9), 10);
    var other = Map.of(PARTITION, new SourceOffset("another", 0, 1, Time.NEVER));
    assertThat(close(other, 5)).isEqualTo(new Depot.BehindSource());
    assertThat(append(Map.of(), other, 20)).isEqualTo(new Depot.BehindSource());
  }

  @Test
  void aNewOwnerFindsEveryPartitionThoughEachWasWrittenAlone() {
    var all = new HashMap<String, SourceOffset>();
    for (int i = 0; i < 700; i++) {
      var one = Map.of("g/scans/" + i, new SourceOffset(TOPIC_ID, 0, i, i));
      append(Map.of(), one, i);
      all.putAll(one);
    }
    restart();
    assertThat(state().offsets()).isEqualTo(all);
  }

  @Test
  void whatDoesNotFitIsRefusedAndNothingIsEvicted() {
    note("g//closes", "yes");
    note("large", "x".repeat((int) LoggedSources.MAX_WEIGHT - 100));
    long full = log.length();
    assertThat(note("more", "x".repeat(100))).isInstanceOf(Depot.Refused.class);
    assertThat(append(Map.of(), at(0, 1), 10)).isInstanceOf(Depot.Refused.class);
    assertThat(log.length()).isEqualTo(full);

    note("large", "");
    append(Map.of(), at(0, 1), 10);
    assertThat(state())
        .isEqualTo(new SourceState(Map.of("g//closes", "yes"), at(0, 1), Map.of(), 3));
  }

  @Test
  void theNotesOfFormat3BecomeOffsets() {
    var notes =
        Map.of(
            "g//closes",
            "1f",
            "g//" + TOPIC_ID,
            TOPIC_ID,
            "g/idle",
            TOPIC_ID,
            "g/scans",
            TOPIC_ID,
            "g/scans/0",
            TOPIC_ID + " 5:2",
            "g/scans/32",
            TOPIC_ID + " 7:-1 8:0");
    byte[] piece =
        new Out()
            .list(notes.entrySet(), (it, out) -> out.text(it.getKey()).text(it.getValue()))
            .toBytes();
    log.append(List.of(new Entry.State(Long.MAX_VALUE, 0, true, List.of(), piece, 1)));
    restart();
    var offsets = new HashMap<>(at(2, 5));
    offsets.put("g/idle/0", new SourceOffset(TOPIC_ID, -1, 0, Time.NEVER));
    offsets.put("g/scans/32", new SourceOffset(TOPIC_ID, -1, 7, Time.NEVER));
    offsets.put("g/scans/33", new SourceOffset(TOPIC_ID, 0, 8, Time.NEVER));
    assertThat(new LoggedSources(log).carriedPast(1))
        .contains(new Entry.Sources(0, true, new SourceState(notes, offsets)));

    append(at(2, 5), at(2, 6), 10);
    restart();
    offsets.putAll(at(2, 6));
    assertThat(state()).isEqualTo(new SourceState(notes, offsets));
  }

  private static Map<String, SourceOffset> at(int epoch, long offset) {
    return Map.of(PARTITION, new SourceOffset(TOPIC_ID, epoch, offset, Time.NEVER));
  }

  private void restart() {
    log = new Log(disk, new Streams(Scans.SCHEMA));
    intake = new Intake(log, new SplittableRandom(2));
  }

  private SourceState state() {
    return ((Depot.Sources) intake.changeSources(SourceState.NONE).reply()).state();
  }

  private Depot.Reply note(String name, String text) {
    return record(intake.changeSources(SourceState.ofNotes(Map.of(name, text))));
  }

  private Depot.Reply append(
      Map<String, SourceOffset> after, Map<String, SourceOffset> reached, long clock) {
    var call = new Request.Append(Scans.SCAN, List.of(Scans.scan("P", clock)), false);
    return record(
        intake.fromSource(
            new SourceStep(after, reached), () -> intake.append(call, Time.NEVER, Time.FOR_EVER)));
  }

  private Depot.Reply close(Map<String, SourceOffset> after, long through) {
    return record(
        intake.fromSource(new SourceStep(after, Map.of()), () -> intake.close(through, Scans.ALL)));
  }

  private Depot.Reply record(Intake.Decision decision) {
    log.append(decision.entries());
    return decision.reply();
  }
}
