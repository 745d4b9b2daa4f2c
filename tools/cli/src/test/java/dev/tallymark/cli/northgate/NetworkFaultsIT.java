package dev.tallymark.cli.northgate;

import static dev.tallymark.cli.northgate.Northgate.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.bench.run.FaultProxy;
import dev.tallymark.bench.run.Workload;
import dev.tallymark.cli.cluster.Shell;
import dev.tallymark.client.Event;
import dev.tallymark.client.TallyClient;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** All of Northgate's programs, on a network that does its worst. */
class NetworkFaultsIT {
  private static final List<String> MONOTONE = List.of("reached", "route_in_trouble");
  private static final String VICTIM = "d004";

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyProgramEqualsOneMachine(long seed, @TempDir Path temp) throws Exception {
    try (var fleet = new Northgate(temp, seed, 12)) {
      fleet.clients.proxy().set(FaultProxy.storm(seed));
      fleet.addAllPrograms();
      fleet.play(0, 60, 4);
      fleet.finishAndCompare(60);

      assertThat(fleet.oneMachine.refusedFacts()).isPositive();
      JsonNode stats = fleet.clients.proxy().stats();
      for (String fault : List.of("delayed", "reordered", "duplicated", "dropped", "corrupted")) {
        assertThat(stats.get(fault).longValue()).as(fault).isPositive();
      }
    }
  }

  @Test
  void withNoCloseEveryMonotoneAnswerComesAndNoOther(@TempDir Path temp) throws Exception {
    try (var fleet = new Northgate(temp, 4, 6)) {
      fleet.clients.proxy().set(FaultProxy.storm(4));
      fleet.addAllPrograms();
      fleet.player.playWithoutClosing(60 * HOUR);
      fleet.player.drain();

      for (String program : MONOTONE) {
        Set<List<String>> expected = fleet.expected(program, Long.MAX_VALUE);
        assertThat(expected).isNotEmpty();
        Shell.eventually(
            "all of " + program, () -> fleet.inbox(program).rows().containsAll(expected));
        Northgate.assertSame(program, fleet.inbox(program).rows(), expected);
        assertThat(fleet.inbox(program).answers())
            .allMatch(
                answer -> answer.isFinal() && answer.seal().isEmpty() && answer.needs().isEmpty());
      }
      // Nothing signals that nothing will come, so a wrong answer is given time to show.
      Thread.sleep(3_000);
      for (String program : Workload.NORTHGATE) {
        assertThat(fleet.inbox(program).through()).as("progress of " + program).isNegative();
        if (!MONOTONE.contains(program)) {
          assertThat(fleet.inbox(program).answers()).as(program).isEmpty();
        }
      }
      // They were only held back: with the closes they come.
      fleet.finishAndCompare(60);
    }
  }

  @Test
  void aDepotThatIsCutOffHoldsBackOnlyTheAnswersThatNeedIt(@TempDir Path temp) throws Exception {
    try (var fleet = new Northgate(temp, 5, 8)) {
      fleet.addAllPrograms();
      long heard = fleet.play(0, 32, 8);
      for (String program : Workload.NORTHGATE) {
        fleet.inbox(program).await(heard);
      }
      fleet.clients.proxy().set(FaultProxy.cut(VICTIM));
      long closed = fleet.play(32, 64, 8);

      // These three read only the depots that they need, which can be told from the row.
      var geography = fleet.traffic.geography();
      List<List<String>> stops = requireNonNull(geography.statics().get("route_stop"));
      var unaffected = new LinkedHashMap<String, Predicate<List<String>>>();
      unaffected.put("page_once", row -> !row.getFirst().equals(VICTIM));
      unaffected.put("no_deliveries", row -> !row.getFirst().equals(geography.regionOf(VICTIM)));
      unaffected.put("late_per_route", row -> !stops.contains(List.of(row.getFirst(), VICTIM)));
      var allowed = new HashMap<String, Set<List<String>>>();
      for (var entry : unaffected.entrySet()) {
        String program = entry.getKey();
        Set<List<String>> due = new HashSet<>(fleet.expected(program, heard));
        assertThat(
                due.addAll(
                    fleet.expected(program, closed).stream().filter(entry.getValue()).toList()))
            .as("news in " + program)
            .isTrue();
        Shell.eventually(program + " to go on", () -> fleet.inbox(program).rows().containsAll(due));
        allowed.put(program, due);
      }
      Shell.eventually(
          "the others' closes to be heard",
          () ->
              fleet.clients.analyst().waiting("missing").stream()
                  .allMatch(holdup -> holdup.depot().equals(VICTIM) || holdup.through() == closed));
      assertThat(fleet.clients.analyst().waiting("missing"))
          .first()
          .isEqualTo(new TallyClient.Holdup(VICTIM, "scan", heard));
      Thread.sleep(2_000);

      for (String program :
          List.of(
              "missing",
              "missing_unless_contained",
              "worst_depot",
              "cut_off",
              "moved_while_held")) {
        allowed.put(program, fleet.expected(program, heard));
      }
      allowed.forEach(
          (program, rows) -> Northgate.assertSame(program, fleet.inbox(program).rows(), rows));
      for (Event.Answer answer : fleet.inbox("not_received").answers()) {
        if (answer.row().get("depot").stringValue().equals(VICTIM)) {
          assertThat(answer.row().get("sent").longValue() + 12 * HOUR).isLessThanOrEqualTo(heard);
        }
      }

      fleet.clients.proxy().set(FaultProxy.noFaults());
      fleet.finishAndCompare(64);
    }
  }
}
