package dev.tallymark.node.lookup;

import dev.tallymark.analyzer.lookup.FactSelector.Link;
import dev.tallymark.engine.Values;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/**
 * A symbol that a link has given.
 *
 * @param value a {@code String}, or away from its depot the {@code Token} of a blinded one
 */
public record LinkedValue(Link link, Object value) {
  void write(Out out) {
    link.write(out);
    out.bytes(encoded());
  }

  byte[] encoded() {
    return Values.encode(List.of(value));
  }

  static LinkedValue read(In in) {
    return new LinkedValue(Link.read(in), In.among(Values.decode(in.bytes()), 0));
  }
}
