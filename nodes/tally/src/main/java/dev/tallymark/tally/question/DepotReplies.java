package dev.tallymark.tally.question;

import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.node.lookup.LookupOutcome;
import dev.tallymark.node.lookup.LookupReply;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/** What the depots have said to one lookup. */
record DepotReplies(DepotPoll.Polled<LookupReply> polled) {
  /** The version of the catalog whose depots were asked. */
  Fleet fleet() {
    return polled.fleet();
  }

  DepotLogs logs() {
    return polled.logs();
  }

  /** One for each depot that is not silent. */
  List<LookupOutcome> outcomes() {
    return polled.replies().stream()
        .map(LookupReply::outcomes)
        .map(
            all ->
                polled.place() < all.size()
                    ? all.get(polled.place())
                    : LookupOutcome.NotServed.DECLINED)
        .toList();
  }

  /** As if the depots that ask for more time were silent. */
  DepotReplies withoutBusyDepots() {
    var ends = new TreeMap<>(logs().ends());
    var lengths = new TreeMap<>(logs().lengths());
    var silent = new ArrayList<>(logs().silent());
    var served = new ArrayList<LookupReply>();
    List<String> depots = List.copyOf(ends.keySet());
    List<LookupOutcome> outcomes = outcomes();
    for (int i = 0; i < depots.size(); i++) {
      if (outcomes.get(i) == LookupOutcome.NotServed.LATER) {
        ends.remove(depots.get(i));
        lengths.remove(depots.get(i));
        silent.add(depots.get(i));
      } else {
        served.add(polled.replies().get(i));
      }
    }
    Cut all = logs().closes();
    List<String> roster = all.roster().names();
    Set<String> unheard = Set.copyOf(silent);
    Cut.Closes closes =
        (stream, depot) ->
            unheard.contains(roster.get(depot))
                ? Time.NEVER
                : all.through(stream, roster.get(depot));
    var logs =
        new DepotLogs(
            new Cut(all.roster(), all.streams(), all.horizon(), closes), lengths, silent, ends);
    return new DepotReplies(new DepotPoll.Polled<>(fleet(), logs, served, polled.place()));
  }

  /**
   * Whether "every depot" means those that were asked (I7). A log can announce a newcomer, and then
   * close beyond its joining, before the catalog has admitted it.
   */
  boolean isRosterSettled() {
    WrittenOffSites lost = WrittenOffSites.of(fleet());
    return polled.replies().stream()
            .flatMap(reply -> reply.joiners().stream())
            .allMatch(depot -> logs().closes().roster().indexOf(depot) >= 0)
        && lost.newest().map(last -> lost.haveEnded(last.round())).orElse(true);
  }
}
