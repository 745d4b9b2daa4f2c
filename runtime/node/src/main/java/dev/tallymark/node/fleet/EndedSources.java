package dev.tallymark.node.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Takes the sources of ended versions out of a program with a long history, and puts them back. So
 * each can be sent and stored once, and not at every change of the program.
 */
public final class EndedSources {
  private static final long LONG_HISTORY_CHARS = 64 << 10;

  /** Stands for a source that is kept elsewhere. No program can be written like this. */
  private static final String ELSEWHERE = "\0\0";

  private EndedSources() {}

  /** By the version's number. A program with a short history has none. */
  public static SortedMap<Integer, String> of(Deployment program) {
    Versions versions = program.options().versions();
    return byNumber(versions.endedSize() > LONG_HISTORY_CHARS ? versions.ended() : List.of());
  }

  /** Also those of versions that run, since one that has ended can be run again. */
  public static SortedMap<Integer, String> allOf(Deployment program) {
    return byNumber(program.options().versions().stored());
  }

  private static SortedMap<Integer, String> byNumber(List<ProgramVersion> versions) {
    var sources = new TreeMap<Integer, String>();
    versions.stream()
        .filter(version -> !version.source().isEmpty())
        .forEach(version -> sources.put(version.number(), version.source()));
    return sources;
  }

  /** The program without the sources that {@link #of} gives. */
  public static Deployment takeOut(Deployment program) {
    SortedMap<Integer, String> sources = of(program);
    return withStored(
        program,
        program.options().versions().stored().stream()
            .map(one -> sources.containsKey(one.number()) ? one.withSource(ELSEWHERE) : one)
            .toList());
  }

  /**
   * Only a node that an older build ran, or one with another history, can lack a source. That
   * version and those before it are then forgotten there, as in a catalog that is full.
   */
  public static Deployment putBack(Deployment program, IntFunction<Optional<String>> sources) {
    Versions versions = program.options().versions();
    List<ProgramVersion> ended = versions.ended();
    if (ended.stream().noneMatch(version -> version.source().equals(ELSEWHERE))) {
      return program;
    }
    var stored = new ArrayList<ProgramVersion>();
    for (ProgramVersion version : ended) {
      if (version.source().equals(ELSEWHERE)) {
        sources
            .apply(version.number())
            .ifPresentOrElse(source -> stored.add(version.withSource(source)), stored::clear);
      } else {
        stored.add(version);
      }
    }
    stored.addAll(versions.stored().subList(ended.size(), versions.stored().size()));
    return withStored(program, List.copyOf(stored));
  }

  private static Deployment withStored(Deployment program, List<ProgramVersion> stored) {
    Versions old = program.options().versions();
    return program.with(
        program
            .options()
            .withVersions(new Versions(old.tenure(), stored, old.earlier(), old.tablesKnown())));
  }
}
