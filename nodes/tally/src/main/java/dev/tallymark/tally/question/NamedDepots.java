package dev.tallymark.tally.question;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.seal.Depots;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Finds the only depots on whose facts and closes a question's answers can depend. */
final class NamedDepots {
  private NamedDepots() {}

  /**
   * A name that has not joined stands for every depot, as does an empty group (I7).
   *
   * @param underEachTable the question with each set of tables that it may be asked under
   */
  static Depots of(Analysis question, Fleet fleet, Supplier<List<FactlessRun>> underEachTable) {
    List<Wait> waits =
        question.program().outputs().stream()
            .map(output -> anyRow(question.program().relation(output)))
            .flatMap(row -> question.needs().settle(List.of(row), Set.of()).stream())
            .toList();
    if (waits.isEmpty() || !waits.stream().allMatch(NamedDepots::namesDepots)) {
      return Depots.ALL;
    }
    var names = new TreeSet<String>();
    for (Wait wait : waits) {
      Wait.Owners owners = ((Wait.Close) wait).owners();
      if (owners instanceof Wait.One(Term.Symbol(String name))) {
        names.add(name);
      } else if (owners instanceof Wait.Group group) {
        for (FactlessRun tables : underEachTable.get()) {
          List<String> members = tables.membersOf(group);
          if (members.isEmpty()) {
            return Depots.ALL;
          }
          names.addAll(members);
        }
      }
    }
    boolean haveJoined =
        names.stream()
            .allMatch(
                name ->
                    fleet.sites().containsKey(name)
                        && fleet.sites().get(name).joinedAt().isPresent());
    return haveJoined ? Depots.named(names) : Depots.ALL;
  }

  private static boolean namesDepots(Wait wait) {
    return wait instanceof Wait.Close(_, var owners, _)
        && (owners instanceof Wait.Group || owners instanceof Wait.One(Term.Symbol _));
  }

  private static Literal.Atom anyRow(Relation output) {
    List<Term> row =
        IntStream.range(0, output.columns().size())
            .<Term>mapToObj(i -> new Term.Variable("column " + i, output.columns().get(i).type()))
            .toList();
    return new Literal.Atom(output.name(), row, Span.NOWHERE);
  }
}
