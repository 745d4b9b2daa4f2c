package dev.tallymark.server.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

class GroupCommitDiskTest {
  private final ScriptedStore store = new ScriptedStore();
  private final Deque<Runnable> diskThread = new ArrayDeque<>();
  private final Deque<Runnable> nodeThread = new ArrayDeque<>();
  private final Disk disk = new GroupCommitDisk(store, diskThread::add, nodeThread::add);

  private void commit(String name) {
    disk.write(new Batch().delete(new byte[1]));
    disk.sync(() -> store.calls.add(name));
  }

  private static void drain(Deque<Runnable> thread) {
    while (!thread.isEmpty()) {
      thread.remove().run();
    }
  }

  private void settle() {
    while (!nodeThread.isEmpty()) {
      drain(nodeThread);
      drain(diskThread);
    }
  }

  @Test
  void aWriteThatASyncMayHaveMissedWaitsForTheNextAndSharesIt() {
    commit("a");
    drain(nodeThread);
    drain(diskThread);
    commit("b");
    commit("c");
    settle();
    assertThat(store.calls)
        .containsExactly("write", "sync", "write", "write", "a", "sync", "b", "c");
  }

  @Test
  void withNothingNewWrittenItStillWaitsForTheSyncUnderWay() {
    commit("a");
    drain(nodeThread);
    disk.sync(() -> store.calls.add("b"));
    drain(nodeThread);
    assertThat(store.calls).containsExactly("write");
    drain(diskThread);
    settle();
    assertThat(store.calls).containsExactly("write", "sync", "a", "b");
  }

  @Test
  void aSyncServesEveryThreadThatAskedBeforeItBeganAndNoOther() {
    var shared = new SharedSyncs(store);
    Runnable first = shared.request();
    Runnable second = shared.request();
    first.run();
    Runnable third = shared.request();
    second.run();
    assertThat(store.calls).containsExactly("sync");

    third.run();
    assertThat(store.calls).containsExactly("sync", "sync");
  }

  @Test
  void aFailedSyncConfirmsNothing() {
    store.failures.add(Disk.Failure.Kind.FULL);
    commit("a");
    assertThatThrownBy(this::settle).isInstanceOf(Disk.Failure.class);
    assertThat(store.calls).doesNotContain("a");
  }
}
