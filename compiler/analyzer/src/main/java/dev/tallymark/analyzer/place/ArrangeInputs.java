package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Narrowness;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Makes shards read a stream from an arrangement, which all programs share, wherever they search it
 * by key. The depots then send plain columns of the facts, and the rest of the selection moves into
 * the steps that used it.
 *
 * <p>The result is still an ordinary plan: an engine that is sent these tables gives the same
 * answers as one that searches them in place.
 */
final class ArrangeInputs {
  /** The name that a selection had, and the table that takes its place in one stage. */
  record Arranged(String selection, String table, ArrangementSpec spec) {}

  /**
   * A selection that one stage receives, and the column of it that would be the key. That is -1 for
   * a reference, whose key it may lack.
   */
  private record Input(Send.ByKey send, StreamSelection selection, int key, ArrangementSpec spec) {
    boolean isGathered() {
      return send.key().isEmpty();
    }
  }

  /**
   * Each table may need an arrangement of its own, which costs every depot and twin outside any
   * quota. A program's further selections stay ordinary extracts.
   */
  private static final int MAX_TABLES = 32;

  private final List<Outline> outlines;
  private final Outline depots;
  private final Namespace names;
  private final Feeds feeds;
  private final Narrowness narrowness;

  private final LocalWork localWork;

  private ArrangeInputs(
      List<Outline> outlines, List<Step> ambient, LocalWork localWork, Namespace names) {
    this.localWork = localWork;
    this.outlines = outlines;
    this.names = names;
    depots = outlines.getFirst();
    feeds = feedsOf(outlines, ambient, names);
    narrowness = new Narrowness(feeds, names);
  }

  static Feeds feedsOf(List<Outline> outlines, List<Step> ambient, Namespace names) {
    var all = new ArrayList<>(ambient);
    outlines.forEach(outline -> all.addAll(outline.steps));
    return Feeds.of(Steps.program(all, names));
  }

  /** The selections named in {@code excluded} stay as they are. */
  static List<Arranged> apply(
      List<Outline> outlines,
      List<Step> ambient,
      Layout.Fleet layout,
      Set<String> excluded,
      Namespace names) {
    var arranged =
        new ArrayList<>(
            CountOnSubjectShards.apply(outlines, feedsOf(outlines, ambient, names), layout, names));
    arranged.addAll(ArrangeKeyedSteps.apply(outlines, ambient, layout, excluded, names));
    var pass = new ArrangeInputs(outlines, ambient, layout.localWork(), names);
    var taken = new HashSet<>(excluded);
    arranged.forEach(counted -> taken.add(counted.table()));
    var inputs = new ArrayList<Input>();
    var chosen = new ArrayList<Input>();
    for (Send send : pass.depots.sends) {
      if (send instanceof Send.ByKey byKey && !taken.contains(send.relation())) {
        pass.input(byKey).ifPresent(inputs::add);
        pass.referenceInput(byKey).ifPresent(chosen::add);
      }
    }
    (layout.localWork().offloads() ? pass.searched(inputs) : pass.worthwhile(inputs))
        .stream()
            .limit(Math.max(0, MAX_TABLES - arranged.size() - chosen.size()))
            .forEach(chosen::add);
    Optional<Integer> home =
        chosen.stream()
            .filter(input -> layout.shards() > 1 && input.isGathered())
            .findFirst()
            .map(input -> ChooseHome.of(input.spec(), layout.shards()));
    chosen.forEach(
        input -> arranged.add(pass.arrange(input, home.filter(_ -> input.isGathered()))));
    home.ifPresent(shard -> ChooseHome.moveTo(shard, outlines));
    if (layout.localWork() == LocalWork.ALL_ON_SHARDS) {
      Set<String> tables = arranged.stream().map(Arranged::table).collect(Collectors.toSet());
      arranged.addAll(
          SelectOnShards.apply(
              outlines,
              feedsOf(outlines, ambient, names),
              tables,
              MAX_TABLES - arranged.size(),
              layout.shards(),
              names));
    }
    if (!arranged.isEmpty()) {
      pass.dropUnusedAtDepots();
    }
    return arranged;
  }

