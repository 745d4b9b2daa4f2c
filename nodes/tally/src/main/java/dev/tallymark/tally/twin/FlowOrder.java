package dev.tallymark.tally.twin;

import dev.tallymark.node.link.ProgramSet;
import org.jspecify.annotations.Nullable;

/**
 * What a twin has ordered on one depot's live flow. One amendment at a time is under way, so
 * changes that come faster than the depot replies go together, and never hold up the running
 * programs.
 */
final class FlowOrder {
  private record Unconfirmed(Subscriptions subscriptions, boolean handsOver) {}

  private Subscriptions confirmed;
  private long amendments;
  private @Nullable Unconfirmed unconfirmed;
  private boolean owesHandOver;

  FlowOrder(Subscriptions opening) {
    confirmed = opening;
  }

  /** What the last seal speaks of. */
  Subscriptions confirmed() {
    return confirmed;
  }

  /** Whether a seal that is on its way may speak of one of these programs. */
  boolean mayNameAnyOf(ProgramSet programs) {
    return programs.stream()
        .anyMatch(
            id ->
                confirmed.programs().has(id)
                    || (unconfirmed != null && unconfirmed.subscriptions.programs().has(id)));
  }

  /** A backfill has taken some programs further than this flow has. */
  void oweHandOver() {
    owesHandOver = true;
  }

  boolean owesHandOver() {
    return owesHandOver;
  }

  /** Whether the last seal may still call programs far behind that a backfill has brought near. */
  boolean isHandingOver() {
    return owesHandOver || (unconfirmed != null && unconfirmed.handsOver);
  }

  boolean differsFrom(Subscriptions wanted, boolean readersCount) {
    Subscriptions.Changes changes = wanted.since(confirmed);
    return owesHandOver || changes.changesWork() || (readersCount && !changes.rows().isEmpty());
  }

  boolean mayAmend() {
    return unconfirmed == null;
  }

  /** Returns the number of the amendment. */
  long amend(Subscriptions wanted) {
    unconfirmed = new Unconfirmed(wanted, owesHandOver);
    owesHandOver = false;
    return amendments + 1;
  }

  boolean couldCount(long counted) {
    return counted == amendments || (unconfirmed != null && counted == amendments + 1);
  }

  /** Takes a seal's count of amendments, and says whether that confirms one. */
  boolean sealed(long counted) {
    if (unconfirmed == null || counted == amendments) {
      return false;
    }
    confirmed = unconfirmed.subscriptions;
    unconfirmed = null;
    amendments = counted;
    return true;
  }
}
