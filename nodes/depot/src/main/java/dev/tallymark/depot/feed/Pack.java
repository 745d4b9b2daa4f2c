package dev.tallymark.depot.feed;

import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.seal.Invariant;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the programs of one flow are in the log. Most are at one position and move as one, with
 * nothing kept or done for each. The others are strays, until they reach the pack.
 */
final class Pack {
  /** A program that is elsewhere: new, backfilling, paced, slow, or not running at this depot. */
  static final class Stray {
    final long program;
    long position;

    /** How many of its extracts have been sent for the entry at its position. */
    int sent;

    @Nullable Harvest begun;

    /** Whether it has been moved past the entries that are before its {@code since}. */
    boolean placed;

    /** Whether only a backfill can move it, and so is not visited again. */
    boolean parked;

    Stray(long program, long position, boolean placed) {
      this.program = program;
      this.position = position;
      this.placed = placed;
    }
  }

  private ProgramSet programs;

  private final Long2ObjectMap<Stray> strays = new Long2ObjectOpenHashMap<>();
  private final TreeMap<Long, List<Stray>> straysAt = new TreeMap<>();

  private final TreeMap<Long, List<Stray>> parkedAt = new TreeMap<>();
  private int parked;

  /** The positions where no stray can move, and which are not worth a visit. */
  private final Set<Long> stuck = new HashSet<>();

  private long position;
  private long revision;

  Pack(Order order) {
    programs = ProgramSet.of(order.programs());
    position = order.have().usual().position();
    Coverage.Cursor have = order.have().cursor();
    for (long program : order.have().listed().intersection(programs)) {
      place(new Stray(program, have.of(program).position(), false));
    }
  }

  /**
   * Takes the programs that the flow has now. Those of the order are strays at its places, unless
   * the flow has taken them further.
   */
  void amend(ProgramSet ordered, Order joining, ProgramSet leaving) {
    var displaced = new HashSet<Stray>();
    var placed = new ArrayList<Stray>();
    for (long program : leaving) {
      Optional.ofNullable(strays.remove(program)).ifPresent(displaced::add);
    }
    Coverage.Cursor have = joining.have().cursor();
    for (long program : joining.programs()) {
      long at = have.of(program).position();
      if (!isOrdered(program)) {
        placed.add(new Stray(program, at, false));
      } else if (stray(program) instanceof Stray behind && behind.position < at) {
        displaced.add(behind);
        placed.add(new Stray(program, at, false));
      }
    }
    unfile(displaced);
    programs = ordered;
    placed.forEach(this::place);
  }

  /** Gives the strays that only a backfill could move another look. */
  void unpark() {
    List<Stray> all = parkedAt.values().stream().flatMap(List::stream).toList();
    parkedAt.clear();
    parked = 0;
    for (Stray stray : all) {
      stray.parked = false;
      file(stray);
    }
    stir();
  }

  ProgramSet strayIds() {
    return ProgramSet.of(strays.keySet());
  }

  /** Rises whenever a stray comes, goes, moves or is placed. */
  long revision() {
    return revision;
  }

  /** Null for a member. */
  @Nullable Stray stray(long program) {
    return strays.get(program);
  }

  ProgramSet programs() {
    return programs;
  }

  long position() {
    return position;
  }

  void moveTo(long later) {
    Invariant.check(later >= position || size() == 0, "a program does not go back");
    position = later;
  }

  int size() {
    return programs.size() - strays.size();
  }

  int strayCount() {
    return strays.size();
  }

  boolean isOrdered(long program) {
    return programs.has(program);
  }

  boolean has(long program) {
    return (strays.isEmpty() || !strays.containsKey(program)) && isOrdered(program);
  }

  Stream<Long> members() {
    return programs.stream().filter(program -> stray(program) == null);
  }

  /** Those that may still move. Not to be changed. */
  NavigableMap<Long, List<Stray>> strays() {
    return straysAt;
  }

  int unparkedCount() {
    return strays.size() - parked;
  }

  /** The strays before a position, parked or not, in groups that are each at one position. */
  Stream<List<Stray>> straysBefore(long end) {
    return Stream.concat(
        parkedAt.headMap(end).values().stream(), straysAt.headMap(end).values().stream());
  }

  /** Leaves the program where the pack is now, if it is in the pack. */
  void expel(long program) {
    if (has(program)) {
      place(new Stray(program, position, true));
    }
  }

  /** Takes a stray forward, for which there is nothing to send on the way. */
  void skip(Stray stray, long later) {
    unfile(Set.of(stray));
    place(new Stray(stray.program, later, true));
  }

  /** Takes in those that have reached it and can go on. */
  void admit(Predicate<Stray> fit) {
    visit(
        position,
        stray -> {
          if (fit.test(stray)) {
            strays.remove(stray.program);
            revision++;
          }
        });
  }

  /** Makes the strays at a position the pack, and its present members strays. */
  void regroupAt(long elsewhere, Predicate<Stray> fit) {
    members().toList().forEach(this::expel);
    moveTo(elsewhere);
    admit(fit);
  }

  /** Calls back with each stray at a position, and files it again by where it is afterwards. */
  void visit(long at, Consumer<Stray> each) {
    if (straysAt.remove(at) instanceof List<Stray> here) {
      for (Stray stray : here) {
        boolean placed = stray.placed;
        each.accept(stray);
        revision += stray.position != at || stray.placed != placed ? 1 : 0;
        if (strays.containsKey(stray.program)) {
          file(stray);
        }
      }
    }
  }

  boolean isStuck(long at) {
    return stuck.contains(at);
  }

  /** Until another stray comes there, or {@link #stir}. */
  void stickIfAll(long at, Predicate<Stray> barred) {
    if (straysAt.get(at) instanceof List<Stray> here && here.stream().allMatch(barred)) {
      stuck.add(at);
    }
  }

  void stir() {
    stuck.clear();
  }

  private void unfile(Set<Stray> gone) {
    if (!gone.isEmpty()) {
      for (TreeMap<Long, List<Stray>> groups : List.of(straysAt, parkedAt)) {
        groups.values().forEach(group -> group.removeIf(gone::contains));
        groups.values().removeIf(List::isEmpty);
      }
      parked -= (int) gone.stream().filter(stray -> stray.parked).count();
      revision++;
    }
  }

  private void place(Stray stray) {
    strays.put(stray.program, stray);
    revision++;
    file(stray);
  }

  private void file(Stray stray) {
    if (stray.parked) {
      parked++;
      parkedAt.computeIfAbsent(stray.position, _ -> new ArrayList<>()).add(stray);
      return;
    }
    stuck.remove(stray.position);
    straysAt.computeIfAbsent(stray.position, _ -> new ArrayList<>()).add(stray);
  }
}
