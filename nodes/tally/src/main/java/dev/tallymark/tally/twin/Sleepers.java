package dev.tallymark.tally.twin;

import dev.tallymark.engine.Due;
import dev.tallymark.seal.Cut;
import dev.tallymark.tally.exchange.PerProgram;
import dev.tallymark.tally.exchange.StageCuts;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;

/** The programs at rest, by the earliest times that they wait for. A cut looks at no others. */
final class Sleepers {
  private record Alarm(int stage, int dial, long time, long program) implements Comparable<Alarm> {
    @Override
    public int compareTo(Alarm other) {
      int order = stage != other.stage ? stage - other.stage : dial - other.dial;
      order = order != 0 ? order : Long.compare(time, other.time);
      return order != 0 ? order : Long.compare(program, other.program);
    }
  }

  private final TreeSet<Alarm> alarms = new TreeSet<>();
  private final Long2ObjectMap<List<Alarm>> byProgram = new Long2ObjectOpenHashMap<>();

  /** {@code dues} has one for each stage, from stage 1 on. */
  void file(long program, List<Due> dues) {
    var own = new ArrayList<Alarm>();
    for (int stage = 1; stage <= dues.size(); stage++) {
      Due due = dues.get(stage - 1);
      for (int dial = 0; dial < due.dials(); dial++) {
        OptionalLong time = due.at(dial);
        if (time.isPresent()) {
          own.add(new Alarm(stage, dial, time.getAsLong(), program));
        }
      }
    }
    if (!own.equals(byProgram.getOrDefault(program, List.of()))) {
      forget(program);
      byProgram.put(program, own);
      own.forEach(alarms::add);
    }
  }

  void forget(long program) {
    if (byProgram.remove(program) instanceof List<Alarm> own) {
      own.forEach(alarms::remove);
    }
  }

  /** Every program that these cuts could move, the oldest first. */
  SortedSet<Long> reachedBy(PerProgram<StageCuts> all) {
    var reached = new TreeSet<Long>();
    all.forEachListed(
        (program, own) -> {
          for (Alarm alarm : byProgram.getOrDefault(program, List.of())) {
            if (own.at(alarm.stage) instanceof Cut cut
                && Due.reading(cut, alarm.dial) >= alarm.time) {
              reached.add(program);
            }
          }
        });
    StageCuts cuts = all.usual();
    for (int stage = 1; stage <= cuts.last(); stage++) {
      Cut cut = cuts.at(stage);
      for (int dial = 0; cut != null && dial < Due.dials(cut.streams()); dial++) {
        var first = new Alarm(stage, dial, Long.MIN_VALUE, Long.MIN_VALUE);
        var last = new Alarm(stage, dial, Due.reading(cut, dial), Long.MAX_VALUE);
        for (Alarm alarm : alarms.subSet(first, last)) {
          if (!all.listed().has(alarm.program)) {
            reached.add(alarm.program);
          }
        }
      }
    }
    return reached;
  }
}
