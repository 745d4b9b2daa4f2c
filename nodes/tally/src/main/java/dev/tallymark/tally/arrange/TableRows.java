package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.ValueFlag;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.link.RowSelection.Equality;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * An arranged table, and what every row meets that its stage has a use for. For a table with
 * constants that includes the flags which each of its atoms requires. So a program about departing
 * trailers has no other departures sent.
 */
record TableRows(ArrangementSpec spec, List<Equality> equalities) {
  static TableRows of(Schema schema, Stage stage, String relation, ArrangementSpec spec) {
    var equalities = new ArrayList<>(Equality.of(spec));
    // A flag may hold for most rows, so a table without constants still reads the whole stream.
    boolean mayNarrow =
        !equalities.isEmpty()
            && stage.sends().stream().noneMatch(send -> send.relation().equals(relation));
    for (int i = 0; mayNarrow && i < spec.flags().size(); i++) {
      int position = spec.columns().size() + i;
      ValueFlag flag = spec.flags().get(i);
      Column tested = schema.streams().get(spec.stream()).columns().get(flag.column());
      if (tested.role() == Column.Role.BLINDED
          && stage.strata().stream()
              .flatMap(List::stream)
              .allMatch(step -> requires(bodyOf(step), relation, position))) {
        equalities.add(new Equality(flag.column(), flag));
      }
    }
    return new TableRows(spec, List.copyOf(equalities));
  }

  boolean hasSameRows(TableRows other) {
    return spec.hasSameRows(other.spec) && equalities.equals(other.equalities);
  }

  private static List<Literal> bodyOf(Step step) {
    return switch (step) {
      case Step.Join join -> join.body();
      case Step.Rank rank -> List.of(rank.members());
      case Step.Decide decide ->
          Stream.concat(Stream.of(decide.candidate(), decide.point()), decide.then().stream())
              .toList();
    };
  }

  /** Whether each atom of the relation matches only rows that have 1 at this position. */
  private static boolean requires(List<Literal> body, String relation, int position) {
    return body.stream()
        .allMatch(
            literal ->
                switch (literal) {
                  case Atom atom when atom.relation().equals(relation) ->
                      isOne(atom.arguments().get(position), body);
                  case Literal.Point point -> requires(point.body(), relation, position);
                  default -> true;
                });
  }

  private static boolean isOne(Term term, List<Literal> body) {
    return isOne(term)
        || body.stream()
            .anyMatch(
                literal ->
                    literal instanceof Comparison test
                        && test.operator() == Literal.Operator.EQUAL
                        && test.left().equals(term)
                        && isOne(test.right()));
  }

  private static boolean isOne(Term term) {
    return term instanceof Term.Numeric number && number.bits() == 1;
  }
}
