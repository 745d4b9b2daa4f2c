package dev.tallymark.analyzer.privacy;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Span;

/** The diagnostics for uses of a private value that could let it out. */
final class Refusals {
  private static final String SELECT =
      "a rule may test it against a constant, as in `signer: \"kim\"` or `s != \"kim\"`, and pass on"
          + " the other columns of what that selects";
  private static final String SAME_DEPOT =
      "give every atom that shares the value the same owner, as in"
          + " `scan{depot: d, signer: s}, scan{depot: d, signer: s}`";

  private Refusals() {}

  static Diagnostic output(String source, String relation, String column, Span span) {
    return error(
            "private-output",
            "the output `" + relation + "` would reveal the private column `" + source + "`",
            span,
            "`" + column + "` holds a private value",
            source)
        .help("leave `" + column + "` out of the output; " + SELECT);
  }

  static Diagnostic computed(String source, Span span) {
    return error(
            "private-computed",
            "cannot compute from the private column `" + source + "`",
            span,
            "this computes from a private value",
            source)
        .note("a result, an order or a pattern could give the value away piece by piece")
        .help(SELECT);
  }

  static Diagnostic matched(String source, Span span) {
    return error(
            "private-matched",
            "the private column `" + source + "` is matched against a value that is not private",
            span,
            "a private value meets a public one here",
            source)
        .note(
            "the public value may leave the depot, and a match would then spell the private one out")
        .help(SELECT);
  }

  static Diagnostic guessed(String source, Span span) {
    return error(
            "private-guesses",
            "a program may compare private values with at most "
                + PrivateGuesses.MOST
                + " constants",
            span,
            "this is one more",
            source)
        .note("each constant is a guess that the answers confirm, and enough would find any value")
        .help("test fewer constants, or select by a column that is not private");
  }

  static Diagnostic carried(String source, String relation, Span span) {
    return error(
            "private-sent",
            "`"
                + relation
                + "` holds the private column `"
                + source
                + "`, but no depot can derive it alone",
            span,
            "this rule needs more than the facts of one depot",
            source)
        .note("a depot has only its own facts and the static relations")
        .help(
            "finish with the private value in a rule that reads one depot, leave it out of that"
                + " rule's head, and join the result with the rest");
  }

  static Diagnostic joined(String source, Span span) {
    return error(
            "private-sent",
            "the private column `" + source + "` would have to leave its depot",
            span,
            "this may be about another depot",
            source)
        .note("private values can be joined, negated and counted only among those of one depot")
        .help(SAME_DEPOT);
  }

  static Diagnostic correlated(String source, Span span) {
    return error(
            "private-sent",
            "the private column `" + source + "` would have to leave its depot",
            span,
            "this uses it together with a value that the depot does not have",
            source)
        .note("a depot has only its own facts and the static relations")
        .help("take the other values from the same depot's facts, as in `w = bucket(t, 1h)`");
  }

  static Diagnostic counted(String source, Span span) {
    return error(
            "private-sent",
            "telling values of the private column `"
                + source
                + "` apart would compare them across depots",
            span,
            "this ranges over the private values of several depots",
            source)
        .note("two depots may hold the same value, and only sending it could show that")
        .help("count for each depot: name the owner column too, as in `scan{depot: d, signer: s}`");
  }

  private static Diagnostic error(
      String code, String message, Span span, String label, String source) {
    return Diagnostic.error(code, message, span, label)
        .note("the schema marks `" + source + "` as `private`: its values never leave their depot");
  }
}
