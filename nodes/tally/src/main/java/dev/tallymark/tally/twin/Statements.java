package dev.tallymark.tally.twin;

import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.Finished;
import dev.tallymark.tally.exchange.PerProgram;
import dev.tallymark.tally.exchange.Report;
import dev.tallymark.tally.exchange.StageCuts;
import dev.tallymark.tally.links.LinkReceipt;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongFunction;

/** Words what a twin has finished, for the other shards and for the answers. */
final class Statements {
  private static final int LISTED_PER_MILLI = 16;

  private final Roster founders;
  private final Map<Gauge, ProgramSet> groups = new LinkedHashMap<>();
  private final Long2ObjectMap<Gauge> gauges = new Long2ObjectOpenHashMap<>();
  private ProgramSet programs = ProgramSet.NONE;
  private ProgramSet staged = ProgramSet.NONE;
  private int deepest = 1;
  private PerProgram<StageCuts> finished = new PerProgram<>(StageCuts.NONE);

  private Optional<LinkReceipt> receipt = Optional.empty();

  Statements(Roster founders) {
    this.founders = founders;
  }

  /** {@code gaugeOf} is asked only about the programs that are new. */
  void follow(ProgramSet running, LongFunction<Gauge> gaugeOf) {
    ProgramSet gone = programs.without(running);
    gone.forEach(program -> gauges.remove((long) program));
    groups.replaceAll((_, members) -> members.without(gone));
    groups.values().removeIf(ProgramSet::isEmpty);
    var added = new LinkedHashMap<Gauge, List<Long>>();
    for (long program : running.without(programs)) {
      Gauge gauge = gaugeOf.apply(program);
      gauges.put(program, gauge);
      added.computeIfAbsent(gauge, _ -> new ArrayList<>()).add(program);
    }
    added.forEach(
        (gauge, members) -> groups.merge(gauge, ProgramSet.of(members), ProgramSet::union));
    programs = running;
    deepest = groups.keySet().stream().mapToInt(Gauge::lastStage).reduce(1, Math::max);
    staged =
        groups.entrySet().stream()
            .filter(group -> group.getKey().lastStage() > 1)
            .map(Map.Entry::getValue)
            .reduce(ProgramSet.NONE, ProgramSet::union);
    // What was usual is not true of a new program.
    finished = new PerProgram<>(StageCuts.NONE);
  }

  /** The programs with more than one stage here. */
  ProgramSet staged() {
    return staged;
  }

  int deepest() {
    return deepest;
  }

  /** All that follows from these cuts has left the engines. */
  void finish(PerProgram<StageCuts> cuts, Optional<LinkReceipt> forLinks) {
    receipt = forLinks;
    finished = cuts;
  }

  /**
   * How long the next statement should wait. Every other twin and node reads each program that this
   * one lists, so thousands of backfills would otherwise fill their threads.
   */
  long restMillis() {
    return finished.listed().size() / LISTED_PER_MILLI;
  }

  /** The progress of its engines at the last {@link #finish}. */
  long reached(long program) {
    return gauges.get(program) instanceof Gauge gauge
        ? gauge.read(finished.of(program))
        : Time.NEVER;
  }

  byte[] toShards(TickPiles piles) {
    StageCuts usual = finished.usual();
    PerProgram<StageCuts> cuts =
        PerProgram.listing(
            usual,
            finished.listed().intersection(staged),
            program -> {
              StageCuts own = finished.of(program);
              return own.agreesThrough(gauges.get(program).lastStage() - 1, usual) ? null : own;
            });
    Out all = new Out().raw(new Finished(staged, cuts).encode(deepest - 1, founders));
    piles.write(all);
    receipt.ifPresent(forLinks -> forLinks.write(all));
    return all.toBytes();
  }

  /** {@code limits} are for the programs whose answers are held back. */
  byte[] toAnswers(
      long version,
      long writeOffRound,
      boolean current,
      Map<Long, Long> limits,
      List<Suspended> suspended) {
    var stated = new ArrayList<Report.Group>();
    var others = new TreeMap<Long, List<Long>>();
    ProgramSet unusual = finished.listed().union(ProgramSet.of(limits.keySet()));
    groups.forEach(
        (gauge, members) -> {
          long usual = gauge.read(finished.usual());
          stated.add(new Report.Group(members, usual));
          var read = new IdentityHashMap<StageCuts, Long>();
          LongFunction<StageCuts> cuts = finished.cursor();
          for (Long program : members.intersection(unusual)) {
            long through =
                Math.min(
                    read.computeIfAbsent(cuts.apply(program), gauge::read),
                    limits.getOrDefault(program, Time.FOR_EVER));
            if (through != usual) {
              others.computeIfAbsent(through, _ -> new ArrayList<>()).add(program);
            }
          }
        });
    List<Report.Group> exceptions =
        others.entrySet().stream()
            .map(one -> new Report.Group(ProgramSet.of(one.getValue()), one.getKey()))
            .toList();
    return new Report(version, writeOffRound, current, stated, exceptions, suspended).encode();
  }
}
