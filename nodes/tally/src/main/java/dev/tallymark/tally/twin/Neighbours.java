package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.TwinName;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.Finished;
import dev.tallymark.tally.exchange.PerProgram;
import dev.tallymark.tally.exchange.StageCuts;
import dev.tallymark.tally.exchange.StatedCuts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far the shards, this one too, have finished the stages that feed later ones. From that and
 * the depots' cuts it works out the cut that each stage here may be given.
 */
final class Neighbours {

  /** What a statement has brought, in rising order of how soon it needs a cut. */
  enum News {
    NONE,
    /** Only programs that work through history have moved. */
    HISTORY,
    LIVE,
    /** The shard has finished a close of every depot. */
    WHOLE_CLOSE
  }

  /** {@code unnamed} are the programs that run here, and of which it says nothing. */
  private record Heard(Finished statement, ProgramSet unnamed) {}

  /** A twin that is further behind than this works through history. */
  private static final long LIVE_MILLIS = 60_000;

  /**
   * So often such a twin's cuts stand for its shard all the same, since they may be needed (I5).
   */
  private static final long TRAILING_MILLIS = 10_000;

  private final Roster founders;
  private final List<PerProgram<StageCuts>> byShard = new ArrayList<>();
  private final Map<TwinName, Heard> heard = new LinkedHashMap<>();
  private final Map<TwinName, StatedCuts> readers = new LinkedHashMap<>();
  private final Map<TwinName, Long> mayTrailAt = new LinkedHashMap<>();
  private ProgramSet programs = ProgramSet.NONE;
  private int lastFeeder;

  Neighbours(int shards, Roster founders) {
    this.founders = founders;
    IntStream.range(0, shards).forEach(_ -> byShard.add(new PerProgram<>(StageCuts.NONE)));
  }

  /** {@code staged} are the programs with several stages here, the last at most {@code deepest}. */
  void follow(ProgramSet staged, int deepest) {
    ProgramSet added = staged.without(programs);
    programs = staged;
    lastFeeder = deepest - 1;
    byShard.replaceAll(
        known ->
            known.with(known.listed().without(staged), _ -> null).with(added, _ -> StageCuts.NONE));
    heard.replaceAll((_, last) -> note(last.statement));
    if (!added.isEmpty()) {
      // Its tuples were refused until now, but a program need not have had any.
      heard.forEach((twin, last) -> learn(twin.shard(), last, false));
    }
  }

  News sealed(TwinName twin, In in, long nowMillis) {
    Heard last = heard.get(twin);
    StatedCuts reader = readers.computeIfAbsent(twin, _ -> new StatedCuts(founders));
    Finished statement =
        Finished.read(in, reader, last == null ? Finished.NOTHING : last.statement);
    Heard now =
        last != null && last.statement.programs().equals(statement.programs())
            ? new Heard(statement, last.unnamed)
            : note(statement);
    heard.put(twin, now);
    PerProgram<StageCuts> before = byShard.get(twin.shard());
    boolean mayTrail = nowMillis >= mayTrailAt.getOrDefault(twin, Long.MIN_VALUE);
    if (mayTrail) {
      mayTrailAt.put(twin, nowMillis + TRAILING_MILLIS);
    }
    learn(twin.shard(), now, mayTrail);
    PerProgram<StageCuts> after = byShard.get(twin.shard());
    Present present = Present.of(after.values());
    if (!present.equals(Present.of(before.values()))) {
      return News.WHOLE_CLOSE;
    }
    return Collections.max(
        before.combine(after, (then, since) -> newsOf(then, since, present)).values());
  }

  /** What a twin that has been heard stated last. */
  Finished lastOf(TwinName twin) {
    return requireNonNull(heard.get(twin)).statement;
  }

  private News newsOf(StageCuts before, StageCuts after, Present present) {
    if (before.agreesThrough(lastFeeder, after)) {
      return News.NONE; // mostly the shard's other twin has said the same already
    }
    return present.isFarAheadOf(after) ? News.HISTORY : News.LIVE;
  }

