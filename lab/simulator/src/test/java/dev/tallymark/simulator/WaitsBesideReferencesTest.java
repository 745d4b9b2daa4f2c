package dev.tallymark.simulator;

import static dev.tallymark.simulator.OfficeFleet.OFFICE;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers of references that wait for `due`. Facts are kept for 50 hours. */
class WaitsBesideReferencesTest {
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, status: symbol, due: time)
      .reference cancelled(parcel: symbol blinded key, at: time clock)
      .reference tier(depot: symbol key, at: time clock, name: symbol)
      """;
  private static final String RULE =
      """
      .decl o(parcel: symbol) .output o
      o(p) :- scan{parcel: p, depot: d, at: t, status: "pickup", due: e}, t <= e, %s,
              !{ scan{parcel: p, at: u, status: "done"}, t < u, u <= e }.
      """;
  private static final String UNCANCELLED = "!cancelled{parcel: p} @ e";

  private final OfficeFleet fleet =
      new OfficeFleet(Language.schema(new Source("schema", SCHEMA)).orElseThrow(), 1, 2, 2, 2)
          .withOffice();
  private final Reviser admin = new Reviser(fleet.nodes, "t0");

  @ParameterizedTest
  @ValueSource(
      strings = {
        UNCANCELLED,
        UNCANCELLED + ", tier{depot: d, name: \"gold\"} @ e",
        UNCANCELLED + ", tier{depot: d, name: \"gold\"} @ t"
      })
  void anEditPassesIfEveryExpiredFactWasDue(String reads) {
    String text = RULE.formatted(reads);
    fleet.change("tier", false, "d000", 0L, "gold");
    Deployment reader = fleet.deploy("o", text);
    pickUp("early", 1, 30);
    List.of("open", "cancelled", "inGrace").forEach(parcel -> pickUp(parcel, 80, 120));
    closeAndExpire(100);

    assertThat(edit(text.replace("u <= e", "u <= e + 2h")))
        .isEqualTo(Reviser.done(100 * HOUR, "o"));
    fleet.change("cancelled", false, "cancelled", 110 * HOUR);
    fleet.send("scan", "inGrace", "d001", 121 * HOUR, "done", 0L);
    closeAndExpire(130);

    assertThat(admin.rowsAt("t1", reader)).containsExactly("early v1", "open v2");
  }

  @Test
  void andIsRefusedUntilThen() {
    String text = RULE.formatted(UNCANCELLED);
    fleet.deploy("o", text);
    pickUp("open", 1, 200);

    expectEditsToPassOnlyFrom(200, text);
  }

  @Test
  @KnownBug("an edit beside an open wait")
  void althoughItsWaitCouldBeHandedOver() {
    String text = RULE.formatted(UNCANCELLED);
    fleet.deploy("o", text);
    pickUp("open", 1, 200);
    closeAndExpire(100);

    assertThat(edit(text.replace("u <= e", "u <= e + 2h")))
        .as("an edit beside an open wait")
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void aLateFactsDeadlineCountsToo() {
    String text = RULE.formatted(UNCANCELLED) + ".late scan 6h";
    fleet.deploy("o", text);
    fleet.close(3 * HOUR, "d000");
    List<byte[]> late = List.of(Values.encode(List.of("open", "d000", HOUR, "pickup", 200 * HOUR)));
    fleet.call("d000", (node, done) -> node.append(0, late, true, done));

    expectEditsToPassOnlyFrom(206, text);
  }

  private void expectEditsToPassOnlyFrom(long hour, String text) {
    String edited = text.replace("u <= e", "u <= e + 2h");
    closeAndExpire(100);
    assertThat(edit(edited)).isInstanceOf(ReplaceOutcome.CannotStart.class);
    closeAndExpire(hour);

    assertThat(admin.rowsAt("t1", admin.now("o"))).containsExactly("open v1");
    assertThat(edit(edited)).isEqualTo(Reviser.done(hour * HOUR, "o"));
  }

  private void pickUp(String parcel, long hour, long dueHour) {
    fleet.send("scan", parcel, "d000", hour * HOUR, "pickup", dueHour * HOUR);
  }

  private void closeAndExpire(long hour) {
    fleet.close(hour * HOUR, "d000", "d001", OFFICE);
    fleet.nodes.world.run(5_000);
    fleet.nodes.catalog.apply(new Change.Retain(OptionalLong.of(50 * HOUR), OptionalLong.empty()));
    fleet.nodes.catalog.apply(new Change.Expire((hour - 50) * HOUR, 50 * HOUR));
    fleet.nodes.world.run(20_000);
  }

  private ReplaceOutcome edit(String text) {
    return admin.finish(
        admin.begin(admin.now("o"), text, OptionalLong.empty(), true, LocalWork.AT_DEPOTS));
  }
}
