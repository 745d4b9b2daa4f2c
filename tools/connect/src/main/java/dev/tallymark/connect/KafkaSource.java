package dev.tallymark.connect;

import dev.tallymark.client.DepotClient;
import dev.tallymark.client.ReferenceClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds a depot from Kafka, and closes it. One thread does the work, and nothing else between
 * reading records and their acknowledgement. So wherever it commits or closes, all that was read is
 * durable.
 */
final class KafkaSource {
  static final String MARK = "tallymark-close";

  enum Closes {
    /** A record is in Kafka within the allowance of its clock. */
    CLOCK,
    /** The producers say how far each partition is complete. */
    MARKS,
    /** Somebody else closes, and may overtake. */
    NONE
  }

  /**
   * @param streams by topic
   * @param grace after Kafka has been away, for the producers to hand over their backlog
   */
  record Terms(
      Map<String, String> streams,
      Closes closes,
      List<String> closing,
      Duration allowance,
      Duration grace,
      List<String> references) {}

  /**
   * All that was in Kafka at this time lies before these ends.
   *
   * @param leastMark of marks that were read before it, so no partition that is older than they are
   *     is left out
   */
  private record Survey(
      Instant at, long atNanos, Map<TopicPartition, Long> ends, long leastMark, boolean calm) {
    /** A new leader may lack records that the old one had not yet passed on. */
    boolean liesBeyond(Map<TopicPartition, Long> later) {
      return ends.entrySet().stream()
          .anyMatch(end -> end.getValue() > later.getOrDefault(end.getKey(), Long.MAX_VALUE));
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);
  private static final long ROUND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SLOW_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * A depot that takes this long may be out of the producers' reach too, as when a switch fails.
   */
  private static final long STALL_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long REPORT_NANOS = Duration.ofMinutes(1).toNanos();

  private final Partitions partitions;
  private final SourceProgress progress;
  private final Delivery delivery;
  private final DepotClient depot;
  private final ClosingClaim claim;

  /** By topic. */
  private final Map<String, RecordReader> readers;

  private final Terms terms;
  private final Grace grace;
  private @Nullable Survey survey;
  private boolean assigned;
  private boolean hasWithdrawn;
  private boolean hasLoaded;
  private boolean hasBegun;

  /** Records that have come back with an earlier leader may be older than the last mark. */
  private boolean readsAgain;

  private long closed = Long.MIN_VALUE;

  // By the steady clock.
  private long reportAt = System.nanoTime();
  private long heldWarningAt = reportAt + STALL_NANOS;
  private long roundAt = reportAt - ROUND_NANOS;
  private long unthrottledRoundAt = roundAt;

  KafkaSource(
      Partitions partitions,
      SourceProgress progress,
      Map<String, RecordReader> readers,
      Delivery delivery,
      DepotClient depot,
      ClosingClaim claim,
      Terms terms) {
    this.claim = claim;
    this.progress = progress;
    this.readers = readers;
    this.depot = depot;
    this.partitions = partitions;
    this.delivery = delivery;
    this.terms = terms;
    grace = new Grace(terms.grace, System::nanoTime);
  }

  void run() throws IOException, InterruptedException {
    Thread.ofPlatform().daemon().start(this::watchKafka);
    while (true) {
      try {
        stepOrRecover();
      } catch (DepotRetries.DepotIsBehind _) {
        LOG.warn("the depot lacks records that it had acknowledged, so they are read again");
        if (terms.closes != Closes.NONE) {
          DepotRetries.run(claim::make);
        }
        hasWithdrawn = false;
        hasLoaded = false;
        progress.forget();
        assigned = false;
        survey = null;
        closed = Long.MIN_VALUE;
      } catch (Partitions.SetBack _) {
        assigned = false;
        readsAgain = true;
        grace.trouble();
        // Its ends are those of the log that was lost.
        survey = null;
      } catch (RetriableException e) {
        grace.trouble();
        LOG.warn("still trying Kafka: {}", e.toString());
        Thread.sleep(500);
      }
    }
  }

  /** Goes on asking while the other thread waits for the depot. */
  private void watchKafka() {
    long warnAt = System.nanoTime() + STALL_NANOS;
    try {
      while (true) {
        TimeUnit.NANOSECONDS.sleep(ROUND_NANOS);
        try {
          partitions.probe();
          grace.heard();
        } catch (KafkaException e) {
          grace.trouble();
          if (terms.closes == Closes.CLOCK && System.nanoTime() - warnAt >= 0) {
            warnAt = System.nanoTime() + REPORT_NANOS;
            LOG.warn("closes wait for Kafka: {}", e.toString());
          }
        }
      }
    } catch (InterruptedException _) {
      // The process is ending.
    }
  }

  private void stepOrRecover() throws IOException, InterruptedException {
    try {
      step();
    } catch (OffsetOutOfRangeException e) {
      assigned = false;
      partitions.recover(e);
    } catch (Partitions.NoSuchTopic e) {
      if (terms.closes == Closes.NONE) {
        DepotRetries.run(() -> claim.withdraw(e.topics));
      }
      throw e;
    }
  }

  private void step() throws IOException, InterruptedException {
    if (!assigned || System.nanoTime() - roundAt >= ROUND_NANOS) {
      round();
    }
    var records = partitions.poll();
    for (var topic : terms.streams.entrySet()) {
      RecordReader reader = Objects.requireNonNull(readers.get(topic.getKey()));
      delivery.deliver(
          topic.getValue(), reader.read(Objects.requireNonNull(records.get(topic.getKey()))));
    }
    boolean needsTheEnds = terms.closes != Closes.MARKS || readsAgain;
    if (survey != null && (!needsTheEnds || partitions.hasRead(survey.ends))) {
      readsAgain = false;
      if (!terms.references.isEmpty() && partitions.hasRead(survey.ends)) {
        partitions.haveBeenRead(survey.at);
      }
      if (terms.closes == Closes.NONE && !hasWithdrawn) {
        DepotRetries.run(() -> claim.withdraw(terms.streams.keySet()));
        hasWithdrawn = true;
      }
      if (!hasLoaded && terms.closes == Closes.NONE && !terms.references.isEmpty()) {
        // The topic as it was at the start is the first snapshot, before which the clock closes
        // nothing.
        // Another source's claim may hold that close back, and later be withdrawn.
        var after = progress.reliedOn(progress.partitions());
        hasLoaded =
            DepotRetries.get(
                    () ->
                        depot
                            .source()
                            .closeThrough(
                                ReferenceClient.BEGINNING, terms.references, after, List.of()))
                >= ReferenceClient.BEGINNING;
      }
      close(survey);
      survey = null;
    }
  }

  private void round() throws IOException, InterruptedException {
    if (partitions.unthrottledNanos() - unthrottledRoundAt > STALL_NANOS) {
      grace.trouble();
    }
    roundAt = System.nanoTime();
    unthrottledRoundAt = partitions.unthrottledNanos();
    Instant at = Instant.now();
    // It may forget its places, and then fail before it has taken them up again.
    assigned = false;
    Map<TopicPartition, Long> ends = partitions.survey();
    if (partitions.unthrottledNanos() - unthrottledRoundAt > SLOW_NANOS) {
      grace.trouble();
    }
    grace.heard();
    // Under a backlog, the earlier survey is the one that can be reached.
    if (survey == null || survey.liesBeyond(ends)) {
      survey = new Survey(at, roundAt, ends, progress.leastMark(), grace.wasOverAt(roundAt));
    }
    delivery.confirm(terms.closing.getFirst(), partitions.offsetsWithoutRecords());
    assigned = true;
    if (!hasBegun && terms.closes != Closes.NONE) {
      // After a change of stream, the offsets have only now become this source's.
      DepotRetries.run(claim::make);
    }
    hasBegun = true;
    partitions.commit();
    if (roundAt - reportAt >= REPORT_NANOS) {
      reportAt = roundAt;
      LOG.info(
          "{}; closed through {}",
          delivery,
          closed == Long.MIN_VALUE ? "nothing" : Instant.ofEpochMilli(closed));
    }
  }

  /** The earlier of what this machine's clock and the depot's say, so that one may be wrong. */
  private long timeOf(Survey reached) throws InterruptedException {
    long depotNow = DepotRetries.get(depot::clock).required("now").longValue();
    long since = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - reached.atNanos);
    return Math.min(reached.at.toEpochMilli(), depotNow - since);
  }

  private void close(Survey reached) throws IOException, InterruptedException {
    long through =
        switch (terms.closes) {
          case CLOCK -> reached.calm ? timeOf(reached) - terms.allowance.toMillis() : closed;
          case MARKS -> reached.leastMark;
          case NONE -> closed;
        };
    if (through > closed) {
      // A topic that was made again since the survey may have outgrown its ends already.
      var _ = partitions.requireSameTopics();
      var after = progress.reliedOn(progress.partitions());
      long before = closed;
      closed =
          DepotRetries.get(
              () -> depot.source().closeThrough(through, terms.closing, after, claim.names()));
      if (closed > before) {
        heldWarningAt = System.nanoTime() + STALL_NANOS;
      } else if (System.nanoTime() - heldWarningAt >= 0) {
        heldWarningAt = System.nanoTime() + REPORT_NANOS;
        LOG.warn(
            "closes wait for the sources of {}. If such a GROUP/TOPIC is no longer read, start its source once with `--closes none`",
            DepotRetries.get(() -> claim.othersOn(terms.closing)));
      }
    }
  }
}
