package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.OptionalLong;

/**
 * A depot's reply to a tally node that has asked where its committed log ends.
 *
 * @param round as the tally node gave it
 * @param closes by stream number
 * @param horizon the greatest finite close
 * @param newest the latest clock of a fact, or finite close.
 * @param oldest the earliest clock of a fact, if that was asked for and there is one
 * @param firstOpen at the office, by stream: the earliest clock of a change that no close covers
 *     yet, or for ever
 */
public record LogEnd(
    long round,
    long position,
    List<Long> closes,
    long horizon,
    long newest,
    OptionalLong oldest,
    List<Long> firstOpen) {
  public record Request(long round, boolean wantsOldest) {
    public byte[] encode() {
      return new Out().fixed(round).flag(wantsOldest).toBytes();
    }

    public static Request decode(byte[] body) {
      var in = new In(body);
      return new Request(in.fixed(), in.flag());
    }
  }

  public LogEnd(long round, long position, List<Long> closes, long horizon, long newest) {
    this(round, position, closes, horizon, newest, OptionalLong.empty(), List.of());
  }

  public LogEnd withOldest(OptionalLong time) {
    return new LogEnd(round, position, closes, horizon, newest, time, firstOpen);
  }

  public LogEnd withFirstOpen(List<Long> clocks) {
    return new LogEnd(round, position, closes, horizon, newest, oldest, clocks);
  }

  /** A stream that was added since the depot's last close is closed as {@link Mark#of} says. */
  public long closeOf(int stream) {
    return Mark.of(closes.stream().map(close -> new Mark(close, 0)).toList(), stream).through();
  }

  public byte[] encode() {
    Out bytes =
        new Out()
            .fixed(round)
            .natural(position)
            .list(closes, (close, out) -> out.signed(close))
            .signed(horizon)
            .signed(newest);
    bytes.flag(oldest.isPresent());
    oldest.ifPresent(bytes::signed);
    return bytes.list(firstOpen, (clock, out) -> out.signed(clock)).toBytes();
  }

  public static LogEnd decode(byte[] body) {
    var in = new In(body);
    return new LogEnd(
        in.fixed(),
        in.natural(),
        in.list(In::signed),
        in.signed(),
        in.signed(),
        in.flag() ? OptionalLong.of(in.signed()) : OptionalLong.empty(),
        in.list(In::signed));
  }
}
