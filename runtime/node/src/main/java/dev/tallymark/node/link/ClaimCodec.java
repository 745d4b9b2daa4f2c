package dev.tallymark.node.link;

import dev.tallymark.node.link.DepotClaim.Holding;
import dev.tallymark.node.link.DepotClaim.Undefined;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Writes or reads the claims of one flow. Their lists of programs seldom change, so a list is left
 * out once the receiver has acknowledged a seal that carried it. A seal then costs the same however
 * many programs there are (I6).
 *
 * <p>Seals take effect in order. So a receiver that has acknowledged a seal is at that one or at a
 * later one, and has every list that has not changed since, whichever seals were lost (I3).
 */
public final class ClaimCodec {
  /** A list this short is always sent, so that most seals can be read by themselves. */
  private static final int SHORT_BYTES = 16;

  /** One list of the claims, as it was last written or read. */
  private static final class Section<T> {
    private final BiConsumer<T, Out> writer;
    private final Function<In, T> reader;
    private T value;

    /** Empty before the flow's first seal. */
    private byte[] bytes = new byte[0];

    private long changedInSerial;

    Section(T empty, BiConsumer<T, Out> writer, Function<In, T> reader) {
      value = empty;
      this.writer = writer;
      this.reader = reader;
    }

    void write(T newer, long serial, long acknowledged, Out out) {
      if (bytes.length == 0 || !newer.equals(value)) {
        var encoded = new Out();
        writer.accept(newer, encoded);
        bytes = encoded.toBytes();
        changedInSerial = serial;
      }
      value = newer;
      boolean isKnown = changedInSerial <= acknowledged;
      out.bytes(isKnown && bytes.length > SHORT_BYTES ? new byte[0] : bytes);
    }

    T read(In in) {
      byte[] sent = in.bytes();
      if (sent.length > 0 && !Arrays.equals(sent, bytes)) {
        value = reader.apply(new In(sent));
        bytes = sent;
      }
      if (bytes.length == 0) {
        throw new In.Malformed("a seal relies on a list that was never sent");
      }
      return value;
    }
  }

  private final Section<Grouping> grouping =
      new Section<>(Grouping.NONE, Grouping::write, Grouping::read);
  private final Section<List<Reach>> places = listOf(Reach::write, Reach::read);
  private final Section<ProgramSet> backfilling =
      new Section<>(ProgramSet.NONE, ProgramSet::write, ProgramSet::read);
  private final Section<List<Holding>> holding =
      new Section<>(List.of(), ClaimCodec::writeHolding, ClaimCodec::readHolding);
  private final Section<List<Suspended>> suspended = listOf(Suspended::write, Suspended::read);
  private final Section<List<Undefined>> undefined =
      listOf(
          (one, out) -> out.natural(one.program()).natural(one.count()),
          in -> new Undefined(in.natural(), in.natural()));

  /**
   * @param serial of the seal that will carry the claim
   * @param acknowledged the serial of the newest seal that is known to have taken effect
   */
  public byte[] encode(DepotClaim claim, long serial, long acknowledged) {
    var out = new Out();
    claim.coverage().usual().write(out);
    grouping.write(claim.coverage().grouping(), serial, acknowledged, out);
    places.write(claim.coverage().places(), serial, acknowledged, out);
    boolean isBehind =
        claim.late() || !claim.backfilling().isEmpty() || !claim.rows().backfilling().isEmpty();
    out.natural(isBehind ? claim.length() : 0).flag(claim.current()).flag(claim.late());
    backfilling.write(ProgramSet.of(claim.backfilling()), serial, acknowledged, out);
    holding.write(claim.holding(), serial, acknowledged, out);
    suspended.write(claim.suspended(), serial, acknowledged, out);
    undefined.write(claim.undefined(), serial, acknowledged, out);
    claim.rows().write(out);
    return out.natural(claim.amendments()).toBytes();
  }

  /** For each seal that takes effect, in order. A list that has not changed is the same object. */
  public DepotClaim decode(byte[] bytes) {
    var in = new In(bytes);
    return new DepotClaim(
        new Coverage(Reach.read(in), grouping.read(in), places.read(in)),
        in.natural(),
        in.flag(),
        in.flag(),
        backfilling.read(in),
        holding.read(in),
        suspended.read(in),
        undefined.read(in),
        RowClaim.read(in),
        in.natural());
  }

  private static <T> Section<List<T>> listOf(BiConsumer<T, Out> writer, Function<In, T> reader) {
    return new Section<>(List.of(), (items, out) -> out.list(items, writer), in -> in.list(reader));
  }

  private static void writeHolding(List<Holding> holding, Out out) {
    out.natural(holding.size());
    // Many programs wait for the end of the same window.
    long previous = 0;
    for (Holding one : holding) {
      out.natural(one.program()).natural(one.stream()).signed(one.needed() - previous);
      previous = one.needed();
    }
  }

  private static List<Holding> readHolding(In in) {
    long[] needed = {0};
    return in.list(_ -> new Holding(in.natural(), in.index(), needed[0] += in.signed()));
  }
}
