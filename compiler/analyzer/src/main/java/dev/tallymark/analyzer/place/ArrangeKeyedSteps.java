package dev.tallymark.analyzer.place;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.place.ArrangeInputs.Arranged;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds recursions and streaming counts that never leave one subject of a stream, such as a parcel,
 * and makes them read that stream's arrangement. Their tables can then be {@linkplain
 * Compaction.Recomputed recomputed} from a subject's few rows, so the program need not keep them.
 */
final class ArrangeKeyedSteps {
  /** A selection that the stage receives by its subject. */
  private record Input(Send.ByKey send, StreamSelection selection) {
    ArrangementSpec spec() {
      return selection.spec(selection.subjectInHead());
    }

    /** Whether hardly more rows leave the depots for it, beside those that leave for these. */
    boolean addsFewRowsTo(List<Input> others) {
      return selection.keepsMostGuardedRows()
          || others.stream()
              .anyMatch(one -> one.selection.keepsMostGuardedRows() && one.spec().covers(spec()));
    }
  }

  private final Outline depots;
  private final Outline stage;
  private final Feeds feeds;
  private final List<Input> inputs;
  private final Map<String, List<Step>> stepsByHead;

  /** The tables that follow from one subject's rows alone, each with the column that names it. */
  private final Map<String, Integer> keyColumns = new LinkedHashMap<>();

  private ArrangeKeyedSteps(Outline depots, Outline stage, List<Input> inputs, Feeds feeds) {
    this.depots = depots;
    this.stage = stage;
    this.inputs = inputs;
    this.feeds = feeds;
    stepsByHead = stage.steps.stream().collect(Collectors.groupingBy(ArrangeKeyedSteps::headOf));
  }

  /** Steps that would keep one of the tables in {@code excluded} stay as they are. */
  static List<Arranged> apply(
      List<Outline> outlines,
      List<Step> ambient,
      Layout.Fleet layout,
      Set<String> excluded,
      Namespace names) {
    Outline depots = outlines.getFirst();
    Feeds feeds = ArrangeInputs.feedsOf(outlines, ambient, names);
    var groups = new LinkedHashMap<List<Integer>, List<Input>>();
    for (Send send : depots.sends) {
      if (send instanceof Send.ByKey byKey && !isSentByShards(send.relation(), outlines)) {
        StreamSelection.of(send.relation(), depots.steps, feeds, names)
            .filter(selection -> isBySubject(selection, byKey, layout))
            .filter(one -> one.keepsMostGuardedRows() || readsNoTable(one, byKey, names.copy()))
            .ifPresent(
                selection ->
                    groups
                        .computeIfAbsent(
                            List.of(byKey.stage(), selection.streamNumber()),
                            _ -> new ArrayList<>())
                        .add(new Input(byKey, selection)));
      }
    }

    var arranged = new ArrayList<Arranged>();
    for (List<Input> group : groups.values()) {
      List<Input> inputs = group.stream().filter(input -> input.addsFewRowsTo(group)).toList();
      if (inputs.isEmpty()) {
        continue;
      }
      Outline stage = outlines.get(inputs.getFirst().send.stage());
      // An earlier group may have added a table to this stage.
      new ArrangeKeyedSteps(depots, stage, inputs, ArrangeInputs.feedsOf(outlines, ambient, names))
          .arrange(excluded, names)
          .ifPresent(arranged::add);
    }
    return arranged;
  }

  static boolean isSentByShards(String relation, List<Outline> outlines) {
    return outlines.stream()
        .skip(1)
        .flatMap(outline -> outline.sends.stream())
        .anyMatch(send -> !(send instanceof Send.Answer) && send.relation().equals(relation));
  }

  /** Recomputed steps cannot read a static relation. */
  private static boolean readsNoTable(StreamSelection selection, Send send, Namespace names) {
    ArrangementSpec spec = selection.spec(selection.subjectInHead());
    return Literals.atoms(selection.unfold(names.whole(send.relation()), "", spec, names)).size()
        == 1;
  }

