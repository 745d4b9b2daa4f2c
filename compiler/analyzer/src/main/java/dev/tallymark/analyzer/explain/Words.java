package dev.tallymark.analyzer.explain;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Puts waits into an analyst's words, without the names that the compiler made up. */
final class Words {
  private static final int LARGEST_PLAIN_TIME = 6;

  private Words() {}

  static String stream(Wait wait) {
    return wait instanceof Wait.Close close ? close.stream() : "tick";
  }

  static String depots(Wait wait) {
    return switch (wait) {
      case Wait.Ticks _ -> "any depot";
      case Wait.Close(_, Wait.Every _, _) -> "every depot";
      case Wait.Close(_, Wait.AllBut(var excluded), _) ->
          "every depot but " + String.join(" and ", excluded);
      case Wait.Close(_, Wait.One(Term.Symbol(String site)), _)
          when site.equals(Reference.OFFICE) ->
          "the office";
      case Wait.Close(_, Wait.One(var depot), _) ->
          term(depot).equals("depot") ? "its depot" : "depot " + term(depot);
      case Wait.Close(_, Wait.Group group, _) -> group(group);
    };
  }

  /** Any of the times is enough, so the intricate ones are left out if there is a plain one. */
  static String through(List<Term> times) {
    List<Term> plain =
        times.stream().filter(time -> Linear.size(time) <= LARGEST_PLAIN_TIME).toList();
    List<String> each =
        (plain.isEmpty() ? times : plain)
            .stream().map(time -> term(asTime(time))).distinct().toList();
    return switch (each.size()) {
      case 0 -> "the end of time";
      case 1 -> each.getFirst();
      default -> "min(" + String.join(", ", each) + ")";
    };
  }

  static String sentence(Wait wait) {
    return sentence(depots(wait), stream(wait), through(wait.through()));
  }

  static String sentence(String depots, String stream, String through) {
    return "%s has closed %s through %s"
        .formatted(depots, stream.equals("tick") ? "a stream" : stream, through);
  }

  /** A stretch of source on one line. */
  static String quote(Span span) {
    return span.text().replaceAll("[\\s\\p{Cntrl}]+", " ");
  }

  /** A stretch of source with its own line breaks. */
  static String verbatim(Span span) {
    return span.text().replaceAll("[\\p{Cntrl}&&[^\\n]]", " ");
  }

  static String name(String name) {
    return name.indexOf('#') > 0 ? name.substring(0, name.indexOf('#')) : name;
  }

  /** A time may have been typed as a number; its constants should read as durations even so. */
  private static Term asTime(Term term) {
    return switch (term) {
      case Variable variable when variable.type() == Type.NUMBER ->
          new Variable(variable.name(), Type.TIME);
      case Term.Call call when Linear.isInteger(call.type()) ->
          new Term.Call(
              call.functor(), call.arguments().stream().map(Words::asTime).toList(), Type.TIME);
      default -> term;
    };
  }

  static String term(Term term) {
    return Printer.print(Substitution.by(v -> new Variable(name(v.name()), v.type())).apply(term));
  }

  private static String group(Wait.Group group) {
    var names = new HashMap<Variable, Term>();
    Set<Variable> variables = Variables.deep(group.body());
    var taken = variables.stream().map(v -> name(v.name())).collect(Collectors.toSet());
    Iterator<String> spare =
        Stream.concat(
                Stream.of("d", "x", "y", "z"), Stream.iterate(1, i -> i + 1).map(i -> "x" + i))
            .filter(name -> !taken.contains(name))
            .iterator();
    names.put(group.depot(), new Variable(spare.next(), Type.SYMBOL));
    for (Variable variable : variables) {
      String name = variable.name();
      names.computeIfAbsent(
          variable, v -> new Variable(name.startsWith("§") ? spare.next() : name(name), v.type()));
    }
    Substitution readable = Substitution.of(names);
    return "each depot %s with %s"
        .formatted(
            Printer.print(readable.apply(group.depot())),
            Printer.print(readable.body(group.body())));
  }
}
