package dev.tallymark.language.parse;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.grammar.RulesLexer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.antlr.v4.runtime.Token;

/** What to tell an analyst who writes SQL. */
final class SqlHints {
  private static final Set<String> FIRST_WORDS = Set.of("select", "with", "create", "insert");

  private SqlHints() {}

  /** One error for a source in which a statement of SQL begins, in place of one for each line. */
  static Optional<Diagnostic> pasted(List<Token> tokens, Places places) {
    for (int i = 0; i + 1 < tokens.size(); i++) {
      Token word = tokens.get(i);
      boolean begins =
          i == 0
              || (word.getCharPositionInLine() == 0 && word.getText().equalsIgnoreCase("select"));
      int next = tokens.get(i + 1).getType();
      boolean operandFollows =
          next == RulesLexer.IDENT
              || next == RulesLexer.COUNT
              || (i == 0 && tokens.get(1).getText().equals("*"));
      if (begins
          && operandFollows
          && FIRST_WORDS.contains(word.getText().toLowerCase(Locale.ROOT))) {
        return Optional.of(
            Diagnostic.error(
                    "syntax",
                    "this looks like SQL, and programs are rules",
                    places.of(word),
                    "here")
                .note(
                    "`SELECT parcel FROM scan WHERE status = 'out'` is `.decl out(parcel: symbol)`, `.output out` and `out(p) :- scan{parcel: p, status: \"out\"}.`")
                .help(
                    "a join repeats a variable, `NOT EXISTS` is `!{ ... }`, and `GROUP BY` is `n = count : { ... }`. The cookbook has twenty questions in both languages"));
      }
    }
    return Optional.empty();
  }

  /** How to write one of SQL's functions. */
  static Optional<String> forFunction(String name) {
    return Optional.ofNullable(
        switch (name.toLowerCase(Locale.ROOT)) {
          case "length", "len", "char_length" -> "write `strlen(s)`";
          case "concat" -> "write `cat(a, b)`";
          case "substring", "left", "right" ->
              "write `substr(s, from, length)`, which counts from 0";
          case "strpos", "position", "instr" -> "write `index_of(s, part)`, which counts from 0";
          case "date", "date_trunc", "tumble", "time_bucket" ->
              "write `bucket(t, 1h)`, or `start_of(t, \"day\", \"Europe/London\")`";
          case "extract", "date_part", "year", "month", "day", "hour", "dayofweek" ->
              "write `part_of(t, \"hour\", \"Europe/London\")`";
          case "strftime", "to_char", "date_format" ->
              "write `format_time(t, \"%F %H:%M\", \"Europe/London\")`";
          case "datediff", "date_diff", "timestampdiff" ->
              "subtract the times, as in `(u - t) / 1h`";
          case "now", "current_timestamp" ->
              "an answer may not depend on when it is computed: use a fact's time, or `tick(1h, w)`";
          case "avg" -> "write `m = mean x : { ... }`";
          case "median" -> "write `m = median x : { ... }`";
          case "percentile", "percentile_disc", "percentile_cont", "quantile" ->
              "write `p = percentile(95) x : { ... }`";
          case "rank", "dense_rank", "row_number", "top", "bottom" ->
              "write `x = top(10) m : { ... }` or `bottom(10)`; the other variables in the braces then hold those rows' values";
          case "lead", "lag", "first", "last", "first_value", "last_value" ->
              "write `t = min u : { ... }` or `max`; the other variables in the braces then hold that row's values";
          case "coalesce", "ifnull", "nullif" ->
              "there are no nulls: write one rule for where the row exists, and one with `!` for where it does not";
          case "iif", "case" -> "write `if(x > 0, a, b)`";
          case "cast" -> "write `to_number`, `to_float` or `to_string`";
          case "pow", "power" -> "write `x ^ y`";
          case "mod" -> "write `x % y`";
          case "least", "greatest" -> "write `min(a, b)` or `max(a, b)`";
          default -> null;
        });
  }
}
