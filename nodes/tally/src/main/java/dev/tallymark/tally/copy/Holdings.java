package dev.tallymark.tally.copy;

import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.tally.exchange.Trails;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a twin that starts from a checkpoint has been given. It lies beside the checkpoint, so that
 * a node can judge a copy before it fetches one.
 *
 * @param depots how far it has each depot's log, for its {@code programs}
 */
public record Holdings(
    Set<Long> programs, Map<String, Coverage> depots, Trails trails, FencedState fenced) {
  /** Negative for a program that it does not have. */
  public long position(String depot, long program) {
    return programs.contains(program) && depots.get(depot) instanceof Coverage coverage
        ? coverage.of(program).position()
        : -1;
  }

  /** How much of the depot's log it has for the programs that are not behind. */
  public long usualPosition(String depot) {
    return depots.get(depot) instanceof Coverage coverage ? coverage.usual().position() : 0;
  }

  public boolean isAsFarAs(Holdings other) {
    return other.depots.keySet().stream()
        .allMatch(depot -> usualPosition(depot) >= other.usualPosition(depot));
  }

  /** Only for choosing among offers: the newer of two mostly weighs more. */
  public long weight() {
    return depots.values().stream().mapToLong(coverage -> coverage.usual().position()).sum();
  }

  public static Holdings decode(byte[] bytes) {
    var in = new In(bytes);
    var programs = new TreeSet<>(ProgramSet.read(in));
    var depots = new TreeMap<String, Coverage>();
    for (int left = in.index(); left > 0; left--) {
      depots.put(in.text(), Coverage.read(in));
    }
    Trails trails = Trails.read(in);
    in.list(In::natural).forEach(programs::remove);
    return new Holdings(programs, depots, trails, FencedState.read(in));
  }

  /**
   * Takes what the frontier and the inbox wrote, and the programs that were not saved after all.
   */
  public static byte[] encode(byte[] given, List<Long> leftOut, FencedState fenced) {
    Out all = new Out().raw(given).list(leftOut, (program, out) -> out.natural(program));
    fenced.write(all);
    return all.toBytes();
  }
}
