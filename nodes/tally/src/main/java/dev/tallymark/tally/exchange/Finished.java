package dev.tallymark.tally.exchange;

import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Roster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * What a twin states to other shards: for these programs and no others (I3), it has sent all that
 * each stage derives under that stage's cut.
 */
public record Finished(ProgramSet programs, PerProgram<StageCuts> cuts) {
  public static final Finished NOTHING =
      new Finished(ProgramSet.NONE, new PerProgram<>(StageCuts.NONE));

  /**
   * Of the stages through {@code last}. Each cut is written once, and of its roster only the depots
   * that are not founders (I6).
   */
  public byte[] encode(int last, Roster founders) {
    var distinct = new LinkedHashMap<Cut, Integer>();
    var rows = new LinkedHashMap<List<Integer>, Integer>();
    ToLongFunction<StageCuts> rowOf =
        stages -> {
          var row = new ArrayList<Integer>();
          for (int stage = 1; stage <= last; stage++) {
            Cut cut = stages.at(stage);
            row.add(cut == null ? 0 : distinct.computeIfAbsent(cut, _ -> distinct.size() + 1));
          }
          return rows.computeIfAbsent(row, _ -> rows.size());
        };
    PerProgram<Long> numbered = cuts.map(rowOf::applyAsLong);
    Out tail = programs.write(new Out()).natural(numbered.usual());
    tail.natural(cuts.listed().size());
    numbered.forEachListed((program, row) -> tail.natural(program).natural(row));
    return new Out()
        .list(distinct.keySet(), (cut, out) -> out.bytes(StatedCuts.encode(cut, founders)))
        .list(rows.keySet(), (row, out) -> out.list(row, (cut, o) -> o.natural(cut)))
        .raw(tail.toBytes())
        .toBytes();
  }

  /** {@code before} is what the same twin stated last, and the reader is that twin's. */
  public static Finished read(In in, StatedCuts reader, Finished before) {
    List<Cut> distinct = reader.readList(in);
    List<StageCuts> rows =
        in.list(
            _ -> {
              List<Integer> row = in.list(In::index);
              return StageCuts.of(
                  row.size(),
                  stage ->
                      row.get(stage - 1) == 0 ? null : In.among(distinct, row.get(stage - 1) - 1));
            });
    ProgramSet programs = ProgramSet.read(in, before.programs);
    var cuts = new PerProgram<>(In.among(rows, in.index()));
    var exceptions = new HashMap<Long, StageCuts>();
    for (int left = in.index(); left > 0; left--) {
      exceptions.put(in.natural(), In.among(rows, in.index()));
    }
    return new Finished(programs, cuts.with(exceptions));
  }
}
