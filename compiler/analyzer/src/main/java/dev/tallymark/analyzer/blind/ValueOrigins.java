package dev.tallymark.analyzer.blind;

import dev.tallymark.analyzer.rewrite.BlindedColumns;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Follows a blinded column of a derived relation back to the facts that its values come from. The
 * relation gets a copy with two more columns: the depot and the clock of that fact. A row is never
 * stamped before that clock, so to wait for that one close does not change its stamp.
 */
final class ValueOrigins {
  record Position(String relation, int column) {}

  /** An atom of the copy, and the columns of streams that its value can come from. */
  record Traced(Atom atom, Term depot, Term clock, List<Position> streams) {}

  private final Namespace names;
  private final Feeds feeds;
  private final BlindedColumns blinded;
  private final Map<Position, String> copies = new LinkedHashMap<>();

  ValueOrigins(Namespace names, Feeds feeds, BlindedColumns blinded) {
    this.names = names;
    this.feeds = feeds;
    this.blinded = blinded;
  }

  /** Empty unless an atom of the body has the value, and each rule beneath it just passes it on. */
  Optional<Traced> trace(Term value, List<Literal> body) {
    if (!(binderOf(value, body).orElse(null) instanceof Atom atom)
        || names.isStream(atom.relation())) {
      return Optional.empty();
    }
    var reached = new ArrayList<>(List.of(positionOf(value, atom)));
    for (int i = 0; i < reached.size(); i++) {
      Position position = reached.get(i);
      for (Rule rule : feeds.dependencies().rules(position.relation)) {
        Term passed = rule.head().arguments().get(position.column);
        if (!(binderOf(passed, rule.body()).orElse(null) instanceof Atom binder)) {
          return Optional.empty();
        }
        if (!reached.contains(positionOf(passed, binder))) {
          reached.add(positionOf(passed, binder));
        }
      }
    }
    reached.stream().filter(one -> !names.isStream(one.relation)).forEach(this::copyOf);
    Term depot = names.fresh("depot", Type.SYMBOL);
    Term clock = names.fresh("clock", Type.TIME);
    return Optional.of(
        new Traced(
            inCopy(atom, reached.getFirst(), depot, clock),
            depot,
            clock,
            reached.stream().filter(one -> names.isStream(one.relation)).toList()));
  }

  /** The rules of the copies, made from the program's rules as they have been rewritten. */
  List<Rule> rulesFrom(List<Rule> rewritten) {
    var rules = new ArrayList<Rule>();
    for (Position position : List.copyOf(copies.keySet())) {
      rewritten.stream()
          .filter(rule -> rule.head().relation().equals(position.relation))
          .forEach(rule -> rules.add(copy(rule, position)));
    }
    return rules;
  }

  private Rule copy(Rule rule, Position position) {
    Term value = rule.head().arguments().get(position.column);
    Atom binder = binderOf(value, rule.body()).orElseThrow();
    var body = new ArrayList<>(rule.body());
    Term depot;
    Term clock;
    if (names.isStream(binder.relation())) {
      Relation stream = names.relation(binder.relation());
      depot = binder.arguments().get(stream.indexOf(Column.Role.OWNER));
      clock = binder.arguments().get(stream.indexOf(Column.Role.CLOCK));
    } else {
      depot = names.fresh("depot", Type.SYMBOL);
      clock = names.fresh("clock", Type.TIME);
      body.set(body.indexOf(binder), inCopy(binder, positionOf(value, binder), depot, clock));
    }
    return new Rule(inCopy(rule.head(), position, depot, clock), List.copyOf(body), rule.span());
  }

  private Atom inCopy(Atom atom, Position position, Term depot, Term clock) {
    return new Atom(
        copyOf(position),
        Stream.concat(atom.arguments().stream(), Stream.of(depot, clock)).toList(),
        atom.span());
  }

  private String copyOf(Position position) {
    return copies.computeIfAbsent(
        position,
        _ -> {
          Relation original = names.relation(position.relation);
          var columns = new ArrayList<>(original.columns());
          columns.add(new Column("depot" + columns.size(), Type.SYMBOL, Column.Role.PLAIN));
          columns.add(new Column("clock" + columns.size(), Type.TIME, Column.Role.PLAIN));
          return names.declare(
              original.name() + "/traced", List.copyOf(columns), original.kind(), original.span());
        });
  }

  /**
   * The first atom that has the value in a blinded column, and that of a stream if there is one.
   */
  private Optional<Atom> binderOf(Term value, List<Literal> body) {
    return body.stream()
        .flatMap(one -> one instanceof Atom atom ? Stream.of(atom) : Stream.empty())
        .filter(atom -> value instanceof Term.Variable && positionOf(value, atom).column >= 0)
        .min(Comparator.comparing(atom -> !names.isStream(atom.relation())));
  }

  private Position positionOf(Term value, Atom atom) {
    return new Position(
        atom.relation(),
        blinded.in(atom.relation()).stream()
            .filter(column -> atom.arguments().get(column).equals(value))
            .findFirst()
            .orElse(-1));
  }
}
