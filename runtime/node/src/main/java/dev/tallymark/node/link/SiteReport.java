package dev.tallymark.node.link;

import dev.tallymark.node.FullLine;
import dev.tallymark.node.estimate.DepotProfile;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a depot's owner tells the tally nodes every few seconds, mostly for people to look at. Only
 * the start of a version that answers from tables alone depends on it, and that of a rebooted site.
 *
 * @param wallMillis the site's time of day
 * @param allowanceMillis empty unless it closes by the clock
 * @param clockGapMillis how far the owner's clock is ahead of the replica's
 * @param lateness of the facts of the last hour or two
 * @param profile its traffic, for estimates of what a program would cost
 * @param committed how many entries it has committed
 */
public record SiteReport(
    String depot,
    long wallMillis,
    OptionalLong allowanceMillis,
    long clockGapMillis,
    SiteHealth health,
    Lateness lateness,
    DepotProfile profile,
    long committed,
    Optional<FullLine> fullLine) {
  private static final int FULL_LINE_TAG = 0;

  public byte[] encode() {
    Out out = new Out().text(depot).signed(wallMillis).flag(allowanceMillis.isPresent());
    allowanceMillis.ifPresent(out::natural);
    health.write(out.signed(clockGapMillis));
    lateness.write(out);
    profile.write(out);
    out.natural(committed);
    new TaggedFields().putIfPresent(FULL_LINE_TAG, fullLine, FullLine::write).write(out);
    return out.toBytes();
  }

  public static SiteReport decode(byte[] bytes) {
    var in = new In(bytes);
    return new SiteReport(
        in.text(),
        in.signed(),
        in.flag() ? OptionalLong.of(in.natural()) : OptionalLong.empty(),
        in.signed(),
        SiteHealth.read(in),
        Lateness.read(in),
        DepotProfile.read(in),
        in.natural(),
        TaggedFields.read(in).get(FULL_LINE_TAG, FullLine::read));
  }

  public static byte[] encodeTime(long wallMillis) {
    return new Out().signed(wallMillis).toBytes();
  }

  public static long decodeTime(byte[] reply) {
    return new In(reply).signed();
  }
}
