package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.rowsOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.In;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.copy.Note;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A tally node that holds no shard comes back with its disk, and copies only what it missed. */
class MissedAnswersTest {
  private static final int HAD = 30_000;
  private static final int MISSED = 1_500;

  /** Twice a parcel's name, a time, a stamp, and their lengths and versions. */
  private static final long MOST_BYTES = 2 * 24 * MISSED;

  /** The twins keep its answers for a quarter of an hour. */
  private static final long GIVEN_UP = 1_000_000;

  private static final String AWAY = "t4";

  private final ScriptedFleet fleet = new ScriptedFleet(2, 5, 2);
  private final Reviser ann = new Reviser(fleet, "t0");
  private final List<List<Object>> missed = new ArrayList<>();
  private String cursor = "";
  private long copiedBytes;

  @Test
  void afterItsProgramHasChangedItsPriority() {
    leaveAndMissSome(true, true);
    Deployment program = ann.now("seen");
    var plan = CompiledProgram.compile(program, fleet.genesis(), program.startAfter(5 * HOUR));
    assertThat(fleet.catalog.apply(new Change.SetPriority(program.id(), Priority.BACKGROUND, plan)))
        .isEqualTo(Catalog.Outcome.CHANGED);
    fleet.close(6 * HOUR, "d000", "d001");
    fleet.world.run(15_000);

    returnsWithWhatItMissed();
  }

  @Test
  void afterAResharding() {
    leaveAndMissSome(true, true);
    fleet.catalog.apply(
        new Change.Reshard(List.of(List.of("t0", "t1"), List.of("t1", "t2"), List.of("t2", "t3"))));
    fleet.world.run(60_000);
    assertThat(fleet.catalogOf("t0").current().generations().leaving()).isEmpty();

    returnsWithWhatItMissed();
  }

  @Test
  void afterTheTwinsHaveGivenItUp() {
    leaveAndMissSome(true, true);
    fleet.world.run(GIVEN_UP);

    returnsWithWhatItMissed();
  }

  @Test
  void andAlsoIfASilentDepotHoldsAllProgressBack() {
    leaveAndMissSome(false, false);
    fleet.world.run(GIVEN_UP);

    returnsWithWhatItMissed();
  }

  @Test
  @KnownBug("the bytes that it copied")
  void evenIfItsLogIsNotTheStartOfAnyOtherThen() {
    leaveAndMissSome(false, true);
    fleet.world.run(GIVEN_UP);

    returnsWithWhatItMissed();
  }

  @Test
  @KnownBug("the bytes that it copied")
  void andAfterAWriteOff() {
    leaveAndMissSome(true, true);
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.world.run(GIVEN_UP);

    returnsWithWhatItMissed();
  }

  @Test
  void aProgramThatCameMeanwhileDoesNotBringAllEvidenceAgain() {
    fleet.deploy("missing", ScriptedFleet.example("missing"));
    for (int day = 0; day < 100; day++) {
      fleet.scan("P" + day, "d000", day * 30 * HOUR + 1, day == 7 ? "odd" : "arrive");
      fleet.close((day + 1) * 30 * HOUR, "d000", "d001");
      fleet.world.run(1_500);
    }
    fleet.settle();
    fleet.tally(AWAY).crash();
    Deployment later =
        fleet.deploy(
            "later",
            ScriptedFleet.example("missing").replace("status: s}", "status: s}, s = \"odd\""));
    fleet.world.run(GIVEN_UP);

    countCopiedBytes();
    fleet.tally(AWAY).start();
    fleet.world.run(30_000);

    assertThat(fleet.events(AWAY, later, Optional.empty()))
        .filteredOn(Tally.Answer.class::isInstance)
        .map(
            answer ->
                fleet.tally(AWAY).node().evidence(((Tally.Answer) answer).seal().orElseThrow()))
        .singleElement()
        .isInstanceOf(Tally.Marks.class);
    assertThat(copiedBytes).as("the bytes that it copied").isBetween(1L, 1_000L);
  }

  /** A pull speaks of 64 logs, and the lender may be told of some in the next. */
  @Test
  void eachOfManyProgramsGetsItsOwn() {
    List<String> names = IntStream.range(0, 150).mapToObj(i -> "p" + i).toList();
    for (int i = 0; i < names.size(); i++) {
      fleet.catalog.apply(new Change.AddProgram(names.get(i), Reviser.hits("s" + i % 3), 0, true));
    }
    scanEachStatus("early", HOUR);
    fleet.tally(AWAY).crash();
    scanEachStatus("late", 2 * HOUR);
    fleet.world.run(GIVEN_UP);

    fleet.tally(AWAY).start();
    fleet.world.run(30_000);

    for (Deployment program : names.stream().map(ann::now).toList()) {
      assertThat(rowsOf(fleet.events(AWAY, program, Optional.empty())))
          .containsExactly(List.of("early", HOUR), List.of("late", 2 * HOUR));
      assertThat(fleet.progressOf(AWAY, program)).isEqualTo(2 * HOUR);
    }
  }

