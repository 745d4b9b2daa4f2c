package dev.tallymark.node.fleet;

import java.util.Collections;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** What issuing and revoking make of a fleet's tokens. Empty means refused. */
final class TokenChanges {
  /** Every node holds them all. */
  static final int MOST = 20_000;

  private TokenChanges() {}

  static Optional<SortedMap<String, Bearer>> issue(Fleet fleet, Change.IssueToken issue) {
    var tokens = new TreeMap<>(fleet.tokens());
    // Only when it must be, since the clock that says so may be wrong.
    if (tokens.size() >= MOST) {
      tokens.values().removeIf(bearer -> bearer.expires() <= issue.now());
    }
    Bearer held = tokens.putIfAbsent(issue.hash(), issue.bearer());
    boolean refused =
        (held != null && !held.equals(issue.bearer()))
            || tokens.size() > MOST
            || (issue.bearer().grant() instanceof Grant.AtDepot grant
                && !fleet.sites().containsKey(grant.depot()));
    return refused ? Optional.empty() : Optional.of(Collections.unmodifiableSortedMap(tokens));
  }

  /** Nobody could issue another token once the last admin's had gone. */
  static Optional<SortedMap<String, Bearer>> revoke(Fleet fleet, String hash) {
    var tokens = new TreeMap<>(fleet.tokens());
    boolean wasAdmins = tokens.remove(hash) instanceof Bearer gone && gone.isAdmin();
    return wasAdmins && tokens.values().stream().noneMatch(one -> one.isAdmin() && one.isForEver())
        ? Optional.empty()
        : Optional.of(Collections.unmodifiableSortedMap(tokens));
  }
}
