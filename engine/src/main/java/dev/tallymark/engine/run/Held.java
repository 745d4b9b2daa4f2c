package dev.tallymark.engine.run;

import dev.tallymark.engine.store.Codec;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.wait.Waiting;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;

/** Some values, and then those of the rows of some holders, one at a time. */
final class Held implements Iterator<byte[]> {
  private final Iterator<byte[]> first;
  private final List<Holder> holders;
  private final Codec codec;
  private int holder;
  private int row = Rows.NONE;

  Held(List<byte[]> first, List<Holder> holders, Codec codec) {
    this.first = first.iterator();
    this.holders = holders;
    this.codec = codec;
    moveOn();
  }

  @Override
  public boolean hasNext() {
    return first.hasNext() || holder < holders.size();
  }

  @Override
  public byte[] next() {
    if (first.hasNext()) {
      return first.next();
    }
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    byte[] values = codec.encode(holders.get(holder).store(), row);
    moveOn();
    return values;
  }

  private void moveOn() {
    while (holder < holders.size()) {
      row = holders.get(holder).store().rows().after(row);
      if (row == Rows.NONE) {
        holder++;
      } else if (!holders.get(holder).store().isGone(row)
          && !(holders.get(holder).waiting() instanceof Waiting rows
              && rows.cancelled().has(row))) {
        return;
      }
    }
  }
}
