package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Base64;
import java.util.List;

/**
 * Entries that a site has committed since its last fact or close, and that hold nothing of its
 * facts. A backup from before them is brought up to date with them.
 *
 * @param steps in the order of the log, perhaps with gaps
 */
public record LogTail(List<Step> steps) {
  /**
   * One entry, and the point that it follows.
   *
   * @param entry its bytes, in Base64
   */
  public record Step(LogPoint from, String entry) {
    public static Step of(LogPoint from, byte[] entry) {
      return new Step(from, Base64.getEncoder().encodeToString(entry));
    }

    public byte[] entryBytes() {
      return Base64.getDecoder().decode(entry);
    }
  }

  private static final int MAX_BYTES = 256 << 10;

  public static final LogTail NONE = new LogTail(List.of());

  /** The position after its last entry, or 0. */
  public long end() {
    return steps.isEmpty() ? 0 : steps.getLast().from.position() + 1;
  }

  /** No depot reports so much. A forged report must not fill the catalog. */
  public boolean isOversized() {
    var out = new Out();
    write(out);
    return out.toBytes().length > MAX_BYTES;
  }

  public void write(Out out) {
    out.list(
        steps,
        (step, o) -> {
          step.from.write(o);
          o.bytes(step.entryBytes());
        });
  }

  public static LogTail read(In in) {
    return new LogTail(List.copyOf(in.list(_ -> Step.of(LogPoint.read(in), in.bytes()))));
  }
}
