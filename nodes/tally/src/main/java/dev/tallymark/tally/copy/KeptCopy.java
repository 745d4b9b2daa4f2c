package dev.tallymark.tally.copy;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.StoredFile;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An earlier checkpoint of a twin, with its outboxes, in the pieces of a loan. It shares its files.
 * It lies beside the present checkpoint, and has a program that the twin has suspended since (I8).
 */
final class KeptCopy {
  private final Disk disk;
  private final byte[] prefix;
  private final byte[] holdingsKey;
  private final byte[] installingKey;
  private final byte[] filesKey;
  private @Nullable Holdings holdings;
  private long pieces;
  private long bytes;
  private int unsyncedDrops;

  /** It owns every key that starts with the prefix. */
  KeptCopy(Disk disk, byte[] prefix) {
    this.disk = disk;
    this.prefix = prefix;
    holdingsKey = new Out().raw(prefix).octet(1).toBytes();
    installingKey = new Out().raw(prefix).octet(2).toBytes();
    filesKey = new Out().raw(prefix).octet(3).toBytes();
  }

  /** After a restart. A copy that broke off is erased. */
  void restore() {
    if (piece(0).isEmpty()) {
      return;
    }
    if (disk.get(holdingsKey) instanceof byte[] summary) {
      holdings = Holdings.decode(summary);
    } else {
      disk.write(new Batch().deletePrefix(prefix));
    }
  }

  /** Empty unless it is whole. */
  Optional<Holdings> holdings() {
    return Optional.ofNullable(holdings);
  }

  byte @Nullable [] summary() {
    return disk.get(holdingsKey);
  }

  /** Whether a restart could find it. */
  boolean mayBeOnDisk() {
    return holdings != null || unsyncedDrops > 0;
  }

  boolean isUnderWay() {
    return holdings == null && pieces > 0;
  }

  /** What has been added to a copy that is under way. */
  long bytes() {
    return bytes;
  }

  void add(byte[] piece) {
    disk.write(new Batch().put(keyOf(pieces++), piece));
    bytes += piece.length;
  }

  /** None unless it is whole. */
  List<StoredFile> files() {
    return SavedFiles.read(disk, filesKey);
  }

  void finish(byte[] summary, Collection<StoredFile> files) {
    disk.write(SavedFiles.write(filesKey, files).put(holdingsKey, summary));
    holdings = Holdings.decode(summary);
  }

  Optional<byte[]> piece(long number) {
    return Optional.ofNullable(disk.get(keyOf(number)));
  }

  /** It is taking the place of the present checkpoint, and a restart must complete that. */
  void beginInstalling(byte[] lastPiece) {
    disk.write(new Batch().put(installingKey, lastPiece));
  }

  /** What {@link #beginInstalling} was given. */
  Optional<byte[]> installing() {
    return Optional.ofNullable(disk.get(installingKey));
  }

  void drop() {
    if (holdings != null || pieces > 0) {
      disk.write(new Batch().deletePrefix(prefix));
      unsyncedDrops++;
      disk.sync(() -> unsyncedDrops--);
    }
    holdings = null;
    pieces = 0;
    bytes = 0;
  }

  private byte[] keyOf(long piece) {
    return new Out().raw(prefix).octet(0).fixed(piece).toBytes();
  }
}
