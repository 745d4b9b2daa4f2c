package dev.tallymark.bench.chaos;

import java.util.Locale;

/** A kind of fault. None takes every copy of a depot's facts. */
enum Fault {
  KILL_DEPOT_NODE(Harm.KILL, Target.DEPOT_NODE),
  KILL_DEPOT_NODE_TWICE(Harm.KILL_TWICE, Target.DEPOT_NODE),
  KILL_WHOLE_SITE(Harm.KILL, Target.SITE),
  PAUSE_DEPOT_NODE(Harm.PAUSE, Target.DEPOT_NODE),
  CUT_DEPOT_NODE(Harm.CUT, Target.DEPOT_NODE),
  CUT_WHOLE_SITE(Harm.CUT, Target.SITE),
  OLD_DEPOT_DISK(Harm.OLD_DISK, Target.DEPOT_NODE),
  EMPTY_DEPOT_DISK(Harm.EMPTY_DISK, Target.DEPOT_NODE),
  KILL_TALLY(Harm.KILL, Target.TALLY),
  KILL_TALLY_TWICE(Harm.KILL_TWICE, Target.TALLY),
  KILL_ALL_TALLIES(Harm.KILL, Target.ALL_TALLIES),
  PAUSE_TALLY(Harm.PAUSE, Target.TALLY),
  CUT_TALLY(Harm.CUT, Target.TALLY),
  OLD_TALLY_DISK(Harm.OLD_DISK, Target.TALLY),
  EMPTY_TALLY_DISK(Harm.EMPTY_DISK, Target.TALLY),
  STORM(Harm.STORM, Target.NETWORK);

  enum Harm {
    KILL,
    /** The second time, while it recovers from the first. */
    KILL_TWICE,
    PAUSE,
    CUT,
    OLD_DISK,
    EMPTY_DISK,
    STORM
  }

  enum Target {
    DEPOT_NODE,
    SITE,
    TALLY,
    ALL_TALLIES,
    NETWORK
  }

  final Harm harm;
  final Target target;

  Fault(Harm harm, Target target) {
    this.harm = harm;
    this.target = target;
  }

  /** Two faults go together if they cannot strike the same node. */
  boolean goesWith(Fault other) {
    return part() != other.part();
  }

  String words() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private Target part() {
    return switch (target) {
      case DEPOT_NODE, SITE -> Target.SITE;
      case TALLY, ALL_TALLIES -> Target.ALL_TALLIES;
      case NETWORK -> Target.NETWORK;
    };
  }
}
