package dev.tallymark.tally.answers;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * How far one lane of this node has merged the other nodes' answers since a write-off. What a lost
 * site had sent cannot be derived again, so a node may be the only one to have some answers and the
 * progress that covers them. Nothing that rests on the write-off is taken until those are here too.
 */
public final class WriteOffMerge {
  private final Disk disk;
  private final byte[] key;

  /** The round for which the answers of these nodes have been merged. */
  private long round;

  private final SortedSet<String> merged = new TreeSet<>();

  /** The last round after which the lane has gone on, and the sites that it covered. */
  private long passedRound;

  private List<String> passedSites = List.of();

  WriteOffMerge(Disk disk, byte[] key) {
    this.disk = disk;
    this.key = key;
    if (disk.get(key) instanceof byte[] saved) {
      var in = new In(saved);
      round = in.natural();
      merged.addAll(in.list(In::text));
      passedRound = in.natural();
      passedSites = in.list(In::text);
    }
  }

  public boolean hasMerged(long ofRound, String node) {
    return round == ofRound && merged.contains(node);
  }

  /** To be called after that node's answers and progress have been written. */
  public void noteMerged(long ofRound, String node) {
    if (round != ofRound) {
      round = ofRound;
      merged.clear();
    }
    merged.add(node);
    save();
  }

  public boolean hasPassed(long ofRound) {
    return ofRound <= passedRound;
  }

  public long passedRound() {
    return passedRound;
  }

  public void pass(long ofRound, List<String> sites) {
    passedRound = ofRound;
    passedSites = sites;
    save();
  }

  boolean admits(Need need) {
    return passedSites.containsAll(need.writtenOff());
  }

  private void save() {
    var out = new Out().natural(round).list(merged, (node, o) -> o.text(node));
    out.natural(passedRound).list(passedSites, (site, o) -> o.text(site));
    disk.write(new Batch().put(key, out.toBytes()));
  }
}
