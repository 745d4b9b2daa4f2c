package dev.tallymark.tally.exchange;

import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Roster;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Reads the cuts of one twin's statements. Each program that is behind has its own, which seldom
 * moves. It is then the same object as before, and takes no time to decode or compare.
 */
public final class StatedCuts {
  /** A statement may have hundreds of kilobytes, which are hashed once, and many at a time. */
  private record Encoded(ByteBuffer bytes, int hash) {
    Encoded(byte[] bytes) {
      this(ByteBuffer.wrap(bytes), Arrays.hashCode(bytes));
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Encoded encoded && bytes.equals(encoded.bytes);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private final Roster founders;
  private Map<Encoded, Cut> last = Map.of();

  public StatedCuts(Roster founders) {
    this.founders = founders;
  }

  static byte[] encode(Cut cut, Roster founders) {
    var out = new Out();
    write(cut, founders, out);
    return out.toBytes();
  }

  List<Cut> readList(In in) {
    var read = new HashMap<Encoded, Cut>();
    List<Cut> cuts = in.list(_ -> read.computeIfAbsent(new Encoded(in.bytes()), this::decode));
    last = read;
    return cuts;
  }

  private Cut decode(Encoded cut) {
    return last.get(cut) instanceof Cut known
        ? known
        : readCut(new In(cut.bytes.array()), founders);
  }

  private static void write(Cut cut, Roster founders, Out out) {
    List<String> newcomers =
        cut.roster().size() == founders.size()
            ? List.of()
            : cut.roster().names().stream().filter(depot -> founders.indexOf(depot) < 0).toList();
    out.list(newcomers, (depot, o) -> o.text(depot));
    cut.writeCloses(out.list(cut.roster().references(), (stream, o) -> o.natural(stream)));
  }

  private static Cut readCut(In in, Roster founders) {
    List<String> newcomers = in.list(In::text);
    List<Integer> references = in.list(In::index);
    if (!newcomers.isEmpty() || !references.equals(founders.references())) {
      return Cut.readCloses(
          new Roster(
              Stream.concat(founders.names().stream(), newcomers.stream()).toList(), references),
          in);
    }
    return Cut.readCloses(founders, in);
  }
}
