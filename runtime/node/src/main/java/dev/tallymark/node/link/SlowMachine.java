package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * A machine that is lastingly much slower than another of its site.
 *
 * @param syncMillis what a sync usually takes there
 * @param lateMillis how late its timers usually come, as when it is starved of CPU
 */
public record SlowMachine(String node, long syncMillis, long lateMillis, boolean isMember) {
  /** In words for an operator. */
  public String describe() {
    return "%s is slow: its syncs take %d ms, and its timers come %d ms late. %s"
        .formatted(
            node,
            syncMillis,
            lateMillis,
            isMember
                ? "It stays a member, since no much quicker pair is ready, so commits wait for it"
                : "It is a spare for as long as that lasts, so no commit waits for it");
  }

  void write(Out out) {
    out.text(node).natural(syncMillis).natural(lateMillis).flag(isMember);
  }

  static SlowMachine read(In in) {
    return new SlowMachine(in.text(), in.natural(), in.natural(), in.flag());
  }
}