  static boolean comesOnlyFromDepots(Send send, List<Outline> outlines) {
    return outlines.stream()
        .skip(1)
        .noneMatch(
            outline ->
                outline.steps.stream().anyMatch(step -> derives(step, send.relation()))
                    || outline.sends.stream()
                        .anyMatch(other -> other.relation().equals(send.relation())));
  }

  private Optional<Input> input(Send.ByKey send) {
    String relation = send.relation();
    if (!comesOnlyFromDepots(send, outlines) || send.key().size() > 1 || isCountedInPairs(send)) {
      return Optional.empty();
    }
    return StreamSelection.of(relation, depots.steps, feeds, names)
        .filter(selection -> !selection.stream().isReference())
        .filter(
            selection ->
                selection.hasClock()
                    || ((localWork.offloads()
                            ? selection.subjectInHead() >= 0 && !narrowness.isNarrow(relation)
                            : selection.linksSubject())
                        && isNarrowElsewhere()))
        .flatMap(
            selection ->
                selection.possibleKeys().stream()
                    .filter(key -> send.key().isEmpty() || send.key().contains(key))
                    .filter(key -> isAlwaysKnown(send, key))
                    .findFirst()
                    .map(key -> new Input(send, selection, key, selection.spec(key))))
        .filter(input -> input.selection.worksOnTokens(input.spec()))
        .filter(input -> input.selection.isUsualKey(input.key) || !isSearchedForAFirst(send));
  }

  /**
   * Rows of a reference that a step searches are always arranged, since no purge reaches an
   * engine's tables. The key is a column that the step knows, or one that a constant gives. With
   * none, the step goes through all rows.
   */
  private Optional<Input> referenceInput(Send.ByKey send) {
    if (!comesOnlyFromDepots(send, outlines)
        || !(StreamSelection.of(send.relation(), depots.steps, feeds, names).orElse(null)
            instanceof StreamSelection rows)
        || !rows.stream().isReference()) {
      return Optional.empty();
    }
    List<Integer> known =
        send.key().isEmpty()
            ? rows.possibleKeys().stream().filter(key -> isAlwaysKnown(send, key)).toList()
            : send.key();
    return known.stream()
        .filter(rows::isOfReferenceKey)
        .findFirst()
        .map(rows::spec)
        .or(rows::specByConstantKey)
        .or(() -> known.stream().findFirst().map(rows::spec))
        .or(rows::specBySubject)
        .filter(rows::worksOnTokens)
        .map(spec -> new Input(send, rows, -1, spec))
        .filter(this::isSearched);
  }

  private boolean isSearchedForAFirst(Send.ByKey send) {
    return FirstMembers.stepsIn(outlines.get(send.stage()).steps).stream()
        .anyMatch(step -> searches(step, send.relation()));
  }

  /** Beside a narrow selection there are few pairs. */
  private boolean isCountedInPairs(Send.ByKey send) {
    List<Step> steps = outlines.get(send.stage()).steps;
    return LargeCounts.joinsIn(steps, steps).stream()
        .filter(join -> searches(join, send.relation()))
        .map(join -> changing(join.body()))
        .anyMatch(atoms -> atoms.stream().noneMatch(atom -> narrowness.isNarrow(atom.relation())));
  }

  /**
   * A table without a clock is smaller as a set than arranged. But where it is searched for a few
   * keys, many such programs are likely to differ in a constant, and each would keep all of it.
   */
  private boolean isNarrowElsewhere() {
    return depots.sends.stream()
        .flatMap(send -> StreamSelection.of(send.relation(), depots.steps, feeds, names).stream())
        .anyMatch(StreamSelection::isGuarded);
  }

