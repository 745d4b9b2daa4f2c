package dev.tallymark.depot;

import dev.tallymark.depot.log.Entries;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;

/** A client's call, in a form that can be forwarded. Carrying one out twice does no harm. */
sealed interface Request {
  sealed interface AppendOrClose extends Request {}

  /** At the office, {@code nonce} stands for a key that the caller has not given. */
  record Append(int stream, List<byte[]> rows, boolean keepLate, Depot.Origin origin, long nonce)
      implements AppendOrClose {
    Append(int stream, List<byte[]> rows, boolean keepLate, Depot.Origin origin) {
      this(stream, rows, keepLate, origin, 0);
    }

    Append(int stream, List<byte[]> rows, boolean keepLate) {
      this(stream, rows, keepLate, Depot.Origin.TRUSTED);
    }
  }

  record Close(long through, List<Integer> streams) implements AppendOrClose {}

  /** {@code isRepeat} says that the site may have carried this very call out already. */
  record FromSource(SourceStep step, AppendOrClose request, boolean isRepeat) implements Request {}

  record CloseAhead(long through, List<Integer> streams) implements Request {}

  /** {@code cursor} is empty for the first page. */
  record Audit(int stream, byte[] cursor) implements Request {}

  record CurrentRows(int stream, byte[] cursor) implements Request {}

  record Snapshot(int stream, String id, SnapshotStep step) implements Request {}

  record Count(int stream, long through, Optional<Recount> from) implements Request {}

  /** From a node that has heard of a schema which the owner may not have. */
  record UnderSchema(SchemaChanges changes, Request request) implements Request {}

  record ReadClock() implements Request {}

  /** Does nothing unless it is the next revision, so a delayed copy cannot undo a later setting. */
  record SetClock(Entry.ClockSetting setting) implements Request {}

  /** With no change it only reads. */
  record ChangeSources(SourceState change) implements Request {}

  /** Where its facts come from, if it has any. */
  default Optional<Depot.Origin> sender() {
    return switch (this) {
      case Append append -> Optional.of(append.origin());
      case FromSource(_, AppendOrClose request, _) -> request.sender();
      case UnderSchema(_, Request request) -> request.sender();
      default -> Optional.empty();
    };
  }

  /** What a node sends when an earlier try has had no answer. */
  default Request repeated() {
    return this instanceof FromSource call ? new FromSource(call.step, call.request, true) : this;
  }

  default long weight() {
    return switch (this) {
      case Append append -> Entries.weight(append.rows());
      case FromSource(SourceStep step, AppendOrClose request, _) ->
          step.weight() + request.weight();
      case ChangeSources(SourceState change) -> change.weight();
      case Snapshot(_, _, SnapshotStep.Part part) -> Entries.weight(part.rows());
      default -> 0;
    };
  }

  default byte[] encode() {
    var out = new Out();
    switch (this) {
      case Append(
              int stream,
              List<byte[]> rows,
              boolean keepLate,
              Depot.Origin origin,
              long nonce) -> {
        FactBatch.of(rows).write(out.octet(0).natural(stream));
        origin.write(out.flag(keepLate));
        out.signed(nonce);
      }
      case Close(long through, List<Integer> streams) ->
          out.octet(1).signed(through).list(streams, (stream, o) -> o.natural(stream));
      case UnderSchema(SchemaChanges changes, Request request) -> {
        changes.write(out.octet(9));
        out.raw(request.encode());
      }
      case FromSource(SourceStep step, AppendOrClose request, boolean isRepeat) -> {
        step.write(out.octet(42));
        out.raw(request.encode()).flag(isRepeat);
      }
      case ChangeSources(SourceState change) -> change.write(out.octet(41));
      case ReadClock() -> out.octet(4);
      case SetClock(Entry.ClockSetting setting) -> setting.write(out.octet(5));
      case CloseAhead(long through, List<Integer> streams) ->
          out.octet(20).signed(through).list(streams, (stream, o) -> o.natural(stream));
      case CurrentRows(int stream, byte[] cursor) -> out.octet(60).natural(stream).bytes(cursor);
      case Snapshot(int stream, String id, SnapshotStep step) ->
          step.write(out.octet(61).natural(stream).text(id));
      case Audit(int stream, byte[] cursor) -> out.octet(2).natural(stream).bytes(cursor);
      case Count(int stream, long through, Optional<Recount> from) -> {
        out.octet(3).natural(stream).signed(through).flag(from.isPresent());
        from.ifPresent(recount -> recount.write(out));
      }
    }
    return out.toBytes();
  }

  static Request decode(byte[] bytes) {
    var in = new In(bytes);
    int kind = in.octet();
    return kind == 9
        ? new UnderSchema(SchemaChanges.read(in), read(in.octet(), in))
        : read(kind, in);
  }

  private static Request read(int kind, In in) {
    return switch (kind) {
      case 20 -> new CloseAhead(in.signed(), in.list(In::index));
      case 60 -> new CurrentRows(in.index(), in.bytes());
      case 61 -> new Snapshot(in.index(), in.text(), SnapshotStep.read(in));
      case 2 -> new Audit(in.index(), in.bytes());
      case 3 ->
          new Count(
              in.index(),
              in.signed(),
              in.flag() ? Optional.of(Recount.read(in)) : Optional.empty());
      case 41 -> new ChangeSources(SourceState.read(in));
      case 42 -> new FromSource(SourceStep.read(in), appendOrClose(in.octet(), in), in.flag());
      case 4 -> new ReadClock();
      case 5 -> new SetClock(Entry.ClockSetting.read(in));
      default -> appendOrClose(kind, in);
    };
  }

  private static AppendOrClose appendOrClose(int kind, In in) {
    return switch (kind) {
      case 0 ->
          new Append(in.index(), FactBatch.read(in), in.flag(), Depot.Origin.read(in), in.signed());
      case 1 -> new Close(in.signed(), in.list(In::index));
      default -> throw new In.Malformed("not a request");
    };
  }
}
