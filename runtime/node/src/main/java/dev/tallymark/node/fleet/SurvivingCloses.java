package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * How much of a lost site's log the programs of one lane had been sealed when it was written off.
 * An answer that needs no more than this is as good as any other.
 *
 * @param through by stream number, on the shard that had least
 * @param lastProgram programs with later ids have had nothing from the site
 * @param behind earlier programs that had less than the rest, and count as having had nothing
 * @param newestFact no fact that any shard has had has a later clock
 */
public record SurvivingCloses(
    List<Long> through, long lastProgram, SortedSet<Long> behind, long newestFact) {
  public long of(long program, int stream) {
    return program > lastProgram || behind.contains(program) ? Time.NEVER : through(stream);
  }

  /** A stream that was added later is closed as far as all the others, as {@code Mark.of} says. */
  private long through(int stream) {
    return stream < through.size()
        ? through.get(stream)
        : through.stream().min(Long::compare).orElse(Time.NEVER);
  }

  /** Whether it lacks some close that the run reads from, and that it may have had before. */
  boolean hasLessThan(SurvivingCloses before, Deployment run) {
    boolean fellBehind = behind.contains(run.id()) && !before.behind.contains(run.id());
    return run.id() <= before.lastProgram
        && IntStream.range(0, before.through.size())
            .filter(stream -> before.through(stream) != Time.NEVER)
            .filter(stream -> run.since() <= Math.max(before.through(stream), before.newestFact))
            .anyMatch(stream -> fellBehind || through(stream) < before.through(stream));
  }

  SurvivingCloses meet(SurvivingCloses other) {
    var both = new TreeSet<>(behind);
    both.addAll(other.behind);
    List<Long> least =
        IntStream.range(0, Math.max(through.size(), other.through.size()))
            .mapToObj(stream -> Math.min(through(stream), other.through(stream)))
            .toList();
    return new SurvivingCloses(
        least,
        Math.min(lastProgram, other.lastProgram),
        both,
        Math.max(newestFact, other.newestFact));
  }

  /** Up to formats 10 it had no newest fact, and its {@code lastProgram} was never 0. */
  public void write(Out out) {
    out.list(through, (time, o) -> o.signed(time))
        .natural(0)
        .signed(newestFact)
        .natural(lastProgram)
        .list(behind, (id, o) -> o.natural(id));
  }

  public static SurvivingCloses read(In in) {
    List<Long> through = in.list(In::signed);
    long first = in.natural();
    long newestFact = first == 0 ? in.signed() : Time.NEVER;
    long lastProgram = first == 0 ? in.natural() : first;
    return new SurvivingCloses(
        through, lastProgram, new TreeSet<>(in.list(In::natural)), newestFact);
  }

  public static void writeAll(SortedMap<String, SurvivingCloses> byDepot, Out out) {
    out.list(byDepot.entrySet(), (one, o) -> one.getValue().write(o.text(one.getKey())));
  }

  public static SortedMap<String, SurvivingCloses> readAll(In in) {
    var byDepot = new TreeMap<String, SurvivingCloses>();
    for (int left = in.index(); left > 0; left--) {
      byDepot.put(in.text(), read(in));
    }
    return byDepot;
  }
}
