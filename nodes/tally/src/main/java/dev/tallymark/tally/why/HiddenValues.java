package dev.tallymark.tally.why;

import dev.tallymark.engine.Values;
import dev.tallymark.engine.token.Token;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.disclose.DisclosureResult;
import dev.tallymark.tally.question.Caller;
import dev.tallymark.tally.question.QuestionFailed;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The blinded values in the rows of probes. Only those that an explanation shows are disclosed. */
final class HiddenValues {
  /** Starts the symbol that stands for a token. No text has half a character. */
  private static final String MARK = String.valueOf(Character.MIN_LOW_SURROGATE);

  private final Caller caller;
  private final Deployment program;
  private final Map<Term, Term> disclosed = new HashMap<>();

  HiddenValues(Caller caller, Deployment program) {
    this.caller = caller;
    this.program = program;
  }

  static Term termOf(Token token) {
    return new Term.Symbol(MARK + HexFormat.of().formatHex(token.bytes()));
  }

  static boolean isHidden(Term value) {
    return value instanceof Term.Symbol(String text) && text.startsWith(MARK);
  }

  /** The same rows, with their values. Throws {@link QuestionFailed} if those cannot be had. */
  List<List<Term>> disclose(List<List<Term>> rows) {
    fetch(rows.stream().flatMap(List::stream).toList());
    return rows.stream().map(row -> row.stream().map(this::valueOf).toList()).toList();
  }

  /** Up to so many of the first rows, with their values. It goes on only while none is usable. */
  List<List<Term>> discloseFirst(List<List<Term>> rows, int most, Predicate<List<Term>> isUsable) {
    List<List<Term>> usable = List.of();
    for (int from = 0; usable.isEmpty() && from < rows.size(); ) {
      int to = Math.min(rows.size(), from + Math.max(most, from));
      usable =
          disclose(rows.subList(from, to)).stream()
              .filter(isUsable)
              .sorted(ProbeRows.ORDER)
              .limit(most)
              .toList();
      from = to;
    }
    return usable;
  }

  /** For one that has been fetched, or is not hidden. */
  Term valueOf(Term term) {
    return disclosed.getOrDefault(term, term);
  }

  void fetch(Collection<Term> terms) {
    List<Term> wanted =
        terms.stream()
            .filter(term -> isHidden(term) && !disclosed.containsKey(term))
            .distinct()
            .toList();
    if (wanted.isEmpty()) {
      return;
    }
    List<byte[]> rows = wanted.stream().map(HiddenValues::rowOf).toList();
    String asker = caller.author();
    switch (caller.<DisclosureResult>await(
        (node, done) -> node.tally().disclose(program, asker, rows, done))) {
      case DisclosureResult.Disclosed(List<byte[]> values) -> {
        for (int i = 0; i < wanted.size(); i++) {
          disclosed.put(
              wanted.get(i), new Term.Symbol((String) Values.decode(values.get(i)).getFirst()));
        }
      }
      case DisclosureResult.Capped(String reason) ->
          throw new QuestionFailed(
              QuestionFailed.Kind.REFUSED, "The question was stopped: " + reason);
      case DisclosureResult.Unavailable() ->
          throw new QuestionFailed(
              QuestionFailed.Kind.UNAVAILABLE,
              "No depot has disclosed the values that it would show. Ask again.");
    }
  }

  private static byte[] rowOf(Term hidden) {
    String hex = ((Term.Symbol) hidden).value().substring(MARK.length());
    return Values.encode(List.of(new Token(HexFormat.of().parseHex(hex))));
  }
}
