package dev.tallymark.depot;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;

/** What came of a {@link Request}, in a form that can be sent back. */
sealed interface Response {
  record Replied(Depot.Reply reply) implements Response {}

  record Paged(Depot.Page page) implements Response {}

  record Counted(Recount recount) implements Response {}

  default byte[] encode() {
    var out = new Out();
    switch (this) {
      case Replied(
              Depot.Acked(int count, List<Integer> late, List<Integer> tooLate, int superseded)) ->
          out.octet(0)
              .natural(count)
              .list(late, (line, o) -> o.natural(line))
              .list(tooLate, (line, o) -> o.natural(line))
              .natural(superseded);
      case Replied(Depot.SnapshotReply(SnapshotOutcome outcome)) -> outcome.write(out.octet(61));
      case Replied(Depot.Late(List<Integer> late)) ->
          out.octet(1).list(late, (line, o) -> o.natural(line));
      case Replied(Depot.Conflict(List<Integer> lines)) ->
          out.octet(60).list(lines, (line, o) -> o.natural(line));
      case Replied(Depot.Expired(List<Integer> lines, long through)) ->
          out.octet(7).list(lines, (line, o) -> o.natural(line)).signed(through);
      case Replied(Depot.FarAhead(List<Integer> lines, long latest)) ->
          out.octet(31).list(lines, (line, o) -> o.natural(line)).signed(latest);
      case Replied(Depot.Closed(long through, long standing)) ->
          out.octet(2).signed(through).signed(standing);
      case Replied(Depot.ClosedAheadReply(Depot.Closed closed, boolean saved, boolean every)) ->
          out.octet(20).signed(closed.through()).signed(closed.standing()).flag(saved).flag(every);
      case Replied(Depot.Refused(String reason)) -> out.octet(3).text(reason);
      case Replied(Depot.ClockState(Entry.ClockSetting setting, long now)) ->
          setting.write(out.octet(9).signed(now));
      case Replied(Depot.Overloaded()) -> out.octet(4);
      case Replied(Depot.Unavailable(String reason)) -> out.octet(5).text(reason);
      case Replied(Depot.Sources(SourceState state)) -> state.write(out.octet(41));
      case Replied(Depot.BehindSource()) -> out.octet(42);
      case Counted(Recount recount) -> recount.write(out.octet(8));
      case Paged(Depot.Page(List<byte[]> rows, Optional<byte[]> next)) -> {
        out.octet(6).list(rows, (row, o) -> o.bytes(row)).flag(next.isPresent());
        next.ifPresent(out::bytes);
      }
    }
    return out.toBytes();
  }

  static Response decode(byte[] bytes) {
    var in = new In(bytes);
    return switch (in.octet()) {
      case 0 ->
          new Replied(
              new Depot.Acked(in.index(), in.list(In::index), in.list(In::index), in.index()));
      case 61 -> new Replied(new Depot.SnapshotReply(SnapshotOutcome.read(in)));
      case 1 -> new Replied(new Depot.Late(in.list(In::index)));
      case 2 -> new Replied(new Depot.Closed(in.signed(), in.signed()));
      case 20 ->
          new Replied(
              new Depot.ClosedAheadReply(
                  new Depot.Closed(in.signed(), in.signed()), in.flag(), in.flag()));
      case 3 -> new Replied(new Depot.Refused(in.text()));
      case 4 -> new Replied(new Depot.Overloaded());
      case 5 -> new Replied(new Depot.Unavailable(in.text()));
      case 6 ->
          new Paged(
              new Depot.Page(
                  in.list(In::bytes), in.flag() ? Optional.of(in.bytes()) : Optional.empty()));
      case 60 -> new Replied(new Depot.Conflict(in.list(In::index)));
      case 7 -> new Replied(new Depot.Expired(in.list(In::index), in.signed()));
      case 31 -> new Replied(new Depot.FarAhead(in.list(In::index), in.signed()));
      case 41 -> new Replied(new Depot.Sources(SourceState.read(in)));
      case 42 -> new Replied(new Depot.BehindSource());
      case 8 -> new Counted(Recount.read(in));
      case 9 -> {
        long now = in.signed();
        yield new Replied(new Depot.ClockState(Entry.ClockSetting.read(in), now));
      }
      default -> throw new In.Malformed("not a response");
    };
  }
}
