package dev.tallymark.tally.exchange;

import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a twin states to the answers. Progress is a time: it has sent every answer of its shard that
 * has a derivation stamped then or earlier.
 *
 * @param version of the catalog that the twin follows
 * @param writeOffRound its progress may rest on this round of a write-off
 * @param current whether it has worked through the logs of all the depots that it can hear
 * @param exceptions the progress of the programs that differ from their group
 */
public record Report(
    long version,
    long writeOffRound,
    boolean current,
    List<Group> groups,
    SortedMap<Long, Long> exceptions,
    List<Suspended> suspended) {
  public static final Report NOTHING =
      new Report(0, 0, false, List.of(), new TreeMap<>(), List.of());

  /** Programs that read the same streams mostly have the same progress. */
  public record Group(ProgramSet programs, long through) {}

  /** Takes one program's progress. */
  @FunctionalInterface
  public interface Progress {
    void accept(long program, long through);
  }

  /**
   * Hands over the progress of at least those programs for which the earlier report had another.
   */
  public void since(Report before, Progress news) {
    exceptions.forEach(news::accept);
    for (int i = 0; i < groups.size(); i++) {
      Group group = groups.get(i);
      boolean same = i < before.groups.size() && group.equals(before.groups.get(i));
      for (long program : same ? before.exceptions.keySet() : group.programs) {
        if (!exceptions.containsKey(program) && (!same || group.programs.has(program))) {
          news.accept(program, group.through);
        }
      }
    }
  }

  public byte[] encode() {
    return new Out()
        .natural(version)
        .natural(writeOffRound)
        .flag(current)
        .list(groups, (group, out) -> group.programs.write(out).signed(group.through))
        .list(exceptions.entrySet(), (one, out) -> out.natural(one.getKey()).signed(one.getValue()))
        .list(suspended, Suspended::write)
        .toBytes();
  }

  /** {@code before} is what the same twin stated last. */
  public static Report read(In in, Report before) {
    long version = in.natural();
    long writeOffRound = in.natural();
    boolean current = in.flag();
    var groups = new ArrayList<Group>();
    for (int i = 0, count = in.index(), programs = 0; i < count; i++) {
      ProgramSet likely =
          i < before.groups.size() ? before.groups.get(i).programs : ProgramSet.NONE;
      groups.add(new Group(ProgramSet.read(in, likely), in.signed()));
      programs += groups.getLast().programs.size();
      if (programs > ProgramSet.MOST) {
        throw new In.Malformed("too many programs");
      }
    }
    var exceptions = new TreeMap<Long, Long>();
    for (int left = in.index(); left > 0; left--) {
      exceptions.put(in.natural(), in.signed());
    }
    return new Report(
        version, writeOffRound, current, groups, exceptions, in.list(Suspended::read));
  }
}
