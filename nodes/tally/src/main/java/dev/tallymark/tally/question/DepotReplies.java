package dev.tallymark.tally.question;

import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.node.lookup.LookupOutcome;
import dev.tallymark.node.lookup.LookupReply;
import java.util.List;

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
