package dev.tallymark.tally.disclose;

import dev.tallymark.engine.Tuple;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.link.DisclosureReplies;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The final answers of one twin that still hold tokens. Each waits here until a depot has disclosed
 * its values, and holds its program's progress back meanwhile. The twin saves them with its
 * checkpoint, since its engines will not derive them again.
 */
public final class DisclosureQueue {
  /** The twin. */
  public interface Owner {
    /** The answer has its values now. {@code progress} is as it was given to {@link #add}. */
    void disclosed(Item.Derived answer, long progress);

    /** The program must be suspended, with its progress before all of its answers that wait. */
    void capped(long program, String reason);

    /** Answers beyond the end of their version are gone, and hold no progress back any more. */
    void dropped();
  }

  /** About a thousand ordinary answers. */
  static final long BATCH_BYTES = 128 << 10;

  private static final int BATCHES_ASKED_PER_PROGRAM = 4;
  private static final long MAX_ASKED_BYTES = 16 * BATCH_BYTES;
  private static final long MAX_BYTES_PER_PROGRAM = 16 * BATCH_BYTES;
  private static final long MAX_BYTES = 8 * MAX_BYTES_PER_PROGRAM;
  private static final long STUCK_MILLIS = 10_000;
  private static final int OVERHEAD_BYTES = 96;

  private static final class AnswerBatch {
    final List<Item.Derived> answers = new ArrayList<>();
    long bytes;
    long progress = Time.FOR_EVER;
    long latest = Time.NEVER;
    long request;
  }

  private static final class ProgramQueue {
    final Deployment program;
    final Deque<AnswerBatch> unasked = new ArrayDeque<>();
    final List<AnswerBatch> asked = new ArrayList<>();
    long bytes;

    /** When it was made, or last had answers disclosed. */
    long movedAt;

    ProgramQueue(Deployment program, long now) {
      movedAt = now;
      this.program = program;
    }

    Stream<AnswerBatch> batches() {
      return Stream.concat(asked.stream(), unasked.stream());
    }
  }

  private final DisclosureClient client;
  private final Owner owner;
  private final Clock clock;
  private final Map<Long, ProgramQueue> queues = new TreeMap<>();

  /** The programs that have something to ask for, in the order of their turns. */
  private final LinkedHashSet<ProgramQueue> turns = new LinkedHashSet<>();

  private long bytes;
  private long askedBytes;

  public DisclosureQueue(Host host, LaneShard twin, Owner owner) {
    this.owner = owner;
    clock = host.clock();
    client = new DisclosureClient(host, twin);
  }

  public static boolean hasTokens(Item.Derived answer) {
    return TokenRows.hasToken(answer.tuple().values());
  }

  /** About what a row takes on the heap. */
  static long weightOf(byte[] row) {
    return OVERHEAD_BYTES + row.length;
  }

  public void follow(Fleet fleet) {
    client.follow(fleet);
  }

  /** {@code progress} is the most that its program may report while the answer waits. */
  public void add(Deployment program, Item.Derived answer, long progress) {
    ProgramQueue queue =
        queues.computeIfAbsent(program.id(), _ -> new ProgramQueue(program, clock.steadyMillis()));
    if (queue.unasked.isEmpty() || queue.unasked.getLast().bytes >= BATCH_BYTES) {
      queue.unasked.add(new AnswerBatch());
      turns.add(queue);
    }
    AnswerBatch batch = queue.unasked.getLast();
    long weight = weightOf(answer.tuple().values());
    batch.answers.add(answer);
    batch.latest = Math.max(batch.latest, answer.tuple().stamp());
    batch.progress = Math.min(batch.progress, progress);
    batch.bytes += weight;
    queue.bytes += weight;
    bytes += weight;
  }

  /** Asks for as much as may be under way at once. Says whether the limits hold anything back. */
  public boolean flush(DisclosureLimits limits) {
    var held = new ArrayList<ProgramQueue>();
    while (!turns.isEmpty() && askedBytes < MAX_ASKED_BYTES) {
      ProgramQueue queue = turns.removeFirst();
      if (!queue.unasked.isEmpty() && queue.asked.size() < BATCHES_ASKED_PER_PROGRAM) {
        if (queue.unasked.getFirst().latest > limits.waitsAfter(queue.program)) {
          held.add(queue);
        } else {
          askOrDrop(queue, limits);
        }
      }
    }
    turns.addAll(held);
    askForLightPrograms(limits);
    client.flush();
    return !held.isEmpty();
  }

  /** A live program's few answers do not wait for a round of the batches of every backfill. */
  private void askForLightPrograms(DisclosureLimits limits) {
    for (ProgramQueue queue : turns.stream().filter(this::isLight).toList()) {
      if (askedBytes < 2 * MAX_ASKED_BYTES
          && queue.asked.size() < BATCHES_ASKED_PER_PROGRAM
          && queue.unasked.peek() instanceof AnswerBatch next
          && next.latest <= limits.waitsAfter(queue.program)) {
        askOrDrop(queue, limits);
      }
    }
  }

