package dev.tallymark.tally.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeFiles;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.Weather;
import dev.tallymark.fakes.World;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.In;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The lender has a thousand chunks, and every ten seconds trades its oldest file for a new one. */
class TwinFetchTest {
  private static final LaneShard SHARD = new LaneShard(Lane.founding(Priority.NORMAL), 0);
  private static final CopyLimits LIMITS = new CopyLimits(100, 16, 2_000);
  private static final int FILES = 100;
  private static final int FILE_BYTES = 1_030;
  private static final long ALL_BYTES = (long) FILES * FILE_BYTES;

  private final World world = new World(0);
  private final Machine<Peer> lender = world.start("lender", Peer::new);
  private final Machine<Peer> borrower = world.start("borrower", Peer::new);
  private final List<Boolean> endings = new ArrayList<>();
  private long fetchedBytes;

  @BeforeEach
  void fillTheLender() {
    world.network().setWeather(new Weather(50, 50, 0, 0, 0, 0));
    lender.call(Peer::save);
  }

  @Test
  void chunksOverlapAndTheLenderHoldsStillOnlyAtTheEnd() {
    borrower.call(Peer::copy);
    world.runUntil(() -> lender.node().store.isLent(), 60_000);

    assertThat(fetchedBytes).isEqualTo(ALL_BYTES);
    assertThat(world.now()).as("a tenth of a round trip for each chunk").isLessThan(10_000);
    assertCopied();
  }

  @Test
  void itEndsThoughMessagesAreLostRepeatedAndReorderedAndFilesGo() {
    world.network().setWeather(Weather.STORM);
    borrower.call(Peer::copy);

    assertCopied();
    assertThat(world.now()).isGreaterThan(10_000);
  }

  @Test
  void aPowerCutCostsOnlyTheLastFewFiles() {
    borrower.call(Peer::copy);
    world.runUntil(() -> fetchedBytes > ALL_BYTES / 2, 60_000);
    borrower.powerCut();
    borrower.start();
    borrower.call(Peer::copy);

    assertCopied();
    assertThat(fetchedBytes).isLessThan(ALL_BYTES + 10 * FILE_BYTES);
  }

  @Test
  void itIsWholeOnlyOnceASlowDiskHasSyncedItsFiles() {
    borrower.disk().files().setMillis(2_000, 2_000);
    borrower.call(Peer::copy);

    assertCopied();
  }

  @Test
  void itGivesUpOnALenderThatHasGone() {
    borrower.call(Peer::copy);
    world.runUntil(() -> fetchedBytes > ALL_BYTES / 2, 60_000);
    lender.crash();
    world.run(8_000);

    assertThat(endings).containsExactly(false);
  }

  private void assertCopied() {
    world.runUntil(() -> !endings.isEmpty(), 600_000);
    assertThat(endings).containsExactly(true);
    Set<StoredFile> named = borrower.node().store.savedFiles();
    assertThat(named).hasSize(FILES).isEqualTo(lender.node().store.savedFiles());
    borrower.powerCut();
    borrower.start();
    assertThat(named)
        .allMatch(
            file -> borrower.disk().files().isWhole(new FakeFiles.Name(SHARD.folderName(), file)));
  }

  private final class Peer implements TwinFetch.Taker {
    private final Host host;
    private final TwinStore store;
    private final List<StoredFile> files = new ArrayList<>();
    private @Nullable TwinFetch fetch;

    Peer(Host host) {
      this.host = host;
      store = new TwinStore(host, SHARD);
      store.dropUnusable();
      host.network().listen(Topic.COPY, this::receive);
    }

    void save() {
      if (!store.isLent()) {
        while (files.size() <= FILES) {
          byte[] bytes = new byte[FILE_BYTES];
          host.random().nextBytes(bytes);
          try (FileStore.Writer writer = store.files().folder().create()) {
            writer.append(bytes, 0, bytes.length);
            files.addFirst(writer.finish());
          }
        }
        store.files().folder().delete(files.removeLast());
        host.disk().write(store.naming(files));
        store.setHoldings(new byte[] {1});
      }
      host.clock().after(10_000, this::save);
    }

    void copy() {
      store.beginCopy();
      var context = new TwinFetch.Context(host, SHARD, store, new Patience(host.clock()), LIMITS);
      fetch = new TwinFetch(context, "lender", this);
    }

    private void receive(String from, byte[] body) {
      var in = new In(body);
      LaneShard.read(in);
      Note note = Note.read(in);
      fetchedBytes += note instanceof Note.Bytes bytes ? bytes.body().length : 0;
      if (fetch != null) {
        fetch.receive(note);
      } else if (note instanceof Note.Pull pull) {
        store.lend(from, pull).send(host, from, SHARD);
      } else if (note instanceof Note.AboutFiles request) {
        store.lend(request, reply -> reply.send(host, from, SHARD));
      }
    }

    @Override
    public boolean take(byte[] piece) {
      store.install(piece);
      return true;
    }

    @Override
    public void ended(boolean whole) {
      endings.add(whole);
    }

    @Override
    public void lacksRoom() {
      endings.add(false);
    }
  }
}
