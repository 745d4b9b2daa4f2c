package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.PlanCodec;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A program's plan as the catalog holds it: compressed, and named by a digest. Depots get only the
 * digest, so two of these are equal if their digests are.
 */
public final class StoredPlan {
  /** The flags are stored above the schema's revision. Formats 7 to 9 used the top three. */
  private static final int REVISION_BITS = (1 << 24) - 1;

  private static final int IS_AFTER_FORMATS_10 = 1 << 24;
  private static final int EXCLUDES_DEPOTS = 1 << 25;
  private static final int AWAITS_BOUNDS = 1 << 26;
  private static final int HAS_PRESENT_STAMPS = 1 << 27;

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
        IS_AFTER_FORMATS_10
            | HAS_PRESENT_STAMPS
            | (plan.awaitsBounds() ? AWAITS_BOUNDS : 0)
            | (excludesDepots(plan) ? EXCLUDES_DEPOTS : 0);
    return new StoredPlan(digestOf(encoded), plan.schema().revision(), flags, marked);
  }

  private static boolean excludesDepots(Plan plan) {
    return plan.stages().stream()
        .flatMap(stage -> stage.strata().stream())
        .flatMap(List::stream)
        .flatMap(
            step -> step instanceof Step.Decide decide ? decide.need().stream() : Stream.empty())
        .anyMatch(wait -> wait instanceof Wait.Close(_, Wait.AllBut _, _));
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

  /** Known from the digest alone too, which is all that a salvaged catalog has. */
  boolean awaitsBounds() {
    return (flags & AWAITS_BOUNDS) != 0;
  }

  /** Whether it waits for all depots but some. The depots know that too. */
  public boolean excludesDepots() {
    return (flags & EXCLUDES_DEPOTS) != 0;
  }

  /** False for a plan of formats 1 to 9, whose planner may have stamped some rows later. */
  boolean hasPresentStamps() {
    return (flags & HAS_PRESENT_STAMPS) != 0;
  }

  /** If not, it may have one of the {@link EarlierFaults}. */
  boolean isAfterFormats10() {
    return (flags & IS_AFTER_FORMATS_10) != 0;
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
    int revision = flagged & REVISION_BITS;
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