  /** Whether it has less than a batch, and less than half an equal share of the room. */
  private boolean isLight(ProgramQueue queue) {
    return queue.bytes < BATCH_BYTES && 2 * queue.bytes * queues.size() < MAX_BYTES;
  }

  private void askOrDrop(ProgramQueue queue, DisclosureLimits limits) {
    AnswerBatch batch = queue.unasked.remove();
    long end = limits.endsAt(queue.program);
    if (batch.latest > end) {
      batch.answers.removeIf(answer -> answer.tuple().stamp() > end);
      long dropped =
          batch.bytes - batch.answers.stream().mapToLong(it -> weightOf(it.tuple().values())).sum();
      batch.bytes -= dropped;
      queue.bytes -= dropped;
      bytes -= dropped;
      owner.dropped();
    }
    if (!batch.answers.isEmpty()) {
      ask(queue, batch);
    }
    if (queue.bytes == 0) {
      queues.remove(queue.program.id());
    } else {
      turns.add(queue);
    }
  }

  /** Whether the program must derive nothing more until some of its answers have left. */
  public boolean isFullFor(long program) {
    return bytes >= MAX_BYTES_PER_PROGRAM
        && queues.get(program) instanceof ProgramQueue queue
        && (queue.bytes >= MAX_BYTES_PER_PROGRAM || (bytes >= MAX_BYTES && !isLight(queue)));
  }

  /** Whether answers of the program wait here, and none has been disclosed for a good while. */
  public boolean isStuckFor(long program) {
    return queues.get(program) instanceof ProgramQueue queue
        && clock.steadyMillis() - queue.movedAt > STUCK_MILLIS;
  }

  /** The most progress that may be reported, for the programs that have answers here. */
  public Map<Long, Long> limits() {
    var limits = new TreeMap<Long, Long>();
    queues.forEach(
        (program, queue) ->
            limits.put(program, queue.batches().mapToLong(it -> it.progress).min().orElseThrow()));
    return limits;
  }

  /** The depots that the program's oldest answers here have long been waiting for. */
  public List<Tally.Waiting> waiting(long program, Fleet fleet) {
    if (!(queues.get(program) instanceof ProgramQueue queue) || queue.asked.isEmpty()) {
      return List.of();
    }
    AnswerBatch oldest = queue.asked.getFirst();
    Set<String> nodes = client.overdueAt(oldest.request);
    long held = Math.min(oldest.progress, Time.FOR_EVER - 1);
    long stamp = oldest.answers.getFirst().tuple().stamp();
    return fleet.sites().values().stream()
        .filter(site -> site.nodes().stream().anyMatch(nodes::contains))
        .map(
            site ->
                new Tally.Waiting(
                    site.depot(), Tally.Waiting.DISCLOSURE, held, Math.max(held + 1, stamp)))
        .toList();
  }

  public Stream<Item.Derived> answers() {
    return queues.values().stream()
        .flatMap(ProgramQueue::batches)
        .flatMap(batch -> batch.answers.stream());
  }

  public void receive(String from, DisclosureReplies replies) {
    client.receive(from, replies);
  }

  /** Returns the answers that it drops. */
  public List<Item.Derived> forget(long program) {
    var dropped = new ArrayList<Item.Derived>();
    if (queues.remove(program) instanceof ProgramQueue queue) {
      queue.batches().forEach(batch -> dropped.addAll(batch.answers));
      turns.remove(queue);
      bytes -= queue.bytes;
      for (AnswerBatch batch : queue.asked) {
        client.cancel(batch.request);
        askedBytes -= batch.bytes;
      }
    }
    return dropped;
  }

  public void stop() {
    client.stop();
  }

  private void ask(ProgramQueue queue, AnswerBatch batch) {
    List<byte[]> rows = batch.answers.stream().map(answer -> answer.tuple().values()).toList();
    queue.asked.add(batch);
    askedBytes += batch.bytes;
    batch.request =
        client.disclose(
            DisclosureAccount.of(queue.program, queue.program.author()),
            rows,
            result -> take(queue, batch, result));
  }

  private void take(ProgramQueue queue, AnswerBatch batch, DisclosureResult result) {
    if (result instanceof DisclosureResult.Capped(String reason)) {
      owner.capped(queue.program.id(), reason);
      return;
    }
    List<byte[]> rows = ((DisclosureResult.Disclosed) result).rows();
    for (int i = 0; i < rows.size(); i++) {
      Item.Derived answer = batch.answers.get(i);
      var tuple = new Tuple(rows.get(i), answer.tuple().stamp(), answer.tuple().need());
      owner.disclosed(
          new Item.Derived(answer.program(), answer.stage(), answer.send(), tuple), batch.progress);
    }
    queue.movedAt = clock.steadyMillis();
    queue.asked.remove(batch);
    askedBytes -= batch.bytes;
    queue.bytes -= batch.bytes;
    bytes -= batch.bytes;
    if (queue.bytes == 0) {
      queues.remove(queue.program.id());
    } else {
      turns.add(queue);
    }
  }
}
