package dev.tallymark.tally.answers;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * What a subscriber has: every answer stamped {@code through} or earlier, which any node can use,
 * and the first {@code position} of one answer log, which the node that keeps that log can, and any
 * whose log begins with the same rows.
 *
 * @param fresh how many of those came since its last progress
 * @param ahead the digests of some more that it has, which are stamped {@code latest} or earlier
 * @param fleet the identity of the fleet that made it. The cursors of earlier builds have none.
 * @param elsewhere its places in other nodes' logs, the latest last
 * @param sum of those first rows, as {@link AnswerLog#sumOfFirst} gives it
 */
record Bookmark(
    long program,
    long log,
    long position,
    long fresh,
    long through,
    List<Long> ahead,
    long latest,
    OptionalLong fleet,
    List<Place> elsewhere,
    long sum) {
  /** It has the first {@code position} answers of that log. */
  record Place(long log, long position, long fresh) {}

  private static final int MAX_ELSEWHERE = 8;

  Bookmark(
      long program,
      long log,
      long position,
      long fresh,
      long through,
      List<Long> ahead,
      long latest,
      OptionalLong fleet,
      List<Place> elsewhere) {
    this(program, log, position, fresh, through, ahead, latest, fleet, elsewhere, AnswerLog.NO_SUM);
  }

  /** Its latest place, if this log begins with the same rows as the one that it had that in. */
  Optional<Place> likePlaceIn(AnswerLog here) {
    return sum != AnswerLog.NO_SUM && sum == here.sumOfFirst(position)
        ? Optional.of(new Place(here.name(), position, fresh))
        : Optional.empty();
  }

  Optional<Place> placeIn(long name) {
    return places().filter(place -> place.log == name).findFirst();
  }

  /**
   * A subscriber that comes back to a node goes on from its place there. Otherwise one that changes
   * nodes often would never get through a burst of answers that no progress divides.
   */
  List<Place> placesOutside(long name) {
    List<Place> all = places().filter(place -> place.log != name).toList();
    return all.subList(Math.max(0, all.size() - MAX_ELSEWHERE), all.size());
  }

  private Stream<Place> places() {
    return Stream.concat(elsewhere.stream(), Stream.of(new Place(log, position, fresh)));
  }

  String encode() {
    Out out =
        new Out().natural(program).fixed(log).natural(position).natural(fresh).signed(through);
    out.list(ahead, (digest, o) -> o.fixed(digest)).signed(ahead.isEmpty() ? 0 : latest);
    fleet.ifPresent(out::natural);
    if (fleet.isPresent()) {
      out.list(elsewhere, (one, o) -> o.fixed(one.log).natural(one.position).natural(one.fresh));
      out.fixed(sum);
    }
    return Token.of(out);
  }

  static Optional<Bookmark> parse(String cursor) {
    return Token.parse(cursor, Bookmark::read);
  }

  private static Bookmark read(In in) {
    long program = in.natural();
    long log = in.fixed();
    long position = in.natural();
    long fresh = in.natural();
    long through = in.signed();
    List<Long> ahead = in.hasMore() ? in.list(In::fixed) : List.of();
    long latest = in.hasMore() ? in.signed() : Time.NEVER;
    return new Bookmark(
        program,
        log,
        position,
        fresh,
        through,
        ahead,
        ahead.isEmpty() ? Time.NEVER : latest,
        in.hasMore() ? OptionalLong.of(in.natural()) : OptionalLong.empty(),
        in.hasMore() ? in.list(_ -> new Place(in.fixed(), in.natural(), in.natural())) : List.of(),
        in.hasMore() ? in.fixed() : AnswerLog.NO_SUM);
  }
}
