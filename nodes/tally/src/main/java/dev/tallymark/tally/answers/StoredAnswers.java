package dev.tallymark.tally.answers;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.seal.Out;
import dev.tallymark.tally.answers.AnswerLog.Entry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** The answers of one log that are on the disk, by position. Expiry leaves holes among those. */
final class StoredAnswers {
  private final Disk disk;
  private final byte[] prefix;

  StoredAnswers(Disk disk, byte[] prefix) {
    this.disk = disk;
    this.prefix = prefix;
  }

  /** They follow all that it has. */
  void append(List<Entry> entries, Batch batch) {
    entries.forEach(entry -> replace(entry, batch));
  }

  void replace(Entry entry, Batch batch) {
    batch.put(keyAt(entry.position()), entry.toBytes());
  }

  void erase(List<Entry> entries, Batch batch) {
    entries.forEach(entry -> batch.delete(keyAt(entry.position())));
  }

  Optional<Entry> at(long position) {
    return Optional.ofNullable(disk.get(keyAt(position))).map(bytes -> Entry.read(position, bytes));
  }

  /** The first few from one position up to another. Empty only if there are none. */
  List<Entry> read(long from, long to, int max, int maxBytes) {
    return disk.scan(keyAt(from), keyAt(to), max, maxBytes).stream()
        .map(item -> Entry.read(ByteBuffer.wrap(item.key()).getLong(prefix.length), item.value()))
        .toList();
  }

  private byte[] keyAt(long position) {
    return new Out().raw(prefix).fixed(position).toBytes();
  }
}
