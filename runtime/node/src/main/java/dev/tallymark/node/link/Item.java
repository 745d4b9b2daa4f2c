package dev.tallymark.node.link;

import dev.tallymark.engine.Tuple;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/** What the body of a data message is a row of. */
public sealed interface Item {
  /**
   * The kind of {@link Rows}. The kinds from 3 on are the stages of derived tuples, which are
   * fewer.
   */
  int ROWS = 16_383;

  int BULK_EVIDENCE = ROWS - 1;

  /** A tuple, named by the send of the program's plan that it left through. */
  record Derived(long program, int stage, int send, Tuple tuple) implements Item {}

  /**
   * Tuples of an extract, from a depot, for every program of the flow's order that has it. Each is
   * stamped with its fact's clock, and is not for a program whose {@code since} is later.
   */
  record Shared(long extract, List<Tuple> tuples) implements Item {}

  /**
   * Rows for one of a twin's arrangements, from a depot, one after another in the form of {@code
   * Values}.
   *
   * @param position of their entry in the depot's log
   * @param firstFact of that entry's facts, the first that these rows stand for
   */
  record Rows(long arrangement, long position, int firstFact, int count, byte[] rows)
      implements Item {
    /** Writes all of the item that comes before its rows, which take {@code length} bytes. */
    public static void writeHead(
        Out out, long arrangement, long position, int firstFact, int count, int length) {
      out.natural(ROWS)
          .natural(arrangement)
          .natural(position)
          .natural(firstFact)
          .natural(count)
          .natural(length);
    }
  }

  /**
   * A close that a later answer in the same log relies on.
   *
   * @param joined the depots whose news that depot's log carries, all before the close included
   */
  record Evidence(String depot, int stream, Mark mark, List<String> joined) implements Item {}

  /**
   * Many depots' {@link Evidence} of one stream. Every node gets that from every twin at each
   * close, and stores it unread.
   *
   * @param depots a hash of their names
   * @param through the earliest of their closes
   */
  record BulkEvidence(int stream, long depots, long through, byte[] items) implements Item {
    public static BulkEvidence of(List<Evidence> closes) {
      var items = new Out();
      long depots = 0;
      long through = Time.FOR_EVER;
      for (Evidence close : closes) {
        close.write(items);
        depots = HashCommon.murmurHash3(depots + close.depot.hashCode());
        through = Math.min(through, close.mark.through());
      }
      return new BulkEvidence(closes.getFirst().stream, depots, through, items.toBytes());
    }
  }

  /**
   * Stands for tuples of programs that this version of the catalog had removed. A receiver waits
   * until it knows that version, or it might take their absence for a fact.
   */
  record Gap(long version) implements Item {}

  default void write(Out out) {
    switch (this) {
      case Derived(long program, int stage, int send, Tuple tuple) ->
          tuple.write(out.natural(stage + 3).natural(program).natural(send));
      case Shared(long extract, List<Tuple> tuples) ->
          out.natural(2).fixed(extract).list(tuples, Tuple::write);
      case Rows(long arrangement, long position, int firstFact, int count, byte[] rows) -> {
        Rows.writeHead(out, arrangement, position, firstFact, count, rows.length);
        out.raw(rows);
      }
      case BulkEvidence(int stream, long depots, long through, byte[] items) ->
          out.natural(BULK_EVIDENCE).natural(stream).fixed(depots).signed(through).bytes(items);
      case Gap(long version) -> out.natural(1).natural(version);
      case Evidence(String depot, int stream, Mark mark, List<String> joined) -> {
        mark.write(out.natural(0).text(depot).natural(stream));
        out.list(joined, (name, o) -> o.text(name));
      }
    }
  }

  static List<Item> readAll(byte[] body) {
    var items = new ArrayList<Item>();
    for (var in = new In(body); in.hasMore(); ) {
      int kind = in.index();
      items.add(
          switch (kind) {
            case 0 -> new Evidence(in.text(), in.index(), Mark.read(in), in.list(In::text));
            case 1 -> new Gap(in.natural());
            case 2 -> new Shared(in.fixed(), in.list(Tuple::read));
            case BULK_EVIDENCE -> new BulkEvidence(in.index(), in.fixed(), in.signed(), in.bytes());
            case ROWS -> new Rows(in.natural(), in.natural(), in.index(), in.index(), in.bytes());
            default -> new Derived(in.natural(), kind - 3, in.index(), Tuple.read(in));
          });
    }
    return items;
  }
}