  private static boolean isBySubject(
      StreamSelection selection, Send.ByKey send, Layout.Fleet layout) {
    int subject = selection.subjectInHead();
    return subject >= 0
        && (layout.shards() == 1 || send.key().equals(List.of(subject)))
        && (selection.keepsMostGuardedRows()
            || (layout.localWork() == LocalWork.ALL_ON_SHARDS && !selection.hasClock()))
        && selection.worksOnTokens()
        && !selection.isPinned(subject, layout.localWork());
  }

  private Optional<Arranged> arrange(Set<String> excluded, Namespace names) {
    findKeyedTables();
    Set<String> kept = tablesThatWouldBeKept();
    Set<String> results = withReaders(kept);
    Set<String> tables = withSources(results);
    if (kept.isEmpty()
        || !Collections.disjoint(kept, excluded)
        || !savesState(kept, results, tables)
        || handsOverALargeCount(tables)) {
      return Optional.empty();
    }

    List<Input> used = inputs.stream().filter(in -> tables.contains(in.send.relation())).toList();
    if (!used.stream().allMatch(input -> input.addsFewRowsTo(used))) {
      return Optional.empty();
    }
    ArrangementSpec spec =
        used.stream().map(Input::spec).reduce(ArrangeKeyedSteps::covering).orElseThrow();
    List<Input> numbered =
        used.stream().filter(input -> input.selection.number().isPresent()).toList();
    if (numbered.stream().map(input -> input.spec().columns()).distinct().count() > 1) {
      return Optional.empty();
    }
    Input first = (numbered.isEmpty() ? used : numbered).getFirst();
    String source =
        first.selection.deriveRows(
            spec, ArrangeInputs.spanOf(first.send.relation(), depots), depots, names);
    depots.sends.add(new Send.ByKey(source, first.send.stage(), List.of(spec.keyIndex()), 0));
    stage.received.add(source);
    for (Input input : used) {
      Atom whole = names.whole(input.send.relation());
      leaveACopyToSearch(input, names);
      depots.sends.remove(input.send);
      stage.received.remove(whole.relation());
      stage.steps.add(new Step.Join(whole, input.selection.unfold(whole, source, spec, names)));
    }
    stage.compactions.add(new Compaction.Recomputed(source, List.copyOf(tables)));
    return Optional.of(new Arranged(kept.iterator().next(), source, spec));
  }

  /** Points go on reading the selection, under another name. It can then be arranged for them. */
  private void leaveACopyToSearch(Input input, Namespace names) {
    String relation = input.send.relation();
    if (stage.steps.stream().anyMatch(step -> onlySearches(step, relation))) {
      String copy = names.declareLike(relation + "/searched", relation);
      depots.steps.add(Steps.copy(copy, relation, names));
      depots.sends.add(
          new Send.ByKey(copy, input.send.stage(), input.send.key(), input.send.home()));
      stage.received.add(copy);
      stage.steps.replaceAll(
          step ->
              onlySearches(step, relation)
                  ? Steps.mapAtoms(
                      step,
                      atom -> atom.relation().equals(relation) ? Steps.renamed(atom, copy) : atom)
                  : step);
    }
  }

  /** Whether the step's point reads a plain input, which no step of this stage adds to. */
  private boolean onlySearches(Step step, String table) {
    return step instanceof Step.Decide decide
        && !decide.candidate().relation().equals(table)
        && Steps.inputs(step).contains(table)
        && stepsOf(table).isEmpty();
  }

  /** Guesses a key column for every table that the inputs reach, and strikes out wrong guesses. */
  private void findKeyedTables() {
    inputs.forEach(in -> keyColumns.put(in.send.relation(), in.selection.subjectInHead()));
    for (int known = 0; known < keyColumns.size(); ) {
      known = keyColumns.size();
      for (Step step : stage.steps) {
        int column = keyOf(step).map(step.head().arguments()::indexOf).orElse(-1);
        if (column >= 0 && !stage.received.contains(headOf(step))) {
          keyColumns.putIfAbsent(headOf(step), column);
        }
      }
    }
    while (keyColumns
        .keySet()
        .removeIf(table -> !stepsOf(table).stream().allMatch(this::isKeyed))) {
      // A table that is struck out takes its readers with it.
    }
  }

