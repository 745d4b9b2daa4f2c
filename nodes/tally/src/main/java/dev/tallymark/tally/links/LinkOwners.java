package dev.tallymark.tally.links;

import dev.tallymark.node.link.TwinName;
import dev.tallymark.seal.Cut;
import dev.tallymark.tally.exchange.Finished;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What the twins of all shards have last said about the requests for their links. */
public final class LinkOwners {
  private record Heard(Finished finished, LinkReceipt receipt) {
    /** The cut under which it has sent every link that those requests are for. */
    Optional<Cut> answeredUnder(long program, LinkReceipt.Mark last) {
      return receipt.answers(program, last) && finished.programs().has(program)
          ? Optional.ofNullable(finished.cuts().of(program).at(1))
          : Optional.empty();
    }
  }

  /** By shard, and then by node. */
  private final List<Map<String, Heard>> heard;

  public LinkOwners(int shards) {
    heard = Stream.<Map<String, Heard>>generate(TreeMap::new).limit(shards).toList();
  }

  /** Says whether that twin has sent requests since it was last heard. */
  public boolean hear(TwinName twin, Finished finished, LinkReceipt receipt) {
    Heard before = heard.get(twin.shard()).put(twin.node(), new Heard(finished, receipt));
    return before == null || !before.receipt.sent().equals(receipt.sent());
  }

  public List<LinkReceipt.Mark> marks() {
    return heard.stream()
        .flatMap(twins -> twins.values().stream())
        .map(one -> one.receipt.sent())
        .toList();
  }

  /**
   * For each shard, a cut under which one of its twins has answered the requests up to that mark.
   * Empty if some shard has none. Two twins' cuts are never merged (I3).
   */
  Optional<List<Cut>> answeredUnder(long program, LinkReceipt.Mark last) {
    var cuts = new ArrayList<Cut>();
    for (Map<String, Heard> twins : heard) {
      Cut furthest = null;
      for (Heard twin : twins.values()) {
        if (twin.answeredUnder(program, last).orElse(null) instanceof Cut cut
            && (furthest == null || isAhead(cut, furthest))) {
          furthest = cut;
        }
      }
      if (furthest == null) {
        return Optional.empty();
      }
      cuts.add(furthest);
    }
    return Optional.of(cuts);
  }

  /** If neither includes the other, the later wins, since the other may be a dead twin's. */
  private static boolean isAhead(Cut cut, Cut other) {
    return cut.horizon() > other.horizon() || cut.includes(other);
  }

  /** Whether those requests have been answered by twins that had the logs of a drain. */
  boolean haveAnsweredFor(long drain, long program, LinkReceipt.Mark last) {
    return heard.stream()
        .allMatch(
            twins ->
                twins.values().stream()
                    .map(Heard::receipt)
                    .anyMatch(
                        one -> one.drains().containsKey(drain) && one.answers(program, last)));
  }

  /** No link in the logs of a drain is later. Empty until every shard has those. */
  OptionalLong greatestClockOf(long drain) {
    LongSummaryStatistics clocks =
        heard.stream()
            .flatMap(
                twins ->
                    twins.values().stream()
                        .flatMap(one -> Stream.ofNullable(one.receipt.drains().get(drain)))
                        .limit(1))
            .mapToLong(Long::longValue)
            .summaryStatistics();
    return clocks.getCount() == heard.size()
        ? OptionalLong.of(clocks.getMax())
        : OptionalLong.empty();
  }
}
