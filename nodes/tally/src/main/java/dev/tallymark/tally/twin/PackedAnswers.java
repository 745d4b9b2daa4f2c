package dev.tallymark.tally.twin;

import dev.tallymark.engine.PagedBytes;
import dev.tallymark.engine.Pages;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.twin.Notary.Held;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The answers that the {@link Notary} holds for one program, once they are too many for a list. A
 * depot sends all that follows from a close before that close's seal, so there may be millions.
 * They lie in the program's pages, which count against its quota and can go to disk.
 */
final class PackedAnswers {
  private static final int BUNDLE_BYTES = 300;
  private static final int GATE_BYTES = 150;
  private static final int NAME_BYTES = 56;

  private static final Need.Part ALWAYS_COVERED = new Need.Part(0, Time.NEVER, Depots.ALL);

  private record Gate(int stream, Depots depots) {}

  /** Some answers that were packed together. */
  private static final class Bundle {
    final PagedBytes contents;

    /** No answer of it can leave until one of these closes has come. Empty if that is not known. */
    final Map<Gate, Long> awaited = new LinkedHashMap<>();

    final long progress;
    long heapBytes = BUNDLE_BYTES;

    Bundle(PagedBytes contents, long progress) {
      this.contents = contents;
      this.progress = progress;
    }

    boolean mayHaveCovered(Cut cut) {
      return awaited.isEmpty()
          || awaited.entrySet().stream()
              .anyMatch(
                  one ->
                      covers(
                          cut,
                          new Need.Part(one.getKey().stream, one.getValue(), one.getKey().depots)));
    }
  }

  private final Pages pages;
  private final Set<Bundle> bundles = new LinkedHashSet<>();
  private long pagedBytes;
  private long heapBytes;
  private long looseBytes;

  /** No bundle has an answer that this cut covers. */
  private @Nullable Cut searchedUnder;

  PackedAnswers(Pages pages) {
    this.pages = pages;
  }

  boolean isEmpty() {
    return bundles.isEmpty();
  }

  /** With those of the program's answers that are held and not packed. */
  long bytes() {
    return pagedBytes + unpagedBytes();
  }

  long unpagedBytes() {
    return heapBytes + looseBytes;
  }

  long looseBytes() {
    return looseBytes;
  }

  void setLooseBytes(long bytes) {
    looseBytes = bytes;
  }

  /** The most progress that the program may report. */
  long limit() {
    return bundles.stream().mapToLong(bundle -> bundle.progress).min().orElse(Time.FOR_EVER);
  }

  void add(List<Held> answers, Cut cut) {
    var items = new Out();
    answers.forEach(one -> one.answer().write(items));
    var all = new Out().bytes(items.toBytes());
    answers.forEach(one -> all.signed(one.progress()));
    Bundle bundle =
        store(all.toBytes(), answers.stream().mapToLong(Held::progress).min().orElseThrow());
    for (Held one : answers) {
      List<Need.Part> parts = one.answer().tuple().need().parts();
      // A restored answer may lack nothing. Then its bundle is looked at with any cut.
      Need.Part part =
          parts.stream().filter(it -> !covers(cut, it)).findFirst().orElse(ALWAYS_COVERED);
      bundle.awaited.merge(new Gate(part.stream(), part.depots()), part.through(), Math::min);
    }
    for (Gate gate : bundle.awaited.keySet()) {
      int names = gate.depots instanceof Depots.Named named ? named.names().size() : 0;
      bundle.heapBytes += GATE_BYTES + (long) NAME_BYTES * names;
    }
    heapBytes += bundle.heapBytes - BUNDLE_BYTES;
  }

  /** Takes out one bundle of which the cut may cover some answers. Empty if there is none. */
  @SuppressWarnings("ReferenceEquality") // A new cut is a new object.
  List<Held> takeSome(Cut cut) {
    for (Iterator<Bundle> all = bundles.iterator(); cut != searchedUnder && all.hasNext(); ) {
      Bundle bundle = all.next();
      if (bundle.mayHaveCovered(cut)) {
        all.remove();
        var in = new In(bundle.contents.read());
        bundle.contents.free();
        pagedBytes -= bundle.contents.bytes();
        heapBytes -= bundle.heapBytes;
        var answers = new ArrayList<Held>();
        Item.readAll(in.bytes())
            .forEach(item -> answers.add(new Held((Item.Derived) item, in.signed())));
        return answers;
      }
    }
    searchedUnder = cut;
    return List.of();
  }

  void write(DataOutputStream out) throws IOException {
    out.writeInt(bundles.size());
    for (Bundle bundle : bundles) {
      out.writeLong(bundle.progress);
      out.writeInt(bundle.contents.length());
      out.write(bundle.contents.read());
    }
  }

  /** {@code reading} is told the size of each bundle before that is given its pages. */
  void restore(DataInputStream in, IntConsumer reading) throws IOException {
    for (int left = in.readInt(); left > 0; left--) {
      long progress = in.readLong();
      int length = in.readInt();
      reading.accept(length);
      store(in.readNBytes(length), progress);
    }
  }

  static void skip(DataInputStream in) throws IOException {
    for (int left = in.readInt(); left > 0; left--) {
      in.skipNBytes(Long.BYTES);
      in.skipNBytes(in.readInt());
    }
  }

  private Bundle store(byte[] bytes, long progress) {
    var bundle = new Bundle(new PagedBytes(bytes, pages), progress);
    bundles.add(bundle);
    pagedBytes += bundle.contents.bytes();
    heapBytes += BUNDLE_BYTES;
    searchedUnder = null;
    return bundle;
  }

  private static boolean covers(Cut cut, Need.Part part) {
    return cut.covers(new Need(List.of(part)));
  }
}
