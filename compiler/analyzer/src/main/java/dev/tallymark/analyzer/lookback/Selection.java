package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The facts and ticks that one way to derive a row rests on, and what it asks of them. The
 * relations that it reads positively are written out, and what waits is left away.
 *
 * @param events its atoms of streams, ticks and recursions
 * @param tests its comparisons and its atoms of tables
 */
record Selection(List<Term> row, List<Literal.Atom> events, List<Literal> tests) {
  private static final int MAX_WAYS = 64;
  private static final int MAX_TRIES = 2_000;

  /** Empty if the ways are too many. */
  static Optional<List<Selection>> allOf(String relation, Analysis version) {
    return allOf(relation, version, new HashMap<>());
  }

  private static Optional<List<Selection>> allOf(
      String relation, Analysis version, Map<String, List<Selection>> known) {
    if (known.get(relation) instanceof List<Selection> found) {
      return Optional.of(found);
    }
    var all = new ArrayList<Selection>();
    for (Rule rule : version.needs().dependencies().rules(relation)) {
      List<Literal> body =
          rule.body().stream()
              .flatMap(
                  one ->
                      StretchGuards.isThreshold(one, rule, version)
                          ? ((Literal.Point) one).body().stream()
                          : Stream.of(one))
              .toList();
      List<Literal.Atom> parts =
          Candidates.partsOf(new Rule(rule.head(), body, rule.span()), version);
      List<Literal.Atom> events =
          body.stream()
              .flatMap(one -> one instanceof Literal.Atom atom ? Stream.of(atom) : Stream.empty())
              .filter(
                  atom -> StretchGuards.isPositive(atom, version.needs()) && !parts.contains(atom))
              .toList();
      List<Selection> ways =
          List.of(
              new Selection(
                  rule.head().arguments(),
                  events,
                  body.stream().filter(version.needs()::timeless).toList()));
      for (Literal.Atom part : parts) {
        if (!(allOf(part.relation(), version, known).orElse(null) instanceof List<Selection> inner)
            || all.size() + ways.size() * inner.size() > MAX_WAYS) {
          return Optional.empty();
        }
        ways =
            ways.stream()
                .flatMap(
                    way -> inner.stream().map(one -> way.reading(part, one, parts.indexOf(part))))
                .toList();
      }
      all.addAll(ways);
    }
    known.put(relation, all);
    return Optional.of(all);
  }

  private Selection reading(Literal.Atom atom, Selection part, int place) {
    var images = new HashMap<Variable, Term>();
    for (int i = 0; i < part.row.size(); i++) {
      Term given = atom.arguments().get(i);
      if (part.row.get(i) instanceof Variable own
          && (given instanceof Variable || !Variables.deep(part.tests).contains(own))) {
        images.putIfAbsent(own, given);
      }
    }
    Substitution apart =
        Substitution.by(
            one -> images.getOrDefault(one, new Variable(one.name() + "/" + place, one.type())));
    var allTests = new ArrayList<>(tests);
    allTests.addAll(apart.body(part.tests));
    for (int i = 0; i < part.row.size(); i++) {
      if (!apart.apply(part.row.get(i)).equals(atom.arguments().get(i))) {
        allTests.add(Literals.equal(atom.arguments().get(i), apart.apply(part.row.get(i))));
      }
    }
    return new Selection(
        row,
        Stream.concat(events.stream(), part.events.stream().map(apart::apply)).toList(),
        allTests);
  }

  /** Its tests, without the equations that only compute a value. */
  List<Literal> conditions() {
    var left = new ArrayList<>(tests);
    for (int before = -1; before != left.size(); ) {
      before = left.size();
      for (Literal test : List.copyOf(left)) {
        left.remove(test);
        Set<Variable> used = Variables.of(left);
        used.addAll(Variables.of(events));
        if (definedBy(test).noneMatch(one -> one instanceof Variable && !used.contains(one))) {
          left.add(test);
        }
      }
    }
    return left;
  }

  private static Stream<Term> definedBy(Literal test) {
    return switch (test) {
      case Literal.Comparison(var operator, var left, var right, _)
          when operator == Literal.Operator.EQUAL ->
          Stream.of(left, right);
      case Literal.Range range -> Stream.of(range.value());
      default -> Stream.empty();
    };
  }

  /** Whether the other asks all that this one does, so that its facts include some that do here. */
  boolean covers(Selection other) {
    List<Literal> wanted = Stream.<Literal>concat(events.stream(), conditions().stream()).toList();
    List<Literal> given =
        Stream.<Literal>concat(other.events.stream(), other.tests.stream()).toList();
    List<Map<Variable, Term>> matches = List.of(Map.of());
    for (Literal literal : wanted) {
      var longer = new ArrayList<Map<Variable, Term>>();
      for (Map<Variable, Term> match : matches) {
        for (Literal candidate : given) {
          var images = new HashMap<>(match);
          if (longer.size() * given.size() < MAX_TRIES && matches(literal, candidate, images)) {
            longer.add(images);
          }
        }
      }
      matches = longer;
    }
    return !matches.isEmpty();
  }

  private static boolean matches(Literal own, Literal other, Map<Variable, Term> images) {
    return switch (own) {
      case Literal.Atom a ->
          other instanceof Literal.Atom b
              && LateUnions.writtenName(a.relation()).equals(LateUnions.writtenName(b.relation()))
              && matches(a.arguments(), b.arguments(), images);
      case Literal.Comparison a ->
          other instanceof Literal.Comparison b
              && a.operator() == b.operator()
              && matches(List.of(a.left(), a.right()), List.of(b.left(), b.right()), images);
      case Literal.Range a ->
          other instanceof Literal.Range b
              && matches(
                  List.of(a.value(), a.from(), a.to(), a.step().orElse(a.to())),
                  List.of(b.value(), b.from(), b.to(), b.step().orElse(b.to())),
                  images);
      case Literal.Negation a -> other instanceof Literal.Negation b && bodiesMatch(a, b, images);
      case Literal.Aggregate a ->
          other instanceof Literal.Aggregate b
              && a.fold() == b.fold()
              && matches(
                  List.of(a.result(), a.target().orElse(a.result())),
                  List.of(b.result(), b.target().orElse(b.result())),
                  images)
              && bodiesMatch(a, b, images);
    };
  }

  /** Beneath a point, neither may ask more than the other. */
  private static boolean bodiesMatch(
      Literal.Point own, Literal.Point other, Map<Variable, Term> images) {
    var back = new HashMap<Variable, Term>();
    return own.body().size() == other.body().size()
        && IntStream.range(0, own.body().size())
            .allMatch(
                i ->
                    matches(own.body().get(i), other.body().get(i), images)
                        && matches(other.body().get(i), own.body().get(i), back));
  }

  /** Under a later schema an atom may have more columns, of which it then must ask nothing. */
  private static boolean matches(List<Term> own, List<Term> others, Map<Variable, Term> images) {
    for (int i = 0; i < own.size(); i++) {
      Term other =
          i < others.size()
              ? others.get(i)
              : new Variable("added " + images.size(), own.get(i).type());
      boolean isAlike =
          switch (own.get(i)) {
            case Variable variable -> images.computeIfAbsent(variable, _ -> other).equals(other);
            case Term.Call call ->
                other instanceof Term.Call like
                    && call.functor() == like.functor()
                    && call.arguments().size() == like.arguments().size()
                    && matches(call.arguments(), like.arguments(), images);
            case Term constant -> constant.equals(other);
          };
      if (!isAlike) {
        return false;
      }
    }
    return true;
  }
}
