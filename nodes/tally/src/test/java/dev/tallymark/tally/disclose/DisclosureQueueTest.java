package dev.tallymark.tally.disclose;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.DisclosureRequests;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.Need;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DisclosureQueueTest {
  private static final long LIVE = 1;

  private final World world = new World(1);
  private final Fleet fleet = SmallFleet.genesis(Schema.EMPTY, 1, 1, 1, 1).fleet();
  private final DisclosureLimits limits = new DisclosureLimits(fleet, List.of(), true);

  @Test
  void backfillsThatFillTheQueueNeitherStopNorDelayAProgramWithFewAnswers() {
    var asked = new ArrayList<Long>();
    world
        .network()
        .tap(
            message ->
                DisclosureRequests.decode(message.body())
                    .requests()
                    .forEach(request -> asked.add(request.run())));
    world
        .start(
            "t0",
            host ->
                new DisclosureQueue(
                    host, new LaneShard(Lane.founding(Priority.NORMAL), 0), new Deaf()))
        .call(
            queue -> {
              queue.follow(fleet);
              for (int answer = 0; answer < 200_000; answer++) {
                add(queue, 2 + answer % 100);
              }
              var _ = queue.flush(limits);
              add(queue, LIVE);
              var _ = queue.flush(limits);

              assertThat(queue.isFullFor(2)).isTrue();
              assertThat(queue.isFullFor(LIVE)).isFalse();
            });
    world.run(10);

    assertThat(asked).contains(LIVE).doesNotContain(101L);
  }

  private static void add(DisclosureQueue queue, long program) {
    var answer = new Tuple(Values.encode(List.of(1L)), 1, Need.NOTHING);
    queue.add(
        new Deployment(program, "p" + program, "", 0), new Item.Derived(program, 1, 0, answer), 0);
  }

  /** No depot replies. */
  private static final class Deaf implements DisclosureQueue.Owner {
    @Override
    public void disclosed(Item.Derived answer, long progress) {}

    @Override
    public void capped(long program, String reason) {}

    @Override
    public void dropped() {}
  }
}
