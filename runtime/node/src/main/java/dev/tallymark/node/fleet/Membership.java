package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Which nodes, certificates and versions the fleet has shut out. The first two only grow.
 *
 * @param removed nodes that have been removed. Their names are never used again.
 * @param certifiedSince by node: its certificates that were issued before this time are revoked
 * @param gaps the last few, oldest first
 * @param addedIn by tally node: the {@linkplain Deployment#reign reign} that added it, unless it is
 *     a founder or an older build did that
 */
public record Membership(
    SortedSet<String> removed,
    SortedMap<String, Long> certifiedSince,
    List<VersionGap> gaps,
    SortedMap<String, Long> addedIn) {
  public static final Membership NONE =
      new Membership(
          Collections.emptySortedSet(),
          Collections.emptySortedMap(),
          List.of(),
          Collections.emptySortedMap());

  private static final int GAPS_KEPT = 8;

  public boolean isRevoked(String node, long issuedAt) {
    return issuedAt < certifiedSince.getOrDefault(node, Long.MIN_VALUE);
  }

  Membership without(String node) {
    var gone = new TreeSet<>(removed);
    gone.add(node);
    return new Membership(Collections.unmodifiableSortedSet(gone), certifiedSince, gaps, addedIn);
  }

  Membership revoking(String node, long issuedBefore) {
    var since = new TreeMap<>(certifiedSince);
    since.merge(node, issuedBefore, Math::max);
    return new Membership(removed, Collections.unmodifiableSortedMap(since), gaps, addedIn);
  }

  Membership withGap(VersionGap gap) {
    Stream<VersionGap> kept = gaps.stream().skip(Math.max(0, gaps.size() + 1 - GAPS_KEPT));
    return new Membership(
        removed, certifiedSince, Stream.concat(kept, Stream.of(gap)).toList(), addedIn);
  }

  Membership adding(String tally, long reign) {
    var more = new TreeMap<>(addedIn);
    more.put(tally, reign);
    return new Membership(removed, certifiedSince, gaps, Collections.unmodifiableSortedMap(more));
  }

  /** The reign that added a tally node, or 0 if that is not known. */
  public long reignThatAdded(String tally) {
    return addedIn.getOrDefault(tally, 0L);
  }

  /** No name is added twice, so a node that another reign has added is of a lost history. */
  public boolean wasAddedAgain(String tally, long firstReign) {
    return firstReign != 0 && addedIn.getOrDefault(tally, firstReign) != firstReign;
  }

  Membership narrowing(VersionGap narrower) {
    return withEachGap(
        gap ->
            gap.reign() == narrower.reign() && gap.contains(narrower.after())
                ? narrower.afterDoubtfulDisks(gap.followsDoubtfulDisks())
                : gap);
  }

  Membership withEachGap(UnaryOperator<VersionGap> change) {
    List<VersionGap> next = gaps.stream().map(change).toList();
    return next.equals(gaps) ? this : new Membership(removed, certifiedSince, next, addedIn);
  }

  /** Whether it may have had this gap, and dropped it for newer ones. */
  boolean mayHaveDropped(VersionGap gap) {
    return gaps.size() == GAPS_KEPT && gap.resumedAt() <= gaps.getFirst().after();
  }

  public void write(Out out) {
    out.list(removed, (node, o) -> o.text(node));
    out.list(certifiedSince.entrySet(), (one, o) -> o.text(one.getKey()).signed(one.getValue()));
    if (!gaps.isEmpty() || !addedIn.isEmpty()) {
      out.list(gaps, VersionGap::write);
      out.list(addedIn.entrySet(), (one, o) -> o.text(one.getKey()).fixed(one.getValue()));
    }
  }

  public static Membership read(In in) {
    var removed = new TreeSet<>(in.list(In::text));
    var certifiedSince = new TreeMap<String, Long>();
    for (int left = in.index(); left > 0; left--) {
      certifiedSince.put(in.text(), in.signed());
    }
    List<VersionGap> gaps = in.hasMore() ? List.copyOf(in.list(VersionGap::read)) : List.of();
    var addedIn = new TreeMap<String, Long>();
    for (int left = in.hasMore() ? in.index() : 0; left > 0; left--) {
      addedIn.put(in.text(), in.fixed());
    }
    return new Membership(removed, certifiedSince, gaps, addedIn);
  }
}
