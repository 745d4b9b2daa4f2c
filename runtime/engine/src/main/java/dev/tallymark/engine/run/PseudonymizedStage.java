package dev.tallymark.engine.run;

import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.privacy.PrivateFlow;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.query.Check;
import dev.tallymark.engine.query.Machine;
import dev.tallymark.engine.query.Scope;
import dev.tallymark.engine.store.Pseudonyms;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A stage that runs on {@link Pseudonyms} in place of private values (I1). Indexes keep rows in the
 * order of their values, and that order decides which tuple leaves first and with which stamp. On
 * the values themselves, a program could read {@code pin < 5000} from the order of its answers.
 *
 * <p>The answers do not change, because private values are only ever tested for equality.
 */
final class PseudonymizedStage {
  private final PrivateFlow flow;
  private final Stage stage;

  /** By stream, the private columns that the stage uses, in ascending order. */
  private final int[][] replaced;

  private final Pseudonyms pseudonyms = new Pseudonyms();
  private final Out out = new Out();

  /** Evaluates the constants. It is never refuelled, so its overdraft bounds them all together. */
  private final Machine machine = new Machine(Pages.HEAP);

  PseudonymizedStage(Schema schema, Stage plain) {
    var shape = new Shape(plain);
    flow = PrivateFlow.of(plain, (stream, column) -> shape.usedColumns(stream)[column]);
    replaced =
        schema.streams().stream()
            .map(
                stream ->
                    IntStream.range(0, stream.columns().size())
                        .filter(column -> flow.marks(stream.name(), column))
                        .toArray())
            .toArray(int[][]::new);
    stage =
        new Stage(
            plain.tables().stream().map(this::table).toList(),
            plain.strata().stream().map(all -> all.stream().map(this::step).toList()).toList(),
            plain.sends(),
            plain.stateless(),
            plain.compactions());
  }

  /** A stateless stage stores no private value, so it has no order of them to show. */
  static boolean isNeeded(Stage plain) {
    if (plain.stateless() || PrivateFlow.of(plain).isEmpty()) {
      return false;
    }
    var shape = new Shape(plain);
    return !PrivateFlow.of(plain, (stream, column) -> shape.usedColumns(stream)[column]).isEmpty();
  }

  Stage stage() {
    return stage;
  }

  /** The fact as {@link #stage} takes it. */
  byte[] fact(int stream, byte[] values) {
    if (replaced[stream].length == 0) {
      return values;
    }
    out.clear();
    int copied = 0;
    for (int column : replaced[stream]) {
      int from = Values.offset(values, column);
      out.raw(values, copied, from - copied);
      copied = Values.offset(values, column + 1);
      Values.writeSymbol(out, pseudonyms.of(values, from, copied));
    }
    return out.raw(values, copied, values.length - copied).toBytes();
  }

  private Table table(Table table) {
    Relation relation = table.relation();
    var columns = new ArrayList<>(relation.columns());
    for (int i = 0; i < columns.size(); i++) {
      if (flow.marks(relation.name(), i)) {
        columns.set(i, new Column(columns.get(i).name(), Type.SYMBOL, columns.get(i).role()));
      }
    }
    var retyped =
        new Relation(relation.name(), List.copyOf(columns), relation.kind(), relation.span());
    return new Table(retyped, table.received(), table.row(), table.complete(), table.spent());
  }

  private Step step(Step step) {
    Set<String> secrets = flow.variables(step);
    return switch (step) {
      case Step.Join join -> new Step.Join(atom(join.head(), secrets), body(join.body(), secrets));
      case Step.Rank rank ->
          new Step.Rank(atom(rank.head(), secrets), atom(rank.members(), secrets));
      case Step.Decide decide ->
          new Step.Decide(
              atom(decide.head(), secrets),
              atom(decide.candidate(), secrets),
              (Literal.Point) literal(decide.point(), secrets),
              body(decide.then(), secrets),
              decide.need(),
              decide.order());
    };
  }

  private List<Literal> body(List<Literal> body, Set<String> secrets) {
    return body.stream().map(literal -> literal(literal, secrets)).toList();
  }

  private Atom atom(Atom atom, Set<String> secrets) {
    return (Atom) literal(atom, secrets);
  }

  private Literal literal(Literal literal, Set<String> secrets) {
    return Substitution.by(
            v -> secrets.contains(v.name()) ? new Variable(v.name(), Type.SYMBOL) : v)
        .apply(replaceConstants(literal, secrets));
  }

  private Literal replaceConstants(Literal literal, Set<String> secrets) {
    return switch (literal) {
      case Atom(var relation, var arguments, var span) ->
          new Atom(
              relation,
              IntStream.range(0, arguments.size())
                  .mapToObj(
                      i -> flow.marks(relation, i) ? pseudonym(arguments.get(i)) : arguments.get(i))
                  .toList(),
              span);
      case Literal.Comparison(var operator, var left, var right, var span)
          when isSecret(left, secrets) || isSecret(right, secrets) ->
          new Literal.Comparison(operator, pseudonym(left), pseudonym(right), span);
      case Literal.Negation(var outer, var body, var span) ->
          new Literal.Negation(outer, replaceConstants(body, secrets), span);
      case Literal.Aggregate(
              var result,
              var fold,
              var target,
              var over,
              var outer,
              var body,
              var span) ->
          new Literal.Aggregate(
              result, fold, target, over, outer, replaceConstants(body, secrets), span);
      case Literal.Comparison _, Literal.Range _ -> literal;
    };
  }

  private List<Literal> replaceConstants(List<Literal> body, Set<String> secrets) {
    return body.stream().map(literal -> replaceConstants(literal, secrets)).toList();
  }

  private static boolean isSecret(Term term, Set<String> secrets) {
    return term instanceof Variable variable && secrets.contains(variable.name());
  }

  /** A variable stays as it is, and so does a constant with no value, which derives nothing. */
  private Term pseudonym(Term term) {
    if (!Variables.of(term).isEmpty()) {
      return term;
    }
    var scope = new Scope(machine);
    var checks = new ArrayList<Check>();
    int register = scope.compile(term, checks);
    if (!Check.all(checks.toArray(Check[]::new), scope.registers())) {
      return term;
    }
    long word = scope.registers()[register];
    out.clear();
    if (term.type() == Type.SYMBOL) {
      machine.symbols().write(word, out);
    } else {
      Values.writeNumber(out, word);
    }
    return new Term.Symbol(Pseudonyms.asConstant(pseudonyms.of(out.toBytes(), 0, out.size())));
  }
}
