package dev.tallymark.analyzer.explain;

import java.util.List;
import java.util.Map;

/**
 * What a program will do, as plain data: {@code explain --json} and the server print it as it is.
 *
 * @param outputs by name, in order of declaration
 * @param lateness for each stream that it reads and that has one, as in {@code 6h}
 * @param leaves all that leaves a depot
 * @param guesses for each private column, how many constants the program compares it with
 * @param learns the most that it can learn of blinded values with none disclosed, in words, or
 *     nothing
 * @param state all that is kept
 * @param offsite for each stream that it reads, if that has a blinded column or an `offsite` limit
 * @param cautions those of the warnings that are about what the answers mean, not their cost
 */
public record Explanation(
    Map<String, Output> outputs,
    List<RuleReport> rules,
    Map<String, String> lateness,
    List<Export> leaves,
    Map<String, Integer> guesses,
    String learns,
    List<Kept> state,
    List<Offsite> offsite,
    List<String> warnings,
    List<String> cautions) {

  /**
   * @param coordination the widest need of the points that its answers pass: {@code none}, {@code
   *     depot}, {@code group} or {@code fleet}
   * @param needs those of the points beneath it, each over the variables of its own rule
   */
  public record Output(String coordination, List<Need> needs) {}

  /**
   * @param runs where, in words: one entry for each place that does part of it
   */
  public record RuleReport(
      String relation, int line, String text, List<Subgoal> points, List<String> runs) {}

  /**
   * One non-monotone point.
   *
   * @param verdict {@code static}, {@code streams} or {@code waits}
   */
  public record Subgoal(String text, int line, String verdict, String why, List<Need> needs) {}

  /**
   * @param depots who must close it, in words
   * @param through a term in the language's syntax
   * @param because the subgoal that reads the stream
   */
  public record Need(
      String stream, String coordination, String depots, String through, String because) {}

  /**
   * Derived tuples that leave a depot, and where they go.
   *
   * @param tokens those of the columns that leave only as tokens
   */
  public record Export(String relation, List<String> columns, List<String> tokens, String to) {}

  /**
   * How long the shards keep rows for single facts of a stream, in words.
   *
   * @param unbounded whether no constant bounds that time
   */
  public record Offsite(String stream, String kept, boolean unbounded) {}

  /** One table, where it is, and until when a row stays in it. */
  public record Kept(
      String relation, List<String> columns, String where, String until, boolean forEver) {}
}
