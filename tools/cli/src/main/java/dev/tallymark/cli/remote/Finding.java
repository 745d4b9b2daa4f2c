package dev.tallymark.cli.remote;

import static java.util.Objects.requireNonNull;

import dev.tallymark.client.TallyClient.Mark;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import tools.jackson.databind.JsonNode;

/** What came of holding one mark of a seal against its depot's log. */
record Finding(Mark mark, Verdict verdict, String detail) {
  /** From the best to the worst. */
  enum Verdict {
    OK(Exit.DONE),
    /** Facts on both sides of the mark may have expired, so only bounds could be checked. */
    EXPIRED(Exit.IN_PART),
    /** The depot was lost, and an operator's write-off stands in for its close. */
    WRITTEN_OFF(Exit.IN_PART),
    UNREACHABLE(Exit.NO_REPLY),
    MISMATCH(Exit.NO);

    final Exit exit;

    Verdict(Exit exit) {
      this.exit = exit;
    }
  }

  /** {@code count} is the depot's reply to {@code GET /v1/counts}. */
  static Finding of(Mark mark, JsonNode count) {
    if (!count.path("depot").asString().equals(mark.depot())) {
      return new Finding(
          mark, Verdict.UNREACHABLE, "its URL leads to " + count.path("depot").asString());
    }
    JsonNode closed = count.required("closed");
    if (closed.isNull() || closed.asLong() < mark.through()) {
      return new Finding(
          mark,
          Verdict.MISMATCH,
          closed.isNull()
              ? "the depot has never closed"
              : "the depot has closed only through " + Times.show(closed.asLong()));
    }
    long held = count.required("held").asLong();
    long expired = count.required("expired").asLong();
    if (expired == 0 || count.required("expired_through").asLong() <= mark.through()) {
      String parts =
          expired == 0
              ? ""
              : Table.number(held)
                  + " counted, and "
                  + Table.number(expired)
                  + " on record as expired";
      return held + expired == mark.count()
          ? new Finding(mark, Verdict.OK, parts)
          : new Finding(
              mark, Verdict.MISMATCH, "the depot's log has " + Table.number(held + expired));
    }
    boolean possible = held <= mark.count() && mark.count() <= held + expired;
    return new Finding(
        mark,
        possible ? Verdict.EXPIRED : Verdict.MISMATCH,
        "facts have expired through %s; the log had %s to %s"
            .formatted(
                Times.show(count.required("expired_through").asLong()),
                Table.number(held),
                Table.number(held + expired)));
  }

  /**
   * The closes that an answer needs and its seal lacks.
   *
   * @param roster the time up to which each depot can have no fact, since it had not joined
   */
  static List<Finding> gaps(JsonNode needs, List<Mark> marks, SortedMap<String, Long> roster) {
    var gaps = new ArrayList<Finding>();
    for (JsonNode need : needs) {
      String stream = need.required("stream").asString();
      long through = need.required("through").asLong();
      List<String> named = need.required("depots").valueStream().map(JsonNode::asString).toList();
      boolean everyDepot = named.isEmpty() || !roster.keySet().containsAll(named);
      for (String depot : everyDepot ? roster.keySet() : named) {
        boolean covered =
            requireNonNull(roster.get(depot)) >= through
                || marks.stream()
                    .anyMatch(
                        mark ->
                            mark.depot().equals(depot)
                                && mark.stream().equals(stream)
                                && mark.through() >= through);
        if (!covered) {
          gaps.add(
              new Finding(
                  new Mark(depot, stream, through, 0),
                  Verdict.MISMATCH,
                  "the answer needs this close, and the seal lacks it"));
        }
      }
    }
    return gaps;
  }
}
