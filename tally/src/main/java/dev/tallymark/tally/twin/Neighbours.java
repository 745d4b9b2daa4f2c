package dev.tallymark.tally.twin;

import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.TwinName;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Roster;
import dev.tallymark.tally.exchange.Finished;
import dev.tallymark.tally.exchange.Mostly;
import dev.tallymark.tally.exchange.StageCuts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far the shards, this one too, have finished the stages that feed later ones. From that and
 * the depots' cuts it works out the cut that each stage here may be given.
 */
final class Neighbours {
  private record Pair(StageCuts known, StageCuts stated) {}

  /** {@code unnamed} are the programs that run here, and of which it says nothing. */
  private record Heard(Finished statement, List<Long> unnamed) {}

  private final Roster founders;
  private final List<Mostly<StageCuts>> byShard = new ArrayList<>();
  private final Map<TwinName, Heard> heard = new LinkedHashMap<>();
  private ProgramSet programs = ProgramSet.NONE;
  private int lastFeeder;

  Neighbours(int shards, Roster founders) {
    this.founders = founders;
    IntStream.range(0, shards).forEach(_ -> byShard.add(new Mostly<>(StageCuts.NONE)));
  }

  /** {@code staged} are the programs with several stages here, the last at most {@code deepest}. */
  void follow(ProgramSet staged, int deepest) {
    List<Long> added = staged.without(programs);
    programs = staged;
    lastFeeder = deepest - 1;
    for (Mostly<StageCuts> known : byShard) {
      known.exceptions().keySet().retainAll(staged);
      added.forEach(program -> known.exceptions().put(program, StageCuts.NONE));
    }
    heard.replaceAll((_, last) -> note(last.statement));
    if (!added.isEmpty()) {
      // Its tuples were refused until now, but a program need not have had any.
      heard.forEach((twin, last) -> learn(twin.shard(), last));
    }
  }

  void sealed(TwinName twin, In in) {
    Heard last = heard.get(twin);
    Finished statement =
        Finished.read(in, founders, last == null ? Finished.NOTHING : last.statement);
    Heard now =
        last != null && last.statement.programs().equals(statement.programs())
            ? new Heard(statement, last.unnamed)
            : note(statement);
    heard.put(twin, now);
    learn(twin.shard(), now);
  }

  /** The cuts under which each stage has been given all its tuples. */
  Mostly<StageCuts> inputs(Mostly<Cut> depots) {
    var inputs = new Mostly<>(meet(depots.usual(), byShard.stream().map(Mostly::usual).toList()));
    var made = new HashMap<List<Object>, StageCuts>();
    Function<Long, StageCuts> make =
        program -> {
          Cut cut = depots.of(program);
          List<StageCuts> shards = byShard.stream().map(known -> known.of(program)).toList();
          return made.computeIfAbsent(List.of(cut, shards), _ -> meet(cut, shards));
        };
    Stream.concat(Stream.of(depots), byShard.stream())
        .flatMap(mostly -> mostly.exceptions().keySet().stream())
        .forEach(program -> inputs.exceptions().computeIfAbsent(program, make));
    return inputs;
  }

  private Heard note(Finished statement) {
    return new Heard(statement, programs.without(statement.programs()));
  }

  private void learn(int shard, Heard last) {
    Mostly<StageCuts> known = byShard.get(shard);
    Finished statement = last.statement;
    var next = new Mostly<>(newer(known.usual(), statement.cuts().usual()));
    var unusual = new TreeSet<>(known.exceptions().keySet());
    unusual.addAll(statement.cuts().exceptions().keySet());
    unusual.addAll(last.unnamed);
    unusual.removeIf(program -> !programs.has(program));
    var chosen = new HashMap<Pair, Optional<StageCuts>>();
    for (long program : unusual) {
      StageCuts stated =
          statement.programs().has(program) ? statement.cuts().of(program) : StageCuts.NONE;
      chosen
          .computeIfAbsent(
              new Pair(known.of(program), stated),
              pair ->
                  Optional.of(newer(pair.known, pair.stated))
                      .filter(cuts -> !cuts.agreesThrough(lastFeeder, next.usual())))
          .ifPresent(cuts -> next.exceptions().put(program, cuts));
    }
    byShard.set(shard, next);
  }

  private StageCuts newer(StageCuts known, StageCuts stated) {
    return StageCuts.of(lastFeeder, stage -> newer(known.at(stage), stated.at(stage)));
  }

  /** One twin's cut stands for its shard until a twin has one that is ahead somewhere (I3). */
  private static @Nullable Cut newer(@Nullable Cut known, @Nullable Cut stated) {
    if (stated == null || (known != null && known.includes(stated))) {
      return known;
    }
    return stated;
  }

  private StageCuts meet(Cut depots, List<StageCuts> shards) {
    var cuts = new ArrayList<>(List.of(depots));
    for (int feeder = 1; feeder <= lastFeeder && cuts.size() == feeder; feeder++) {
      int stage = feeder;
      List<Cut> finished =
          shards.stream().flatMap(one -> Stream.ofNullable(one.at(stage))).toList();
      if (finished.size() == shards.size()) {
        cuts.add(finished.stream().reduce(cuts.getLast(), Cut::meet));
      }
    }
    return StageCuts.of(cuts.size(), stage -> cuts.get(stage - 1));
  }
}
