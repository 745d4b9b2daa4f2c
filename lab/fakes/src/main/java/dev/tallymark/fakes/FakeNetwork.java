package dev.tallymark.fakes;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Network;
import dev.tallymark.node.line.LineEnd;
import dev.tallymark.node.line.LineMessage;
import dev.tallymark.seal.Invariant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** Carries whole messages between the machines of a {@link World}, as badly as it is told to. */
public final class FakeNetwork {
  /** Now and then a message that was held back turns up long after everyone has moved on. */
  private static final double STRAGGLER_CHANCE = 0.02;

  private static final long STRAGGLER_MILLIS = 10_000;

  /** As a connection's. */
  private static final long QUEUE_BYTES = 32 << 20;

  private record Link(String from, String to) {}

  private final World world;
  private final RandomGenerator random;
  private final Map<Link, Long> lastSent = new HashMap<>();
  private final Map<Link, long[]> lastArrivals = new HashMap<>();
  private final List<Predicate<Envelope>> cuts = new ArrayList<>();
  private final List<ToLongFunction<Envelope>> delays = new ArrayList<>();
  private final List<FakeLine> lines = new ArrayList<>();
  private final List<Consumer<Envelope>> taps = new ArrayList<>();

  /** When each link will have sent what it has queued. */
  private final Map<Link, Long> busyUntil = new HashMap<>();

  private final LineEnd pieces = new LineEnd();
  private long bytesPerMilli = Long.MAX_VALUE;
  private Weather weather = Weather.CALM;
  private long messages;
  private long bytes;

  FakeNetwork(World world, RandomGenerator random) {
    this.world = world;
    this.random = random;
  }

  public void setWeather(Weather weather) {
    this.weather = weather;
  }

  /** From now on each link carries no more than this, and drops what its queue cannot hold. */
  public void throttle(long megabitsPerSecond) {
    bytesPerMilli = megabitsPerSecond * 125;
  }

  /** From now on all that passes between these nodes and the others shares one line. */
  public FakeLine addLine(Predicate<String> isAtSite, FakeLine.Spec spec) {
    lines.add(new FakeLine(world, isAtSite, spec));
    return lines.getLast();
  }

  /** From now on each message takes so many milliseconds longer. */
  public void delay(ToLongFunction<Envelope> millis) {
    delays.add(millis);
  }

  /**
   * Loses the messages that match, those under way too. One in pieces is tested whole, as its last
   * piece leaves and as it arrives. Running the result mends this cut.
   */
  public Runnable lose(Predicate<Envelope> which) {
    cuts.add(which);
    return () -> cuts.remove(which);
  }

  public Runnable cutOneWay(Collection<String> from, Collection<String> to) {
    return lose(message -> from.contains(message.from()) && to.contains(message.to()));
  }

  public Runnable cut(Collection<String> these, Collection<String> those) {
    return lose(
        message ->
            (these.contains(message.from()) && those.contains(message.to()))
                || (those.contains(message.from()) && these.contains(message.to())));
  }

  /** These nodes reach each other, and nobody else. */
  public Runnable isolate(Collection<String> nodes) {
    return lose(message -> nodes.contains(message.from()) != nodes.contains(message.to()));
  }

  /** Mends every cut and calms the weather. */
  public void heal() {
    cuts.clear();
    weather = Weather.CALM;
  }

  /**
   * Shows each message as it is sent, whatever becomes of it. One in pieces is shown whole, with
   * the last.
   */
  public void tap(Consumer<Envelope> tap) {
    taps.add(tap);
  }

  public long messages() {
    return messages;
  }

  public long bytes() {
    return bytes;
  }

  /** Sends a tapped message once more, as a network that duplicates it very late would. */
  public void replay(Envelope message) {
    send(message);
  }

