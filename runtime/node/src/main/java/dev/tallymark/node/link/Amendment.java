package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * A change of a flow's {@link Order}, which names only what comes and goes. A seal counts the
 * amendments before it, and speaks of what was ordered then (I3).
 *
 * @param joining the programs and arrangements that are new to the flow. Those that it has already
 *     go on from the further of the two places, and list only the filters that come and go.
 */
public record Amendment(Order joining, ProgramSet leavingPrograms, ProgramSet leavingRows) {
  public Order applyTo(Order order) {
    ProgramSet staying = ProgramSet.of(order.programs()).without(leavingPrograms);
    return new Order(
        staying.union(ProgramSet.of(joining.programs())),
        joining.reigns(),
        joining.have(),
        joining.furthest(),
        order.rows().amended(joining.rows(), leavingRows),
        joining.fingerprint(),
        joining.schemaDigests());
  }

  public byte[] encode() {
    return leavingRows.write(leavingPrograms.write(new Out().bytes(joining.encode()))).toBytes();
  }

  public static Amendment decode(byte[] bytes) {
    var in = new In(bytes);
    return new Amendment(Order.decode(in.bytes()), ProgramSet.read(in), ProgramSet.read(in));
  }
}
