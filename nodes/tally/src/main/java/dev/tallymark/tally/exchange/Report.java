package dev.tallymark.tally.exchange;

import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;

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
    List<Group> exceptions,
    List<Suspended> suspended) {
  public static final Report NOTHING = new Report(0, 0, false, List.of(), List.of(), List.of());

  /** Programs that read the same streams mostly have the same progress. */
  public record Group(ProgramSet programs, long through) {
    private void write(Out out) {
      programs.write(out).signed(through);
    }
  }

  /** Takes one program's progress. */
  @FunctionalInterface
  public interface Progress {
    void accept(long program, long through);
  }

  /**
   * Hands over the progress of at least those programs for which the earlier report had another.
   */
  public void since(Report before, Progress news) {
    var earlier = new HashMap<Long, ProgramSet>();
    before.exceptions.forEach(group -> earlier.put(group.through, group.programs));
    for (Group group : exceptions) {
      hand(
          group.programs.without(earlier.getOrDefault(group.through, ProgramSet.NONE)),
          group.through,
          news);
    }
    ProgramSet excepted = excepted();
    ProgramSet returned = before.excepted().without(excepted);
    for (int i = 0; i < groups.size(); i++) {
      Group group = groups.get(i);
      boolean same = i < before.groups.size() && group.equals(before.groups.get(i));
      hand(
          same ? returned.intersection(group.programs) : group.programs.without(excepted),
          group.through,
          news);
    }
  }

  /** The progress of one program. */
  public long through(long program) {
    return Stream.concat(exceptions.stream(), groups.stream())
        .filter(group -> group.programs.has(program))
        .findFirst()
        .map(Group::through)
        .orElse(Time.NEVER);
  }

  private static void hand(ProgramSet programs, long through, Progress news) {
    for (int i = 0; i < programs.size(); i++) {
      news.accept(programs.id(i), through);
    }
  }

  private ProgramSet excepted() {
    return ProgramSet.unionOf(exceptions.stream().map(Group::programs).toList());
  }

  public byte[] encode() {
    return new Out()
        .natural(version)
        .natural(writeOffRound)
        .flag(current)
        .list(groups, Group::write)
        .list(exceptions, Group::write)
        .list(suspended, Suspended::write)
        .toBytes();
  }

  /** {@code before} is what the same twin stated last. */
  public static Report read(In in, Report before) {
    return new Report(
        in.natural(),
        in.natural(),
        in.flag(),
        readGroups(in, before.groups),
        readGroups(in, before.exceptions),
        in.list(Suspended::read));
  }

  private static List<Group> readGroups(In in, List<Group> before) {
    var groups = new ArrayList<Group>();
    for (int i = 0, count = in.index(), programs = 0; i < count; i++) {
      ProgramSet likely = i < before.size() ? before.get(i).programs : ProgramSet.NONE;
      groups.add(new Group(ProgramSet.read(in, likely), in.signed()));
      programs += groups.getLast().programs.size();
      if (programs > ProgramSet.MOST) {
        throw new In.Malformed("too many programs");
      }
    }
    return groups;
  }
}
