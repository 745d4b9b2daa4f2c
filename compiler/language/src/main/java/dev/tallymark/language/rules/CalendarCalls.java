package dev.tallymark.language.rules;

import dev.tallymark.language.core.CalendarPeriods;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.PinnedZone;
import dev.tallymark.language.core.PinnedZones;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.TimeFields;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.text.Findings;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Checks the constants of a call that reads the calendar, and pins its zone. */
final class CalendarCalls {
  private static final int LONGEST_PATTERN = 100;

  private CalendarCalls() {}

  /** The call as it goes into a plan. After an error it is of no use. */
  static Term pinned(Expr.Call call, List<Term> arguments, Type type, Findings findings) {
    problem(call.functor(), arguments.get(1))
        .ifPresent(
            help ->
                findings.add(
                    error("this does not say what is wanted of the time", call, 1).help(help)));
    if (!(arguments.get(2) instanceof Term.Symbol(String name))) {
      return PinnedZones.call(call.functor(), arguments, type);
    }
    Optional<String> zone = PinnedZone.pin(name);
    if (zone.isEmpty()) {
      findings.add(
          error("this is not the name of a time zone", call, 2)
              .help("write one such as `\"Europe/London\"` or `\"+05:30\"`"));
    }
    return new Term.Call(
        call.functor(),
        List.of(arguments.get(0), arguments.get(1), new Term.Symbol(zone.orElse(""))),
        type);
  }

  private static Optional<String> problem(Functor functor, Term wanted) {
    if (functor == Functor.FORMAT_TIME) {
      boolean valid =
          constant(wanted)
              .filter(pattern -> pattern.length() <= LONGEST_PATTERN)
              .flatMap(TimeFields::formatter)
              .isPresent();
      return valid
          ? Optional.empty()
          : Optional.of(
              "write a constant of at most %d characters, such as `\"%%F %%H:%%M\"`, in which each `%%` is followed by one of `%s`"
                  .formatted(LONGEST_PATTERN, TimeFields.LETTERS));
    }
    List<String> names = functor == Functor.PART_OF ? TimeFields.PARTS : CalendarPeriods.UNITS;
    return constant(wanted).filter(names::contains).isPresent()
        ? Optional.empty()
        : Optional.of(
            names.stream().collect(Collectors.joining("\", \"", "write one of \"", "\""))
                + (functor == Functor.PART_OF ? "" : "; for an hour, write `bucket(t, 1h)`"));
  }

  private static Optional<String> constant(Term term) {
    return term instanceof Term.Symbol(String text) ? Optional.of(text) : Optional.empty();
  }

  private static Diagnostic error(String message, Expr.Call call, int argument) {
    return Diagnostic.error("calendar", message, call.arguments().get(argument).span(), "here");
  }
}
