package dev.tallymark.depot.feed;

import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Packer;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.flow.Outflow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Turns the items of one turn into the compressed messages of a flow. */
final class FlowWriter {
  /** A smaller block compresses better together with its neighbours. */
  private static final int LEAST_BYTES_APART = 1_024;

  private final Outflow flow;
  private long now;
  private final Supplier<Fuel> fuel;

  /** The compressed parts of the next message, and the items that follow them. */
  private final List<byte[]> parts = new ArrayList<>();

  private final Out loose = new Out();
  private int bytesInParts;
  private boolean sent;

  FlowWriter(Outflow flow, long now, Supplier<Fuel> fuel) {
    this.flow = flow;
    this.now = now;
    this.fuel = fuel;
  }

  /** For a writer that keeps what it has gathered from one turn to the next. */
  void resume(long time) {
    now = time;
    sent = false;
  }

  void add(Item item) {
    item.write(loose);
    flushIfFull();
  }

  /** Adds whole items that are encoded already. */
  void addAll(byte[] items) {
    loose.raw(items);
    flushIfFull();
  }

  /** Adds a block of whole items. */
  void add(SharedBlock block) {
    if (block.length() < LEAST_BYTES_APART) {
      loose.raw(block.items());
    } else {
      compressLoose();
      parts.add(block.compressed(fuel.get()));
      bytesInParts += block.length();
    }
    flushIfFull();
  }

  /** Adds an {@link Item.Rows}. Only its rows are shared, since each twin has its own ids. */
  void addRows(long arrangement, long position, int firstFact, int count, SharedBlock rows) {
    Item.Rows.writeHead(loose, arrangement, position, firstFact, count, rows.length());
    add(rows);
  }

  void flush() {
    compressLoose();
    if (!parts.isEmpty()) {
      flow.send(Squeeze.join(parts), now);
      parts.clear();
      bytesInParts = 0;
      sent = true;
    }
  }

  boolean hasSent() {
    return sent;
  }

  private void compressLoose() {
    if (loose.size() > 0) {
      fuel.get().spendOnBytes(loose.size());
      parts.add(Squeeze.pack(loose.toBytes()));
      bytesInParts += loose.size();
      loose.clear();
    }
  }

  private void flushIfFull() {
    if (Packer.isFull(bytesInParts + loose.size())) {
      flush();
    }
  }
}