  /** Whether the engine has a value for the column whenever it searches the table. */
  private boolean isAlwaysKnown(Send.ByKey send, int key) {
    for (Step step : outlines.get(send.stage()).steps) {
      List<Atom> joined = step instanceof Step.Join join ? changing(join.body()) : List.of();
      for (Atom atom : joined) {
        if (atom.relation().equals(send.relation())
            && !(atom.arguments().get(key) instanceof Variable value
                && joined.stream().allMatch(other -> other.arguments().contains(value)))) {
          return false;
        }
      }
      if (step instanceof Step.Decide decide && !isKnownIn(decide.point(), send.relation(), key)) {
        return false;
      }
    }
    return true;
  }

  private boolean mayBeArranged(String relation) {
    return depots.sends.stream()
        .anyMatch(send -> send.relation().equals(relation) && comesOnlyFromDepots(send, outlines));
  }

  private boolean isKnownIn(Literal.Point point, String relation, int key) {
    var known = new ArrayList<Term>(point.outer());
    changing(point.body()).stream()
        .filter(atom -> !mayBeArranged(atom.relation()))
        .forEach(atom -> known.addAll(Variables.of(atom)));
    return point.body().stream()
        .allMatch(
            literal ->
                switch (literal) {
                  case Atom atom ->
                      !atom.relation().equals(relation)
                          || known.contains(atom.arguments().get(key));
                  case Literal.Point inner -> isKnownIn(inner, relation, key);
                  default -> true;
                });
  }

  /**
   * Where as little as possible may leave the depots, a searched selection is arranged if that
   * makes hardly more rows leave the depots. So is one that only supplies the candidates for such a
   * search. A program about one depot or one key is small enough without.
   */
  private List<Input> worthwhile(List<Input> inputs) {
    List<Input> broad =
        inputs.stream()
            .filter(input -> isSearched(input) && input.selection.keepsMostGuardedRows())
            .toList();
    if (broad.stream().allMatch(input -> input.selection.isPinned(input.key, localWork))) {
      return List.of();
    }
    return inputs.stream()
        .filter(
            input ->
                input.selection.keepsMostGuardedRows()
                    || broad.stream().anyMatch(wide -> hasAllRows(wide, input)))
        .filter(input -> isSearched(input) || isCandidateFor(input, broad))
        .toList();
  }

  /**
   * Where rows may leave the depots, whatever is searched by a key is arranged, and so are the
   * candidates of such a search. Only an unusual key must be worth a copy of the stream.
   */
  private List<Input> searched(List<Input> inputs) {
    List<Input> usable =
        inputs.stream()
            .filter(
                input ->
                    input.selection.isUsualKey(input.key)
                        || (localWork == LocalWork.ON_SHARDS
                            && input.selection.keepsMostGuardedRows()))
            .filter(input -> !input.selection.isPinned(input.key, localWork))
            .toList();
    List<Input> broad =
        usable.stream().filter(input -> !narrowness.isNarrow(input.send.relation())).toList();
    List<Input> searched =
        usable.stream().filter(input -> isSearched(input) && !narrows(input, broad)).toList();
    return usable.stream()
        .filter(
            input ->
                searched.contains(input) || (!isSearched(input) && isCandidateFor(input, searched)))
        .toList();
  }

  /**
   * Whether it is the narrow side of a join with a broad one. The engine then keeps it, and only
   * the rows with its few keys are looked at. Arranged, it would be searched for every row of the
   * other.
   */
  private boolean narrows(Input input, List<Input> broad) {
    return !broad.contains(input)
        && outlines.get(input.send.stage()).steps.stream()
            .filter(step -> step instanceof Step.Join && searches(step, input.send.relation()))
            .anyMatch(
                join -> broad.stream().anyMatch(other -> searches(join, other.send.relation())));
  }

  private static boolean hasAllRows(Input wide, Input other) {
    return wide.spec().withColumnsOf(other.spec()).covers(other.spec());
  }

