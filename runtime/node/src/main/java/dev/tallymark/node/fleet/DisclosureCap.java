package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A limit on how many blinded values all depots together may disclose. A depot draws a part of it
 * from the catalog before it discloses, so no delay or crash can take the fleet past the limit.
 *
 * @param id the version of the catalog that first set it. It counts from then on.
 * @param drawn what the depots have taken, including what they have not used yet
 * @param lastDraws the nonces of the latest draws, so that a repeated one is not charged twice
 */
public record DisclosureCap(long id, long limit, long drawn, List<Long> lastDraws) {
  /** The scope of the cap on all programs together. */
  public static final String FLEET = "fleet";

  /** The scope of a draw on the fleet's cap that must leave its {@link #criticalPart}. */
  public static final String FLEET_BUT_CRITICAL_PART = "fleet but its critical part";

  private static final String PROGRAM = "program ";
  private static final String QUESTIONS = "questions about ";
  private static final String BY = "anything by ";
  private static final String AUTHOR = "author ";
  private static final String GUESSES = "guesses of ";
  private static final int DRAWS_KEPT = 8;

  /**
   * The scope of the limit on one person's guesses at protected values. Each guess is a draw of
   * one, and all of them are kept, so that none is charged twice.
   */
  public static String ofGuesses(String author) {
    return GUESSES + author;
  }

  public static Optional<String> guesserOf(String scope) {
    return nameAfter(GUESSES, scope);
  }

  public static String ofProgram(String name) {
    return PROGRAM + name;
  }

  /**
   * The scope of what {@code held}, {@code why} and dry runs disclose about a capped program. It
   * has that program's limit, but is counted apart, so that no reader can get the program
   * suspended.
   */
  public static String ofQuestionsAbout(String program) {
    return QUESTIONS + program;
  }

  /**
   * The scope of all questions together, whatever they are about. It has a quarter of the fleet's
   * limit, and is counted in that too, so that a dashboard which polls {@code held} cannot use that
   * up.
   */
  public static String ofQuestionsAboutAnyProgram() {
    return ofQuestionsAbout("any program");
  }

  /** The scope of one person's questions, which has a quarter of their cap in the same way. */
  public static String ofQuestionsBy(String author) {
    return ofQuestionsAbout(BY + author);
  }

  /** Empty unless it is the scope of a share that questions have of another cap. */
  static Optional<String> sharedOf(String scope) {
    return scope.equals(ofQuestionsAboutAnyProgram())
        ? Optional.of(FLEET)
        : nameAfter(QUESTIONS + BY, scope).map(DisclosureCap::ofAuthor);
  }

  public static Optional<String> questionedOf(String scope) {
    return nameAfter(QUESTIONS, scope);
  }

  public static String ofAuthor(String name) {
    return AUTHOR + name;
  }

  public static Optional<String> programOf(String scope) {
    return nameAfter(PROGRAM, scope);
  }

  public static Optional<String> authorOf(String scope) {
    return nameAfter(AUTHOR, scope);
  }

  private static Optional<String> nameAfter(String kind, String scope) {
    return scope.startsWith(kind) ? Optional.of(scope.substring(kind.length())) : Optional.empty();
  }

  /** So much of the fleet's cap is kept for critical programs. */
  public long criticalPart() {
    return limit / 4;
  }

  public long left() {
    return Math.max(0, limit - drawn);
  }

  DisclosureCap withLimit(long newer) {
    return new DisclosureCap(id, newer, drawn, lastDraws);
  }

  DisclosureCap afterDraw(long values, long nonce) {
    List<Long> draws =
        Stream.concat(Stream.of(nonce), lastDraws.stream()).limit(DRAWS_KEPT).toList();
    return new DisclosureCap(id, limit, drawn + values, draws);
  }

  public void write(Out out) {
    out.natural(id).natural(limit).natural(drawn).list(lastDraws, (nonce, o) -> o.fixed(nonce));
  }

  public static DisclosureCap read(In in) {
    return new DisclosureCap(in.natural(), in.natural(), in.natural(), in.list(In::fixed));
  }
}
