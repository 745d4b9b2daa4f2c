package dev.tallymark.node.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.UUID;

/**
 * Versions that the catalog left out, because its voters may have lost changes that used them. A
 * copy with such a version holds those changes. The outcome of no change depends on this record,
 * since older builds do not keep it.
 *
 * @param after the last version whose changes the catalog has
 * @param resumedAt the version that it went on with
 * @param reign that of the leader who left the gap, which tells this history from any other
 * @param schemaRevision as it was at {@code after}
 * @param tokens the {@linkplain #digestOf digests} of those that had been issued since the
 *     founding, and were valid at {@code after}
 */
public record VersionGap(
    long after, long resumedAt, long reign, int schemaRevision, List<Long> tokens) {
  public static VersionGap between(Fleet genesis, Fleet last, long resumedAt, long reign) {
    List<Long> issued =
        last.tokens().keySet().stream()
            .filter(hash -> !genesis.tokens().containsKey(hash))
            .map(VersionGap::digestOf)
            .toList();
    return new VersionGap(last.version(), resumedAt, reign, last.schema().revision(), issued);
  }

  public boolean contains(long version) {
    return after < version && version < resumedAt;
  }

  static long digestOf(String tokenHash) {
    return UUID.nameUUIDFromBytes(tokenHash.getBytes(UTF_8)).getLeastSignificantBits();
  }

  public void write(Out out) {
    out.natural(after).natural(resumedAt).fixed(reign).natural(schemaRevision);
    out.list(tokens, (digest, o) -> o.fixed(digest));
  }

  public static VersionGap read(In in) {
    return new VersionGap(
        in.natural(), in.natural(), in.fixed(), in.index(), List.copyOf(in.list(In::fixed)));
  }
}
