package dev.tallymark.analyzer.share;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Out;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Writes a stage with its relations numbered by position, and its variables by first use. */
final class FormWriter {
  /** The kind of a term that calls a functor. */
  static final byte CALL = 3;

  /** Added to the type of a column that leaves as a token. */
  static final int BLINDED = 64;

  private final Out out = new Out();
  private final Map<String, Integer> relations = new HashMap<>();

  /** Of the step or table that is being written. */
  private final Map<String, Integer> variables = new HashMap<>();

  private final Schema schema;

  private FormWriter(Schema schema) {
    this.schema = schema;
  }

  static byte[] write(Stage stage, Schema schema) {
    var writer = new FormWriter(schema);
    stage.tables().forEach(t -> writer.relations.put(t.relation().name(), writer.relations.size()));
    writer.each(stage.tables(), table -> writer.relation(table.relation()));
    stage.tables().forEach(writer::lifetime);
    writer.each(stage.strata(), stratum -> writer.each(stratum, writer::step));
    writer.each(stage.sends(), writer::send);
    writer.out.flag(stage.stateless());
    // A stage without these is written as it was before they existed.
    if (!stage.compactions().isEmpty()) {
      writer.each(stage.compactions(), one -> writer.compaction(one, stage));
    }
    return writer.out.toBytes();
  }

  private void compaction(Compaction compaction, Stage stage) {
    name(compaction.relation());
    switch (compaction) {
      case Compaction.Recent recent -> out.octet(0).natural(recent.rows());
      case Compaction.Recomputed _, Compaction.Summarized _, Compaction.Purged _ ->
          throw new IllegalArgumentException("depots recompute nothing");
      case Compaction.Superseded(_, int timeColumn, var by, var after, _) -> {
        out.octet(1).natural(timeColumn);
        name(by);
        // The waits must number their variables as the table's row does.
        variables.clear();
        stage
            .tables()
            .get(requireNonNull(relations.get(by)))
            .row()
            .forEach(v -> variables.put(v.name(), variables.size()));
        each(after, this::waitFor);
      }
    }
  }

  private void relation(Relation relation) {
    switch (relation.kind()) {
      case Relation.Stream _, Relation.Static _ -> {
        // Without a number, a form means the columns that the relation began with.
        int columns = relation.columns().size();
        if (columns == schema.layout(relation).original()) {
          out.octet(0).text(relation.name());
        } else {
          out.octet(4).text(relation.name()).natural(columns);
        }
      }
      case Relation.Tick(long period, var from) -> {
        out.octet(from.isPresent() ? 3 : 1).signed(period);
        from.ifPresent(out::signed);
      }
      default -> {
        out.octet(2);
        each(relation.columns(), this::column);
      }
    }
  }

  private void column(Column column) {
    out.octet(column.type().ordinal() + (column.role() == Column.Role.BLINDED ? BLINDED : 0));
  }

  private void lifetime(Table table) {
    variables.clear();
    each(table.row(), this::term);
    each(table.complete(), this::waitFor);
    each(table.spent(), this::waitFor);
  }

  private void send(Send send) {
    name(send.relation());
    switch (send) {
      case Send.ByKey(_, _, var key, int home, int sample) when sample > 0 ->
          out.octet(3).list(key, (column, o) -> o.natural(column)).natural(home).natural(sample);
      case Send.ByKey byKey when byKey.home() > 0 -> out.octet(2).natural(byKey.home());
      case Send.ByKey byKey -> out.octet(1).list(byKey.key(), (column, o) -> o.natural(column));
      case Send.Broadcast _ -> out.octet(0);
      case Send.Answer _ -> throw new IllegalArgumentException("a depot sends no answers");
    }
  }

  private void step(Step step) {
    variables.clear();
    literal(step.head());
    switch (step) {
      case Step.Join join -> {
        out.octet(0);
        each(join.body(), this::literal);
      }
      case Step.Rank rank -> {
        out.octet(1);
        literal(rank.members());
      }
      case Step.Decide decide -> {
        out.octet(2);
        literal(decide.candidate());
        literal(decide.point());
        each(decide.then(), this::literal);
        each(decide.need(), this::waitFor);
        optional(decide.order());
      }
    }
  }

  private void literal(Literal literal) {
    switch (literal) {
      case Literal.Atom atom -> {
        out.octet(0);
        name(atom.relation());
        each(atom.arguments(), this::term);
      }
      case Literal.Comparison comparison -> {
        out.octet(1).octet(comparison.operator().ordinal());
        term(comparison.left());
        term(comparison.right());
      }
      case Literal.Range range -> {
        out.octet(2);
        term(range.value());
        term(range.from());
        term(range.to());
        optional(range.step());
      }
      case Literal.Negation negation -> {
        out.octet(3);
        each(negation.outer(), this::term);
        each(negation.body(), this::literal);
      }
      case Literal.Aggregate aggregate -> {
        out.octet(4);
        term(aggregate.result());
        out.octet(aggregate.fold().ordinal());
        optional(aggregate.target());
        each(aggregate.over(), this::term);
        each(aggregate.outer(), this::term);
        each(aggregate.body(), this::literal);
      }
    }
  }

  private void term(Term term) {
    type(term.type());
    switch (term) {
      case Variable variable ->
          out.octet(0).natural(variables.computeIfAbsent(variable.name(), _ -> variables.size()));
      case Term.Symbol symbol -> out.octet(1).text(symbol.value());
      case Term.Numeric numeric -> out.octet(2).signed(numeric.bits());
      case Term.Call call -> {
        out.octet(CALL).octet(call.functor().ordinal());
        each(call.arguments(), this::term);
      }
    }
  }

  private void waitFor(Wait wait) {
    each(wait.through(), this::term);
    if (!(wait instanceof Wait.Close close)) {
      out.octet(0);
      return;
    }
    switch (close.owners()) {
      case Wait.Every _ -> out.octet(1);
      case Wait.AllBut(var excluded) -> out.octet(4).list(excluded, (name, o) -> o.text(name));
      case Wait.One one -> {
        out.octet(2);
        term(one.depot());
      }
      case Wait.Group group -> {
        out.octet(3);
        term(group.depot());
        each(group.body(), this::literal);
      }
    }
    out.text(close.stream());
  }

  private void optional(Optional<Term> term) {
    out.flag(term.isPresent());
    term.ifPresent(this::term);
  }

  private void name(String relation) {
    out.natural(requireNonNull(relations.get(relation), relation));
  }

  private void type(Type type) {
    out.octet(type.ordinal());
  }

  private <T> void each(List<T> items, Consumer<? super T> write) {
    out.list(items, (item, _) -> write.accept(item));
  }
}
