package dev.tallymark.depot.feed;

import dev.tallymark.depot.disclose.FlowTraffic;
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
  private final FlowTraffic traffic;
  private long now;
  private final Supplier<Fuel> fuel;

  /** The compressed parts of the next message, and the items that follow them. */
  private final List<byte[]> parts = new ArrayList<>();

  private final Out loose = new Out();
  private int bytesInParts;
  private boolean sent;
  private int scale = 1;

  FlowWriter(Outflow flow, long now, Supplier<Fuel> fuel) {
    this(flow, now, fuel, FlowTraffic.uncollected());
  }

  FlowWriter(Outflow flow, long now, Supplier<Fuel> fuel, FlowTraffic traffic) {
    this.traffic = traffic;
    this.flow = flow;
    this.now = now;
    this.fuel = fuel;
  }

  /** Makes its messages, and its flow's window, so many times the usual size. */
  FlowWriter scaled(int times) {
    scale = times;
    flow.scaleWindow(times);
    return this;
  }

  /** For a writer that keeps what it has gathered from one turn to the next. */
  void resume(long time) {
    now = time;
    sent = false;
  }

  void add(Item.Derived item) {
    int before = loose.size();
    item.write(loose);
    traffic.sentForProgram(item.program(), 1, loose.size() - before);
    flushIfFull();
  }

  /** Adds whole items of one program that are encoded already. */
  void addAll(byte[] items) {
    List<Item> read = Item.readAll(items);
    traffic.sentForProgram(((Item.Derived) read.getFirst()).program(), read.size(), items.length);
    loose.raw(items);
    flushIfFull();
  }

  /** Adds a block of an extract's whole items. */
  void add(SharedBlock block) {
    traffic.sentForExtract(block.extract(), block.tuples(), block.length());
    append(block);
  }

  /** Whether the block is compressed by itself. */
  static boolean sendsApart(SharedBlock block) {
    return block.length() >= LEAST_BYTES_APART;
  }

  private void append(SharedBlock block) {
    if (!sendsApart(block)) {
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
    traffic.sentForArrangement(arrangement, count, rows.length());
    append(rows);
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
      bytesInParts += loose.size();
      parts.add(Squeeze.pack(loose.take()));
    }
  }

  private void flushIfFull() {
    if (Packer.isFull((bytesInParts + loose.size()) / scale)) {
      flush();
    }
  }
}
