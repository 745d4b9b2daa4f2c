package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.arrange.WindowedCount;
import dev.tallymark.analyzer.arrange.Windows;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A relation that the depots select from facts, with their subject and a window of their clock, and
 * the steps of its stage that could do with each shard's totals of it.
 *
 * @param parts the selections of which it is the union. No two have a tuple in common.
 * @param totals the counts, sums and percentiles of its tuples that wait for the whole window
 */
record CountedTable(
    Send.ByKey send, List<Part> parts, int subject, int window, List<Step.Decide> totals) {
  record Part(StreamSelection selection, ArrangementSpec spec, WindowedCount.Members members) {}

  static Optional<CountedTable> of(
      Send.ByKey send, List<StreamSelection> union, List<Step> readers, Namespace names) {
    int subject = union.isEmpty() ? -1 : union.getFirst().subjectInHead();
    Atom whole = names.whole(send.relation());
    if (subject < 0 || send.key().contains(subject)) {
      return Optional.empty();
    }
    var parts = new ArrayList<Part>();
    for (StreamSelection selection : union) {
      if (selection.subjectInHead() != subject
          || !selection.worksOnTokens(selection.spec(subject))) {
        return Optional.empty();
      }
      ArrangementSpec spec = selection.spec(subject);
      var rule = new Step.Join(whole, selection.unfold(whole, "", spec, names));
      var part = new Part(selection, spec, WindowedCount.membersOf(rule, spec, names.schema()));
      if (!parts.stream().allMatch(other -> areDisjoint(part, other))) {
        return Optional.empty();
      }
      parts.add(part);
    }
    return parts.getFirst().members.windows().stream()
        .filter(window -> parts.stream().allMatch(part -> part.members.windows().contains(window)))
        .map(
            window ->
                new CountedTable(send, parts, subject, window, List.of()).withTotalsAmong(readers))
        .filter(
            table ->
                !table.totals.isEmpty()
                    && parts.stream().allMatch(part -> table.awaitedBy(part, whole).isPresent()))
        .findFirst();
  }

  /** True if they have different constants in some column. */
  private static boolean areDisjoint(Part one, Part other) {
    return IntStream.range(0, one.members.columns().size())
        .anyMatch(
            column ->
                Stream.of(one, other)
                        .flatMap(part -> part.members.columns().get(column).stream())
                        .flatMap(CountedTable::valueOf)
                        .distinct()
                        .count()
                    == 2);
  }

  private static Stream<Object> valueOf(Term term) {
    return switch (term) {
      case Term.Symbol(String value) -> Stream.of(value);
      case Term.Numeric(long bits, _) -> Stream.of(bits);
      default -> Stream.empty();
    };
  }

  private CountedTable withTotalsAmong(List<Step> readers) {
    return new CountedTable(
        send,
        parts,
        subject,
        window,
        readers.stream().filter(this::isTotal).map(Step.Decide.class::cast).toList());
  }

  Atom countedBy(Step.Decide total) {
    return Literals.atoms(total.point().body()).stream()
        .filter(atom -> atom.relation().equals(send.relation()))
        .findFirst()
        .orElseThrow();
  }

  private boolean isTotal(Step step) {
    if (!(step instanceof Step.Decide decide)
        || !(decide.point() instanceof Aggregate total)
        || !(isPercentile(decide) || addsIntegers(total))
        || decide.candidate().relation().equals(send.relation())
        || Collections.frequency(Steps.inputs(step), send.relation()) != 1
        || !total.body().contains(countedBy(decide))) {
      return false;
    }
    Atom atom = countedBy(decide);
    var told = new ArrayList<Term>(total.over());
    told.addAll(total.outer());
    return isFree(subject, decide)
        && (!isPercentile(decide) || hasFewValues(total.target().orElseThrow(), atom))
        && told.containsAll(Variables.of(atom))
        && total.target().stream()
            .allMatch(
                target ->
                    (isPercentile(decide) || Linear.isInteger(target.type()))
                        && Variables.of(atom).containsAll(Variables.of(target)))
        && total.outer().contains(atom.arguments().get(window))
        && parts.stream().allMatch(part -> waitsForWindow(decide, part));
  }

  private boolean hasFewValues(Term target, Atom atom) {
    return Variables.of(target).stream()
        .map(atom.arguments()::indexOf)
        .allMatch(
            column ->
                column >= 0
                    && parts.stream()
                        .allMatch(
                            part ->
                                part.members
                                    .columns()
                                    .get(column)
                                    .filter(CountedTable::isCoarse)
                                    .isPresent()));
  }

  /** Times differ from fact to fact, unless they are rounded. */
  private static boolean isCoarse(Term term) {
    return switch (term) {
      case Variable variable -> variable.type() == Type.NUMBER;
      case Term.Call call ->
          List.of(Functor.DIVIDE, Functor.BUCKET).contains(call.functor())
              || call.arguments().stream().allMatch(CountedTable::isCoarse);
      default -> true;
    };
  }

  private static boolean addsIntegers(Aggregate total) {
    return (total.fold() == Literal.Fold.COUNT || total.fold() == Literal.Fold.SUM)
        && Linear.isInteger(total.result().type());
  }

  /** The shards count the tuples that have each of its values. */
  static boolean isPercentile(Step step) {
    return step instanceof Step.Decide decide
        && decide.point() instanceof Aggregate one
        && one.fold() == Literal.Fold.PERCENTILE;
  }

  /** Whether the total only tells tuples apart by that column, or adds it up. */
  private boolean isFree(int column, Step.Decide total) {
    Atom atom = countedBy(total);
    return atom.arguments().get(column) instanceof Variable variable
        && Collections.frequency(atom.arguments(), variable) == 1
        && !(isPercentile(total) ? Points.read(total.point()) : total.point().outer())
            .contains(variable)
        && total.point().body().stream()
            .allMatch(other -> other.equals(atom) || !Variables.of(other).contains(variable));
  }

  /**
   * The columns by which the shards' totals are kept apart. The others have too many values for
   * that.
   */
  List<Integer> groupColumns(Atom whole) {
    return IntStream.range(0, whole.arguments().size())
        .filter(
            column ->
                column != subject
                    && !(totals.stream().allMatch(total -> isFree(column, total))
                        && parts.stream().allMatch(part -> isSummedOver(column, part, whole))))
        .boxed()
        .toList();
  }

  private boolean isSummedOver(int column, Part part, Atom whole) {
    Term value = whole.arguments().get(column);
    boolean isOwner = part.selection.ownerIn(whole.arguments()).equals(Optional.of(value));
    return part.members
            .columns()
            .get(column)
            .filter(term -> !Variables.of(term).isEmpty())
            .isPresent()
        && (Linear.isInteger(value.type())
            || (isOwner
                && part.selection.hasClock()
                && totals.stream().allMatch(total -> waitsForEveryDepot(total, part))));
  }

  /**
   * The depots that a shard's total of the part waits for. Every total that can use it waits for
   * them too, since their facts could change it. Empty if there is no such choice.
   */
  Optional<Wait.Owners> awaitedBy(Part part, Atom whole) {
    List<Step.Decide> local =
        totals.stream().filter(total -> !waitsForEveryDepot(total, part)).toList();
    if (local.isEmpty()) {
      return Optional.of(new Wait.Every());
    }
    if (part.selection.ownerIn(whole.arguments()).orElse(null) instanceof Term owner) {
      return Optional.of(new Wait.One(owner));
    }
    List<Optional<Wait.Owners>> groups =
        local.stream().map(total -> groupAwaitedBy(total, part, whole)).distinct().toList();
    // One that takes only some of the tuples need not wait for the depots of the others.
    return groups.size() == 1 && local.stream().anyMatch(this::takesEveryTuple)
        ? groups.getFirst()
        : Optional.empty();
  }

  private boolean takesEveryTuple(Step.Decide total) {
    Atom atom = countedBy(total);
    return total.point().body().size() == 1 && Variables.of(atom).size() == atom.arguments().size();
  }

  /** In terms of the table's own columns. */
  private Optional<Wait.Owners> groupAwaitedBy(Step.Decide total, Part part, Atom whole) {
    List<Wait.Close> waits = waitsOf(total, part);
    List<Term> arguments = countedBy(total).arguments();
    List<Term> given = total.candidate().arguments();
    if (waits.size() == 1 && waits.getFirst().owners() instanceof Wait.AllBut others) {
      return Optional.of(others);
    }
    if (waits.size() != 1
        || !(waits.getFirst().owners() instanceof Wait.Group(Variable depot, List<Literal> body))
        || !Variables.deep(body).stream()
            .filter(given::contains)
            .allMatch(one -> arguments.contains(one) && total.point().outer().contains(one))) {
      return Optional.empty();
    }
    var renaming =
        Substitution.by(
            one ->
                given.contains(one)
                    ? whole.arguments().get(arguments.indexOf(one))
                    : new Variable(one.name() + "'", one.type()));
    return Optional.of(new Wait.Group((Variable) renaming.apply(depot), renaming.body(body)));
  }

  private static List<Wait.Close> waitsOf(Step.Decide total, Part part) {
    return total.need().stream()
        .filter(
            wait ->
                wait instanceof Wait.Close close
                    && close.stream().equals(part.selection.stream().name()))
        .map(Wait.Close.class::cast)
        .toList();
  }

  private static boolean waitsForEveryDepot(Step.Decide total, Part part) {
    return waitsOf(total, part).stream().anyMatch(wait -> wait.owners() instanceof Wait.Every);
  }

  private boolean waitsForWindow(Step.Decide total, Part part) {
    Term start = countedBy(total).arguments().get(window);
    Term end = endOf(start, part);
    Linear latestEnd =
        Linear.of(windowOf(start, part, windowIn(part).functor()))
            .plus(new Windows(windowIn(part)).longest() - 1);
    List<Wait.Close> waits = waitsOf(total, part);
    return !waits.isEmpty()
        && waits.stream()
            .flatMap(wait -> wait.through().stream())
            .allMatch(
                time -> time.equals(end) || Order.excessOverWait(latestEnd, Linear.of(time)) <= 0);
  }

  /** The last millisecond of the window that starts then. */
  Term endOf(Term start, Part part) {
    return windowIn(part).arguments().getLast() instanceof Term.Numeric(long width, _)
        ? Linear.of(start).floor(width).plus(width - 1).toTerm()
        : windowOf(start, part, Functor.END_OF);
  }

  private Term windowOf(Term time, Part part, Functor edge) {
    var arguments = new ArrayList<>(windowIn(part).arguments());
    arguments.set(0, time);
    return new Term.Call(edge, List.copyOf(arguments), Type.TIME);
  }

  private Term.Call windowIn(Part part) {
    return (Term.Call) part.members.columns().get(window).orElseThrow();
  }

  /**
   * Whether the step only finds the groups that have tuples. Those come with the shards' totals, so
   * nothing but a total of the same window may use them, and only if it waits for the same depots.
   */
  boolean findsGroups(Step step, List<Step> itsReaders, Atom whole) {
    if (!(step instanceof Step.Join(Atom head, List<Literal> body))
        || Literals.atoms(body).size() != 1
        || !(body.getFirst() instanceof Atom atom)) {
      return false;
    }
    var elsewhere = Variables.of(body.subList(1, body.size()));
    elsewhere.addAll(Variables.of(head));
    List<Integer> group = groupColumns(whole);
    return IntStream.range(0, atom.arguments().size())
            .filter(column -> !group.contains(column))
            .mapToObj(atom.arguments()::get)
            .allMatch(
                free ->
                    free instanceof Variable
                        && !elsewhere.contains(free)
                        && Collections.frequency(atom.arguments(), free) == 1)
        && itsReaders.stream()
            .allMatch(
                reader ->
                    totals.contains(reader)
                        && reader instanceof Step.Decide total
                        && total.candidate().relation().equals(head.relation())
                        && Collections.frequency(Steps.inputs(total), head.relation()) == 1
                        && parts.stream()
                            .allMatch(part -> waitsForGroup(total, part, head, atom, whole)));
  }

  /**
   * Whether the total waits for the window and the depots of the tuple that its candidate was found
   * in.
   */
  private boolean waitsForGroup(
      Step.Decide total, Part part, Atom candidate, Atom found, Atom whole) {
    List<Term> counted = countedBy(total).arguments();
    BiPredicate<Term, Term> isPassedOn =
        (from, to) ->
            candidate.arguments().contains(from)
                ? total.candidate().arguments().get(candidate.arguments().indexOf(from)).equals(to)
                : from instanceof Term.Symbol && from.equals(to);
    IntPredicate isSame =
        column -> isPassedOn.test(found.arguments().get(column), counted.get(column));
    if (waitsForEveryDepot(total, part) || !isSame.test(window)) {
      return isSame.test(window);
    }
    if (awaitedBy(part, whole).orElseThrow() instanceof Wait.AllBut) {
      return true;
    }
    if (awaitedBy(part, whole).orElseThrow() instanceof Wait.Group group) {
      return Variables.deep(group.body()).stream()
          .mapToInt(whole.arguments()::indexOf)
          .filter(column -> column >= 0)
          .allMatch(isSame);
    }
    Term owner = part.selection.ownerIn(counted).orElseThrow();
    return isPassedOn.test(part.selection.ownerIn(found.arguments()).orElseThrow(), owner)
        && waitsOf(total, part).stream()
            .anyMatch(wait -> wait.owners().equals(new Wait.One(owner)));
  }
}
