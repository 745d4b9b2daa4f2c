package dev.tallymark.engine.query;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the members of a busy key's last window, and moves that window to the next candidate's. It
 * reads only the members that enter, so candidates should come in order of time. It serves the
 * folds whose parts do not add up: a count of different values, a percentile and a cutoff.
 */
final class MovingFold implements WindowFold {
  /** A window that takes more makes its key busy. */
  private static final int STEPS_OF_A_BUSY_KEY = 96;

  private static final int MEMBER_BYTES = 32;
  private static final int KEY_BYTES = 400;
  private static final long LEAST_SWEPT_BYTES = 64 << 10;

  /**
   * A window that would take it beyond this is read row by row, in next to no memory, unless the
   * windows crawl.
   */
  private static final long MOST_BYTES = 32 << 20;

  /** A window crawls if it moves by less than this part of itself, as one for each scan does. */
  private static final int CRAWLING_PART = 4_096;

  private static final long LONGEST_WIDTH_MILLIS = Duration.ofDays(30).toMillis();

  /** So many more windows must have crawled than not. */
  private static final int CRAWLS_FOR_ROOM = 8;

  private record Member(long time, MemberBag.Held value) {}

  /** Of a busy key. */
  private static final class Window {
    final long keyBytes;
    long from;
    long through;

    /** In order of time. Those of the interval, if it has a bag. */
    ArrayDeque<Member> members = new ArrayDeque<>(0);

    @Nullable MemberBag bag;
    boolean isTooLarge;
    long counted;

    /** The limit under which it was found too large. */
    long outgrew;

    Window(ByteBuffer key) {
      keyBytes = KEY_BYTES + key.capacity();
    }
  }

  private final Machine machine;
  private final WindowPlace place;
  private final Folding folding;
  private final Supplier<MemberBag> bags;
  private final Map<ByteBuffer, Window> busyKeys = new HashMap<>();
  private long bytes;
  private long bytesAtLastSweep;
  private int crawls;

  // The window that is being moved, and the members that have entered at one of its ends.
  private @Nullable Window moving;
  private @Nullable List<Member> entering;
  private OptionalLong result = OptionalLong.empty();
  private boolean hasGivenUp;

  /** The first of the body's results is a member's time. */
  MovingFold(Machine machine, WindowPlace place, Folding folding, Supplier<MemberBag> bags) {
    this.machine = machine;
    this.place = place;
    this.folding = folding;
    this.bags = bags;
  }

  @Override
  public boolean start(long[] registers) {
    if (moving != null) {
      empty(moving);
    }
    if (busyKeys.isEmpty()
        || !(busyKeys.get(place.keyIn(registers)) instanceof Window last)
        || !place.find(registers)) {
      return false;
    }
    long width = Math.min(place.through() - place.from(), LONGEST_WIDTH_MILLIS);
    boolean hasCrawled = Math.abs(place.through() - last.through) < width / CRAWLING_PART;
    crawls = Math.clamp(crawls + (hasCrawled ? 1 : -1), 0, 2 * CRAWLS_FOR_ROOM);
    last.isTooLarge &= mostBytes() <= last.outgrew;
    if (last.isTooLarge) {
      return false;
    }
    if (place.through() < last.from || last.through < from()) {
      empty(last);
      return false;
    }
    if (last.bag == null) {
      last.bag = bags.get();
      last.from = place.through() + 1;
      last.through = place.through();
    }
    moving = last;
    hasGivenUp = false;
    return true;
  }

  @Override
  public void noteReading(long[] registers, long members, long steps) {
    if (steps > STEPS_OF_A_BUSY_KEY && place.find(registers)) {
      Window last = busyKeys.computeIfAbsent(place.keyIn(registers), Window::new);
      empty(last);
      last.from = from();
      last.through = place.through();
      sweepIfLarge();
    }
  }

