package dev.tallymark.tally.exchange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Roster;
import java.util.LinkedHashMap;
import java.util.List;

/** What a twin states to other shards: it has sent all that one stage derives under this cut. */
public record Finished(long program, int stage, Cut cut) {

  /** Each cut is written once, and of its roster only the depots that are not founders (I6). */
  public static byte[] encode(List<Finished> stages, Roster founders) {
    var cuts = new LinkedHashMap<Cut, Integer>();
    stages.forEach(stage -> cuts.putIfAbsent(stage.cut, cuts.size()));
    return new Out()
        .list(cuts.keySet(), (cut, out) -> write(cut, founders, out))
        .list(
            stages,
            (s, out) ->
                out.natural(s.program).natural(s.stage).natural(requireNonNull(cuts.get(s.cut))))
        .toBytes();
  }

  public static List<Finished> read(In in, Roster founders) {
    List<Cut> cuts = in.list(_ -> readCut(in, founders));
    return in.list(_ -> new Finished(in.natural(), in.index(), cuts.get(in.index())));
  }

  private static void write(Cut cut, Roster founders, Out out) {
    List<String> newcomers =
        cut.roster().size() == founders.size()
            ? List.of()
            : cut.roster().names().stream().filter(depot -> founders.indexOf(depot) < 0).toList();
    cut.writeCloses(out.list(newcomers, (depot, o) -> o.text(depot)));
  }

  private static Cut readCut(In in, Roster founders) {
    List<String> newcomers = in.list(In::text);
    return Cut.readCloses(newcomers.isEmpty() ? founders : founders.and(new Roster(newcomers)), in);
  }
}
