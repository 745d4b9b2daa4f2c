package dev.tallymark.node.estimate;

import dev.tallymark.node.estimate.Footprint.Claim;
import dev.tallymark.node.estimate.Footprint.Size;
import dev.tallymark.node.fleet.Priority;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The claims of many programs. Of those on one arrangement of a lane, only the largest counts. */
final class ClaimTotals {
  /** Equal claims that were estimated at different times may differ by up to this factor. */
  private static final double SAME_RATIO = 1.3;

  /** The sums of the claims that are on no arrangement, by their home. */
  private final Map<OptionalInt, Claim> own = new LinkedHashMap<>();

  private final Map<String, Claim> shared = new TreeMap<>();

  /** Returns the claims that ask for more than was claimed already. */
  List<Claim> add(Priority lane, Footprint footprint) {
    var added = new ArrayList<Claim>();
    for (Claim claim : footprint.claims()) {
      if (claim.arrangement().isEmpty()) {
        own.merge(claim.home(), claim, ClaimTotals::sum);
        added.add(claim);
        continue;
      }
      String name = lane.word() + " " + claim.arrangement().get();
      double known = shared.get(name) instanceof Claim other ? other.dayLater().bytes() : 0;
      if (claim.dayLater().bytes() > known) {
        shared.put(name, claim);
      }
      if (claim.dayLater().bytes() > known * SAME_RATIO) {
        added.add(claim);
      }
    }
    return added;
  }

  ClaimTotals copy() {
    var copy = new ClaimTotals();
    copy.own.putAll(own);
    copy.shared.putAll(shared);
    return copy;
  }

  private static Claim sum(Claim one, Claim other) {
    return new Claim(
        one.arrangement(),
        one.home(),
        one.caughtUp().plus(other.caughtUp(), 1),
        one.dayLater().plus(other.dayLater(), 1),
        "");
  }

  List<Claim> claims() {
    return Stream.concat(own.values().stream(), shared.values().stream()).toList();
  }

  /** What one tally node has to hold of these claims. */
  static Size sumAt(
      String node, List<List<String>> shards, List<Claim> claims, Function<Claim, Size> size) {
    double spread =
        (double) shards.stream().filter(on -> on.contains(node)).count() / shards.size();
    Size sum = Size.ZERO;
    for (Claim claim : claims) {
      double share = spread;
      if (claim.home().isPresent()) {
        share = shards.get(claim.home().getAsInt() % shards.size()).contains(node) ? 1 : 0;
      }
      sum = sum.plus(size.apply(claim), share);
    }
    return sum;
  }
}
