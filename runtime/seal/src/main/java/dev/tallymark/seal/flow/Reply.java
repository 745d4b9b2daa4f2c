package dev.tallymark.seal.flow;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/** What a receiver says. */
public sealed interface Reply {

  /** "Start a flow; this is what I have" (I4). */
  record Open(long receiverHalf, byte[] have) implements Reply {}

  /**
   * "I hold messages 1 to {@code held}, and seal {@code serial} is in effect."
   *
   * @param missing later messages that are known to have been sent, and are not held
   * @param credit whether more data is welcome
   * @param terms which data is, if not all; the sender's owner reads them
   * @param probe the number of the last probe that has come, and so has all that was sent before
   */
  record Ack(
      FlowName flow,
      long held,
      long serial,
      List<Long> missing,
      boolean credit,
      byte[] terms,
      long probe)
      implements Reply {}

  /** "Change what this flow brings me." They count from 1, and each waits for the last's seal. */
  record Amend(FlowName flow, long number, byte[] change) implements Reply {}

  /** "What you have repeated is here, and waits its turn." */
  record Busy(FlowName flow) implements Reply {}

  /** "This much is on my disk, and I will not ask for it again unless I lose that." */
  record Durable(long question, byte[] saved) implements Reply {}

  default void write(Out out) {
    switch (this) {
      case Durable(long question, byte[] saved) -> out.octet(2).fixed(question).bytes(saved);
      case Open(long half, byte[] have) -> out.octet(0).fixed(half).bytes(have);
      case Busy(var flow) -> flow.write(out.octet(4));
      case Amend(var flow, long number, byte[] change) -> {
        flow.write(out.octet(3));
        out.natural(number).bytes(change);
      }
      case Ack(
              var flow,
              long held,
              long serial,
              var missing,
              boolean credit,
              byte[] terms,
              long probe) -> {
        flow.write(out.octet(1));
        out.natural(held)
            .natural(serial)
            .list(missing, (number, o) -> o.natural(number))
            .flag(credit)
            .bytes(terms)
            .natural(probe);
      }
    }
  }

  static Reply read(In in) {
    return switch (in.octet()) {
      case 0 -> new Open(in.fixed(), in.bytes());
      case 1 ->
          new Ack(
              FlowName.read(in),
              in.natural(),
              in.natural(),
              in.list(In::natural),
              in.flag(),
              in.bytes(),
              in.natural());
      case 2 -> new Durable(in.fixed(), in.bytes());
      case 3 -> new Amend(FlowName.read(in), in.natural(), in.bytes());
      case 4 -> new Busy(FlowName.read(in));
      default -> throw new In.Malformed("not a receiver's message");
    };
  }
}