  /** The cuts under which each stage has been given all its tuples. */
  PerProgram<StageCuts> inputs(PerProgram<Cut> depots) {
    PerProgram<List<StageCuts>> shards = new PerProgram<>(List.of());
    for (PerProgram<StageCuts> known : byShard) {
      shards =
          shards.combine(
              known, (before, one) -> Stream.concat(before.stream(), Stream.of(one)).toList());
    }
    // A program with one stage hears nothing from the shards, and so needs no meet with them.
    PerProgram<StageCuts> direct = depots.map(cut -> StageCuts.of(1, _ -> cut));
    PerProgram<StageCuts> staged =
        PerProgram.listing(depots.usual(), depots.listed().intersection(programs), depots.cursor())
            .combine(shards, this::meet);
    LongFunction<StageCuts> ofDirect = direct.cursor();
    LongFunction<StageCuts> ofStaged = staged.cursor();
    ProgramSet.Cursor hasStages = programs.cursor();
    return PerProgram.listing(
        staged.usual(),
        direct.listed().union(staged.listed()),
        program -> (hasStages.has(program) ? ofStaged : ofDirect).apply(program));
  }

  private Heard note(Finished statement) {
    return new Heard(statement, programs.without(statement.programs()));
  }

  private void learn(int shard, Heard last, boolean mayTrail) {
    PerProgram<StageCuts> stated = last.statement.cuts().with(last.unnamed, _ -> StageCuts.NONE);
    PerProgram<StageCuts> next =
        byShard.get(shard).combine(stated, (known, since) -> newer(known, since, mayTrail));
    LongFunction<Optional<StageCuts>> unusual =
        next.map(own -> Optional.of(own).filter(_ -> !own.agreesThrough(lastFeeder, next.usual())))
            .cursor();
    byShard.set(
        shard,
        PerProgram.listing(
            next.usual(),
            next.listed().intersection(programs),
            id -> unusual.apply(id).orElse(null)));
  }

  private StageCuts newer(StageCuts known, StageCuts stated, boolean mayTrail) {
    StageCuts newest =
        StageCuts.of(
            lastFeeder,
            stage ->
                !mayTrail && trails(stated.at(stage), known.at(stage))
                    ? known.at(stage)
                    : newer(known.at(stage), stated.at(stage)));
    // Otherwise programs that have once been apart would never share their cuts again.
    for (StageCuts same : List.of(stated, known)) {
      if (same.last() == lastFeeder && newest.agreesThrough(lastFeeder, same)) {
        return same;
      }
    }
    return newest;
  }

  /** One twin's cut stands for its shard until a twin has one that is ahead somewhere (I3). */
  private static @Nullable Cut newer(@Nullable Cut known, @Nullable Cut stated) {
    if (stated == null || (known != null && known.includes(stated))) {
      return known;
    }
    return stated;
  }

  /**
   * Whether it is far behind, where the two differ. A slow twin is nearly always ahead somewhere,
   * as with a reference, and its cuts would keep taking every later stage back to its own pace.
   */
  private static boolean trails(@Nullable Cut stated, @Nullable Cut known) {
    if (stated == null || known == null) {
      return false;
    }
    long ofStated = Time.FOR_EVER;
    long ofKnown = Time.FOR_EVER;
    for (int stream = 0; stream < Math.min(stated.streams(), known.streams()); stream++) {
      if (stated.through(stream) != known.through(stream)) {
        ofStated = Math.min(ofStated, stated.furthest(stream));
        ofKnown = Math.min(ofKnown, known.through(stream));
      }
    }
    return Saturating.add(ofStated, LIVE_MILLIS) < ofKnown;
  }

  /** Null if some shard has finished no cut of that stage. */
  private static @Nullable Cut meet(Cut given, int stage, List<StageCuts> shards) {
    Cut least = given;
    for (StageCuts shard : shards) {
      if (!(shard.at(stage) instanceof Cut finished)) {
        return null;
      }
      least = least.meet(finished);
    }
    return least;
  }

  private StageCuts meet(Cut depots, List<StageCuts> shards) {
    var cuts = new ArrayList<Cut>();
    for (Cut cut = depots;
        cut != null;
        cut = cuts.size() > lastFeeder ? null : meet(cut, cuts.size(), shards)) {
      cuts.add(cut);
    }
    return StageCuts.of(cuts.size(), stage -> cuts.get(stage - 1));
  }
}
