package dev.tallymark.engine.run;

import dev.tallymark.engine.PagedBytes;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Tuple;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an engine has been given and has yet to look at, in order. Only the first tuples of a long
 * queue are objects. The others are packed into pages, and can go to the disk as state can.
 */
final class InputQueue {
  sealed interface Input {}

  record Fact(Port port, int stream, byte[] values) implements Input {}

  /** {@code port} is a position among the tables that receive tuples. */
  record Received(int port, Tuple tuple) implements Input {
    void write(Out out) {
      tuple.write(out.natural(port));
    }

    static Received read(In in) {
      return new Received(in.index(), Tuple.read(in));
    }
  }

  record Advance(Cut cut) implements Input {}

  /** Some tuples in their written form. It is never the first of the queue. */
  private static final class Bundle implements Input {
    final PagedBytes contents;

    /** The queue, and a picture that has yet to write it. */
    int owners = 1;

    Bundle(PagedBytes contents) {
      this.contents = contents;
    }

    void release() {
      if (--owners == 0) {
        contents.free();
      }
    }
  }

  /** The tuples that waited at one moment, to be saved while the queue goes on. */
  static final class Picture {
    private final Deque<Received> loose = new ArrayDeque<>();
    private final Deque<Bundle> bundles = new ArrayDeque<>();
    private byte[] unbundled = {};
    private long tuples;

    long tuples() {
      return tuples;
    }

    /** Adds one that waits elsewhere. */
    void add(Received tuple) {
      loose.add(tuple);
      tuples++;
    }

    boolean isEmpty() {
      return loose.isEmpty() && bundles.isEmpty() && unbundled.length == 0;
    }

    /** Some more of them, for {@link #addSaved}. */
    byte[] take() {
      if (bundles.poll() instanceof Bundle bundle) {
        byte[] bytes = bundle.contents.read();
        bundle.release();
        return bytes;
      }
      Out some = new Out().raw(unbundled);
      unbundled = new byte[0];
      while (some.size() < BUNDLE_BYTES && loose.poll() instanceof Received tuple) {
        tuple.write(some);
      }
      return some.toBytes();
    }

    void abandon() {
      bundles.forEach(Bundle::release);
      bundles.clear();
    }
  }

  private static final int INPUT_BYTES = 48;

  /** With their needs, they take several times as much of the heap. */
  private static final long MOST_LOOSE_BYTES = 2 << 20;

  /** Just under a page, which the last tuple then seldom overruns. */
  private static final int BUNDLE_BYTES = (int) (Pages.pageBytes() - Pages.pageBytes() / 32);

  private static final int SHORT_QUEUE = 256;

  private final Pages pages;
  private ArrayDeque<Input> inputs = new ArrayDeque<>();

  /** The tuples after all of {@link #inputs}, which are too few for a bundle. */
  private @Nullable Out unbundled;

  private int longest;
  private long looseBytes;
  private long pagedBytes;
  private long packedTuples;

  /** What the packed tuples will count once they are loose. */
  private long packedWeight;

  InputQueue(Pages pages) {
    this.pages = pages;
  }

  void add(Input input) {
    if (input instanceof Received tuple && (packedTuples > 0 || looseBytes > MOST_LOOSE_BYTES)) {
      pack(tuple);
      return;
    }
    endBundle();
    inputs.add(input);
    looseBytes += weightOf(input);
    longest = Math.max(longest, inputs.size());
  }

  /** Takes what {@link Picture#take} gave, and says how many tuples that were. */
  int addSaved(byte[] saved) {
    List<Received> tuples = readAll(saved);
    tuples.forEach(this::add);
    return tuples.size();
  }

  static int countSaved(byte[] saved) {
    return readAll(saved).size();
  }

  boolean isEmpty() {
    return inputs.isEmpty() && unbundled == null;
  }

  @Nullable Input peek() {
    if (inputs.peek() instanceof Bundle bundle) {
      inputs.remove();
      unpack(bundle.contents.read());
      pagedBytes -= bundle.contents.bytes();
      bundle.release();
    } else if (inputs.isEmpty() && unbundled != null) {
      unpack(unbundled.toBytes());
      unbundled = null;
    }
    return inputs.peek();
  }

  /** Removes what {@link #peek} has shown. */
  void remove() {
    looseBytes -= weightOf(inputs.remove());
  }

  /** From the first on. Some tuples may be hidden in inputs of another kind. */
  Iterator<Input> iterator() {
    return inputs.iterator();
  }

  /** An empty queue weighs nothing, so it must not keep the array of a long backlog. */
  void shrink() {
    if (longest > SHORT_QUEUE) {
      inputs = new ArrayDeque<>();
      longest = 0;
    }
  }

  /** Cuts are left out, since they are given again. */
  Picture picture() {
    var picture = new Picture();
    picture.tuples = packedTuples;
    picture.unbundled = unbundled == null ? picture.unbundled : unbundled.toBytes();
    for (Input input : inputs) {
      Invariant.check(!(input instanceof Fact), "an engine that takes facts is saved at rest");
      if (input instanceof Received tuple) {
        picture.add(tuple);
      } else if (input instanceof Bundle bundle) {
        bundle.owners++;
        picture.bundles.add(bundle);
      }
    }
    return picture;
  }

  /** About how many inputs wait. */
  long size() {
    return inputs.size() + packedTuples;
  }

  /** How much waits, whether or not it is packed. */
  long weight() {
    return looseBytes + packedWeight;
  }

  long pagedBytes() {
    return pagedBytes;
  }

  long unpagedBytes() {
    return looseBytes + (unbundled == null ? 0 : unbundled.size());
  }

  private void pack(Received tuple) {
    unbundled = unbundled == null ? new Out() : unbundled;
    tuple.write(unbundled);
    packedTuples++;
    packedWeight += weightOf(tuple);
    if (unbundled.size() >= BUNDLE_BYTES) {
      endBundle();
    }
  }

  private void endBundle() {
    if (unbundled != null) {
      var bundle = new Bundle(new PagedBytes(unbundled.toBytes(), pages));
      unbundled = null;
      inputs.add(bundle);
      pagedBytes += bundle.contents.bytes();
    }
  }

  private void unpack(byte[] packed) {
    for (Received tuple : readAll(packed).reversed()) {
      inputs.addFirst(tuple);
      packedTuples--;
      packedWeight -= weightOf(tuple);
      looseBytes += weightOf(tuple);
    }
    longest = Math.max(longest, inputs.size());
  }

  private static List<Received> readAll(byte[] packed) {
    var tuples = new ArrayList<Received>();
    for (var in = new In(packed); in.hasMore(); ) {
      tuples.add(Received.read(in));
    }
    return tuples;
  }

  private static long weightOf(Input input) {
    return INPUT_BYTES
        + switch (input) {
          case Fact fact -> fact.values.length;
          case Received received -> received.tuple.values().length;
          case Advance _, Bundle _ -> 0;
        };
  }
}
