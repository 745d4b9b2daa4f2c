package dev.tallymark.engine.run;

import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.engine.query.Variables;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What can be told about a stage's relations from its steps. */
final class Shape {
  /**
   * Each tier is derived to its end before the next begins. Plans rely on that, since any wait may
   * ask a relation that reads no stream which depots it is for.
   */
  enum Tier {
    FIXED,
    /** It follows from the static relations too, but by way of a cycle through a point. */
    DECIDED,
    /** It reads streams, ticks or tuples of other stages. */
    TIMED
  }

  private final Stage stage;
  private final List<Step> steps;
  private final Map<String, Integer> strata = new HashMap<>();
  private final Set<String> changing = new HashSet<>();
  private final Set<String> timed = new HashSet<>();
  private @Nullable Map<String, List<Atom>> atomsByRelation;
  private @Nullable Map<String, Step> readers;

  Shape(Stage stage) {
    this.stage = stage;
    steps = stage.strata().stream().flatMap(List::stream).toList();
    for (int stratum = 0; stratum < stage.strata().size(); stratum++) {
      for (Step step : stage.strata().get(stratum)) {
        strata.put(step.head().relation(), stratum);
      }
    }
    for (Table table : stage.tables()) {
      Relation.Kind kind = table.relation().kind();
      if (table.received() || kind instanceof Relation.Stream || kind instanceof Relation.Tick) {
        changing.add(table.relation().name());
      }
    }
    timed.addAll(changing);
    for (int known = -1; known < changing.size() + timed.size(); ) {
      known = changing.size() + timed.size();
      for (Step step : steps) {
        if (step instanceof Step.Decide || !readsOnlyFixed(body(step))) {
          changing.add(step.head().relation());
          if (waitsOrReadsTimed(step)) {
            timed.add(step.head().relation());
          }
        }
      }
    }
  }

  private boolean waitsOrReadsTimed(Step step) {
    return (step instanceof Step.Decide decide && !decide.need().isEmpty())
        || atoms(body(step)).anyMatch(atom -> timed.contains(atom.relation()));
  }

  List<Step> steps() {
    return steps;
  }

  Tier tier(String relation) {
    return isFixed(relation) ? Tier.FIXED : timed.contains(relation) ? Tier.TIMED : Tier.DECIDED;
  }

  /** Whether all of it follows from the static relations, by joins alone. */
  boolean isFixed(String relation) {
    return !changing.contains(relation);
  }

  boolean readsOnlyFixed(List<Literal> body) {
    return atoms(body).allMatch(atom -> isFixed(atom.relation()));
  }

  /** The last stratum that derives it, or -1. */
  int stratum(String relation) {
    return strata.getOrDefault(relation, -1);
  }

  /** Whether tuples of a relation can still come once the steps for a head have begun. */
  boolean growsDuring(String relation, String head) {
    return isFixed(head) ? stratum(relation) == stratum(head) : tier(relation) == tier(head);
  }

  /**
   * The relations whose repeats would be counted, decided or recursed on again.
   *
   * <p>Facts are turned away once they are closed over. So a candidate that follows from facts
   * alone repeats only while it could be new, and its witnesses are still there to cancel it again.
   * No such exact test exists for a received tuple.
   */
  Set<String> mustBeSets() {
    boolean receives = stage.tables().stream().anyMatch(Table::received);
    var sets = new HashSet<String>();

    for (Step step : steps) {
      String head = step.head().relation();
      if (isRecursive(step)) {
        sets.add(head);
      }
      switch (step) {
        case Step.Decide decide -> {
          if (receives || !decide.cancelsAtOnce()) {
            sets.add(decide.candidate().relation());
          }
        }
        case Step.Rank rank -> sets.add(rank.members().relation());
        case Step.Join _ -> {}
      }
    }
    return sets;
  }

  /**
   * The values of a rank's last column that the stage looks for, in rising order. It is empty if
   * any value may be of use.
   */
  long[] ordinalsRead(String relation) {
    List<Term> ordinals = reads(relation).map(atom -> atom.arguments().getLast()).toList();
    return isSent(relation) || !ordinals.stream().allMatch(Term.Numeric.class::isInstance)
        ? new long[0]
        : ordinals.stream().mapToLong(term -> ((Term.Numeric) term).bits()).sorted().toArray();
  }

