package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.blind.TokenUses;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.BlindedColumns;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Stops sending what the receiver can derive from something else that it gets by the same key.
 *
 * <p>In {@code missing} nearly every scan is both a candidate and a witness against earlier ones.
 * The shard makes the witness from the candidate, and only delivery scans travel as witnesses.
 */
final class SendOnce {
  private final List<Outline> outlines;
  private final Outline sender;
  private final Set<String> arranged;
  private final Feeds feeds;
  private final BlindedColumns blinded;

  private SendOnce(
      List<Outline> outlines,
      Outline sender,
      Set<String> arranged,
      Feeds feeds,
      BlindedColumns blinded) {
    this.blinded = blinded;
    this.arranged = arranged;
    this.outlines = outlines;
    this.sender = sender;
    this.feeds = feeds;
  }

  /**
   * Moves to their receivers the joins whose inputs go there anyway. A selection that the shards
   * could search or count in place stays one.
   */
  static void moveJoins(
      List<Outline> outlines, List<Step> ambient, LocalWork localWork, Namespace names) {
    for (SendOnce pass : passes(outlines, ambient, Set.of(), names)) {
      while (pass.joins().stream()
          .anyMatch(
              join ->
                  pass.onlySent(join)
                      && !(localWork.offloads() && pass.selectsSubjects(join, localWork, names))
                      && pass.moveToReceivers(join))) {
        // A step that has moved may have been the last to read another's results here.
      }
    }
  }

  /** The {@code arranged} tables are left alone, since their rows travel once for all programs. */
  static void sendRemainders(
      List<Outline> outlines, List<Step> ambient, Set<String> arranged, Namespace names) {
    for (SendOnce pass : passes(outlines, ambient, arranged, names)) {
      pass.joins().stream().filter(pass::onlySent).forEach(pass::sendTheRest);
      pass.joins().stream().filter(pass::onlySent).forEach(pass::seedFromTheLinks);
    }
  }

  private static List<SendOnce> passes(
      List<Outline> outlines, List<Step> ambient, Set<String> arranged, Namespace names) {
    Feeds feeds = ArrangeInputs.feedsOf(outlines, ambient, names);
    var steps = new ArrayList<>(ambient);
    outlines.forEach(outline -> steps.addAll(outline.steps));
    BlindedColumns blinded = BlindedColumns.of(steps, names);
    return outlines.stream()
        .map(sender -> new SendOnce(outlines, sender, arranged, feeds, blinded))
        .toList();
  }

  private boolean selectsSubjects(Step.Join join, LocalWork localWork, Namespace names) {
    return StreamSelection.of(join.head().relation(), sender.steps, feeds, names)
        .filter(
            selection ->
                (selection.hasClock() || localWork == LocalWork.ALL_ON_SHARDS)
                    && selection.subjectInHead() >= 0)
        .isPresent();
  }

  private List<Step.Join> joins() {
    return sender.steps.stream()
        .filter(Step.Join.class::isInstance)
        .map(Step.Join.class::cast)
        .toList();
  }

  /** Whether the step's results are sent on and have no other use or source in its stage. */
  private boolean onlySent(Step.Join join) {
    String relation = join.head().relation();
    return !sends(relation).isEmpty()
        && !sender.received.contains(relation)
        && definitions(relation) == 1
        && sender.steps.stream().noneMatch(step -> Steps.inputs(step).contains(relation));
  }

  /**
   * A join of sent relations can as well run where they arrive, and may give far more than they
   * have.
   */
  private boolean moveToReceivers(Step.Join join) {
    return moveToReceivers(join, join);
  }

  /** The same, where the receivers derive the results of {@code original} by another join. */
  private boolean moveToReceivers(Step.Join original, Step.Join join) {
    List<Literal> changing = join.body().stream().filter(l -> !feeds.fixed(l)).toList();
    if (changing.isEmpty()
        || !changing.stream()
            .allMatch(l -> l instanceof Atom input && travelsWith(join.head(), input))
        || !TokenUses.areAllowed(join, blinded::has)) {
      return false;
    }
    for (Send.ByKey send : keyed(join.head().relation())) {
      sender.sends.remove(send);
      outlines.get(send.stage()).received.remove(send.relation());
      outlines.get(send.stage()).steps.add(join);
    }
    sender.steps.remove(original);
    return true;
  }

