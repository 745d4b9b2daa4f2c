package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * A program that a node has stopped evaluating. It is never sealed further, so nothing is wrong.
 */
public record Suspended(long program, String reason) {
  public void write(Out out) {
    out.natural(program).text(reason);
  }

  public static Suspended read(In in) {
    return new Suspended(in.natural(), in.text());
  }
}
