package dev.tallymark.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Versions that have ended take only the room that running programs leave. */
class HistoryRoomTest {
  private static final int LARGE = 250_000;

  private final Ledger ledger = new Ledger(SmallFleet.genesis(Schema.EMPTY, 1, 1, 3, 1).fleet());
  private long ids;

  @Test
  void endedVersionsGiveWayAndTheLargestHistoryGoesFirst() {
    add("bob", 10);
    for (int i = 0; i < 200; i++) {
      assertThat(apply(replacement("bob", 100))).isEqualTo(Outcome.CHANGED);
    }
    add("ann", 10);
    for (int i = 0; i < 100; i++) {
      assertThat(apply(replacement("ann", LARGE))).isEqualTo(Outcome.CHANGED);
    }

    assertThat(add("newcomer", LARGE)).isEqualTo(Outcome.CHANGED);
    assertThat(program("bob").history()).hasSize(201);
    assertThat(program("ann").history()).hasSizeBetween(20, 47);
    assertThat(program("ann").history().getLast().number()).isEqualTo(101);
  }

  @Test
  void aCopyKeepsAHistoryOnceHoweverOftenItsProgramChanges() {
    Fleet genesis = ledger.fleet();
    Copy copy = new World(1).start("t0", host -> new Copy(host.disk(), genesis, 1024)).node();
    var earlier = new ArrayList<>(List.of(genesis));
    for (int i = 0; i <= 40; i++) {
      Outcome outcome = i < 2 ? add(i == 0 ? "bob" : "ann", 10) : apply(replacement("ann", 10_000));
      assertThat(outcome).isEqualTo(Outcome.CHANGED);
      copy.learn(ledger.fleet());
      earlier.add(ledger.fleet());
    }

    assertThat(copy.recentBytes()).isBetween(300_000L, 500_000L);
    for (Fleet behind : earlier) {
      assertThat(copy.since(behind.version()).over(behind).programs())
          .isEqualTo(ledger.fleet().programs());
    }
  }

  @Test
  void aDepotIsSentEachEndedSourceOnceAndKeepsThemAll() {
    Fleet genesis = ledger.fleet();
    var world = new World(1);
    Copy tally = world.start("t0", host -> new Copy(host.disk(), genesis, 1024)).node();
    Machine<Copy> depot = world.start("d000-a", host -> new Copy(host.disk(), genesis, 0));
    var earlier = new ArrayList<>(List.of(genesis));
    for (int i = 0; i < 140; i++) {
      if (i == 70) {
        apply(new Change.RemoveProgram(program("ann").origin()));
      } else if (i == 0 || i == 71) {
        add("ann", 10);
      } else {
        assertThat(apply(replacement("ann", LARGE))).isEqualTo(Outcome.CHANGED);
      }
      tally.learn(ledger.fleet());
      earlier.add(ledger.fleet());
      if (i % 3 > 0) {
        Delta news = tally.since(depot.node().version(), "d000-a");
        assertThat(Forms.bytes(news, Delta::write).length).as("the news").isLessThan(4 * LARGE);
        depot.node().learn(news);
        if (i % 10 == 0) {
          depot.crash();
          depot.start();
        }
        assertThat(depot.node().fleet().programs().equals(ledger.fleet().programs())).isTrue();
      }
    }

    assertThat(program("ann").history()).hasSizeBetween(20, 47);
    for (Fleet behind : earlier) {
      Fleet told = tally.since(behind.version(), "d000-a").over(behind);
      assertThat(told.programs().equals(ledger.fleet().programs())).isTrue();
    }
    apply(new Change.RemoveProgram(program("ann").origin()));
    tally.learn(ledger.fleet());
    depot.node().learn(tally.since(depot.node().version(), "d000-a"));
    assertThat(depot.disk().items().values()).allMatch(value -> value.length < LARGE);
  }

  @Test
  void anEntryOfAnOlderBuildIsRefusedAgainWhenItIsReplayed() {
    add("ann", 10);
    for (int i = 0; i < 40; i++) {
      apply(replacement("ann", LARGE));
    }
    byte[] entry =
        Forms.bytes(
            new Proposal(-1, ledger.fleet().version(), replacement("ann", LARGE)), Proposal::write);
    Proposal old = Proposal.read(new In(Arrays.copyOf(entry, entry.length - 1)));

    assertThat(ledger.apply(old)).isEqualTo(Outcome.REFUSED);
    assertThat(old.rules()).isEqualTo(Proposal.Rules.FORMAT_2);
  }

  private Outcome add(String author, int characters) {
    return apply(
        by(author, new Change.AddProgram(author, "x".repeat(characters), 0, true, author)));
  }

  /** The old version ends at once. */
  private Change replacement(String author, int characters) {
    Deployment old = program(author);
    var history = new ArrayList<>(old.history());
    ProgramVersion last = history.getLast();
    int number = last.number() + 1;
    String source = number + "x".repeat(characters);
    history.add(
        new ProgramVersion(
            number,
            number,
            ProgramVersion.Cause.REPLACED,
            source,
            0,
            last.localWork(),
            last.tables(),
            author,
            0));
    Deployment run =
        new Deployment(
                Deployment.NO_ID, author, source, 0, old.origin(), 1, author, 0, old.options())
            .withTenure(new Tenure(number, number, Time.FOR_EVER));
    var schedule = new Change.Schedule(old.id(), Deployment.of(List.of(run), history, 0));
    return by(
        author,
        new Change.ScheduleRuns(Optional.empty(), Optional.empty(), List.of(schedule), List.of()));
  }

  private static Change by(String author, Change change) {
    return new Change.ByCaller(new Change.Caller(author, false, Optional.empty()), change);
  }

  private Outcome apply(Change change) {
    return ledger.apply(new Proposal(ids++, ledger.fleet().version(), change));
  }

  private Deployment program(String name) {
    return requireNonNull(ledger.fleet().programs().get(name));
  }
}
