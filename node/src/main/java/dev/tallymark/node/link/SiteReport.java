package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.OptionalLong;

/**
 * What a depot's owner tells the tally nodes every few seconds, for people to look at. No answer
 * depends on it.
 *
 * @param wallMillis the site's time of day, if it closes by the clock
 * @param clockGapMillis how far the owner's clock is ahead of the replica's
 * @param wantsTime whether the tally node is to reply with its own time of day
 */
public record SiteReport(
    String depot, OptionalLong wallMillis, long clockGapMillis, boolean wantsTime) {
  public byte[] encode() {
    Out out = new Out().text(depot).flag(wallMillis.isPresent());
    wallMillis.ifPresent(out::signed);
    return out.signed(clockGapMillis).flag(wantsTime).toBytes();
  }

  public static SiteReport decode(byte[] bytes) {
    var in = new In(bytes);
    return new SiteReport(
        in.text(),
        in.flag() ? OptionalLong.of(in.signed()) : OptionalLong.empty(),
        in.signed(),
        in.flag());
  }

  public static byte[] encodeTime(long wallMillis) {
    return new Out().signed(wallMillis).toBytes();
  }

  public static long decodeTime(byte[] reply) {
    return new In(reply).signed();
  }
}
