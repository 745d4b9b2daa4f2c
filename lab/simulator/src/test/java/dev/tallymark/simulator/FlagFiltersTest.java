package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A program with a constant and a test of a blinded value gets only the rows that pass both. */
class FlagFiltersTest {
  private static final String LAST =
      """
      .decl last(parcel: symbol, at: time) .output last
      last(p, t) :- scan{parcel: p, at: t, status: "depart"}, %s, !{ dispatch{parcel: p, at: u}, t < u, u <= t + 1h }.
      """;

  private final ScriptedFleet fleet = ScriptedFleet.blinded(2, 2, 1);
  private final List<Item> sent = new ArrayList<>();

  FlagFiltersTest() {
    fleet.scans(List.of("NG-1", "TR-1", "CG-1"), "d000", 1_000, "depart");
    fleet
        .world
        .network()
        .tap(
            message -> {
              if (message.topic() == Topic.FLOW && message.to().equals("t0")) {
                SharedArrangementTest.itemsFromDepot(message).forEach(sent::add);
              }
            });
  }

  @Test
  void otherRowsStayAtTheDepotAlsoAfterAMergeAndARestart() {
    Deployment trailers = deploy("trailers", "substr(p, 0, 2) = \"TR\"");
    Deployment cages = deploy("cages", "substr(p, 0, 2) = \"CG\"");
    onShards("arrivals", LAST.formatted("substr(p, 0, 2) = \"TR\"").replace("depart", "arrive"));
    fleet.world.run(30_000);
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
    List.of("t0", "t1").forEach(node -> fleet.tally(node).start());
    fleet.world.run(15_000);
    sent.clear();

    fleet.scans(List.of("NG-2", "NG-3", "TR-2", "CG-2"), "d001", 2_000, "depart");
    fleet.settle();

    assertThat(sent.stream().mapToInt(item -> ((Item.Rows) item).count()).sum()).isEqualTo(2);
    Deployment parcels = deploy("parcels", "substr(p, 0, 2) = \"NG\"");
    assertThat(answers(trailers)).containsExactlyInAnyOrder("TR-1", "TR-2");
    assertThat(answers(cages)).containsExactlyInAnyOrder("CG-1", "CG-2");
    assertThat(answers(parcels)).containsExactlyInAnyOrder("NG-1", "NG-2", "NG-3");
  }

  @Test
  void aProgramThatRulesThePrefixOutGetsTheOtherRows() {
    deploy("trailers", "substr(p, 0, 2) = \"TR\"");

    Deployment others = deploy("others", "substr(p, 0, 2) != \"TR\"");

    assertThat(answers(others)).containsExactlyInAnyOrder("NG-1", "CG-1");
  }

  @Test
  void aPatternWithAPrefixIsAFlagToo() {
    fleet.scans(List.of("TR-", "TR-x"), "d001", 2_000, "depart");
    Deployment numbered = deploy("numbered", "match(\"TR-[0-9]+\", p)");
    assertThat(sent)
        .isNotEmpty()
        .allMatch(item -> item instanceof Item.Rows rows && rows.count() == 1);
    Deployment others = deploy("others", "!match(\"TR-[0-9]+\", p)");

    assertThat(answers(numbered)).containsExactly("TR-1");
    assertThat(answers(others)).containsExactlyInAnyOrder("NG-1", "CG-1", "TR-", "TR-x");
  }

  @Test
  void soDoesOneThatAsksForThePrefixOnlyInOnePlace() {
    String rules =
        LAST.formatted("substr(p, 0, 2) = \"TR\"")
            + """
            last(p, t) :- scan{parcel: p, at: t, status: "arrive"},
                       !{ scan{parcel: p, at: u, status: "depart"}, substr(p, 0, 2) != "TR", t - 1h < u, u <= t }.
            """;
    fleet.scans(List.of("NG-1", "NG-9"), "d001", 2_000, "arrive");

    assertThat(answers(onShards("both", rules))).containsExactlyInAnyOrder("TR-1", "NG-9");
  }

  private Deployment deploy(String name, String test) {
    return onShards(name, LAST.formatted(test));
  }

  private Deployment onShards(String name, String rules) {
    var compiled =
        CompiledProgram.compile(
            fleet.genesis().schema(),
            new Layout.Fleet(1, LocalWork.ALL_ON_SHARDS),
            new Source(name, rules),
            StartPoint.at(0));
    fleet.catalog.apply(
        new Change.AddProgram(name, rules, Time.NEVER, false).with(compiled.orElseThrow()));
    fleet.settle();
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  private List<Object> answers(Deployment program) {
    fleet.close(24 * ScriptedFleet.HOUR, "d000", "d001");
    return fleet.answers("t0", program).stream().map(List::getFirst).toList();
  }
}
