package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/**
 * How a twin opens a flow from a depot: the programs that it runs, and what it has of each. The
 * flow's seals speak of these programs and no others, so none can be sealed empty unheard of (I3).
 */
public record Order(List<Long> programs, Coverage have) {
  public byte[] encode() {
    var out = ProgramSet.of(programs).write(new Out());
    have.write(out);
    return out.toBytes();
  }

  public static Order decode(byte[] bytes) {
    var in = new In(bytes);
    return new Order(ProgramSet.read(in), Coverage.read(in));
  }
}
