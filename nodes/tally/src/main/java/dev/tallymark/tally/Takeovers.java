package dev.tallymark.tally;

import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.answers.Answers;
import dev.tallymark.tally.replace.Replacements;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Says which successors may take over. Nothing would give the answers before a successor's start
 * again, so two tally nodes must have saved them (I8). And both twins of each of its shards must be
 * level with the run that answers now, so that no answer is later for it, even if a node then dies.
 */
final class Takeovers {
  /** For so long it waits for nodes that are behind, which would have to copy the answers. */
  private static final long LAGGARDS_MILLIS = 3_000;

  private static final long DEPOTS_MILLIS = 5_000;

  private static final class Watch {
    /** The program's progress at the last look. */
    long target = Time.FOR_EVER;

    long askedSince = Long.MAX_VALUE;
    boolean isPastSaved;
  }

  private final Clock clock;
  private final Catalog catalog;
  private final Answers answers;
  private final Replacements replacements;

  /** By the successor's id. */
  private Map<Long, Watch> watches = Map.of();

  private boolean polling;
  private long depotsOnUntil = Long.MIN_VALUE;
  private long mayAskDepots = Long.MIN_VALUE;

  Takeovers(Clock clock, Catalog catalog, Answers answers, Replacements replacements) {
    this.clock = clock;
    this.catalog = catalog;
    this.answers = answers;
    this.replacements = replacements;
  }

  /** To be asked a few times a second, about all the runs that have a successor. */
  List<Change.Takeover> due(List<Deployment> runs) {

    var due = new ArrayList<Change.Takeover>();
    var toPoll = new ArrayList<Deployment>();
    var kept = new HashMap<Long, Watch>();
    for (Deployment run : runs) {
      Deployment successor = run.successor().orElseThrow();
      Watch watch = watches.getOrDefault(successor.id(), new Watch());
      kept.put(successor.id(), watch);
      long progress = answers.progress(run);
      watch.isPastSaved |= startOfSuccessor(run) <= run.startPoint().start();
      if (!watch.isPastSaved) {
        if (progress >= startOfSuccessor(run)) {
          watch.askedSince = Math.min(watch.askedSince, clock.steadyMillis());
          toPoll.add(run);
        }
      } else if ((watch.target != Time.NEVER || areAllDepotsOn(run))
          && answers.in(successor.lane()).haveAllTwinsReached(successor.id(), watch.target)) {
        due.add(new Change.Takeover(run.id(), successor.id()));
      }
      watch.target = progress;
    }
    watches = kept;
    poll(toPoll);
    return due;
  }

  /**
   * A twin catches up without a depot that has closed ahead and is off, so only a progress can
   * tell.
   */
  private boolean areAllDepotsOn(Deployment run) {
    if (clock.steadyMillis() >= mayAskDepots) {
      mayAskDepots = Long.MAX_VALUE;
      replacements.findSwitchedOff(
          run,
          List.of(),
          off -> {
            mayAskDepots = clock.steadyMillis() + DEPOTS_MILLIS;
            depotsOnUntil = off.sites().isEmpty() ? mayAskDepots : Long.MIN_VALUE;
          });
    }
    return clock.steadyMillis() < depotsOnUntil;
  }

  private static long startOfSuccessor(Deployment run) {
    return run.successor().orElseThrow().startPoint().start();
  }

  private void poll(List<Deployment> runs) {
    if (polling || runs.isEmpty()) {
      return;
    }
    polling = true;
    replacements.findSavedProgress(
        runs.stream().map(Deployment::origin).toList(),
        saved -> {
          polling = false;
          for (int i = 0; i < runs.size(); i++) {
            noteSaved(runs.get(i), saved.get(i));
          }
        });
  }

  private void noteSaved(Deployment run, long[] saved) {
    if (watches.get(run.successor().orElseThrow().id()) instanceof Watch watch) {
      int nodes = catalog.current().tallies().size();
      boolean isPatient = clock.steadyMillis() - LAGGARDS_MILLIS < watch.askedSince;
      watch.isPastSaved |=
          LongStream.of(saved).filter(progress -> progress >= startOfSuccessor(run)).count()
              >= (isPatient ? nodes : Math.min(2, nodes));
    }
  }
}
