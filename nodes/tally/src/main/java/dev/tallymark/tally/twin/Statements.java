package dev.tallymark.tally.twin;

import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.Finished;
import dev.tallymark.tally.exchange.Mostly;
import dev.tallymark.tally.exchange.Report;
import dev.tallymark.tally.exchange.StageCuts;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;

/** Words what a twin has finished, for the other shards and for the answers. */
final class Statements {
  private static final int LISTED_PER_MILLI = 16;

  private final Roster founders;
  private final Map<Gauge, ProgramSet> groups = new LinkedHashMap<>();
  private final Long2ObjectMap<Gauge> gauges = new Long2ObjectOpenHashMap<>();
  private ProgramSet staged = ProgramSet.NONE;
  private int deepest = 1;
  private Mostly<StageCuts> finished = new Mostly<>(StageCuts.NONE);

  Statements(Roster founders) {
    this.founders = founders;
  }

  void follow(Collection<Evaluation> running) {
    var members = new LinkedHashMap<Gauge, List<Long>>();
    var several = new ArrayList<Long>();
    gauges.keySet().clear();
    deepest = 1;
    for (Evaluation evaluation : running) {
      long program = evaluation.program().id();
      Gauge gauge = evaluation.gauge();
      gauges.put(program, gauge);
      members.computeIfAbsent(gauge, _ -> new ArrayList<>()).add(program);
      deepest = Math.max(deepest, gauge.lastStage());
      if (gauge.lastStage() > 1) {
        several.add(program);
      }
    }
    groups.clear();
    members.forEach((gauge, programs) -> groups.put(gauge, ProgramSet.of(programs)));
    staged = ProgramSet.of(several);
    // What was usual is not true of a new program.
    finished = new Mostly<>(StageCuts.NONE);
  }

  /** The programs with more than one stage here. */
  ProgramSet staged() {
    return staged;
  }

  int deepest() {
    return deepest;
  }

  /** All that follows from these cuts has left the engines. */
  void finish(Mostly<StageCuts> cuts) {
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

  byte[] toShards() {
    StageCuts usual = finished.usual();
    Mostly<StageCuts> cuts =
        Mostly.listing(
            usual,
            finished.listed().intersection(staged),
            program -> {
              StageCuts own = finished.of(program);
              return own.agreesThrough(gauges.get(program).lastStage() - 1, usual) ? null : own;
            });
    return new Finished(staged, cuts).encode(deepest - 1, founders);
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
        (gauge, programs) -> {
          long usual = gauge.read(finished.usual());
          stated.add(new Report.Group(programs, usual));
          var read = new IdentityHashMap<StageCuts, Long>();
          LongFunction<StageCuts> cuts = finished.cursor();
          for (Long program : programs.intersection(unusual)) {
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
