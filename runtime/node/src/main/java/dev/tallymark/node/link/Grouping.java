package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some programs, divided into numbered groups. It changes far less often than the groups move, so
 * it is sent once and then shared by many seals (I6). Immutable.
 */
public final class Grouping {
  public static final Grouping NONE = new Grouping(ProgramSet.NONE, new int[0]);

  private final ProgramSet programs;
  private final int[] groups;
  private final int[] sizes;

  /** The members of the groups that have been looked for, since a backfill asks at every seal. */
  private final @Nullable ProgramSet[] found;

  /** {@code groups} has a number for each program. No number below the greatest is unused. */
  Grouping(ProgramSet programs, int[] groups) {
    this.programs = programs;
    this.groups = groups;
    int count = 0;
    for (int group : groups) {
      count = Math.max(count, group + 1);
    }
    sizes = new int[count];
    found = new ProgramSet[count];
    for (int group : groups) {
      sizes[group]++;
    }
  }

  public ProgramSet programs() {
    return programs;
  }

  public int count() {
    return sizes.length;
  }

  /** The group of the program that has this index among {@link #programs}. */
  public int groupAt(int index) {
    return groups[index];
  }

  /** The group that has exactly these members, or -1. */
  int groupOf(ProgramSet members) {
    int index = members.isEmpty() ? -1 : programs.search(members.id(0));
    if (index < 0 || sizes[groups[index]] != members.size()) {
      return -1;
    }
    int group = groups[index];
    if (members.equals(found[group])) {
      return group;
    }
    for (int member = 0; member < members.size(); member++, index++) {
      while (index < groups.length && groups[index] != group) {
        index++;
      }
      if (index == groups.length || programs.id(index) != members.id(member)) {
        return -1;
      }
    }
    found[group] = members;
    return group;
  }

  /** Programs that were deployed together are mostly in one group, so it writes runs. */
  void write(Out out) {
    programs.write(out);
    for (int from = 0, to = 0; from < groups.length; from = to) {
      while (to < groups.length && groups[to] == groups[from]) {
        to++;
      }
      out.natural(groups[from]).natural(to - from);
    }
  }

  static Grouping read(In in) {
    ProgramSet programs = ProgramSet.read(in);
    int[] groups = new int[programs.size()];
    for (int from = 0; from < groups.length; ) {
      int group = in.index();
      int length = in.index();
      if (group >= groups.length || length == 0 || length > groups.length - from) {
        throw new In.Malformed("a group of programs that are not listed");
      }
      Arrays.fill(groups, from, from + length, group);
      from += length;
    }
    var grouping = new Grouping(programs, groups);
    if (IntStream.of(grouping.sizes).anyMatch(size -> size == 0)) {
      throw new In.Malformed("an empty group");
    }
    return grouping;
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof Grouping that
            && programs.equals(that.programs)
            && Arrays.equals(groups, that.groups));
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(groups);
  }

  @Override
  public String toString() {
    return programs + " in groups " + Arrays.toString(groups);
  }
}
