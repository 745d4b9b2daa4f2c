package dev.tallymark.depot.pair;

import dev.tallymark.depot.Entry;
import dev.tallymark.depot.MissedCall;
import dev.tallymark.depot.log.Base;
import dev.tallymark.depot.log.Entries;
import dev.tallymark.depot.log.Point;
import dev.tallymark.node.Permit;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** The binary form of a {@link Message}. */
final class Wire {
  private Wire() {}

  static byte[] encode(Message message) {
    var out = new Out();
    switch (message) {
      case Message.Beat m -> {
        m.pair().write(out.octet(0).fixed(m.incarnation()).fixed(m.echo()));
        out.flag(m.fenced()).flag(m.serving()).flag(m.leaving()).flag(m.unfit());
        m.speed().write(out.flag(m.hearsYou()));
        m.committed().write(out.fixed(m.log()).natural(m.length()));
        out.fixed(m.termId()).flag(m.hadLog());
        m.permit().write(out);
        out.text(m.build());
      }
      case Message.Hello m -> {
        m.pair().write(invitation(m.invitation(), out.octet(1)));
        point(m.required(), out);
        m.end().write(out);
        m.lastCommit().ifPresent(commit -> commit.write(out));
      }
      case Message.State m -> {
        invitation(m.invitation(), out.octet(2)).fixed(m.session()).natural(m.term());
        m.claim().write(out);
        point(m.lacking(), out);
        out.flag(m.restored()).flag(m.justStarted()).flag(m.mayBeRolledBack()).flag(m.holdsEnd());
        out.flag(m.lacksLastCommit()).natural(m.start());
        m.lastCommit().ifPresent(commit -> commit.write(out));
      }
      case Message.Want m -> m.from().write(out.octet(13).fixed(m.log()).flag(m.entries()));
      case Message.Offer m -> {
        m.from().write(out.octet(14));
        out.list(m.entries(), Entries::write).flag(m.claim().isPresent());
        m.claim().ifPresent(claim -> claim.write(out));
        m.base().ifPresent(base -> base.write(out));
      }
      case Message.Consent _ -> out.octet(50);
      case Message.Search m -> out.octet(51).fixed(m.log()).natural(m.from());
      case Message.Searches m -> out.octet(52).natural(m.from());
      case Message.Ping _ -> out.octet(15);
      case Message.Pong _ -> out.octet(16);
      case Message.FactsUnderWay m -> out.octet(30).natural(m.ageMillis().orElse(-1) + 1);
      case Message.FactsMissed m -> m.call().write(out.octet(31));
      case Message.WasBusy m -> out.octet(40).natural(m.millis());
      case Message.Heavy m -> out.octet(11).natural(m.weight());
      case Message.Rebase m -> m.base().write(out.octet(12).fixed(m.session()));
      case Message.Gone m -> out.octet(3).fixed(m.session());
      case Message.Call m -> out.octet(4).fixed(m.id()).raw(m.request());
      case Message.Answer m -> out.octet(5).fixed(m.id()).raw(m.result());
      case Message.Adopt m -> m.claim().write(out.octet(6).fixed(m.session()));
      case Message.Fetch m -> out.octet(7).fixed(m.session()).natural(m.from()).natural(m.to());
      case Message.Chunk m -> {
        m.from().write(out.octet(8).fixed(m.session()));
        out.list(m.entries(), Entries::write);
      }
      case Message.Append m -> {
        m.from().write(out.octet(9).fixed(m.session()));
        out.list(m.entries(), Entries::write);
        out.natural(m.committed()).natural(m.probe()).signed(m.wallMillis());
      }
      case Message.Ack m -> {
        out.octet(10).fixed(m.session()).natural(m.held()).natural(m.durable());
        out.natural(m.probe()).signed(m.wallMillis());
      }
    }
    return out.toBytes();
  }

