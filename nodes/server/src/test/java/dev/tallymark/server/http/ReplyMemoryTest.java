package dev.tallymark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplyMemoryTest {
  private long now;
  private final ReplyMemory memory = new ReplyMemory(100, () -> now);
  private final List<String> evicted = new ArrayList<>();

  private ReplyMemory.Hold open(String owner, String reply) {
    return memory.open(owner, () -> evicted.add(reply));
  }

  @Test
  void aNewcomerIsRefusedSoThatRepliesUnderWayCanFinish() {
    ReplyMemory.Hold first = open("ann", "first");
    assertThat(first.resize(60)).isTrue();
    assertThat(open("ann", "second").resize(60)).isFalse();

    first.resize(0);
    assertThat(open("ann", "third").resize(60)).isTrue();
    assertThat(evicted).isEmpty();
  }

  @Test
  void aReplyThatNobodyReadsGivesWay() {
    ReplyMemory.Hold unread = open("ann", "unread");
    unread.resize(60);
    unread.setStalled(true);
    assertThat(open("ann", "early").resize(60)).isFalse();

    now += ReplyMemory.STALL_MILLIS;
    assertThat(open("ann", "later").resize(60)).isTrue();
    assertThat(evicted).containsExactly("unread");
  }

  @Test
  void oneCallerCannotKeepTheOthersOut() {
    for (int i = 0; i < 5; i++) {
      assertThat(open("eve", "eve's").resize(20)).isTrue();
    }
    assertThat(open("ann", "ann's").resize(20)).isTrue();
    assertThat(open("eve", "another").resize(20)).isFalse();
    assertThat(evicted).containsExactly("eve's");
  }

  @Test
  void oneReplyAloneMayPassTheLimitButNotWithoutBound() {
    ReplyMemory.Hold alone = open("ann", "alone");
    assertThat(alone.resize(1_000)).isTrue();
    assertThat(alone.resize(ReplyMemory.MAX_ALONE_BYTES + 1)).isFalse();
  }
}
