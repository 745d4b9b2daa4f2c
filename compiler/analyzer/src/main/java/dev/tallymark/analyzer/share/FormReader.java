package dev.tallymark.analyzer.share;

import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.In;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Reads what {@link FormWriter} wrote, and makes up the names that it left out. */
final class FormReader {
  private static final Type[] TYPES = Type.values();

  private final In in;
  private final Schema schema;
  private final List<Relation> relations = new ArrayList<>();

  private FormReader(byte[] bytes, Schema schema) {
    in = new In(bytes);
    this.schema = schema;
  }

  static Stage read(byte[] bytes, Schema schema) {
    return new FormReader(bytes, schema).stage();
  }

  private Stage stage() {
    for (int left = in.index(); left > 0; left--) {
      relations.add(relation("#" + relations.size()));
    }
    var tables = new ArrayList<Table>();
    for (Relation relation : relations) {
      tables.add(new Table(relation, false, variables(), waits(), waits()));
    }
    return new Stage(
        List.copyOf(tables),
        in.list(_ -> in.list(_ -> step())),
        in.list(_ -> send()),
        in.flag(),
        in.hasMore() ? in.list(_ -> compaction()) : List.of());
  }

  private Compaction compaction() {
    String relation = name();
    return in.octet() == 0
        ? new Compaction.Recent(relation, in.index())
        : new Compaction.Superseded(relation, in.index(), name(), waits());
  }

  private Relation relation(String madeUp) {
    return switch (in.octet()) {
      case 0 -> {
        String name = in.text();
        yield input(name, schema.layout(declared(name)).original());
      }
      case 4 -> input(in.text(), in.index());
      case 1 -> tick(madeUp, new Relation.Tick(in.signed()));
      case 3 -> tick(madeUp, new Relation.Tick(in.signed(), OptionalLong.of(in.signed())));
      default -> new Relation(madeUp, in.list(_ -> column()), new Relation.Derived(), Span.NOWHERE);
    };
  }

  /** A plan sees only the columns that the relation had when it was made. */
  private Relation input(String name, int columns) {
    Relation input = declared(name);
    List<Column> all = input.columns();
    return new Relation(
        name, columns == all.size() ? all : all.subList(0, columns), input.kind(), input.span());
  }

  private Relation declared(String name) {
    return schema.find(RunScope.relationOf(name)).orElseThrow();
  }

  private static Relation tick(String name, Relation.Tick kind) {
    return new Relation(
        name, List.of(new Column("", Type.TIME, Column.Role.PLAIN)), kind, Span.NOWHERE);
  }

  private Column column() {
    int code = in.octet();
    Column.Role role = code >= FormWriter.BLINDED ? Column.Role.BLINDED : Column.Role.PLAIN;
    return new Column("", TYPES[code % FormWriter.BLINDED], role);
  }

  private Send send() {
    String relation = name();
    return switch (in.octet()) {
      case 0 -> new Send.Broadcast(relation, 1);
      case 1 -> new Send.ByKey(relation, 1, in.list(In::index), 0);
      case 3 -> new Send.ByKey(relation, 1, in.list(In::index), in.index(), in.index());
      default -> new Send.ByKey(relation, 1, List.of(), in.index());
    };
  }

  private Step step() {
    var head = (Literal.Atom) literal();
    return switch (in.octet()) {
      case 0 -> new Step.Join(head, body());
      case 1 -> new Step.Rank(head, (Literal.Atom) literal());
      default ->
          new Step.Decide(
              head,
              (Literal.Atom) literal(),
              (Literal.Point) literal(),
              body(),
              waits(),
              optional());
    };
  }

  private List<Literal> body() {
    return in.list(_ -> literal());
  }

  private Literal literal() {
    return switch (in.octet()) {
      case 0 -> new Literal.Atom(name(), terms(), Span.NOWHERE);
      case 1 ->
          new Literal.Comparison(
              Literal.Operator.values()[in.octet()], term(), term(), Span.NOWHERE);
      case 2 -> new Literal.Range((Variable) term(), term(), term(), optional(), Span.NOWHERE);
      case 3 -> new Literal.Negation(variables(), body(), Span.NOWHERE);
      default ->
          new Literal.Aggregate(
              (Variable) term(),
              Literal.Fold.values()[in.octet()],
              optional(),
              variables(),
              variables(),
              body(),
              Span.NOWHERE);
    };
  }

  private List<Wait> waits() {
    return in.list(_ -> waitFor());
  }

  private Wait waitFor() {
    List<Term> through = terms();
    int kind = in.octet();
    if (kind == 0) {
      return new Wait.Ticks(through);
    }
    Wait.Owners owners =
        switch (kind) {
          case 1 -> new Wait.Every();
          case 2 -> new Wait.One(term());
          case 4 -> new Wait.AllBut(List.copyOf(in.list(In::text)));
          default -> new Wait.Group((Variable) term(), body());
        };
    return new Wait.Close(in.text(), owners, through);
  }

  private List<Term> terms() {
    return in.list(_ -> term());
  }

  private List<Variable> variables() {
    return in.list(_ -> (Variable) term());
  }

  private Optional<Term> optional() {
    return in.flag() ? Optional.of(term()) : Optional.empty();
  }

  private Term term() {
    Type type = type();
    return switch (in.octet()) {
      case 0 -> new Variable("v" + in.index(), type);
      case 1 -> new Term.Symbol(in.text());
      case 2 -> new Term.Numeric(in.signed(), type);
      default -> new Term.Call(Functor.values()[in.octet()], terms(), type);
    };
  }

  private String name() {
    return relations.get(in.index()).name();
  }

  private Type type() {
    return TYPES[in.octet()];
  }
}