  /**
   * If another sent relation has the columns for all facts but those with one value, send just
   * those. The rest of a narrower test would be a broad extract that no other program shares.
   */
  private void sendTheRest(Step.Join join) {
    if (join.body().size() != 1 || !(join.body().getFirst() instanceof Atom all) || !plain(all)) {
      return;
    }
    for (Step other : sender.steps) {
      if (other instanceof Step.Join(var head, var body)
          && body.size() == 2
          && body.get(0) instanceof Atom some
          && body.get(1) instanceof Comparison test
          && test.operator() == Operator.NOT_EQUAL
          && some.relation().equals(all.relation())
          && plain(some)
          && plain(head)
          && Variables.of(some).containsAll(Variables.of(test))
          && definitions(head.relation()) == 1
          && !sender.received.contains(head.relation())
          && !derivedElsewhere(head.relation())) {
        var same = Substitution.by(v -> all.arguments().get(some.arguments().indexOf(v)));
        Atom passed = same.apply(head);
        Optional<Comparison> failed = opposite((Comparison) same.apply(test));
        if (failed.isPresent()
            && Variables.of(passed).containsAll(Variables.of(join.head()))
            && travelsWith(join.head(), passed)) {
          sender.steps.set(
              sender.steps.indexOf(join), new Step.Join(join.head(), List.of(all, failed.get())));
          for (Send.ByKey send : keyed(join.head().relation())) {
            outlines.get(send.stage()).steps.add(new Step.Join(join.head(), List.of(passed)));
          }
          return;
        }
      }
    }
  }

  /** A recursion whose base case and step read the same facts gets them once, for the step. */
  private void seedFromTheLinks(Step.Join base) {
    if (base.body().size() != 1
        || !(base.body().getFirst() instanceof Atom all)
        || !plain(all)
        || !feeds.dependencies().reads(base.head().relation()).contains(base.head().relation())) {
      return;
    }
    for (Step.Join other : joins()) {
      if (!other.equals(base)
          && other.body().size() == 1
          && other.body().getFirst() instanceof Atom same
          && same.relation().equals(all.relation())
          && plain(same)
          && plain(other.head())
          && onlySent(other)
          && !arranged.contains(other.head().relation())
          && !derivedElsewhere(other.head().relation())) {
        Atom link =
            Substitution.by(v -> all.arguments().get(same.arguments().indexOf(v)))
                .apply(other.head());
        if (Variables.of(link).containsAll(Variables.of(base.head()))
            && moveToReceivers(base, new Step.Join(base.head(), List.of(link)))) {
          return;
        }
      }
    }
  }

  /** Whether the input goes to each stage and shard that the result would go to. */
  private boolean travelsWith(Atom result, Atom input) {
    List<Send.ByKey> keyed = keyed(result.relation());
    return keyed.size() == sends(result.relation()).size()
        && keyed.stream()
            .allMatch(
                send ->
                    keyed(input.relation()).stream()
                        .anyMatch(
                            other ->
                                other.stage() == send.stage()
                                    && key(input, other).equals(key(result, send))));
  }

  private static List<Term> key(Atom atom, Send.ByKey send) {
    return send.key().stream().map(atom.arguments()::get).toList();
  }

  /** The test that holds exactly when this one does not. A computed or float operand has none. */
  private static Optional<Comparison> opposite(Comparison test) {
    if (Stream.of(test.left(), test.right())
        .anyMatch(side -> side instanceof Term.Call || side.type() == Type.FLOAT)) {
      return Optional.empty();
    }
    return Optional.of(new Comparison(Operator.EQUAL, test.left(), test.right(), test.span()));
  }

  private static boolean plain(Atom atom) {
    return atom.arguments().equals(List.<Variable>copyOf(Variables.of(atom)));
  }

  private long definitions(String relation) {
    return sender.steps.stream().filter(step -> step.head().relation().equals(relation)).count();
  }

  private boolean derivedElsewhere(String relation) {
    return outlines.stream()
        .filter(outline -> outline != sender)
        .flatMap(outline -> outline.steps.stream())
        .anyMatch(step -> step.head().relation().equals(relation));
  }

  private List<Send> sends(String relation) {
    return arranged.contains(relation)
        ? List.of()
        : sender.sends.stream().filter(send -> send.relation().equals(relation)).toList();
  }

  private List<Send.ByKey> keyed(String relation) {
    return sends(relation).stream()
        .filter(Send.ByKey.class::isInstance)
        .map(Send.ByKey.class::cast)
        .toList();
  }
}
