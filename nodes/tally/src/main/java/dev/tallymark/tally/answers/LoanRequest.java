package dev.tallymark.tally.answers;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What a borrower sends with each pull. A lane may have thousands of logs, so it speaks only of the
 * next few, and the lender keeps nothing between pulls.
 *
 * @param isWholeLane whether it wants the lender's places, and so also logs that it has not heard
 *     of
 * @param evidenceAfter it lacks no answer that is stamped up to this time
 * @param claims by origin, from the cursor's log on
 * @param lastOrigin the claims say nothing of later logs
 */
record LoanRequest(
    boolean isWholeLane, long evidenceAfter, Map<Long, LogClaim> claims, long lastOrigin) {
  /** Empty if that log is not wanted. */
  Optional<LogClaim> claimOf(long origin) {
    return Optional.ofNullable(claims.getOrDefault(origin, isWholeLane ? LogClaim.NOTHING : null));
  }

  Out write(Out out) {
    return out.flag(isWholeLane)
        .signed(evidenceAfter)
        .list(claims.entrySet(), (one, o) -> one.getValue().write(o.natural(one.getKey())))
        .natural(lastOrigin);
  }

  static LoanRequest read(In in) {
    boolean isWholeLane = in.flag();
    long evidenceAfter = in.signed();
    var claims = new TreeMap<Long, LogClaim>();
    for (int left = in.index(); left > 0; left--) {
      claims.put(in.natural(), LogClaim.read(in));
    }
    return new LoanRequest(isWholeLane, evidenceAfter, claims, in.natural());
  }
}