  @Override
  public boolean fold(long[] registers) {
    Window window = requireNonNull(moving);
    MemberBag bag = requireNonNull(window.bag);
    while (window.from != from() || window.through != place.through()) {
      if (machine.exhausted()) {
        return false;
      }
      if (window.from < from() || window.through > place.through()) {
        dropOne(window);
      } else if (!readMore(window, bag, registers)) {
        return false;
      } else if (window.isTooLarge) {
        hasGivenUp = true;
        window.outgrew = mostBytes();
        empty(window);
        return true;
      }
    }
    result = bag.result();
    weigh(window);
    moving = null;
    sweepIfLarge();
    return true;
  }

  @Override
  public boolean hasGivenUp() {
    return hasGivenUp;
  }

  @Override
  public OptionalLong result() {
    return result;
  }

  /** Windows that crawl would be read thousands of times, so only the lane's memory limits them. */
  private long mostBytes() {
    return crawls >= CRAWLS_FOR_ROOM ? Long.MAX_VALUE : MOST_BYTES;
  }

  private long from() {
    return place.hasNoBeginning() ? Long.MIN_VALUE : place.from();
  }

  /** The rows of the members that leave may have been forgotten, so they are not read again. */
  private void dropOne(Window window) {
    machine.spend(1);
    if (window.members.peekFirst() instanceof Member first && first.time < from()) {
      window.members.removeFirst().value.takeOut();
    } else if (window.members.peekLast() instanceof Member last && last.time > place.through()) {
      window.members.removeLast().value.takeOut();
    } else {
      window.from = Math.max(window.from, from());
      window.through = Math.min(window.through, place.through());
    }
  }

  /** Reads the members that enter at one end. False if the fuel ran out. */
  private boolean readMore(Window window, MemberBag bag, long[] registers) {
    boolean areEarlier = from() < window.from;
    if (entering == null) {
      entering = new ArrayList<>();
      place.restrict(
          registers,
          areEarlier ? from() : window.through + 1,
          areEarlier ? window.from - 1 : place.through());
      folding.body().start();
    }
    List<Member> read = entering;
    boolean hasEnded =
        folding.read(
            _ -> {
              long[] binding = folding.body().results();
              read.add(new Member(binding[0], bag.add(binding)));
              machine.spend(1);
              weigh(window);
              window.isTooLarge =
                  bytes > mostBytes()
                      || (bytes > LEAST_SWEPT_BYTES && machine.pages().isCrowdedBy(bytes));
              return !window.isTooLarge;
            });
    if (hasEnded && !window.isTooLarge) {
      read.sort(Comparator.comparingLong(Member::time));
      if (areEarlier) {
        read.reversed().forEach(window.members::addFirst);
        window.from = from();
      } else {
        window.members.addAll(read);
        window.through = place.through();
      }
      entering = null;
    }
    return hasEnded;
  }

  private void empty(Window window) {
    moving = null;
    entering = null;
    if (window.bag != null) {
      window.members = new ArrayDeque<>(0);
      window.bag = null;
    }
    weigh(window);
  }

  private void weigh(Window window) {
    long members = window.members.size() + (entering == null ? 0L : entering.size());
    long now =
        window.keyBytes + MEMBER_BYTES * members + (window.bag == null ? 0 : window.bag.bytes());
    count(now - window.counted);
    window.counted = now;
  }

  private void count(long more) {
    bytes += more;
    machine.countCache(more);
  }

  /** Drops the keys whose last windows lie before this one, and then, if need be, all. */
  private void sweepIfLarge() {
    if (bytes < Math.max(LEAST_SWEPT_BYTES, Math.min(2 * bytesAtLastSweep, mostBytes()))) {
      return;
    }
    machine.spend(busyKeys.size() / Machine.WORDS_PER_FUEL);
    busyKeys.values().removeIf(one -> one.through < from());
    count(busyKeys.values().stream().mapToLong(one -> one.counted).sum() - bytes);
    if (bytes >= mostBytes() || (bytes > LEAST_SWEPT_BYTES && machine.pages().isCrowdedBy(bytes))) {
      busyKeys.clear();
      count(-bytes);
    }
    bytesAtLastSweep = bytes;
  }
}
