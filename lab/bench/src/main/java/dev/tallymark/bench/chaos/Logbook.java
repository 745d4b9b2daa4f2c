package dev.tallymark.bench.chaos;

import dev.tallymark.bench.play.Witness;
import dev.tallymark.bench.run.Ledger;
import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Geography;
import dev.tallymark.client.Event;
import dev.tallymark.client.TallyClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes what clients sent and got to files, and judges nothing. {@code tables.sql} describes the
 * files. A time is in microseconds since the run began, and no two are equal.
 */
final class Logbook implements Witness, AutoCloseable {
  /** One connection of a subscriber. */
  record Line(String program, String subscriber, int connection, String node) {}

  private final Ledger ledger;
  private final LongSupplier nanos;
  private final long began;
  private final AtomicLong last = new AtomicLong();

  Logbook(Path directory, LongSupplier nanos) {
    ledger = new Ledger(directory);
    this.nanos = nanos;
    began = nanos.getAsLong();
  }

  long now() {
    return last.updateAndGet(before -> Math.max(before + 1, (nanos.getAsLong() - began) / 1_000));
  }

  void fleet(Geography geography, List<String> tallies) {
    geography
        .statics()
        .forEach((relation, rows) -> rows.forEach(row -> write(relation, row.toArray())));
    tallies.forEach(node -> write("tally", node));
  }

  @Override
  public void acked(List<Fact> facts) {
    facts.forEach(fact -> replied(fact, true));
  }

  @Override
  public void refused(List<Fact> facts) {
    facts.forEach(fact -> replied(fact, false));
  }

  @Override
  public void closing(String depot, long through) {
    write("closing", now(), depot, through);
  }

  void added(String program, String workload, long since) {
    write("program", now(), program, workload, since);
  }

  void removing(String program) {
    write("removal", now(), program);
  }

  void heard(Line line, Event event) {
    switch (event) {
      case Event.Expired expired ->
          complain("answers of " + line.program + " were dropped: " + expired);
      case Event.Progress(long through, _) ->
          write(
              "progress",
              now(),
              line.program,
              line.subscriber,
              line.connection,
              line.node,
              through);
      case Event.Answer answer ->
          write(
              "answer",
              now(),
              line.program,
              line.subscriber,
              line.connection,
              line.node,
              String.join(" ", answer.values()),
              answer.isFinal(),
              answer.seal().orElse(""),
              answer.needs().stream().map(Logbook::text).collect(Collectors.joining(" ")));
    }
  }

  void evidence(
      String program, String seal, String node, int status, List<TallyClient.Mark> marks) {
    long time = now();
    write("lookup", time, program, seal, node, status);
    marks.forEach(
        mark -> write("mark", time, mark.depot(), mark.stream(), mark.through(), mark.count()));
  }

  void retention(Duration facts) {
    write("retention", facts.toMillis());
  }

  /** A program was refused because facts since then had expired. */
  void tooOld(String program, long since) {
    write("too_old", now(), program, since);
  }

  void audited(String node, String stream, List<String> values) {
    write("audited", node, stream, String.join(" ", values));
  }

  /** The node has listed all of its depot's streams. */
  void auditEnded(String node, String depot) {
    write("audit", now(), node, depot);
  }

  /** Faults are over for now, so Northgate's programs must pass this close in time. */
  void deadline(long through, Duration within) {
    write("deadline", now() + within.toNanos() / 1_000, through);
  }

  void fault(String what) {
    write("fault", now(), what);
  }

  /** A reply that the interface does not allow, or none at all. */
  void complain(String what) {
    write("complaint", now(), what.replaceAll("\\s+", " "));
  }

  void ended(long through) {
    write("ending", now(), through);
  }

  void flush() throws IOException {
    ledger.flush();
  }

  @Override
  public void close() throws IOException {
    ledger.close();
  }

  private void replied(Fact fact, boolean acked) {
    write(
        "fact",
        now(),
        acked,
        fact.stream(),
        fact.depot(),
        fact.at(),
        join(fact.values().stream(), " "));
  }

  private static String text(Event.Need need) {
    return need.stream()
        + ":"
        + need.through()
        + ":"
        + need.depots().map(names -> String.join(",", names)).orElse("all");
  }

  private void write(String table, Object... columns) {
    ledger.add(table, join(Stream.of(columns), "\t") + "\n");
  }

  private static String join(Stream<Object> values, String separator) {
    return values.map(String::valueOf).collect(Collectors.joining(separator));
  }
}
