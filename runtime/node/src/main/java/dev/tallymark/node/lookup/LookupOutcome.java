package dev.tallymark.node.lookup;

import dev.tallymark.engine.Tuple;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/** What one depot has made of one lookup. */
public sealed interface LookupOutcome {
  /** {@code send} is a position among the stage's sends. */
  record Sent(int send, Tuple tuple) {}

  /** All that a stage sends. */
  record Derived(List<Sent> tuples, long undefinedResults) implements LookupOutcome {
    public static final Derived NOTHING = new Derived(List.of(), 0);
  }

  /** Its links give further symbols. Every depot must be asked again, about those too. */
  record Linked(List<LinkedValue> values) implements LookupOutcome {}

  enum NotServed implements LookupOutcome {
    /** The depot is building its index, or is busy. Ask again. */
    LATER,
    /** The question must be deployed, which either answers it or says why not. */
    DECLINED
  }

  /** The values that it takes out of the depot, for which the ledger charges. */
  default List<byte[]> leaving() {
    return switch (this) {
      case NotServed _ -> List.of();
      case Linked(List<LinkedValue> values) -> values.stream().map(LinkedValue::encoded).toList();
      case Derived(List<Sent> tuples, _) ->
          tuples.stream().map(sent -> sent.tuple().values()).toList();
    };
  }

  static void write(LookupOutcome outcome, Out out) {
    switch (outcome) {
      case NotServed why -> out.octet(0).octet(why.ordinal());
      case Linked(List<LinkedValue> values) -> out.octet(1).list(values, LinkedValue::write);
      case Derived(List<Sent> tuples, long undefined) ->
          out.octet(2)
              .list(tuples, (sent, _) -> sent.tuple().write(out.natural(sent.send())))
              .natural(undefined);
    }
  }

  static LookupOutcome read(In in) {
    return switch (in.octet()) {
      case 0 -> in.constant(NotServed.values());
      case 1 -> new Linked(in.list(LinkedValue::read));
      case 2 -> new Derived(in.list(_ -> new Sent(in.index(), Tuple.read(in))), in.natural());
      default -> throw new In.Malformed("not the outcome of a lookup");
    };
  }
}