  /** The term that all the step's atoms have for their key, if there is one. */
  private Optional<Term> keyOf(Step step) {
    boolean waitsOrLooksAside =
        step instanceof Step.Decide
            || (step instanceof Step.Join join
                && join.body().stream().anyMatch(Literal.Point.class::isInstance));
    List<Atom> atoms = Steps.atoms(step);
    if (waitsOrLooksAside || !atoms.stream().allMatch(a -> keyColumns.containsKey(a.relation()))) {
      return Optional.empty();
    }
    List<Term> keys = atoms.stream().map(this::keyOf).distinct().toList();
    return keys.size() == 1 ? Optional.of(keys.getFirst()) : Optional.empty();
  }

  private Term keyOf(Atom atom) {
    return atom.arguments().get(requireNonNull(keyColumns.get(atom.relation())));
  }

  private boolean isKeyed(Step step) {
    return keyOf(step).filter(keyOf(step.head())::equals).isPresent();
  }

  /** The members of counts and the tables of recursions. An engine keeps those as sets. */
  private Set<String> tablesThatWouldBeKept() {
    var kept = new LinkedHashSet<String>();
    for (Step step : keyedSteps()) {
      for (Atom atom : Steps.atoms(step)) {
        if (step instanceof Step.Rank || feeds.recurses(headOf(step), atom)) {
          kept.add(atom.relation());
        }
      }
    }
    return kept;
  }

  private Set<String> withReaders(Set<String> tables) {
    var all = new LinkedHashSet<>(tables);
    // The steps are in no particular order.
    for (int known = 0; known < all.size(); ) {
      known = all.size();
      keyedSteps().stream()
          .filter(step -> !Collections.disjoint(Steps.inputs(step), all))
          .forEach(step -> all.add(headOf(step)));
    }
    return all;
  }

  private Set<String> withSources(Set<String> tables) {
    var all = new LinkedHashSet<>(tables);
    for (int known = 0; known < all.size(); ) {
      known = all.size();
      for (String table : List.copyOf(all)) {
        stepsOf(table).forEach(step -> all.addAll(Steps.inputs(step)));
      }
    }
    return all;
  }

  /** Nothing is saved if another step needs the plain inputs, or keeps the same tables anyway. */
  private boolean savesState(Set<String> kept, Set<String> results, Set<String> tables) {
    for (Step step : stage.steps) {
      List<Atom> read = Steps.atoms(step).stream().filter(atom -> !feeds.fixed(atom)).toList();
      boolean searches = !(step instanceof Step.Join) || read.size() > 1;
      for (Atom atom : tables.contains(headOf(step)) ? List.<Atom>of() : read) {
        String table = atom.relation();
        if (results.contains(table)
            ? searches && kept.contains(table)
            : tables.contains(table) && !onlySearches(step, table)) {
          return false;
        }
      }
    }
    return true;
  }

  /** The other steps would be handed each number up to it, for every row of a join. */
  private boolean handsOverALargeCount(Set<String> tables) {
    Map<Boolean, List<Step>> recomputed =
        stage.steps.stream()
            .collect(Collectors.partitioningBy(step -> tables.contains(headOf(step))));
    return !LargeCounts.joinsIn(
            requireNonNull(recomputed.get(true)), requireNonNull(recomputed.get(false)))
        .isEmpty();
  }

  private List<Step> keyedSteps() {
    return stage.steps.stream().filter(step -> keyColumns.containsKey(headOf(step))).toList();
  }

  private List<Step> stepsOf(String table) {
    return stepsByHead.getOrDefault(table, List.of());
  }

  private static ArrangementSpec covering(ArrangementSpec a, ArrangementSpec b) {
    return new ArrangementSpec(
        a.stream(),
        a.key(),
        a.withColumnsOf(b).columns(),
        a.guards().stream().filter(b.guards()::contains).toList(),
        a.home(),
        a.withColumnsOf(b).flags());
  }

  private static String headOf(Step step) {
    return step.head().relation();
  }
}
