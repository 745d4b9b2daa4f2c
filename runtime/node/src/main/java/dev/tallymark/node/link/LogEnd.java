package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.OptionalLong;

/**
 * A depot's reply to a tally node that has asked where its committed log ends.
 *
 * @param round as the tally node gave it
 * @param closes by stream number
 * @param horizon the greatest finite close
 * @param newest the latest clock of a fact, or finite close. It is for ever if the depot's build
 *     does not say.
 * @param oldest the earliest clock of a fact, if that was asked for and there is one
 */
public record LogEnd(
    long round, long position, List<Long> closes, long horizon, long newest, OptionalLong oldest) {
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
    this(round, position, closes, horizon, newest, OptionalLong.empty());
  }

  public LogEnd withOldest(OptionalLong time) {
    return new LogEnd(round, position, closes, horizon, newest, time);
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
    oldest.ifPresent(bytes::signed);
    return bytes.toBytes();
  }

  public static LogEnd decode(byte[] body) {
    var in = new In(body);
    return new LogEnd(
        in.fixed(),
        in.natural(),
        in.list(In::signed),
        in.signed(),
        in.hasMore() ? in.signed() : Time.FOR_EVER,
        in.hasMore() ? OptionalLong.of(in.signed()) : OptionalLong.empty());
  }
}
