package dev.tallymark.tally.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.World;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.In;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FetchTest implements Fetch.Taker {
  private static final LaneShard PART = LaneShard.answersOf(Lane.founding(Priority.NORMAL));
  private static final byte[] NONE = {};

  private final World world = new World(0);
  private final List<Note.Pull> pulls = new ArrayList<>();
  private final List<Boolean> endings = new ArrayList<>();
  private final Host borrower = world.start("borrower", host -> host).node();
  private final Fetch fetch =
      new Fetch(borrower, PART, "lender", new Patience(borrower.clock()), this);
  private boolean isReady;

  FetchTest() {
    world
        .start("lender", host -> host)
        .node()
        .network()
        .listen(Topic.COPY, (_, body) -> hear(body));
  }

  @Test
  void aLenderThatRepliesIsNotGivenUpWhileItsPieceHasToWait() {
    for (int second = 0; second <= 100; second++) {
      world.run(1_000);
      isReady = second == 100;
      fetch.receive(new Note.Piece(pulls.getFirst().name(), NONE, NONE));
    }

    assertThat(endings).containsExactly(true);
  }

  /** The second reply ends earlier, so what follows the first would leave a hole. */
  @Test
  void whatFollowsARefusedPieceIsNotTakenAfterAnother() {
    world.run(100);
    long first = pulls.getFirst().name();
    fetch.receive(new Note.Piece(first, NONE, new byte[] {9}));
    world.run(100);
    long afterRefused = pulls.getLast().name();
    isReady = true;
    fetch.receive(new Note.Piece(first, NONE, new byte[] {5}));

    fetch.receive(new Note.Piece(afterRefused, NONE, NONE));

    assertThat(endings).isEmpty();
  }

  private void hear(byte[] body) {
    var in = new In(body);
    LaneShard.read(in);
    pulls.add((Note.Pull) Note.read(in));
  }

  @Override
  public boolean take(byte[] piece) {
    return isReady;
  }

  @Override
  public boolean asksAhead() {
    return true;
  }

  @Override
  public void ended(boolean whole) {
    endings.add(whole);
  }
}
