package dev.tallymark.tally.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Tuple;
import dev.tallymark.fakes.World;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.flow.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A receiver has saved all of an outbox, and may then come back with an older disk (I4). */
class OutboxTest {
  private static final long FIRST_RUN = 1;
  private static final long SECOND_RUN = 2;

  private final Host host = new World(1).start("sender", own -> own).node();
  private final Outbox outbox =
      new Outbox(host, new LaneShard(Lane.founding(Priority.NORMAL), 1).from(0), 0);
  private final Trail all = new Trail();

  OutboxTest() {
    outbox.serve(List.of("receiver"));
    open(FIRST_RUN);
    outbox.add(new Item.Derived(1, 1, 0, new Tuple(new byte[1], 0, Need.NOTHING)));
    outbox.state(new byte[0]);
    all.add(outbox.sealEnd());
    var _ = outbox.save();
    outbox.checkpointed();
    outbox.saved("receiver", new Receipt(FIRST_RUN, all));
  }

  @Test
  void whatItHasSavedIsTrimmed() {
    assertThat(trims()).isTrue();
  }

  @Test
  void butNotOnceItHasAskedForThatAgain() {
    open(SECOND_RUN);
    assertThat(trims()).isFalse();
    outbox.saved("receiver", new Receipt(SECOND_RUN, all));
    assertThat(trims()).isTrue();
  }

  @Test
  void norIfAReceiptOfTheNewerDiskComesLate() {
    open(SECOND_RUN);
    outbox.saved("receiver", new Receipt(FIRST_RUN, all));
    assertThat(trims()).isFalse();
  }

  private void open(long name) {
    byte[] nothing = new Trail().write(new Out()).flag(true).natural(0).toBytes();
    outbox.receive("receiver", new Reply.Open(name, nothing));
  }

  private boolean trims() {
    outbox.trim(1);
    return outbox.isTrimmedPast(0);
  }
}
