package dev.tallymark.analyzer.blind;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Span;

/** The diagnostics for what cannot be done with tokens. */
final class TokenRefusals {
  private static final String AT_THE_DEPOT =
      "do it in a rule that reads one fact, or the facts of one depot, as in"
          + " `ours(p, t) :- scan{parcel: p, at: t}, substr(p, 0, 2) = \"NG\".`, and use that"
          + " rule's result";

  private TokenRefusals() {}

  static Diagnostic ordered(Span span) {
    return error(
            "blinded-ordered",
            "blinded values cannot be put in order away from their depot",
            span,
            "this would order tokens")
        .help(
            "order by an open column, as in `t < u`, or test `p != q`. Within one depot any order"
                + " works: give the atoms the same owner, as in `scan{depot: d}, scan{depot: d}`");
  }

  static Diagnostic folded(Span span) {
    return error(
            "blinded-computed",
            "only `count` can range over blinded values away from their depot",
            span,
            "this would compute from tokens")
        .help("count them, or take the aggregate of an open column, such as a time");
  }

  static Diagnostic computed(Span span) {
    return error(
            "blinded-computed",
            "cannot compute from a blinded value away from its depot",
            span,
            "this uses it together with values that its depot does not have")
        .help(AT_THE_DEPOT);
  }

  static Diagnostic number(Span span) {
    return error(
            "blinded-computed",
            "a number that is computed from a blinded value cannot leave its depot",
            span,
            "this would send it")
        .note("what is computed from a blinded value is blinded too, and only a symbol has a token")
        .help(
            "only test it, as in `strlen(p) > 10`, or make it a symbol, as in"
                + " `to_string(strlen(p))`");
  }

  static Diagnostic inNeed(Span span) {
    return error(
            "blinded-computed",
            "what an answer waits for cannot be computed from a blinded value",
            span,
            "the answer's seal would show it")
        .help("take the bound from a constant, an open column or a static relation");
  }

  static Diagnostic mixed(Span span) {
    return error(
            "blinded-mixed",
            "a blinded value cannot be matched with an open one away from its depot",
            span,
            "a token meets an open value here")
        .help(
            "match them within one depot by giving the atoms the same owner, as in"
                + " `scan{depot: d}, dispatch{depot: d}`, or have the operator blind both columns");
  }

  static Diagnostic stored(Span span) {
    return error(
            "blinded-mixed",
            "one column cannot hold both blinded and open values away from the depots",
            span,
            "this rule gives an open value where others give tokens")
        .help("keep the open values in a relation of their own");
  }

  static Diagnostic awaited(Span span) {
    return error(
            "blinded-mixed",
            "a blinded value cannot name a depot",
            span,
            "what this waits for would depend on a token")
        .help("take the depot from an open column");
  }

  static Diagnostic leak(String how, Span span) {
    return error(
            "blinded-leak",
            "a blinded value would leave its depot in the clear, " + how,
            span,
            "no plan was found that sends only its token")
        .help(AT_THE_DEPOT);
  }

  private static Diagnostic error(String code, String message, Span span, String label) {
    return Diagnostic.error(code, message, span, label)
        .note(
            "a value of a `blinded` column leaves its depot only as a token, which can be joined,"
                + " negated, counted and output, and compared with other tokens by `=` and `!=`");
  }
}
