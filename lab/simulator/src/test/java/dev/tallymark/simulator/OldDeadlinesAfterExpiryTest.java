package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two kinds of row catch up however old they are, and so meet what has expired. */
class OldDeadlinesAfterExpiryTest {
  private static final long DAY = 24 * HOUR;
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  """
                  .stream scan(parcel: symbol, depot: symbol owner, at: time clock, status: symbol)
                  .static order(parcel: symbol, due: time)
                  """))
          .orElseThrow();
  private static final String LATE =
      """
      .decl o(parcel: symbol, due: time) .output o
      o(p, x) :- order(p, x), !{ scan{parcel: p, at: u}, x - 1d < u, u <= x }.
      """;
  private static final String STUCK =
      """
      .decl o(parcel: symbol, since: time) .output o
      o(p, t) :- scan{parcel: p, at: t, status: "%s"},
          !{ scan{parcel: p, at: u, status: "delivered"}, t < u, u <= t + %dh }.
      """;

  private final OfficeFleet fleet = new OfficeFleet(SCHEMA, 1, 2, 2, 1);
  private final Reviser ann = new Reviser(fleet.nodes, "t0");
  private int day;

  @Test
  void anOrderThatIsListedAfterItsFactsHaveExpiredIsNamed() {
    retain(OptionalLong.of(5 * DAY), OptionalLong.empty());
    list("known", 30);
    Deployment program = ann.deploy("p", LATE);
    passDaysUntil(12);

    ReplaceOutcome.Done done = list("known", 30, "ancient", 2, "edge", 7, "recent", 11);
    passDaysUntil(13);

    assertThat(fleet.rows(program)).containsExactly(List.of("recent", 11 * DAY));
    assertThat(done.warnings())
        .filteredOn(one -> one.contains("newly listed"))
        .singleElement()
        .asString()
        .contains("`p`", "ancient", "edge")
        .doesNotContain("recent", "known");
  }

  @Test
  void anOrderThatIsListedAgainRepeatsNoExpiredAlert() {
    retain(OptionalLong.empty(), OptionalLong.of(2 * DAY));
    list("P", 2, "other", 30);
    Deployment program = ann.deploy("p", LATE);
    passDaysUntil(3);
    assertThat(fleet.rows(program)).containsExactly(List.of("P", 2 * DAY));
    list("other", 30);
    expireAndRestart(program, 14);

    list("P", 2, "other", 30);
    passDaysUntil(15);

    assertThat(fleet.rows(program)).isEmpty();
  }

  @Test
  void norDoesAnEditThatIsUndone() {
    retain(OptionalLong.empty(), OptionalLong.of(2 * DAY));
    Deployment program = ann.deploy("p", STUCK.formatted("pickup", 24));
    fleet.send("scan", "given", "d000", HOUR, "pickup");
    passDaysUntil(2);
    assertThat(fleet.rows(program)).containsExactly(List.of("given", HOUR));
    ann.replaceWithoutHandover(program, STUCK.formatted("arrive", 48), OptionalLong.empty());
    fleet.send("scan", "owed", "d000", 3 * DAY, "pickup");
    expireAndRestart(program, 12);

    undoAfterArrivals(program);
    assertThat(fleet.rows(program)).containsExactly(List.of("owed", 3 * DAY));

    ann.replace(program, STUCK.formatted("arrive", 48));
    expireAndRestart(program, 26);
    undoAfterArrivals(program);
    assertThat(fleet.rows(program)).isEmpty();
  }

  private void undoAfterArrivals(Deployment program) {
    Stream.of("given", "owed")
        .forEach(one -> fleet.send("scan", one, "d000", day * DAY + 1, "arrive"));
    passDaysUntil(day + 1);
    assertThat(ann.replace(program, STUCK.formatted("pickup", 23)))
        .isInstanceOf(ReplaceOutcome.Done.class);
    passDaysUntil(day + 1);
  }

  private void expireAndRestart(Deployment program, int until) {
    passDaysUntil(until);
    assertThat(fleet.rows(program)).isEmpty();
    for (String node : List.of("t0", "t1")) {
      fleet.nodes.tally(node).crash();
      fleet.nodes.tally(node).start();
      fleet.nodes.world.run(60_000);
    }
  }

  private void retain(OptionalLong facts, OptionalLong answers) {
    fleet.nodes.catalog.apply(new Change.Retain(facts, answers));
  }

  /** Each parcel is followed by the day on which it is due. */
  private ReplaceOutcome.Done list(Object... orders) {
    List<List<Object>> rows =
        Stream.iterate(0, i -> i < orders.length, i -> i + 2)
            .map(i -> List.of(orders[i], (Integer) orders[i + 1] * DAY))
            .map(List::<Object>copyOf)
            .toList();
    return (ReplaceOutcome.Done) ann.putTable("order", rows);
  }

  private void passDaysUntil(int last) {
    while (day < last) {
      day++;
      fleet.nodes.world.setWallMillis(day * DAY);
      fleet.send("scan", "filler", "d001", day * DAY, "delivered");
      fleet.close(day * DAY, "d000", "d001");
      fleet.nodes.world.run(30_000);
    }
  }
}
