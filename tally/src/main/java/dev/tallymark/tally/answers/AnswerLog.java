package dev.tallymark.tally.answers;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One program's answers at one node: each once, in the order in which they came. */
final class AnswerLog {
  record Stored(Relation relation, Tuple tuple) {}

  private static final int BYTES_A_READ = 256 << 10;
  private static final int RECENT = 4096;
  private static final int CHECKS = 2048;

  // The kinds of key.
  private static final int LENGTH = 0;
  private static final int BY_POSITION = 1;
  private static final int BY_IDENTITY = 2;

  private final Disk disk;
  private final long origin;
  private final Supplier<Planned> plan;
  private final long name;
  private final long[] progressByShard;
  private final Set<Runnable> sleepers = new LinkedHashSet<>();

  // The other twin's copy of an answer mostly comes within moments, and then costs no read.
  private final LinkedHashSet<ByteBuffer> recent = new LinkedHashSet<>();

  private long length;
  private long coveredSinceProgress;
  private long progress = Time.NEVER;
  private boolean removed;
  private @Nullable Planned planned;
  private Optional<String> suspended = Optional.empty();

  /** A power cut may have shortened the log, so each start of the node gives it a new name. */
  AnswerLog(Disk disk, long origin, Supplier<Planned> plan, int shards, long name) {
    this.disk = disk;
    this.origin = origin;
    this.plan = plan;
    this.name = name;
    length =
        disk.get(keyOf(LENGTH).toBytes()) instanceof byte[] stored ? new In(stored).natural() : 0;
    progressByShard = new long[shards];
    Arrays.fill(progressByShard, Time.NEVER);
  }

  /** Starts the keys of all programs; a program's id comes next. */
  static Out prefix() {
    return Space.ANSWERS.key().octet(1);
  }

  long program() {
    return origin;
  }

  long name() {
    return name;
  }

  long length() {
    return length;
  }

  /** The log has every answer with a derivation stamped up to this time. */
  long progress() {
    return progress;
  }

  boolean isRemoved() {
    return removed;
  }

  /** Both twins send each answer, and a restarted one sends some again. */
  void add(List<Item.Derived> answers) {
    var batch = new Batch();
    long before = length;
    for (Item.Derived answer : answers) {
      if (isSurelyHeld(answer.tuple())) {
        continue;
      }
      int output = ((Send.Answer) planned().send(answer.stage(), answer.send())).output();
      byte[] identity = keyOf(BY_IDENTITY).natural(output).raw(answer.tuple().values()).toBytes();
      if (recent.add(ByteBuffer.wrap(identity)) && disk.get(identity) == null) {
        Invariant.check(
            answer.tuple().stamp() > progress() || progress() == Time.NEVER,
            "no answer comes after the progress that covers it");
        var value = new Out().natural(output);
        answer.tuple().write(value);
        batch.put(identity, new byte[0]).put(keyAt(length++), value.toBytes());
      }
    }
    while (recent.size() > RECENT) {
      recent.removeFirst();
    }
    if (length > before) {
      disk.write(batch.put(keyOf(LENGTH).toBytes(), new Out().natural(length).toBytes()));
      wake();
    }
  }

  /**
   * A twin that catches up sends seconds of old answers at once, and looking each up would delay
   * the live ones. Progress has promised that they are here; only the first few thousand after each
   * step of it are held to that.
   */
  private boolean isSurelyHeld(Tuple answer) {
    return progress() != Time.NEVER
        && answer.stamp() <= progress()
        && ++coveredSinceProgress > CHECKS;
  }

  /** One twin speaks for its whole shard. */
  void progressed(int shard, long through) {
    long before = progress();
    progressByShard[shard] = Math.max(progressByShard[shard], through);
    progress = Arrays.stream(progressByShard).min().orElseThrow();
    if (progress() > before) {
      coveredSinceProgress = 0;
      wake();
    }
  }

  Optional<String> suspended() {
    return suspended;
  }

  void setSuspended(Optional<String> reason) {
    suspended = reason;
    wake();
  }

  void remove() {
    removed = true;
    wake();
  }

  List<Stored> read(long from, long to, int max) {
    return disk.scan(keyAt(from), keyAt(to), max, BYTES_A_READ).stream()
        .map(item -> new In(item.value()))
        .map(in -> new Stored(planned().plan().outputs().get(in.index()), Tuple.read(in)))
        .toList();
  }

  /** Runs the task once, when there is something new. */
  void await(Runnable sleeper) {
    sleepers.add(sleeper);
  }

  void forget(Runnable sleeper) {
    sleepers.remove(sleeper);
  }

  /** A twin's thread has mostly compiled it by the time that it is needed. */
  private Planned planned() {
    if (planned == null) {
      planned = plan.get();
    }
    return planned;
  }

  private void wake() {
    List<Runnable> woken = List.copyOf(sleepers);
    sleepers.clear();
    woken.forEach(Runnable::run);
  }

  private Out keyOf(int kind) {
    return prefix().fixed(origin).octet(kind);
  }

  private byte[] keyAt(long position) {
    return keyOf(BY_POSITION).fixed(position).toBytes();
  }
}
