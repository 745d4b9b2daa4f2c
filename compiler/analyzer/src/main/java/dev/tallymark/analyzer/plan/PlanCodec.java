package dev.tallymark.analyzer.plan;

import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Map;

/**
 * The stored form of a {@link Plan}: a version, and then its records with tagged fields.
 *
 * <p>A field may be added to any record of a plan with no change here, provided that its empty
 * value (no elements, absent, false or zero) means what plans without it meant. A plan that has a
 * part which this build does not know, or lacks one that cannot be empty, is not read. Its program
 * is then planned again, which is also what follows from renaming a field.
 */
public final class PlanCodec {
  /** Raise this when a stored plan of the same shape would mean something else. */
  static final int VERSION = 1;

  /** Raise this to {@link #VERSION} when older plans must not run: after a planner's bug, say. */
  static final int OLDEST_VERSION = 1;

  private static final ValueCodec PLAN = ValueCodecs.of(Plan.class);

  private PlanCodec() {}

  public static byte[] encode(Plan plan) {
    Out out = new Out().natural(VERSION);
    PLAN.write(plan, out, new ValueCodec.Context(plan.schema()));
    return out.toBytes();
  }

  /** Throws {@link In.Malformed} for anything but a plan that this build can run. */
  public static Plan decode(byte[] bytes, Schema schema) {
    return decode(bytes, schema, Map.of());
  }

  /** The same, with each of these texts replaced by the one that it maps to. */
  public static Plan decode(byte[] bytes, Schema schema, Map<String, String> replacements) {
    var in = new In(bytes);
    long version = in.natural();
    if (version < OLDEST_VERSION || version > VERSION) {
      throw new In.Malformed("a plan of version " + version + ", which this build does not run");
    }
    var plan = (Plan) PLAN.read(in, new ValueCodec.Context(schema, replacements));
    if (in.hasMore()) {
      throw new In.Malformed("bytes after the end of a plan");
    }
    return plan;
  }
}
