package dev.tallymark.node;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * What a program that was saved in the middle of its work had used beyond what it had earned. A
 * runaway would otherwise start afresh with each restart or copy, and keep all that it had grown.
 *
 * @param explainedBytes the most of its state that its input accounts for
 */
public record Arrears(long work, long output, long explainedBytes) {
  public static final Arrears NONE = new Arrears(0, 0, Long.MAX_VALUE);

  public void write(Out out) {
    out.natural(work).natural(output).natural(explainedBytes);
  }

  public static Arrears read(In in) {
    return new Arrears(in.natural(), in.natural(), in.natural());
  }
}
