package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The operator's word that a site is destroyed. The twins of a shard may each have been sent
 * another part of its log, so in a <i>round</i> the catalog chooses one twin's checkpoint for each
 * lane of each shard, and the other twin copies it. The fleet's newest round covers every such
 * site.
 *
 * @param round the version of the catalog at which its last round began
 * @param holds whether a round has ended since it began. From then on the site is closed for ever.
 */
public record WriteOff(
    String reason,
    String by,
    long round,
    List<Choice> choices,
    boolean holds,
    Map<Lane, SurvivingCloses> survived) {
  /** {@code token} is the random name of the chosen checkpoint, and of all that descend from it. */
  public record Choice(Lane lane, int shard, long token) {}

  public OptionalLong chosen(Lane lane, int shard) {
    return choices.stream()
        .filter(choice -> choice.lane == lane && choice.shard == shard)
        .mapToLong(Choice::token)
        .findFirst();
  }

  public boolean hasEnded(int shards) {
    return choices.size() == shards * Lane.BY_PRIORITY.size();
  }

  WriteOff inRound(long newRound, List<Choice> made) {
    return new WriteOff(reason, by, newRound, made, holds, survived);
  }

  WriteOff given(Lane lane, SurvivingCloses reported, boolean ended) {
    var least = new TreeMap<>(survived);
    least.merge(lane, reported, SurvivingCloses::meet);
    return new WriteOff(reason, by, round, choices, holds || ended, least);
  }

  void write(Out out) {
    out.text(reason).text(by).natural(round);
    out.list(
        choices, (choice, o) -> choice.lane.write(o).natural(choice.shard).fixed(choice.token));
    out.flag(holds)
        .list(survived.entrySet(), (one, o) -> one.getValue().write(one.getKey().write(o)));
  }

  static WriteOff read(In in) {
    var read =
        new WriteOff(
            in.text(),
            in.text(),
            in.natural(),
            in.list(_ -> new Choice(Lane.read(in), in.index(), in.fixed())),
            in.flag(),
            new TreeMap<>());
    for (int left = in.index(); left > 0; left--) {
      read.survived.put(Lane.read(in), SurvivingCloses.read(in));
    }
    return read;
  }
}
