package dev.tallymark.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.client.DepotClient;
import dev.tallymark.client.Refused;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives records to the depot. Each ends up there or among the rejects, or else the source stops.
 */
final class Delivery {
  @FunctionalInterface
  interface Call<T> {
    T make() throws IOException, InterruptedException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(Delivery.class);

  private static final Duration MAX_AHEAD = Duration.ofDays(1);

  private final DepotClient depot;
  private final DepotClient.Late policy;
  private final Optional<Outlet> rejects;
  private final Predicate<ConsumerRecord<?, ?>> isReadAgain;

  /** The rejects since the last commit, to which the source goes back if the depot is away. */
  private final Set<String> setAside = new HashSet<>();

  private long passedOver;
  private long latestMark = Long.MIN_VALUE;
  private long stored;
  private long late;
  private long rejected;

  Delivery(
      DepotClient depot,
      DepotClient.Late policy,
      Optional<Outlet> rejects,
      Predicate<ConsumerRecord<?, ?>> isReadAgain) {
    this.isReadAgain = isReadAgain;
    this.depot = depot;
    this.policy = policy;
    this.rejects = rejects;
  }

  /** Returns when all are durable in the one place or the other. */
  void deliver(String stream, List<ConsumerRecord<byte[], byte[]>> records)
      throws InterruptedException {
    var sent = new ArrayList<ConsumerRecord<byte[], byte[]>>();
    var facts = new ArrayList<String>();
    for (var record : records) {
      try {
        byte[] value = Objects.requireNonNullElse(record.value(), new byte[0]);
        facts.add(UTF_8.newDecoder().decode(ByteBuffer.wrap(value)).toString());
        sent.add(record);
      } catch (CharacterCodingException _) {
        reject(record, "It is not valid UTF-8.");
      }
    }
    List<DepotClient.Fate> fates = insist(() -> depot.offer(stream, facts, policy));
    for (int i = 0; i < sent.size(); i++) {
      switch (fates.get(i)) {
        case DepotClient.Fate.Stored _ -> stored++;
        case DepotClient.Fate.KeptLate _ -> late++;
        case DepotClient.Fate.Rejected(String why) -> reject(sent.get(i), why);
      }
    }
    rejects.ifPresent(Outlet::flush);
  }

  /** Safe once the next {@link #deliver} has returned. */
  void reject(ConsumerRecord<byte[], byte[]> record, String why) {
    String origin = record.topic() + "/" + record.partition() + "/" + record.offset();
    if (isReadAgain.test(record)) {
      // The earlier build has set it aside, or it was stored and has expired since.
      if (passedOver++ == 0) {
        LOG.warn("passing over {} and any like it that an earlier build had read: {}", origin, why);
      }
      return;
    }
    if (!setAside.add(origin + "/" + record.leaderEpoch())) {
      return;
    }
    rejects
        .orElseThrow(
            () ->
                new Stop(
                    "The record "
                        + origin
                        + " was refused. "
                        + why
                        + " To set such records aside, give --rejects TOPIC."))
        .send(record.key(), record.value(), "tallymark-origin", origin, "tallymark-reason", why);
    rejected++;
  }

  /** The time of day at the depot's site. */
  long depotTime() throws InterruptedException {
    return insist(depot::clock).required("now").longValue();
  }

  /**
   * Whether a mark is further ahead than the depot would close, so that its producer's clock is
   * wrong.
   */
  boolean isFarAhead(long mark) throws InterruptedException {
    if (mark > latestMark) {
      boolean followsTimeOfDay =
          insist(depot::schema).path("fleet_clock").asString("").equals("wall");
      latestMark = followsTimeOfDay ? depotTime() + MAX_AHEAD.toMillis() : Long.MAX_VALUE;
      return mark > latestMark;
    }
    return false;
  }

  /** The source will not come back to the records so far, unless the depot loses them. */
  void committed() {
    setAside.clear();
  }

  static <T> T insist(Call<T> call) throws InterruptedException {
    while (true) {
      try {
        return call.make();
      } catch (Refused e) {
        throw new Stop("The depot refused a call with " + e.getMessage());
      } catch (IOException e) {
        LOG.warn("still trying the depot: {}", e.getMessage());
      }
    }
  }

  @Override
  public String toString() {
    return stored
        + " facts acknowledged, "
        + late
        + " kept as late, "
        + rejected
        + " rejected"
        + (passedOver > 0 ? ", " + passedOver + " that an earlier build had read passed over" : "");
  }
}
