package dev.tallymark.node.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Versions that the catalog left out, because its voters may have lost changes that used them. A
 * copy with such a version holds those changes.
 *
 * @param after the last version whose changes the catalog has
 * @param resumedAt the version that it went on with
 * @param reign that of the leader who left the gap, which tells this history from any other
 * @param schemaRevision as it was at {@code after}
 * @param tokens the {@linkplain #digestOf digests} of those that had been issued since the
 *     founding, and were valid at {@code after}
 * @param undone present while a backup is being merged: the digests of the tokens that have been
 *     revoked, and of the names of the programs that have been removed, since that began
 * @param followsDoubtfulDisks most voters had started on disks that may have gone back in time
 */
public record VersionGap(
    long after,
    long resumedAt,
    long reign,
    int schemaRevision,
    List<Long> tokens,
    Optional<List<Long>> undone,
    boolean followsDoubtfulDisks) {
  /** So many versions are left out when the voters go on from a copy, and not from their log. */
  public static final long LEAP = 1_000_000;

  /** A merge whose node never returns must not make the catalog grow for ever. */
  private static final int MOST_UNDONE = 4_096;

  private static final int IS_BEING_MERGED = 1;
  private static final int FOLLOWS_DOUBTFUL_DISKS = 2;

  public static VersionGap between(Fleet genesis, Fleet last, long resumedAt, long reign) {
    List<Long> issued =
        last.tokens().keySet().stream()
            .filter(hash -> !genesis.tokens().containsKey(hash))
            .map(VersionGap::digestOf)
            .toList();
    return new VersionGap(
        last.version(),
        resumedAt,
        reign,
        last.schema().revision(),
        issued,
        Optional.empty(),
        false);
  }

  public boolean contains(long version) {
    return after < version && version < resumedAt;
  }

  public boolean followsALostLog() {
    return resumedAt - after > LEAP / 2;
  }

  /** A gap also follows an ordinary start of the voters that some node has missed. */
  public boolean mayHideChanges() {
    return followsALostLog() || followsDoubtfulDisks;
  }

  public VersionGap afterDoubtfulDisks(boolean wereDoubtful) {
    return new VersionGap(after, resumedAt, reign, schemaRevision, tokens, undone, wereDoubtful);
  }

  boolean isOfTheSameSkipAs(VersionGap other) {
    return resumedAt == other.resumedAt && reign == other.reign;
  }

  VersionGap beingMerged() {
    return undone.isPresent() ? this : withUndone(List.of());
  }

  VersionGap noting(String hashOrName) {
    return undone
        .filter(noted -> noted.size() < MOST_UNDONE)
        .map(noted -> Stream.concat(noted.stream(), Stream.of(digestOf(hashOrName))).toList())
        .map(this::withUndone)
        .orElse(this);
  }

  /** Whether a merge may bring this token or program back. */
  boolean admits(String hashOrName) {
    return undone.filter(noted -> !noted.contains(digestOf(hashOrName))).isPresent();
  }

  private VersionGap withUndone(List<Long> noted) {
    return new VersionGap(
        after, resumedAt, reign, schemaRevision, tokens, Optional.of(noted), followsDoubtfulDisks);
  }

  static long digestOf(String hashOrName) {
    return UUID.nameUUIDFromBytes(hashOrName.getBytes(UTF_8)).getLeastSignificantBits();
  }

  public void write(Out out) {
    out.natural(after).natural(resumedAt).fixed(reign).natural(schemaRevision);
    out.list(tokens, (digest, o) -> o.fixed(digest));
    out.octet(
        (undone.isPresent() ? IS_BEING_MERGED : 0)
            | (followsDoubtfulDisks ? FOLLOWS_DOUBTFUL_DISKS : 0));
    undone.ifPresent(noted -> out.list(noted, (digest, o) -> o.fixed(digest)));
  }

  public static VersionGap read(In in) {
    long after = in.natural();
    long resumedAt = in.natural();
    long reign = in.fixed();
    int schemaRevision = in.index();
    List<Long> tokens = List.copyOf(in.list(In::fixed));
    int flags = in.octet();
    return new VersionGap(
        after,
        resumedAt,
        reign,
        schemaRevision,
        tokens,
        (flags & IS_BEING_MERGED) == 0
            ? Optional.empty()
            : Optional.of(List.copyOf(in.list(In::fixed))),
        (flags & FOLLOWS_DOUBTFUL_DISKS) != 0);
  }
}
