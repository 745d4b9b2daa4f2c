package dev.tallymark.tally.exchange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.LinkedHashMap;
import java.util.List;

/** What a twin states to other shards: it has sent all that one stage derives under this cut. */
public record Finished(long program, int stage, Cut cut) {

  /** Stages mostly share their cuts, and each is written once (I6). */
  public static byte[] encode(List<Finished> stages) {
    var cuts = new LinkedHashMap<Cut, Integer>();
    stages.forEach(stage -> cuts.putIfAbsent(stage.cut, cuts.size()));
    return new Out()
        .list(cuts.keySet(), Cut::write)
        .list(
            stages,
            (s, out) ->
                out.natural(s.program).natural(s.stage).natural(requireNonNull(cuts.get(s.cut))))
        .toBytes();
  }

  public static List<Finished> read(In in) {
    List<Cut> cuts = in.list(Cut::read);
    return in.list(_ -> new Finished(in.natural(), in.index(), cuts.get(in.index())));
  }
}
