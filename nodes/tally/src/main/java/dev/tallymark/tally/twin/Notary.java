package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.Tuple;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.disclose.DisclosureQueue;
import dev.tallymark.tally.exchange.Outbox;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * Lets an answer leave only behind its evidence: the closes that cover its need, with their counts.
 * So a node that has an answer can show its seal, whatever has failed since.
 *
 * <p>This is also a second check on every answer, apart from the engine's. One that was decided at
 * a depot or on another shard may come before this twin has heard of the closes, and then it waits.
 * Only an answer that has passed this check is sent to have its tokens disclosed.
 */
final class Notary {
  /** {@code progress} is what its program had reached before, and may not pass while it waits. */
  record Held(Item.Derived answer, long progress) {
    /** About what it takes on the heap. */
    long bytes() {
      long bytes = HELD_BYTES + answer.tuple().values().length;
      for (Need.Part part : answer.tuple().need().parts()) {
        int names = part.depots() instanceof Depots.Named named ? named.names().size() : 0;
        bytes += (long) PART_BYTES * (1 + names);
      }
      return bytes;
    }
  }

  private static final int HELD_BYTES = 160;
  private static final int PART_BYTES = 56;

  /** A program's held answers are packed when they take this much, which fills about a page. */
  private static final long MOST_LOOSE_BYTES = 1 << 20;

  private final Frontier frontier;
  private final WriteOffFence fence;
  private final Outbox answers;
  private final Map<Long, List<Held>> held = new TreeMap<>();

  /** The programs that may have {@link PackedAnswers}. */
  private final Set<Long> packing = new TreeSet<>();

  /** The programs of which answers are held only because too many wait to be disclosed. */
  private final Set<Long> awaitingRoom = new TreeSet<>();

  private final LongUnaryOperator reached;
  private final Evaluations evaluations;
  private final DisclosureQueue undisclosed;

  /**
   * The answers of programs that have stopped since the last checkpoint. The next one may have
   * saved such a program already, and after a restart it would go on without deriving them again.
   */
  private final List<Item.Derived> abandoned = new ArrayList<>();

  private final ShownCloses shown;

  /**
   * {@code reached} gives the progress that a program's engines had made when it was last stated.
   */
  Notary(
      Frontier frontier,
      WriteOffFence fence,
      Outbox answers,
      LongUnaryOperator reached,
      Evaluations evaluations,
      DisclosureQueue undisclosed) {
    this.evaluations = evaluations;
    this.undisclosed = undisclosed;
    this.fence = fence;
    this.reached = reached;
    this.frontier = frontier;
    this.answers = answers;
    shown = new ShownCloses(frontier, answers);
  }

  void add(Item.Derived answer) {
    // Not what was reported: each held answer would hand its limit on to the next, for ever.
    add(answer, reached.applyAsLong(answer.program()));
  }

  /** Its program's progress may not pass that time until the answer has left. */
  void add(Item.Derived answer, long progress) {
    var one = new Held(answer, progress);
    if (!release(one)) {
      hold(one);
    }
  }

  /** To be called when the frontier has moved. */
  void retry() {
    List.copyOf(held.keySet()).forEach(this::retry);
  }

  private void retry(long program) {
    if (held.get(program) instanceof List<Held> waiting && waiting.removeIf(this::release)) {
      long left = waiting.stream().mapToLong(Held::bytes).sum();
      evaluations.get(program).ifPresent(one -> one.packedAnswers().setLooseBytes(left));
      if (waiting.isEmpty()) {
        held.remove(program);
      }
    }
  }

  /** Lets a few of each program's packed answers leave, and says whether it looked at any. */
  boolean retryPacked() {
    boolean any = false;
    for (long program : List.copyOf(awaitingRoom)) {
      if (!undisclosed.isFullFor(program)) {
        awaitingRoom.remove(program);
        retry(program);
        any = true;
      }
    }
    for (Evaluation evaluation : packers()) {
      long program = evaluation.program().id();
      List<Held> some =
          undisclosed.isFullFor(program)
              ? List.of()
              : evaluation.packedAnswers().takeSome(frontier.cuts().of(program));
      some.forEach(one -> add(one.answer, one.progress));
      if (!some.isEmpty()) {
        evaluation.weigh();
        any = true;
      }
    }
    return any;
  }

