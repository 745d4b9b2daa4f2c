package dev.tallymark.depot.pair;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * What a node keeps on disk beside its log.
 *
 * @param fenced a change of this pair may be under way. A member has asked for it, and so commits
 *     nothing more in this epoch; a spare has been recruited for it.
 * @param registered the catalog knows its log as the depot's one log
 * @param term no session that it took part in had a greater one
 * @param synced its log has all that was committed before this term; 0 if it never had
 */
record Standing(Pair pair, boolean fenced, boolean registered, long term, long synced) {
  static final byte[] KEY = Space.PAIR.key().toBytes();

  static Standing load(Disk disk, Pair first) {
    byte[] bytes = disk.get(KEY);
    return bytes == null ? new Standing(first, false, false, 0, 0) : decode(bytes);
  }

  static Standing decode(byte[] bytes) {
    var in = new In(bytes);
    var saved =
        new Standing(
            new Pair(in.natural(), in.text(), in.text(), 0),
            in.flag(),
            in.flag(),
            in.natural(),
            in.natural());
    // Version 1 of the store ends here.
    var pair =
        new Pair(
            saved.pair.epoch(),
            saved.pair.owner(),
            saved.pair.replica(),
            in.hasMore() ? in.natural() : 0);
    return new Standing(pair, saved.fenced, saved.registered, saved.term, saved.synced);
  }

  void save(Disk disk) {
    disk.write(new Batch().put(KEY, encode()));
  }

  byte[] encode() {
    var out = new Out().natural(pair.epoch()).text(pair.owner()).text(pair.replica());
    out.flag(fenced).flag(registered).natural(term).natural(synced).natural(pair.sparesSince());
    return out.toBytes();
  }

  Standing in(Pair next) {
    return new Standing(next, false, registered, term, synced);
  }

  Standing fence() {
    return new Standing(pair, true, registered, term, synced);
  }

  Standing registered(boolean isRegistered) {
    return new Standing(pair, fenced, isRegistered, term, synced);
  }

  Standing entering(long next) {
    return new Standing(pair, fenced, registered, Math.max(term, next), synced);
  }

  Standing syncedIn(long next) {
    return new Standing(pair, fenced, registered, Math.max(term, next), next);
  }
}
