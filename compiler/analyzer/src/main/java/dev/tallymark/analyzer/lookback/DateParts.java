package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Takes apart the labels that are cut from a date, or added up from its parts. */
final class DateParts {
  private static final Pattern FIELD = Pattern.compile("%.|.", Pattern.DOTALL);

  /** The letters of {@code format_time} whose texts have one length. */
  private static final Map<String, Integer> WIDTHS =
      Map.of("Y", 4, "mdHMS", 2, "jab", 3, "u%", 1, "z", 5);

  private static final Map<String, Long> GREATEST =
      Map.of(
          "quarter", 4L, "month", 12L, "week", 53L, "day", 31L, "weekday", 7L, "hour", 23L,
          "minute", 59L, "second", 59L);

  private DateParts() {}

  /**
   * Calls of the calendar whose values can be read off the term's.
   *
   * @param callOf gives the call that a term is, or is set to
   */
  static List<Term> toldBy(Term.Call term, Function<Term, Optional<CalendarCall>> callOf) {
    List<Term> parts = term.arguments();
    if (term.functor() == Functor.SUBSTR
        && parts.get(1) instanceof Term.Numeric(long from, _)
        && parts.get(2) instanceof Term.Numeric(long length, _)) {
      return callOf
          .apply(parts.getFirst())
          .filter(call -> call.functor() == Functor.FORMAT_TIME)
          .map(call -> call.format(call.time(), cut(call.what(), from, length)))
          .stream()
          .toList();
    }
    return term.functor() == Functor.ADD && Linear.isInteger(term.type())
        ? digitsOf(Linear.of(term), callOf)
        : List.of();
  }

  /** The fields of the pattern that lie wholly within that stretch of its text. */
  private static String cut(String pattern, long from, long length) {
    var kept = new StringBuilder();
    long position = 0;
    for (MatchResult one : FIELD.matcher(pattern).results().toList()) {
      String spelt =
          Map.of("%F", "%Y-%m-%d", "%T", "%H:%M:%S").getOrDefault(one.group(), one.group());
      for (String field : FIELD.matcher(spelt).results().map(MatchResult::group).toList()) {
        OptionalInt width = widthOf(field);
        if (width.isEmpty()) {
          return kept.toString();
        }
        if (from <= position && position + width.getAsInt() - from <= length) {
          kept.append(field);
        }
        position += width.getAsInt();
      }
    }
    return kept.toString();
  }

  private static OptionalInt widthOf(String field) {
    if (!field.startsWith("%")) {
      return field.charAt(0) < 128 ? OptionalInt.of(1) : OptionalInt.empty();
    }
    return WIDTHS.entrySet().stream()
        .filter(one -> one.getKey().contains(field.substring(1)))
        .mapToInt(Map.Entry::getValue)
        .findAny();
  }

  /** As in {@code year * 10000 + month * 100 + day}, where no part reaches into the next. */
  private static List<Term> digitsOf(Linear sum, Function<Term, Optional<CalendarCall>> callOf) {
    var digits = new ArrayList<Term>();
    double reached = 0;
    for (Map.Entry<Linear.Unit, Long> part :
        sum.parts().entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
      if (!(part.getKey() instanceof Linear.Leaf(Term digit))
          || !(callOf.apply(digit).orElse(null) instanceof CalendarCall call)
          || call.functor() != Functor.PART_OF
          || part.getValue() <= reached) {
        return List.of();
      }
      reached += (double) part.getValue() * GREATEST.getOrDefault(call.what(), Long.MAX_VALUE);
      digits.add(digit);
    }
    return digits;
  }
}
