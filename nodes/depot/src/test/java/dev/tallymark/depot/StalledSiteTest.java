package dev.tallymark.depot;

import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The machines of a site stall at random, alone and together, and at every other site one has a
 * slow disk. All times are virtual.
 */
class StalledSiteTest {
  private static final long ALLOWANCE = 5000;

  /** As the clients wait before they try the next node too. */
  private static final long HEDGE_MILLIS = 200;

  /** Of each scan when it is first sent. The limits ask for half a second to spare. */
  private static final long AGE_MILLIS = ALLOWANCE - 510;

  @ParameterizedTest
  @ValueSource(longs = {500, 1900, 3000, 7000})
  void noPunctualScanIsLateIfItsScannerTriesTheOtherNodes(long longestStall) {
    for (int seed = 0; seed < 12; seed++) {
      assertThat(new Trial(seed, longestStall).run())
          .as("seed %d", seed)
          .hasSizeGreaterThan(200)
          .allMatch(Rig.acked(1)::equals);
    }
  }

  private static final class Trial {
    private final Rig rig;
    private final Random random;
    private final long longestStall;
    private final List<Depot.Reply> replies = new ArrayList<>();
    private int lastToReply;

    Trial(int seed, long longestStall) {
      this.longestStall = longestStall;
      random = new Random(seed);
      rig = new Rig(seed, 1, 1, true).serving();
      rig.<Depot.Reply>await(
          rig.a, (node, done) -> node.setClock(OptionalLong.of(ALLOWANCE), done));
      rig.world.run(10_000);
      rig.catalog.setMaxLagMillis(40);
      if (seed % 2 == 0) {
        rig.site.get(seed / 2 % 3).disk().setSyncMillis(50, 200);
      }
    }

    List<Depot.Reply> run() {
      rig.site.forEach(this::stallLater);
      for (int i = 0; i < 350; i++) {
        new Call(scan("P" + i, rig.world.wallMillis() - AGE_MILLIS)).send(lastToReply, 3);
        rig.world.run(170);
      }
      return replies;
    }

    private void stallLater(Machine<DepotNode> machine) {
      long from = random.nextLong(5 * longestStall);
      rig.world.after(from, machine::pause);
      rig.world.after(
          from + 1 + random.nextLong(longestStall),
          () -> {
            machine.resume();
            stallLater(machine);
          });
    }

    private final class Call {
      private final List<byte[]> rows;
      private boolean isOver;

      Call(byte[] row) {
        rows = List.of(row);
      }

      void send(int to, int nodesLeft) {
        if (!isOver && nodesLeft > 0) {
          ask(to);
          rig.world.after(HEDGE_MILLIS, () -> send((to + 1) % 3, nodesLeft - 1));
        }
      }

      private void ask(int to) {
        rig.site.get(to).call(node -> node.append(Scans.SCAN, rows, false, it -> replied(to, it)));
      }

      private void replied(int from, Depot.Reply reply) {
        if (isOver) {
          return;
        }
        if (reply instanceof Depot.Unavailable) {
          rig.world.after(50, () -> ask(from));
        } else {
          isOver = true;
          lastToReply = from;
          replies.add(reply);
        }
      }
    }
  }
}
