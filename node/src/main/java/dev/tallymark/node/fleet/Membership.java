package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Collections;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Which nodes and certificates the fleet has shut out. Both only grow.
 *
 * @param removed nodes that have been removed. Their names are never used again.
 * @param certifiedSince by node: its certificates that were issued before this time are revoked
 */
public record Membership(SortedSet<String> removed, SortedMap<String, Long> certifiedSince) {
  public static final Membership NONE =
      new Membership(Collections.emptySortedSet(), Collections.emptySortedMap());

  public boolean isRevoked(String node, long issuedAt) {
    return issuedAt < certifiedSince.getOrDefault(node, Long.MIN_VALUE);
  }

  Membership without(String node) {
    var gone = new TreeSet<>(removed);
    gone.add(node);
    return new Membership(Collections.unmodifiableSortedSet(gone), certifiedSince);
  }

  Membership revoking(String node, long issuedBefore) {
    var since = new TreeMap<>(certifiedSince);
    since.merge(node, issuedBefore, Math::max);
    return new Membership(removed, Collections.unmodifiableSortedMap(since));
  }

  public void write(Out out) {
    out.list(removed, (node, o) -> o.text(node));
    out.list(certifiedSince.entrySet(), (one, o) -> o.text(one.getKey()).signed(one.getValue()));
  }

  public static Membership read(In in) {
    var read = new Membership(new TreeSet<>(in.list(In::text)), new TreeMap<>());
    for (int left = in.index(); left > 0; left--) {
      read.certifiedSince.put(in.text(), in.signed());
    }
    return read;
  }
}
