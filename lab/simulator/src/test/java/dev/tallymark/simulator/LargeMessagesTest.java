package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Depot;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The network halts a node that sends more than a frame holds, so no call may lead to that. */
class LargeMessagesTest {
  @ParameterizedTest
  @ValueSource(strings = {"d000-a", "d000-b"})
  void factsThatNoMessageCouldCarryAreRefusedBeforeTheyAreStored(String member) {
    var fleet = new ScriptedFleet(1, 1, 1);
    var rows = new ArrayList<byte[]>();
    for (long at = 0; at < 700; at++) {
      rows.add(Values.encode(List.of("p", "d000", at, "r".repeat(65_000), "arrive", 0L, "")));
    }
    var replies = new ArrayList<Depot.Reply>();
    fleet.member(member).call(node -> node.append(0, rows, false, replies::add));
    fleet.settle();

    assertThat(replies).singleElement().isInstanceOf(Depot.Refused.class);
    fleet.scan("p", "d000", HOUR, "arrive");
  }

  /** The row has 3 MB, which may be sent as an answer, or 45 MB, which may not. */
  @ParameterizedTest
  @ValueSource(ints = {3, 45})
  void aHeldRowThatIsTooLongMakesTheReplyIncomplete(int columns) {
    var fleet = new ScriptedFleet(2, 2, 1);
    var names = new ArrayList<String>();
    for (int i = 0; i < columns; i++) {
      names.add("c" + i + ": symbol");
    }
    Deployment wide =
        fleet.deploy(
            "wide",
            """
            .decl o(%s)
            .output o
            o(%s) :- scan{parcel: p, at: t}, n = count : { scan{parcel: p, at: u}, t < u, u <= t + 1h },
              a = cat(to_string(n), replace("%s", "x", "%s")).
            """
                .formatted(
                    String.join(",", names),
                    String.join(",", Collections.nCopies(columns, "a")),
                    "x".repeat(1000),
                    "y".repeat(1000)));
    fleet.scan("p", "d000", HOUR, "arrive");
    fleet.close(10 * HOUR, "d000");
    fleet.settle();
    var replies = new ArrayList<Optional<Tally.Held>>();
    fleet.tally("t1").call(node -> node.held(wide, replies::add));
    fleet.settle();

    Tally.Held held = replies.getFirst().orElseThrow();
    assertThat(held.complete()).isFalse();
    assertThat(held.rows().size()).isZero();
  }
}
