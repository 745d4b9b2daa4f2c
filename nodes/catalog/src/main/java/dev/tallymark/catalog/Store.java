package dev.tallymark.catalog;

import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.List;

/** An {@link Image} on disk. Edits go to the batch of the current turn, and are synced with it. */
final class Store implements RaftStore {
  private static final byte[] TERM = Space.RAFT.key().octet(0).toBytes();
  private static final byte[] SNAPSHOT = Space.RAFT.key().octet(1).toBytes();
  private static final byte[] ENTRIES = Space.RAFT.key().octet(2).toBytes();

  private final Disk disk;
  private final Turns turns;

  Store(Disk disk, Turns turns) {
    this.disk = disk;
    this.turns = turns;
  }

  /** Only between turns. */
  Image load() {
    byte[] term = disk.get(TERM);
    byte[] saved = disk.get(SNAPSHOT);
    var snapshot = saved == null ? Image.Entry.NONE : Image.Entry.read(new In(saved));
    List<Image.Entry> entries = entriesAfter(snapshot.index());
    var image = new Image(term == null ? 0 : new In(term).index(), snapshot, entries);
    Invariant.check(
        image.last().index() == snapshot.index() + entries.size(), "the Raft log has no gap");
    return image;
  }

  /** As they were before this turn. */
  List<Image.Entry> entriesAfter(long index) {
    return disk
        .scan(key(index + 1), Space.after(ENTRIES), Integer.MAX_VALUE, Integer.MAX_VALUE)
        .stream()
        .map(item -> Image.Entry.read(new In(item.value())))
        .toList();
  }

  void replace(Image image) {
    putTerm(image.term());
    turns
        .batch()
        .deletePrefix(ENTRIES)
        .put(SNAPSHOT, Forms.bytes(image.snapshot(), Image.Entry::write));
    image.entries().forEach(this::put);
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    putTerm(state.getTerm());
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    entries.forEach(entry -> put(RaftForms.entry(entry)));
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    turns
        .batch()
        .put(SNAPSHOT, Forms.bytes(RaftForms.entry(chunk), Image.Entry::write))
        .deleteRange(ENTRIES, key(chunk.getIndex() + 1));
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    turns.batch().deleteRange(key(index), Space.after(ENTRIES));
  }

  /** They went when their snapshot was saved. */
  @Override
  public void truncateLogEntriesUntil(long index) {}

  /** A snapshot is one chunk, so none is ever half there. */
  @Override
  public void deleteSnapshotChunks(long index, int count) {}

  @Override
  public void flush() {}

  /** This, and the members, follow from the genesis. */
  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  private void putTerm(int term) {
    turns.batch().put(TERM, new Out().natural(term).toBytes());
  }

  private void put(Image.Entry entry) {
    turns.batch().put(key(entry.index()), Forms.bytes(entry, Image.Entry::write));
  }

  private static byte[] key(long index) {
    return new Out().raw(ENTRIES).fixed(index).toBytes();
  }
}