  /** Whether one atom of one step is all that becomes of the relation's tuples. */
  boolean hasOneUse(String relation) {
    return !isFixed(relation) && !isSent(relation) && reads(relation).count() == 1;
  }

  /** The step that has a relation's {@linkplain #hasOneUse one use}. */
  Optional<Step> soleReader(String relation) {
    if (!hasOneUse(relation) || tier(relation) != Tier.TIMED) {
      return Optional.empty();
    }
    if (readers == null) {
      var all = new HashMap<String, Step>();
      steps.forEach(step -> atoms(body(step)).forEach(atom -> all.put(atom.relation(), step)));
      readers = all;
    }
    return Optional.ofNullable(readers.get(relation));
  }

  /** Whether all its tuples come from one step of this stage. */
  boolean hasOneSource(String relation) {
    return steps.stream().filter(step -> step.head().relation().equals(relation)).count() == 1
        && stage.tables().stream()
            .noneMatch(table -> table.received() && table.relation().name().equals(relation));
  }

  /** Whether it joins several growing tables, each of which the engine then keeps as a set. */
  boolean joinsOwnSets(Step.Join join, Set<String> inPlace) {
    return changingAtoms(join).size() > 1
        && changingAtoms(join).stream()
            .map(Atom::relation)
            .allMatch(one -> tier(one) == Tier.TIMED && !inPlace.contains(one));
  }

  boolean isRecursive(Step step) {
    int own = stratum(step.head().relation());
    return atoms(body(step)).anyMatch(atom -> stratum(atom.relation()) >= own);
  }

  List<Atom> changingAtoms(Step.Join join) {
    return join.body().stream()
        .filter(literal -> literal instanceof Atom atom && !isFixed(atom.relation()))
        .map(Atom.class::cast)
        .toList();
  }

  private Stream<Atom> reads(String relation) {
    if (atomsByRelation == null) {
      atomsByRelation =
          steps.stream()
              .flatMap(step -> atoms(body(step)))
              .collect(Collectors.groupingBy(Atom::relation));
    }
    return atomsByRelation.getOrDefault(relation, List.of()).stream();
  }

  boolean isSent(String relation) {
    return stage.sends().stream().anyMatch(send -> send.relation().equals(relation));
  }

  /** The columns of a stream that make a difference here. */
  boolean[] usedColumns(Relation stream) {
    boolean sent = isSent(stream.name());
    boolean[] used = new boolean[stream.columns().size()];
    for (int column = 0; column < used.length; column++) {
      Column.Role role = stream.columns().get(column).role();
      used[column] = sent || role == Column.Role.OWNER || role == Column.Role.CLOCK;
    }
    for (Step step : steps) {
      List<String> mentions = mentions(step);
      for (Atom atom : atoms(body(step)).filter(a -> a.relation().equals(stream.name())).toList()) {
        for (int column = 0; column < used.length; column++) {
          used[column] |=
              !(atom.arguments().get(column) instanceof Variable variable)
                  || Collections.frequency(mentions, variable.name()) > 1;
        }
      }
    }
    return used;
  }

  // Every column of a candidate or a member counts, so those atoms are listed twice.
  private static List<String> mentions(Step step) {
    var literals = new ArrayList<>(body(step));
    if (!(step instanceof Step.Join)) {
      literals.add(literals.getFirst());
    }
    literals.add(step.head());
    return literals.stream().flatMap(Variables::within).toList();
  }

  private static List<Literal> body(Step step) {
    return switch (step) {
      case Step.Join join -> join.body();
      case Step.Rank rank -> List.of(rank.members());
      case Step.Decide decide ->
          Stream.concat(Stream.of(decide.candidate(), decide.point()), decide.then().stream())
              .toList();
    };
  }

  private static Stream<Atom> atoms(List<Literal> body) {
    CompileBudget.spend(Variables.STEPS_PER_STREAM * (2L + body.size()));
    return body.stream()
        .flatMap(
            literal ->
                switch (literal) {
                  case Atom atom -> Stream.of(atom);
                  case Literal.Point point -> atoms(point.body());
                  case Comparison _, Literal.Range _ -> Stream.empty();
                });
  }
}
