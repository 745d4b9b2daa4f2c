package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Subjects;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Lets the shards count whole facts, as {@code count : { scan{parcel: p, at: u} }} does, though two
 * of them may differ only in a private column. The columns that nothing else reads give way to the
 * fact's <i>number</i> among those of its depot that agree in the rest.
 *
 * <p>Nothing but the aggregate reads a number, and that only to tell facts apart. So any other
 * numbering serves as well, and an arrangement uses {@linkplain
 * dev.tallymark.analyzer.plan.ValueFlag#placeIn places in the log}.
 */
public final class NumberFacts {
  private static final String NUMBERED = "/numbered facts";

  private final Namespace names;
  private final LocalWork localWork;
  private final Feeds feeds;
  private final List<Clause> clauses = new ArrayList<>();
  private final List<Step.Rank> ranks;
  private final Map<Point, Point> written;

  private NumberFacts(Draft draft, LocalWork localWork, Namespace names) {
    this.names = names;
    this.localWork = localWork;
    feeds = Feeds.of(draft.program(names));
    ranks = new ArrayList<>(draft.ranks());
    written = new HashMap<>(draft.written());
  }

  public static Draft apply(Draft draft, Layout layout, Namespace names) {
    if (!(layout instanceof Layout.Fleet(_, LocalWork localWork, _, boolean mayNumber, _)
        && mayNumber
        && localWork.offloads())) {
      return draft;
    }
    var pass = new NumberFacts(draft, localWork, names);
    for (Clause clause : draft.clauses()) {
      List<Literal> body =
          clause.rule().body().stream()
              .map(
                  literal ->
                      literal instanceof Aggregate total ? pass.rewrite(total, clause) : literal)
              .toList();
      pass.clauses.add(clause.part(clause.rule().head(), body));
    }
    return new Draft(pass.clauses, pass.ranks, pass.written);
  }

  /**
   * The plan without the state that its depots would keep to number facts, if all that they send is
   * arranged.
   */
  public static Plan asItRuns(Plan plan) {
    Stage depots = plan.stages().getFirst();
    List<String> arranged =
        plan.stages().stream()
            .flatMap(stage -> stage.tables().stream())
            .filter(table -> table.arranged().isPresent())
            .map(table -> table.relation().name())
            .toList();
    if (depots.strata().stream().flatMap(List::stream).noneMatch(NumberFacts::isNumbering)
        || !depots.sends().stream().allMatch(send -> arranged.contains(send.relation()))) {
      return plan;
    }
    var stages = new ArrayList<>(plan.stages());
    stages.set(0, new Stage(depots.tables(), depots.strata(), depots.sends(), true));
    return plan.with(stages);
  }

  /** Whether this pass has made the step. */
  public static boolean isNumbering(Step step) {
    return step instanceof Step.Rank && step.head().relation().contains(NUMBERED);
  }

  /**
   * The two steps that give each fact its number, in a new relation that has this row and then the
   * number.
   */
  public static List<Step> numbering(
      String name, Collection<Variable> row, List<Literal> selection, Span span, Namespace names) {
    var whole = new LinkedHashSet<>(row);
    whole.addAll(Variables.of(selection.getFirst()));
    Atom facts = names.declare(name + "/facts", whole, selection, span);
    var numbered = new ArrayList<>(row);
    numbered.add(names.fresh("number", Type.NUMBER));
    return List.of(
        new Step.Join(facts, List.copyOf(selection)),
        new Step.Rank(names.declare(name + NUMBERED, numbered, selection, span), facts));
  }

  private Point rewrite(Aggregate total, Clause clause) {
    List<Literal> changing =
        total.body().stream().filter(literal -> !feeds.fixed(literal)).toList();
    if (Points.isExtreme(total)
        || changing.size() != 1
        || !(changing.getFirst() instanceof Atom fact)
        || !names.isStream(fact.relation())) {
      return total;
    }
    var others = new ArrayList<>(total.body());
    others.remove(fact);
    Set<Variable> used = Points.read(total);
    used.addAll(Variables.of(others));
    Relation stream = names.relation(fact.relation());
    int subject = Subjects.columnOf(stream);
    if (subject < 0
        || !countsWholeFacts(total, fact, used)
        || (localWork != LocalWork.ALL_ON_SHARDS
            && !total.outer().contains(fact.arguments().get(subject)))) {
      return total;
    }
    for (int column :
        new int[] {subject, stream.indexOf(Column.Role.OWNER), stream.indexOf(Column.Role.CLOCK)}) {
      used.addAll(Variables.of(fact.arguments().get(column)));
    }
    List<Literal> tests =
        others.stream()
            .filter(other -> Variables.of(fact).containsAll(Variables.of(other)))
            .toList();
    others.removeAll(tests);
    List<Literal> selection = Stream.concat(Stream.of(fact), tests.stream()).toList();
    List<Step> steps =
        numbering(
            fact.relation(),
            Variables.of(fact).stream().filter(used::contains).toList(),
            selection,
            clause.span(),
            names);
    clauses.add(clause.part(steps.getFirst().head(), selection));
    ranks.add((Step.Rank) steps.getLast());
    Atom numbered = steps.getLast().head();
    others.addFirst(numbered);
    var over = new ArrayList<>(total.over());
    over.add((Variable) numbered.arguments().getLast());
    Point rewritten = Points.with(total, others, over);
    written.put(rewritten, total);
    return rewritten;
  }

  /**
   * Whether it tells all facts apart, and has no other use for their private columns, of which
   * there is one.
   */
  private boolean countsWholeFacts(Aggregate total, Atom fact, Set<Variable> used) {
    int[] secrets = names.relation(fact.relation()).columnsWith(Column.Role.PRIVATE);
    return secrets.length > 0
        && Variables.of(fact).stream()
            .allMatch(one -> total.over().contains(one) || total.outer().contains(one))
        && Arrays.stream(secrets)
            .mapToObj(fact.arguments()::get)
            .allMatch(
                secret ->
                    secret instanceof Variable
                        && !used.contains(secret)
                        && Collections.frequency(fact.arguments(), secret) == 1);
  }
}
