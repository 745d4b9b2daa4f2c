package dev.tallymark.depot.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Tells the lines that the office has taken before. A line is known by what it says and by the key
 * that it came under, so a retry may have any of a call's lines, in any order.
 */
public final class ChangeReceipts {
  private static final int PAGE_ITEMS = 4_096;
  private static final int PAGE_BYTES = 1 << 20;

  private final Disk disk;
  private final Hasher hasher = new Hasher();

  ChangeReceipts(Disk disk) {
    this.disk = disk;
  }

  /** The lines of one call, and what came under its key before. */
  public final class Call {
    private final long request;
    private final OptionalLong firstLine;
    private final long[] hashes;
    private final Map<Long, Long> takenPlaces = new HashMap<>();
    private final Out taken = new Out();

    private Call(int stream, String key, OptionalLong firstLine, List<byte[]> lines) {
      this.firstLine = firstLine;
      Hasher.Hash seed = hasher.hash(0, key.getBytes(UTF_8));
      request = seed.first();
      hashes = lines.stream().mapToLong(line -> hasher.hash(seed.second(), line).first()).toArray();
      byte[] all = IndexKeys.REFERENCE_RECEIPTS.key(stream).fixed(request).toBytes();
      new PagedScan<>(disk, all, Space.after(all), item -> ChangeReceipt.read(new In(item.value())))
          .forEachRemaining(receipt -> receipt.addPlacesTo(takenPlaces));
    }

    /** Only a sender that numbers its lines can say the same again under one key, and mean it. */
    public boolean isRepeat(int line) {
      return takenPlaces.get(hashes[line]) instanceof Long place
          && (firstLine.isEmpty() || firstLine.getAsLong() + line <= place);
    }

    public void take(int line) {
      taken.fixed(hashes[line]).natural(firstLine.orElse(0) + line);
    }

    /** Empty if it has taken no line. */
    public Optional<ChangeReceipt> receipt(long nonce, long time) {
      return Optional.of(new ChangeReceipt(request, nonce, time, taken.toBytes()))
          .filter(receipt -> receipt.lines().length > 0);
    }
  }

  /** The lines are in a form that no column which is added changes. */
  public Call of(int stream, String key, OptionalLong firstLine, List<byte[]> lines) {
    return new Call(stream, key, firstLine, lines);
  }

  /** Some of those that outlast a purge, by time. {@code last} is of the page before. */
  public List<ChangeReceipt> page(int stream, long purged, Optional<ChangeReceipt> last) {
    byte[] from =
        last.map(receipt -> PagedScan.following(timeKey(stream, receipt)))
            .orElseGet(() -> after(stream, purged));
    byte[] end = Space.after(IndexKeys.REFERENCE_RECEIPT_TIMES.key(stream).toBytes());
    var page = new ArrayList<ChangeReceipt>();
    long bytes = 0;
    for (Disk.Item item : disk.scan(from, end, PAGE_ITEMS, PAGE_BYTES)) {
      byte[] receipt = requireNonNull(disk.get(item.value()));
      bytes += receipt.length;
      if (bytes > PAGE_BYTES && !page.isEmpty()) {
        break;
      }
      page.add(ChangeReceipt.read(new In(receipt)));
    }
    return page;
  }

  void add(int stream, ChangeReceipt receipt, Batch batch) {
    var value = new Out();
    receipt.write(value);
    byte[] key = key(stream, receipt);
    batch.put(key, value.toBytes()).put(timeKey(stream, receipt), key);
  }

  void remove(int stream, ChangeReceipt receipt, Batch batch) {
    batch.delete(key(stream, receipt)).delete(timeKey(stream, receipt));
  }

  /** Deletes a page of those that a purge has passed. */
  void sweepSome(int stream, long purged) {
    byte[] all = IndexKeys.REFERENCE_RECEIPT_TIMES.key(stream).toBytes();
    List<Disk.Item> due = disk.scan(all, after(stream, purged), PAGE_ITEMS, PAGE_BYTES);
    if (!due.isEmpty()) {
      var batch = new Batch();
      due.forEach(item -> batch.delete(item.key()).delete(item.value()));
      disk.write(batch);
    }
  }

  private static byte[] key(int stream, ChangeReceipt receipt) {
    return IndexKeys.REFERENCE_RECEIPTS
        .key(stream)
        .fixed(receipt.request())
        .fixed(receipt.nonce())
        .toBytes();
  }

  private static byte[] timeKey(int stream, ChangeReceipt receipt) {
    return timePrefix(stream, receipt.time()).fixed(receipt.nonce()).toBytes();
  }

  private static byte[] after(int stream, long time) {
    return Space.after(timePrefix(stream, time).toBytes());
  }

  private static Out timePrefix(int stream, long time) {
    return IndexKeys.REFERENCE_RECEIPT_TIMES.key(stream).fixed(time ^ Long.MIN_VALUE);
  }
}