  private List<Evaluation> packers() {
    packing.removeIf(
        id -> evaluations.get(id).map(one -> one.packedAnswers().isEmpty()).orElse(true));
    return packing.stream().flatMap(id -> evaluations.get(id).stream()).toList();
  }

  /** The most progress that may be reported, for the programs that have answers here. */
  Map<Long, Long> limits() {
    var limits = new TreeMap<>(undisclosed.limits());
    held.forEach(
        (program, waiting) ->
            waiting.forEach(one -> limits.merge(program, one.progress, Math::min)));
    packers()
        .forEach(one -> limits.merge(one.program().id(), one.packedAnswers().limit(), Math::min));
    return limits;
  }

  /**
   * The latest stamp of the program's answers here. Empty if some are packed, or there are none.
   */
  OptionalLong latestHeld(long program) {
    if (evaluations.get(program).filter(one -> one.packedAnswers().isEmpty()).isEmpty()) {
      return OptionalLong.empty();
    }
    return Stream.concat(
            held.getOrDefault(program, List.of()).stream().map(Held::answer),
            undisclosed.answers().filter(answer -> answer.program() == program))
        .mapToLong(answer -> answer.tuple().stamp())
        .max();
  }

  void forget(long program) {
    if (held.remove(program) instanceof List<Held> waiting) {
      waiting.forEach(one -> abandoned.add(one.answer));
    }
    abandoned.addAll(undisclosed.forget(program));
  }

  /** See {@link ShownCloses#showAll}. */
  void showAll(int streams) {
    shown.showAll(streams);
  }

  void write(Out out) {
    var items = new Out();
    held.values().forEach(waiting -> waiting.forEach(one -> one.answer.write(items)));
    undisclosed.answers().forEach(answer -> answer.write(items));
    abandoned.forEach(answer -> answer.write(items));
    abandoned.clear();
    out.bytes(items.toBytes());
  }

  void restore(In in) {
    packing.addAll(evaluations.ids());
    for (Item item : Item.readAll(in.bytes())) {
      if (item instanceof Item.Derived answer && evaluations.get(answer.program()).isPresent()) {
        keep(new Held(answer, Time.NEVER));
      }
    }
  }

  private void hold(Held one) {
    keep(one);
    long program = one.answer.program();
    if (evaluations.get(program).orElse(null) instanceof Evaluation evaluation
        && evaluation.packedAnswers().looseBytes() > MOST_LOOSE_BYTES) {
      evaluation
          .packedAnswers()
          .add(requireNonNull(held.remove(program)), frontier.cuts().of(program));
      evaluation.packedAnswers().setLooseBytes(0);
      packing.add(program);
      evaluation.weigh();
    }
  }

  private void keep(Held one) {
    held.computeIfAbsent(one.answer.program(), _ -> new ArrayList<>()).add(one);
    evaluations
        .get(one.answer.program())
        .map(Evaluation::packedAnswers)
        .ifPresent(packed -> packed.setLooseBytes(packed.looseBytes() + one.bytes()));
  }

  private boolean release(Held one) {
    Item.Derived answer = one.answer;
    Need need = answer.tuple().need();
    if (!need.parts().isEmpty() && !frontier.cuts().of(answer.program()).covers(need)) {
      return false;
    }
    if (DisclosureQueue.hasTokens(answer) && !keepsTokens(answer.program())) {
      if (undisclosed.isFullFor(answer.program())) {
        // The queue is on the heap, whereas held answers are weighed and can go to the disk.
        awaitingRoom.add(answer.program());
        return false;
      }
      evaluations
          .get(answer.program())
          .ifPresentOrElse(
              running -> undisclosed.add(running.program(), answer, one.progress),
              () -> abandoned.add(answer));
      return true;
    }
    need.parts().forEach(shown::cover);
    answers.add(labeled(answer));
    return true;
  }

  private boolean keepsTokens(long program) {
    return evaluations
        .get(program)
        .map(Evaluation::program)
        .filter(QuestionName::isProbe)
        .isPresent();
  }

  private Item.Derived labeled(Item.Derived answer) {
    Tuple tuple = answer.tuple();
    Need need = fence.label(answer.program(), tuple.need());
    return need.writtenOff().isEmpty()
        ? answer
        : new Item.Derived(
            answer.program(),
            answer.stage(),
            answer.send(),
            new Tuple(tuple.values(), tuple.stamp(), need));
  }
}