  @Test
  void theEvidenceOfWhatItMissedIsThatOfThePeers() {
    String missing = ScriptedFleet.example("missing");
    Deployment program = fleet.deploy("missing", missing);
    for (int day = 0; day < 6; day++) {
      if (day == 3) {
        fleet.tally(AWAY).crash();
      }
      fleet.scan("P" + day, "d000", day * 30 * HOUR + 1, "arrive");
      fleet.close((day + 1) * 30 * HOUR, "d000", "d001");
      fleet.settle();
    }
    fleet.world.run(GIVEN_UP);

    fleet.tally(AWAY).start();
    fleet.world.run(30_000);

    assertThat(fleet.events(AWAY, program, Optional.empty()))
        .filteredOn(Tally.Answer.class::isInstance)
        .map(answer -> ((Tally.Answer) answer).seal().orElseThrow())
        .map(seal -> ((Tally.Marks) fleet.tally(AWAY).node().evidence(seal)).marks().getFirst())
        .map(witness -> witness.mark().through() / HOUR)
        .containsExactly(30L, 60L, 90L, 120L, 150L, 180L);
  }

  private void scanEachStatus(String parcel, long at) {
    IntStream.range(0, 3).forEach(i -> fleet.scan(parcel, "d000", at, "s" + i));
    fleet.close(at, "d000", "d001");
    fleet.world.run(30_000);
  }

  private void leaveAndMissSome(boolean doAllClose, boolean hearsOneShardLonger) {
    String[] closing = doAllClose ? new String[] {"d000", "d001"} : new String[] {"d000"};
    Deployment program = fleet.deploy("seen", Reviser.hits("arrive"));
    for (int hour = 1; hour <= 3; hour++) {
      fleet.scans(parcels("P" + hour, HAD / 3), "d000", hour * HOUR, "arrive");
      fleet.close(hour * HOUR, closing);
      fleet.world.run(20_000);
    }
    List<Tally.Event> events = fleet.events(AWAY, program, Optional.empty());
    assertThat(rowsOf(events)).hasSize(HAD);
    cursor = events.getLast().cursor();

    if (hearsOneShardLonger) {
      // So its log is not the start of any other.
      Runnable mend =
          fleet.world.network().lose(one -> one.to().equals(AWAY) && one.from().matches("t[01]"));
      scanMissed("R", 10);
      scanMissed("S", 10);
      mend.run();
    }
    fleet.tally(AWAY).crash();
    scanMissed("Q", MISSED);
    fleet.close(5 * HOUR, closing);
    fleet.settle();
  }

  private void scanMissed(String prefix, int count) {
    List<String> parcels = parcels(prefix, count);
    parcels.forEach(parcel -> missed.add(List.of(parcel, 4 * HOUR)));
    fleet.scans(parcels, "d000", 4 * HOUR, "arrive");
    fleet.world.run(2_000);
  }

  private void countCopiedBytes() {
    fleet
        .world
        .network()
        .tap(
            sent -> {
              if (sent.to().equals(AWAY)
                  && sent.topic() == Topic.COPY
                  && LaneShard.read(new In(sent.body())).isAnswers()
                  && Moves.noteIn(sent) instanceof Note.Piece piece) {
                copiedBytes += piece.body().length;
              }
            });
  }

  private void returnsWithWhatItMissed() {
    countCopiedBytes();
    fleet.tally(AWAY).start();
    fleet.world.run(30_000);

    assertThat(fleet.tally(AWAY).node().isWhole()).isTrue();
    Tally.Subscription reader =
        fleet.tally(AWAY).node().subscribe(ann.now("seen"), Optional.of(cursor), () -> {});
    var events = new ArrayList<Tally.Event>();
    while (reader.unread() > 0) {
      events.addAll(reader.poll(Integer.MAX_VALUE));
    }
    assertThat(rowsOf(events)).containsExactlyInAnyOrderElementsOf(missed);
    assertThat(copiedBytes).as("the bytes that it copied").isBetween((long) MISSED, MOST_BYTES);
  }

  private static List<String> parcels(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + "-" + i).toList();
  }
}
