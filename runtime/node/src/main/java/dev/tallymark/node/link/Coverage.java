package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How much of a depot's log a twin has the consequences of, program by program. Programs move in a
 * few groups, and moving one costs nothing for each member (I6). Immutable.
 *
 * @param usual the place of every program that is not listed
 * @param grouping the programs that are elsewhere: new, backfilling, or unknown to the depot
 * @param places the place of each of its groups
 */
public record Coverage(Reach usual, Grouping grouping, List<Reach> places) {
  public Coverage {
    if (places.size() != grouping.count()) {
      throw new In.Malformed("not one place for each group of programs");
    }
  }

  public Coverage(Reach usual, SortedMap<Long, Reach> exceptions) {
    this(listing(usual, ProgramSet.of(exceptions.keySet()), exceptions::get));
  }

  private Coverage(Coverage other) {
    this(other.usual, other.grouping, other.places);
  }

  public static Coverage nothing() {
    return level(Reach.START);
  }

  /** Every program is at one place. */
  public static Coverage level(Reach usual) {
    return new Coverage(usual, Grouping.NONE, List.of());
  }

  /** Lists those of the programs for which there is a place. It asks in rising order. */
  public static Coverage listing(
      Reach usual, ProgramSet programs, LongFunction<@Nullable Reach> placeOf) {
    long[] listed = new long[programs.size()];
    int[] groups = new int[listed.length];
    var places = new ArrayList<Reach>();
    var byPosition = new HashMap<Long, Integer>();
    int count = 0;
    int group = -1;
    for (int i = 0; i < listed.length; i++) {
      if (placeOf.apply(programs.id(i)) instanceof Reach place) {
        if (group < 0 || places.get(group).position() != place.position()) {
          group = byPosition.computeIfAbsent(place.position(), _ -> places.size());
          if (group == places.size()) {
            places.add(place);
          }
        }
        listed[count] = programs.id(i);
        groups[count++] = group;
      }
    }
    if (count == 0) {
      return level(usual);
    }
    ProgramSet ids = count == listed.length ? programs : ProgramSet.ofSorted(listed, count);
    return new Coverage(usual, new Grouping(ids, Arrays.copyOf(groups, count)), places);
  }

  public ProgramSet listed() {
    return grouping.programs();
  }

  public Reach of(long program) {
    int index = listed().search(program);
    return index < 0 ? usual : places.get(grouping.groupAt(index));
  }

  /** The usual place, and that of each group. */
  public Stream<Reach> reaches() {
    return Stream.concat(Stream.of(usual), places.stream());
  }

  /** The listed programs one by one, for callers that have few. */
  public SortedMap<Long, Reach> exceptions() {
    var exceptions = new TreeMap<Long, Reach>();
    listed().forEach(program -> exceptions.put(program, of(program)));
    return Collections.unmodifiableSortedMap(exceptions);
  }

  public Coverage withUsual(Reach other) {
    return new Coverage(other, grouping, places);
  }

  /** Lists only programs that are among these. */
  public Coverage retain(ProgramSet programs) {
    return listed().without(programs).isEmpty()
        ? this
        : listing(usual, programs, cursor()::listedAt);
  }

  /** Puts these programs at a place, wherever they were. */
  public Coverage with(ProgramSet programs, Reach place) {
    Cursor own = cursor();
    ProgramSet.Cursor moved = programs.cursor();
    return programs.isEmpty()
        ? this
        : listing(usual, listed().union(programs), id -> moved.has(id) ? place : own.listedAt(id));
  }

  /** Takes each of these programs to its place in the other coverage, if that is further. */
  public Coverage advance(ProgramSet programs, Coverage other) {
    if (programs.isEmpty()) {
      return this;
    }
    int group = other.places.isEmpty() ? grouping.groupOf(programs) : -1;
    if (group >= 0) {
      var moved = new ArrayList<>(places);
      moved.set(group, other.usual.isAfter(places.get(group)) ? other.usual : places.get(group));
      return new Coverage(usual, grouping, moved);
    }
    Cursor own = cursor();
    Cursor theirs = other.cursor();
    ProgramSet.Cursor moving = programs.cursor();
    return listing(
        usual,
        listed().union(programs),
        id ->
            moving.has(id) && theirs.of(id).isAfter(own.of(id)) ? theirs.of(id) : own.listedAt(id));
  }

  /** The position of the one that is furthest behind, of so many programs. */
  public long least(int programs) {
    long least = programs == 0 || listed().size() < programs ? usual.position() : Long.MAX_VALUE;
    return places.stream().mapToLong(Reach::position).reduce(least, Math::min);
  }

  /** Whether none of so many programs has gone back. */
  public boolean follows(Coverage earlier, int programs) {
    ProgramSet unusual = listed();
    if (grouping.equals(earlier.grouping)) {
      for (int group = 0; group < places.size(); group++) {
        if (earlier.places.get(group).isAfter(places.get(group))) {
          return false;
        }
      }
    } else {
      unusual = unusual.union(earlier.listed());
      Cursor now = cursor();
      Cursor then = earlier.cursor();
      if (!unusual.filter(id -> then.of(id).isAfter(now.of(id))).isEmpty()) {
        return false;
      }
    }
    return unusual.size() >= programs || !earlier.usual.isAfter(usual);
  }

  public Cursor cursor() {
    return new Cursor(this);
  }

  /** Looks programs up in rising order, which is far quicker than a search for each. */
  public static final class Cursor {
    private final Coverage coverage;
    private final ProgramSet.Cursor listed;

    private Cursor(Coverage coverage) {
      this.coverage = coverage;
      listed = coverage.listed().cursor();
    }

    public Reach of(long program) {
      return listedAt(program) instanceof Reach place ? place : coverage.usual;
    }

    private @Nullable Reach listedAt(long program) {
      return listed.has(program)
          ? coverage.places.get(coverage.grouping.groupAt(listed.index()))
          : null;
    }
  }

  public void write(Out out) {
    usual.write(out);
    grouping.write(out);
    out.list(places, Reach::write);
  }

  public static Coverage read(In in) {
    return new Coverage(Reach.read(in), Grouping.read(in), in.list(Reach::read));
  }
}