  void send(Envelope message) {
    Invariant.check(message.body().length <= Network.MAX_BODY_BYTES, "a message fits the network");
    messages++;
    bytes += message.body().length;
    world.note(Arrays.hashCode(message.body()) * 31L + message.to().hashCode());
    List<Envelope> completed = pieces.overhear(message);
    completed.forEach(whole -> taps.forEach(tap -> tap.accept(whole)));
    if (message.from().equals(message.to())) {
      arrive(0, message);
      return;
    }
    if (completed.size() == 1
        && completed.getFirst().topic() != message.topic()
        && isCut(completed.getFirst())) {
      return;
    }
    // Each message of a bundle meets cuts and weather by itself, which is the worse case.
    List<Envelope> passing =
        LineMessage.Bundle.open(message).stream()
            .filter(one -> !isCut(one) && !fires(weather.drop(), Fault.DROPPED))
            .toList();
    if (passing.isEmpty()) {
      return;
    }
    lastSent.put(new Link(message.from(), message.to()), world.now());
    for (FakeLine line : lines) {
      if (line.carries(message)) {
        line.send(message, () -> passing.forEach(this::passThroughWeather));
        return;
      }
    }
    passing.forEach(this::passThroughDelays);
  }

  private void passThroughDelays(Envelope message) {
    long extra = delays.stream().mapToLong(delay -> delay.applyAsLong(message)).sum();
    if (extra > 0) {
      world.after(extra, () -> passThroughWeather(message));
    } else {
      passThroughWeather(message);
    }
  }

  private void passThroughWeather(Envelope message) {
    if (fires(weather.corrupt(), Fault.CORRUPTED)) {
      byte[] frame = message.encode();
      frame[random.nextInt(frame.length)] ^= (byte) random.nextInt(1, 256);
      Envelope.decode(frame).ifPresent(damaged -> arrive(1, damaged));
      return;
    }
    long delay = random.nextLong(weather.minDelayMillis(), weather.maxDelayMillis() + 1);
    if (delay > Weather.CALM.maxDelayMillis()) {
      world.count(Fault.DELAYED);
    }
    if (bytesPerMilli != Long.MAX_VALUE) {
      var link = new Link(message.from(), message.to());
      long queued = Math.max(0, busyUntil.getOrDefault(link, 0L) - world.now());
      if (queued * bytesPerMilli >= QUEUE_BYTES) {
        world.count(Fault.DROPPED);
        return;
      }
      queued += message.body().length / bytesPerMilli;
      busyUntil.put(link, world.now() + queued);
      delay += queued;
    }
    long[] last =
        lastArrivals.computeIfAbsent(new Link(message.from(), message.to()), _ -> new long[1]);
    long inOrder = Math.max(delay, last[0] - world.now());
    if (fires(weather.reorder(), Fault.REORDERED)) {
      arrive(inOrder + holdBack(), message);
    } else {
      last[0] = world.now() + inOrder;
      arrive(inOrder, message);
    }
    if (fires(weather.duplicate(), Fault.DUPLICATED)) {
      arrive(inOrder + holdBack(), message);
    }
  }

  /** Whether a message has set out since then, past every cut. It would have a connection. */
  boolean hasSentSince(long time, String from, String to) {
    return lastSent.getOrDefault(new Link(from, to), Long.MIN_VALUE) > time;
  }

  /** A process has ended. The nodes that it has talked to see its sockets close. */
  void hangUp(String node) {
    lastArrivals.keySet().stream()
        .filter(link -> link.from().equals(node))
        .map(Link::to)
        .sorted()
        .map(world::machine)
        .filter(Objects::nonNull)
        .forEach(machine -> machine.hungUp(node));
  }

  private long holdBack() {
    return 1
        + random.nextLong(
            random.nextDouble() < STRAGGLER_CHANCE
                ? STRAGGLER_MILLIS
                : weather.maxDelayMillis() + 20);
  }

  private void arrive(long delay, Envelope message) {
    byte[] body = message.body().clone();
    world.after(
        delay,
        () -> {
          Machine<?> receiver = world.machine(message.to());
          if (receiver != null && !isCut(message)) {
            receiver.deliver(new Envelope(message.from(), message.to(), message.topic(), body));
          }
        });
  }

  boolean isCut(Envelope message) {
    for (Predicate<Envelope> cut : cuts) {
      if (cut.test(message)) {
        world.count(Fault.CUT_OFF);
        return true;
      }
    }
    return false;
  }

  private boolean fires(double chance, Fault fault) {
    boolean fires = chance > 0 && random.nextDouble() < chance;
    if (fires) {
      world.count(fault);
    }
    return fires;
  }
}