  /** Empty if the bytes are not a message. */
  static Optional<Message> decode(byte[] bytes) {
    try {
      return Optional.of(read(new In(bytes)));
    } catch (In.Malformed _) {
      return Optional.empty();
    }
  }

  private static Message read(In in) {
    return switch (in.octet()) {
      case 0 ->
          new Message.Beat(
              in.fixed(),
              in.fixed(),
              Pair.read(in),
              in.flag(),
              in.flag(),
              in.flag(),
              in.flag(),
              in.flag(),
              Speed.read(in),
              in.fixed(),
              in.natural(),
              Point.read(in),
              in.fixed(),
              in.flag(),
              Permit.read(in),
              in.text());
      case 1 ->
          new Message.Hello(
              invitation(in), Pair.read(in), point(in), Point.read(in), pointIfAny(in));
      case 2 ->
          new Message.State(
              invitation(in),
              in.fixed(),
              in.natural(),
              Claim.read(in),
              point(in),
              in.flag(),
              in.flag(),
              in.flag(),
              in.flag(),
              in.flag(),
              in.natural(),
              pointIfAny(in));
      case 3 -> new Message.Gone(in.fixed());
      case 4 -> new Message.Call(in.fixed(), in.rest());
      case 5 -> new Message.Answer(in.fixed(), in.rest());
      case 6 -> new Message.Adopt(in.fixed(), Claim.read(in));
      case 7 -> new Message.Fetch(in.fixed(), in.natural(), in.natural());
      case 8 -> new Message.Chunk(in.fixed(), Point.read(in), in.list(Entries::read));
      case 9 ->
          new Message.Append(
              in.fixed(),
              Point.read(in),
              in.list(Entries::read),
              in.natural(),
              in.natural(),
              in.signed());
      case 10 -> new Message.Ack(in.fixed(), in.natural(), in.natural(), in.natural(), in.signed());
      case 30 -> {
        long age = in.natural() - 1;
        yield new Message.FactsUnderWay(age < 0 ? OptionalLong.empty() : OptionalLong.of(age));
      }
      case 31 -> new Message.FactsMissed(MissedCall.read(in));
      case 40 -> new Message.WasBusy(in.natural());
      case 11 -> new Message.Heavy(in.natural());
      case 12 -> new Message.Rebase(in.fixed(), Base.read(in));
      case 13 -> {
        long log = in.fixed();
        boolean entries = in.flag();
        yield new Message.Want(log, Point.read(in), entries);
      }
      case 14 -> offer(in);
      case 50 -> new Message.Consent();
      case 51 -> new Message.Search(in.fixed(), in.natural());
      case 52 -> new Message.Searches(in.natural());
      case 15 -> new Message.Ping();
      case 16 -> new Message.Pong();
      default -> throw new In.Malformed("not a message of the pair");
    };
  }

  private static Optional<Point> pointIfAny(In in) {
    return in.hasMore() ? Optional.of(Point.read(in)) : Optional.empty();
  }

  private static Message.Offer offer(In in) {
    Point from = Point.read(in);
    List<Entry> entries = in.list(Entries::read);
    Optional<Claim> claim = in.flag() ? Optional.of(Claim.read(in)) : Optional.empty();
    Optional<Base> base = in.hasMore() ? Optional.of(Base.read(in)) : Optional.empty();
    return new Message.Offer(from, entries, base, claim);
  }

  private static Out invitation(Message.Invitation invitation, Out out) {
    return out.fixed(invitation.incarnation()).natural(invitation.attempt());
  }

  private static Message.Invitation invitation(In in) {
    return new Message.Invitation(in.fixed(), in.natural());
  }

  private static void point(Optional<LogPoint> point, Out out) {
    out.flag(point.isPresent());
    point.ifPresent(present -> present.write(out));
  }

  private static Optional<LogPoint> point(In in) {
    return in.flag() ? Optional.of(LogPoint.read(in)) : Optional.empty();
  }
}
