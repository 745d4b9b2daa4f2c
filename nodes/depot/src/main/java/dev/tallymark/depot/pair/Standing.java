package dev.tallymark.depot.pair;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;

/**
 * What a node keeps on disk beside its log.
 *
 * @param fenced a change of this pair may be under way. A member has asked for it, and so commits
 *     nothing more in this epoch; a spare has been recruited for it.
 * @param registered the catalog knows its log as the depot's one log
 * @param term no session that it took part in had a greater one
 * @param synced its log has all that was committed before this term; 0 if it never had
 * @param ancestry the terms that its log comes after
 */
record Standing(
    Pair pair, boolean fenced, boolean registered, long term, long synced, Ancestry ancestry) {
  private static final int ANCESTRY_TAG = 1;

  static final byte[] KEY = Space.PAIR.key().toBytes();

  static Standing load(Disk disk, Pair first) {
    byte[] bytes = disk.get(KEY);
    return bytes == null ? new Standing(first, false, false, 0, 0, Ancestry.NONE) : decode(bytes);
  }

  static Standing decode(byte[] bytes) {
    var in = new In(bytes);
    long epoch = in.natural();
    String owner = in.text();
    String replica = in.text();
    boolean fenced = in.flag();
    boolean registered = in.flag();
    long term = in.natural();
    long synced = in.natural();
    // Format 1 of the store ends here, and formats 2 and 3 after the next field.
    long sparesSince = in.hasMore() ? in.natural() : 0;
    TaggedFields tagged = in.hasMore() ? TaggedFields.read(in) : new TaggedFields();
    Ancestry ancestry =
        tagged.get(ANCESTRY_TAG, Ancestry::read).orElse(Ancestry.ofNumberedTerm(synced));
    return new Standing(
        new Pair(epoch, owner, replica, sparesSince), fenced, registered, term, synced, ancestry);
  }

  void save(Disk disk) {
    disk.write(new Batch().put(KEY, encode()));
  }

  byte[] encode() {
    var out = new Out().natural(pair.epoch()).text(pair.owner()).text(pair.replica());
    out.flag(fenced).flag(registered).natural(term).natural(synced).natural(pair.sparesSince());
    new TaggedFields().put(ANCESTRY_TAG, ancestry, Ancestry::write).write(out);
    return out.toBytes();
  }

  Standing in(Pair next) {
    return new Standing(next, false, registered, term, synced, ancestry);
  }

  Standing fence() {
    return new Standing(pair, true, registered, term, synced, ancestry);
  }

  Standing registered(boolean isRegistered) {
    return new Standing(pair, fenced, isRegistered, term, synced, ancestry);
  }

  Standing entering(long next) {
    return new Standing(pair, fenced, registered, Math.max(term, next), synced, ancestry);
  }

  Standing syncedIn(long next, Ancestry nextAncestry) {
    return new Standing(pair, fenced, registered, Math.max(term, next), next, nextAncestry);
  }

  /** Its log no longer passes for one that was ever whole. */
  Standing unsynced() {
    return syncedIn(0, Ancestry.NONE);
  }

  /** For a spare, whose log is now just what the owner of that term has committed. */
  Standing warmedIn(long termId) {
    return ancestry.termIds().contains(termId)
        ? this
        : syncedIn(synced, ancestry.followedBy(termId, Ancestry.NONE));
  }
}
