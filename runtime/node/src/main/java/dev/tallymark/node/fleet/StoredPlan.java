package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.MinWaits;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.PlanCodec;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A program's plan as the catalog holds it: compressed, and named by a digest. Depots get only the
 * digest, so two of these are equal if their digests are.
 */
public final class StoredPlan {
  /** Added to the schema's revision. */
  private static final int HAS_EARLY_MINIMA = 1 << 30;

  private static final int HAS_MORE_EARLY_MINIMA = 1 << 29;
  private static final int HAS_EARLY_MINIMA_OF_ANY_SPAN = 1 << 28;

  private final long digest;
  private final int schemaRevision;
  private final int flags;

  /** Empty if only the digest is here. */
  private final byte[] body;

  private StoredPlan(long digest, int schemaRevision, int flags, byte[] body) {
    this.flags = flags;
    this.schemaRevision = schemaRevision;
    this.digest = digest;
    this.body = body;
  }

  /** From the bytes of {@link PlanCodec#encode}, as earlier builds stored them. */
  public static StoredPlan of(byte[] encoded, int schemaRevision) {
    return new StoredPlan(digestOf(encoded), schemaRevision, 0, Squeeze.pack(encoded));
  }

  /**
   * The same for a plan that this build has made. Its body is joined with an empty one, which marks
   * it in a way that earlier builds read and keep. They never stored a joined body.
   */
  static StoredPlan ofThisBuild(byte[] encoded, Plan plan) {
    byte[] marked = Squeeze.join(List.of(Squeeze.pack(encoded), Squeeze.pack(new byte[0])));
    int flags =
        (plan.earlyMinima() ? HAS_EARLY_MINIMA : 0)
            | (plan.moreEarlyMinima() ? HAS_MORE_EARLY_MINIMA : 0)
            | (plan.earlyMinimaOfAnySpan() ? HAS_EARLY_MINIMA_OF_ANY_SPAN : 0);
    return new StoredPlan(digestOf(encoded), plan.schema().revision(), flags, marked);
  }

  /** For the founding schema. */
  public static StoredPlan of(byte[] encoded) {
    return of(encoded, 0);
  }

  public long digest() {
    return digest;
  }

  /** The revision that it was made for, and must be decoded with. */
  public int schemaRevision() {
    return schemaRevision;
  }

  /** Empty if only the digest is here, or if this build cannot run the plan. */
  public Optional<Plan> decode(Schema schema) {
    try {
      return Optional.of(Squeeze.unpack(body))
          .filter(encoded -> digestOf(encoded) == digest)
          .map(encoded -> PlanCodec.decode(encoded, schema));
    } catch (In.Malformed _) {
      return Optional.empty();
    }
  }

  /**
   * A plan without the mark is never run: its planner had faults that lost rows or cut waits short.
   */
  boolean isTrusted() {
    return body.length > 0 && Squeeze.isJoined(body);
  }

  StoredPlan digestOnly() {
    return new StoredPlan(digest, schemaRevision, flags, new byte[0]);
  }

  /** The way in which this very plan is made again. A salvaged catalog has it with the digest. */
  MinWaits minWaits() {
    return MinWaits.of(
        new MinWaits.Flags(
            (flags & HAS_EARLY_MINIMA) != 0,
            (flags & HAS_MORE_EARLY_MINIMA) != 0,
            (flags & HAS_EARLY_MINIMA_OF_ANY_SPAN) != 0));
  }

  /** How long it is before it is compressed, or 0 if only the digest is here. */
  public int unpackedBytes() {
    return body.length == 0 ? 0 : Squeeze.unpackedLength(body);
  }

  /** How much of the catalog it takes at this node. */
  public int bytes() {
    return Long.BYTES + body.length;
  }

  void write(Out out) {
    out.fixed(digest).natural(schemaRevision | flags).bytes(body);
  }

  static StoredPlan read(In in) {
    long digest = in.fixed();
    int flagged = in.index();
    int revision =
        flagged & ~(HAS_EARLY_MINIMA | HAS_MORE_EARLY_MINIMA | HAS_EARLY_MINIMA_OF_ANY_SPAN);
    return new StoredPlan(digest, revision, flagged - revision, in.bytes());
  }

  static long digestOf(byte[] encoded) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(encoded)).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StoredPlan plan
        && plan.digest == digest
        && plan.schemaRevision == schemaRevision;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(digest);
  }

  @Override
  public String toString() {
    return Long.toHexString(digest);
  }
}
