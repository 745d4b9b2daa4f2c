package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;

/**
 * While this is in the catalog, each tally node that knows it holds back the progress of some
 * programs, and their answers that are stamped after a limit. So a time can be agreed on that no
 * subscriber has passed.
 *
 * @param id the version of the catalog that set it up
 * @param token a random number, by which the node that asked for it finds it
 * @param relation the static relation that is to have a new table, or nothing
 * @param origins of the programs
 */
public record AnswerFence(long id, long token, String relation, List<Long> origins, long limit) {
  /** Stands for the relation in a fence that holds no answers, but new programs that may count. */
  public static final String OF_THE_SCHEMA = "(the schema)";

  /** Whether a deploy of this text should give way to an addition to the schema. */
  public static boolean holdsOff(String source, Fleet fleet) {
    return fleet.revisions().fences().values().stream()
            .anyMatch(fence -> fence.relation.equals(OF_THE_SCHEMA))
        && Deployment.mayCount(source);
  }

  String key() {
    return Long.toString(id);
  }

  boolean overlaps(AnswerFence other) {
    return (!relation.isEmpty() && relation.equals(other.relation))
        || !Collections.disjoint(new HashSet<>(origins), other.origins);
  }

  public void write(Out out) {
    out.natural(id).fixed(token).text(relation).signed(limit);
    out.list(origins, (origin, o) -> o.natural(origin));
  }

  public static AnswerFence read(In in) {
    long id = in.natural();
    long token = in.fixed();
    String relation = in.text();
    long limit = in.signed();
    return new AnswerFence(id, token, relation, List.copyOf(in.list(In::natural)), limit);
  }
}
