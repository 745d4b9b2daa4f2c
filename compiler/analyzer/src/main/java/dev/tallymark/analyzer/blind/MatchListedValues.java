package dev.tallymark.analyzer.blind;

import dev.tallymark.analyzer.blind.ListedValues.Listing;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.rewrite.BlindedColumns;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Lets a shard ask about a value that the program or a static relation lists, as in {@code
 * watched(p), tick(1h, w), !seen(p, w)}. The shard has no token for it. So the blinded column gets
 * a variable of its own, and a static relation pairs each listed value with itself. {@link
 * PushValueTests} then has the depots look their values up in that, and say which entry they found.
 */
final class MatchListedValues {
  private static final String PAIRS = "/listed";

  private final Namespace names;
  private final Feeds feeds;
  private final BlindedColumns blinded;
  private final List<Rule> rewritten = new ArrayList<>();

  /**
   * Whether a static atom lists a variable even for a blinded atom beside it, where a token would
   * not do.
   */
  private final boolean listsBeside;

  private MatchListedValues(Program program, Namespace names, boolean listsBeside) {
    this.listsBeside = listsBeside;
    this.names = names;
    feeds = Feeds.of(program);
    blinded = BlindedColumns.of(program);
  }

  static List<Rule> apply(List<Rule> rules, Namespace names) {
    return apply(rules, names, false);
  }

  static List<Rule> whereTheyMeetOpenOnes(List<Rule> rules, Namespace names) {
    return apply(rules, names, true);
  }

  /**
   * The other way round, as in {@code scan{parcel: p}, !flagged(p)} where {@code flagged} has only
   * listed values. The open column gets the variable of its own, and {@link HoistValueTests} can
   * then join the pairs to the fact that has the blinded value.
   */
  static List<Rule> whereANegationLooksThemUp(List<Rule> rules, Namespace names) {
    var pass = new MatchListedValues(names.program(rules), names, false);
    for (Rule rule : rules) {
      Set<Variable> tokens = pass.blinded.variables(rule.body());
      List<Literal> body =
          rule.body().stream()
              .map(
                  one ->
                      one instanceof Literal.Negation negation
                          ? pass.lookedUp(negation, tokens)
                          : one)
              .toList();
      pass.rewritten.add(new Rule(rule.head(), body, rule.span()));
    }
    return pass.rewritten;
  }

  private Literal lookedUp(Literal.Negation negation, Set<Variable> tokens) {
    var body = new ArrayList<Literal>();
    for (Literal literal : negation.body()) {
      if (!(literal instanceof Atom atom) || feeds.fixed(atom)) {
        body.add(literal);
        continue;
      }
      var arguments = new ArrayList<>(atom.arguments());
      for (int column = 0; column < arguments.size(); column++) {
        if (arguments.get(column) instanceof Variable token
            && negation.outer().contains(token)
            && tokens.contains(token)
            && !blinded.has(atom.relation(), column)) {
          Variable entry = names.fresh(token.name(), token.type());
          arguments.set(column, entry);
          List<Literal> open =
              List.of(new Atom(atom.relation(), List.copyOf(arguments), atom.span()));
          if (ListedValues.of(entry, open, feeds, blinded, names).orElse(null)
              instanceof List<Listing> listings) {
            body.add(pair(token, entry, listings, atom.span()));
          } else {
            arguments.set(column, token);
          }
        }
      }
      body.add(new Atom(atom.relation(), List.copyOf(arguments), atom.span()));
    }
    return Points.with(negation, List.copyOf(body));
  }

  private static List<Rule> apply(List<Rule> rules, Namespace names, boolean listsBeside) {
    var pass = new MatchListedValues(names.program(rules), names, listsBeside);
    for (Rule rule : rules) {
      List<Literal> body = pass.rewrite(rule.body(), List.of(), Set.of());
      pass.rewritten.add(new Rule(rule.head(), body, rule.span()));
    }
    return pass.rewritten;
  }

  /** {@code around} are the literals of the enclosing bodies, which bind {@code tokens} as such. */
  private List<Literal> rewrite(List<Literal> body, List<Literal> around, Set<Variable> tokens) {
    // A static atom beside the blinded one is only a filter, and the variable stays a token.
    var binders = new ArrayList<>(around);
    body.stream().filter(literal -> !feeds.fixed(literal)).forEach(binders::add);
    var inner = new HashSet<>(tokens);
    var pairs = new ArrayList<Literal>();
    var replacements = new HashMap<Variable, Variable>();
    for (Literal literal : body) {
      if (!(literal instanceof Atom atom)) {
        continue;
      }
      for (Variable variable : blinded.in(atom)) {
        if (inner.contains(variable) || replacements.containsKey(variable)) {
          continue;
        }
        Optional<List<Listing>> listings =
            ListedValues.of(variable, binders, feeds, blinded, names)
                .or(
                    () ->
                        listsBeside && meetsAnOpenColumn(variable, body)
                            ? ListedValues.of(variable, body, feeds, blinded, names)
                            : Optional.empty());
        if (listings.isPresent()) {
          Variable token = names.fresh(variable.name(), variable.type());
          replacements.put(variable, token);
          pairs.add(pair(token, variable, listings.get(), atom.span()));
        } else {
          inner.add(variable);
        }
      }
    }
    List<Literal> scope = Stream.concat(around.stream(), body.stream()).toList();
    var result = new ArrayList<Literal>();
    for (Literal literal : body) {
      result.add(
          switch (literal) {
            case Atom atom -> replace(atom, replacements);
            case Literal.Point point -> Points.with(point, rewrite(point.body(), scope, inner));
            default -> literal;
          });
    }
    result.addAll(pairs);
    return List.copyOf(result);
  }

  private boolean meetsAnOpenColumn(Variable variable, List<Literal> body) {
    return Literals.atoms(body).stream()
        .anyMatch(
            atom ->
                !feeds.fixed(atom)
                    && atom.arguments().contains(variable)
                    && !blinded.in(atom).contains(variable));
  }

  private Atom replace(Atom atom, Map<Variable, Variable> replacements) {
    var arguments = new ArrayList<>(atom.arguments());
    var substitution = Substitution.of(replacements);
    blinded.in(atom.relation()).stream()
        .forEach(column -> arguments.set(column, substitution.apply(arguments.get(column))));
    return new Atom(atom.relation(), List.copyOf(arguments), atom.span());
  }

  static boolean isPair(Literal literal) {
    return literal instanceof Atom atom && atom.relation().startsWith(PAIRS);
  }

  private Atom pair(Variable token, Variable entry, List<Listing> listings, Span span) {
    Atom pair = names.declare(PAIRS, List.of(token, entry), List.of(), span);
    for (Listing listing : listings) {
      var head = new Atom(pair.relation(), List.of(listing.value(), listing.value()), span);
      rewritten.add(new Rule(head, listing.body(), span));
    }
    return pair;
  }
}
