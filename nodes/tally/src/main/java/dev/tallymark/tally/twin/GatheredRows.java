package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.In;
import dev.tallymark.storage.Workers;
import dev.tallymark.tally.arrange.RowIntake;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Messages of a {@link RowPass} that are appended together, and the seals that came among them.
 * That takes two turns, of which the second is for the arrangement with the most rows. The seals
 * take effect only then (I3).
 */
final class GatheredRows {
  private static final class Message {
    final BackfillFlow flow;

    /** Empty once it is unpacked. */
    byte[] body;

    /** Those that are yet to be appended. Null if it is malformed. */
    @Nullable List<Item.Rows> rows;

    Message(BackfillFlow flow, byte[] body) {
      this.flow = flow;
      this.body = body;
    }
  }

  /** Fewer are appended so soon that it is not worth waking the programs' threads. */
  private static final int BYTES_BESIDE_PROGRAMS = 1 << 20;

  private final RowIntake intake;
  private final Consumer<Runnable> withPrograms;
  private final Workers workers;
  private final Predicate<BackfillFlow> isWanted;
  private final List<Message> messages = new ArrayList<>();
  private final List<Runnable> seals = new ArrayList<>();
  private long bytes;
  private boolean isUnpacked;

  /**
   * The rows of a flow that is no longer wanted are dropped, as if they had never come.
   *
   * @param withPrograms runs a step, and lets the programs work wherever that allows readers
   */
  GatheredRows(
      RowIntake intake,
      Workers workers,
      Consumer<Runnable> withPrograms,
      Predicate<BackfillFlow> isWanted) {
    this.withPrograms = withPrograms;
    this.intake = intake;
    this.workers = workers;
    this.isWanted = isWanted;
  }

  void add(BackfillFlow flow, byte[] body) {
    bytes += Math.max(body.length, Squeeze.unpackedLength(body));
    messages.add(new Message(flow, body));
  }

  void addSeal(Runnable takeEffect) {
    seals.add(takeEffect);
  }

  boolean isEmpty() {
    return messages.isEmpty() && seals.isEmpty();
  }

  /** Once they are unpacked. */
  long bytes() {
    return bytes;
  }

  /**
   * Takes a turn, and says whether it was the last. Nothing may be added afterwards.
   *
   * @param refuse hears of each flow that has sent a malformed message, and ceases to want it
   */
  boolean append(Consumer<BackfillFlow> refuse) {
    if (isUnpacked || messages.isEmpty()) {
      appendAllBut(_ -> false, refuse);
      seals.forEach(Runnable::run);
      return true;
    }
    isUnpacked = true;
    Runnable unpacking =
        () -> workers.run(messages.size(), (task, _) -> unpack(messages.get(task)));
    atLength(() -> workers.besideReaders(unpacking));
    var bytesByArrangement = new TreeMap<Long, Long>();
    for (Message message : messages) {
      if (message.rows != null) {
        message.rows.forEach(
            some ->
                bytesByArrangement.merge(some.arrangement(), (long) some.rows().length, Long::sum));
      } else if (isWanted.test(message.flow)) {
        refuse.accept(message.flow);
      }
    }
    if (bytesByArrangement.size() > 1) {
      long largest =
          Collections.max(bytesByArrangement.entrySet(), Map.Entry.comparingByValue()).getKey();
      appendAllBut(some -> some.arrangement() == largest, refuse);
    }
    return false;
  }

  /** Appending reads every value anyway, so only if it fails are the messages tried one by one. */
  private void appendAllBut(Predicate<Item.Rows> waits, Consumer<BackfillFlow> refuse) {
    try {
      atLength(() -> intake.appendHistory(rowsBut(waits)));
    } catch (In.Malformed _) {
      for (Message message : messages) {
        if (isWanted.test(message.flow)
            && !requireNonNull(message.rows).stream().allMatch(intake::areWellFormed)) {
          refuse.accept(message.flow);
        }
      }
      intake.appendHistory(rowsBut(waits));
    }
    for (Message message : messages) {
      if (message.rows != null) {
        message.rows.removeIf(waits.negate());
      }
    }
  }

  private void atLength(Runnable step) {
    if (workers.tasksFor(Math.clamp(bytes, 0, Integer.MAX_VALUE), BYTES_BESIDE_PROGRAMS) > 1) {
      withPrograms.accept(step);
    } else {
      step.run();
    }
  }

  private List<Item> rowsBut(Predicate<Item.Rows> waits) {
    var due = new ArrayList<Item>();
    for (Message message : messages) {
      if (isWanted.test(message.flow)) {
        requireNonNull(message.rows).stream().filter(waits.negate()).forEach(due::add);
      }
    }
    return due;
  }

  /** On a worker. */
  private void unpack(Message message) {
    var rows = new ArrayList<Item.Rows>();
    try {
      for (Item item : Item.readAll(Squeeze.unpack(message.body))) {
        if (!(item instanceof Item.Rows some && message.flow.members().has(some.arrangement()))) {
          return;
        }
        rows.add(some);
      }
      message.rows = rows;
    } catch (In.Malformed _) {
      message.rows = null;
    } finally {
      message.body = new byte[0];
    }
  }
}
