package dev.tallymark.seal.flow;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/** What a sender says. Each statement stays true, so any of them may be repeated or overtaken. */
public sealed interface Forward {

  /** What belongs to one flow. */
  sealed interface InFlow extends Forward {
    FlowName flow();
  }

  /**
   * Message {@code number} of the flow, counted from 1.
   *
   * @param logEnd names a part of the sender's log from which the body follows. It may be empty
   */
  record Data(FlowName flow, long number, byte[] body, byte[] logEnd) implements InFlow {
    public Data(FlowName flow, long number, byte[] body) {
      this(flow, number, body, new byte[0]);
    }
  }

  /**
   * "With messages 1 to {@code count}, on top of what you told me you had, you have all that I owe
   * you under this claim." A seal with a higher {@code serial} says at least as much.
   */
  record Seal(FlowName flow, long serial, long count, byte[] claim) implements InFlow {}

  /** "I have sent at least this many; what do you hold?" The answer repeats {@code number}. */
  record Probe(FlowName flow, long count, long number) implements InFlow {}

  /** "I do not run this flow, and never will again." */
  record Gone(FlowName flow) implements InFlow {}

  /** "I can serve you." Of two nodes that say so for one sender, the higher rank is the newer. */
  record Hello(long rank) implements Forward {}

  /** "I am about to speak with this rank, and have no flow: open one now." It may prove wrong. */
  record Takeover(long rank) implements Forward {}

  /** "What have you saved for good?" The answer repeats the fresh {@code question}. */
  record Inquiry(long question) implements Forward {}

  /** Refuses an opening: "for these readers, what comes after what you have has expired." */
  record Expired(long receiverHalf, List<Long> readers, long keptFrom, byte[] restart)
      implements Forward {}

  default void write(Out out) {
    switch (this) {
      case Inquiry(long question) -> out.octet(5).fixed(question);
      case Expired(long half, List<Long> readers, long keptFrom, byte[] restart) ->
          out.octet(6)
              .fixed(half)
              .list(readers, (reader, o) -> o.natural(reader))
              .signed(keptFrom)
              .bytes(restart);
      case Data(var flow, long number, byte[] body, byte[] logEnd) -> {
        flow.write(out.octet(0));
        out.natural(number).bytes(body);
        if (logEnd.length > 0) {
          out.bytes(logEnd);
        }
      }
      case Seal(var flow, long serial, long count, byte[] claim) -> {
        flow.write(out.octet(1));
        out.natural(serial).natural(count).bytes(claim);
      }
      case Probe(var flow, long count, long number) -> {
        flow.write(out.octet(2));
        out.natural(count).natural(number);
      }
      case Gone(var flow) -> flow.write(out.octet(3));
      case Hello(long rank) -> out.octet(4).natural(rank);
      case Takeover(long rank) -> out.octet(20).natural(rank);
    }
  }

  static Forward read(In in) {
    return switch (in.octet()) {
      case 0 ->
          new Data(
              FlowName.read(in), in.natural(), in.bytes(), in.hasMore() ? in.bytes() : new byte[0]);
      case 1 -> new Seal(FlowName.read(in), in.natural(), in.natural(), in.bytes());
      case 2 -> new Probe(FlowName.read(in), in.natural(), in.natural());
      case 3 -> new Gone(FlowName.read(in));
      case 4 -> new Hello(in.natural());
      case 20 -> new Takeover(in.natural());
      case 5 -> new Inquiry(in.fixed());
      case 6 -> new Expired(in.fixed(), in.list(In::natural), in.signed(), in.bytes());
      default -> throw new In.Malformed("not a sender's message");
    };
  }
}
