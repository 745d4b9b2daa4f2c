package dev.tallymark.tally.upgrade;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.function.Consumer;

/**
 * The rows of a twin's arrangements as stores up to version 4 have them: compressed, numbered
 * pieces among its keys. They stay until a checkpoint has their rows in files, so an import that is
 * cut short begins again.
 */
public record Version4Rows(Disk disk, byte[] prefix) {
  public static Version4Rows of(Disk disk, LaneShard shard) {
    return new Version4Rows(disk, shard.keyIn(Space.SHARD).octet(2).toBytes());
  }

  /** Hands over the rows of the pieces that the checkpoint names next. */
  public void read(long arrangement, In checkpoint, Consumer<byte[]> rows) {
    long first = checkpoint.natural();
    long end = checkpoint.natural();
    for (long number = first; number < end; number++) {
      byte[] piece = disk.get(new Out().raw(prefix).fixed(arrangement).fixed(number).toBytes());
      if (piece == null) {
        throw new In.Malformed("an arrangement lacks a piece");
      }
      rows.accept(Squeeze.unpackStored(piece));
    }
  }

  /** After a checkpoint has been written that names none of them. */
  public void erase() {
    if (!disk.scan(prefix, Space.after(prefix), 1, 1).isEmpty()) {
      disk.write(new Batch().deletePrefix(prefix));
    }
  }
}