  private boolean isSearched(Input input) {
    return outlines.get(input.send.stage()).steps.stream()
        .anyMatch(step -> searches(step, input.send.relation()));
  }

  private boolean searches(Step step, String relation) {
    List<Atom> atoms =
        switch (step) {
          case Step.Join join ->
              changing(join.body()).size() > 1 ? changing(join.body()) : List.of();
          case Step.Decide decide -> Literals.atoms(decide.point().body());
          default -> List.of();
        };
    return atoms.stream().anyMatch(atom -> atom.relation().equals(relation));
  }

  private boolean isCandidateFor(Input input, List<Input> searched) {
    return outlines.get(input.send.stage()).steps.stream()
        .anyMatch(
            step ->
                step instanceof Step.Decide decide
                    && decide.candidate().relation().equals(input.send.relation())
                    && searched.stream().anyMatch(other -> searches(step, other.send.relation())));
  }

  private Arranged arrange(Input input, Optional<Integer> home) {
    ArrangementSpec spec = home.map(input.spec()::gatheredAt).orElse(input.spec());
    String relation = input.send.relation();
    String table = input.selection.deriveRows(spec, spanOf(relation, depots), depots, names);
    depots.sends.remove(input.send);
    List<Integer> key = home.isPresent() ? List.of() : List.of(spec.keyIndex());
    depots.sends.add(new Send.ByKey(table, input.send.stage(), key, 0));

    Outline stage = outlines.get(input.send.stage());
    stage.received.remove(relation);
    stage.received.add(table);
    Function<Atom, List<Literal>> unfold = use -> input.selection.unfold(use, table, spec, names);
    stage.steps.replaceAll(step -> inline(step, relation, unfold));
    if (stage.steps.stream().anyMatch(step -> Steps.inputs(step).contains(relation))) {
      Atom whole = names.whole(relation);
      stage.steps.add(new Step.Join(whole, unfold.apply(whole)));
    }
    return new Arranged(relation, table, spec);
  }

  /**
   * The place of the rule that the selection came from, so that `explain` can say where it runs.
   */
  static Span spanOf(String selection, Outline depots) {
    return depots.steps.stream()
        .filter(step -> derives(step, selection))
        .findFirst()
        .orElseThrow()
        .head()
        .span();
  }

  /** Candidates and the members of a rank must be tables, so those atoms stay. */
  private static Step inline(Step step, String relation, Function<Atom, List<Literal>> unfold) {
    return switch (step) {
      case Step.Join(var head, var body) -> new Step.Join(head, inline(body, relation, unfold));
      case Step.Decide(var head, var candidate, var point, var then, var need, var order) ->
          new Step.Decide(
              head,
              candidate,
              Points.with(point, inline(point.body(), relation, unfold)),
              then,
              need,
              order);
      default -> step;
    };
  }

  private static List<Literal> inline(
      List<Literal> body, String relation, Function<Atom, List<Literal>> unfold) {
    var inlined = new ArrayList<Literal>();
    for (Literal literal : body) {
      switch (literal) {
        case Atom atom when atom.relation().equals(relation) -> inlined.addAll(unfold.apply(atom));
        case Literal.Point point ->
            inlined.add(Points.with(point, inline(point.body(), relation, unfold)));
        default -> inlined.add(literal);
      }
    }
    return List.copyOf(inlined);
  }

  private void dropUnusedAtDepots() {
    for (boolean dropped = true; dropped; ) {
      var used = new ArrayList<>(depots.sends.stream().map(Send::relation).toList());
      depots.steps.forEach(step -> used.addAll(Steps.inputs(step)));
      dropped = depots.steps.removeIf(step -> !used.contains(step.head().relation()));
    }
  }

  private List<Atom> changing(List<Literal> body) {
    return body.stream()
        .filter(literal -> literal instanceof Atom && !feeds.fixed(literal))
        .map(Atom.class::cast)
        .toList();
  }

  private static boolean derives(Step step, String relation) {
    return step.head().relation().equals(relation);
  }
}
