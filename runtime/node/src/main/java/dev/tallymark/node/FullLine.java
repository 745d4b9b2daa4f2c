package dev.tallymark.node;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A site has had more to send than its line carries, for the last few seconds.
 *
 * @param heldBack those whose messages waited for most of that time
 */
public record FullLine(long bytesASecond, List<Precedence> heldBack) {
  private static final int RATE_TAG = 0;
  private static final int HELD_BACK_TAG = 1;

  /** For an operator, of the site. */
  public String describe() {
    String waiting = heldBack.stream().map(Precedence::words).collect(Collectors.joining(", "));
    return "Its line is full at %d kbit/s, so it holds back %s. %s"
        .formatted(
            bytesASecond / 125,
            waiting,
            heldBack.contains(Precedence.CRITICAL)
                    || heldBack.contains(Precedence.CRITICAL_BACKFILL)
                ? "The critical lane goes first, but is behind too. Nothing is lost."
                : "The critical lane goes first, and is not delayed. Nothing is lost.");
  }

  public void write(Out out) {
    new TaggedFields()
        .put(RATE_TAG, bytesASecond, (rate, o) -> o.natural(rate))
        .put(HELD_BACK_TAG, heldBack, (all, o) -> o.list(all, (one, to) -> to.octet(one.ordinal())))
        .write(out);
  }

  public static FullLine read(In in) {
    TaggedFields fields = TaggedFields.read(in);
    return new FullLine(
        fields.get(RATE_TAG, In::natural).orElse(0L),
        fields
            .get(HELD_BACK_TAG, all -> all.list(one -> one.constant(Precedence.values())))
            .orElse(List.of()));
  }
}
