package dev.tallymark.fakes.races;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * What {@link AccessProbes} call. It keeps the locks that were held at every access to each place,
 * as the Eraser algorithm does. Each {@link RaceCheck} loads a copy of its own.
 */
public final class Accesses {
  private static final class Place {
    final int firstWorker = worker;
    final List<Object> locks = new ArrayList<>(HELD);
    boolean isShared;
    @Nullable String writtenAt;
    long writtenWhen;

    /** Whether this worker has learnt of the last write, as in double-checked locking. */
    boolean isPublished() {
      return writtenAt != null
          && locks.stream()
              .map(publications::get)
              .anyMatch(last -> last != null && last.when > writtenWhen && last.seenBy.get(worker));
    }
  }

  /** A write to a volatile field, and the workers that have read one of that object since. */
  private record Publication(long when, BitSet seenBy) {}

  private static final int FRAMES_SHOWN = 9;
  private static final Map<String, String> RACES = new TreeMap<>();
  private static final List<Object> HELD = new ArrayList<>();

  /** By object, and then by field or index. */
  private static IdentityHashMap<Object, Map<Object, Place>> places = new IdentityHashMap<>();

  /** What a worker has made in this phase is its own until another touches it. */
  private static IdentityHashMap<Object, Integer> makers = new IdentityHashMap<>();

  private static IdentityHashMap<Object, Publication> publications = new IdentityHashMap<>();
  private static long writeCount;

  /** Null outside a task. */
  private static @Nullable Thread thread;

  private static int worker;

  /** Not null while the caller does its own work beside some tasks, which touched these places. */
  private static @Nullable IdentityHashMap<Object, Map<Object, Place>> placesBeside;

  private Accesses() {}

  public static Collection<String> races() {
    return RACES.values();
  }

  public static void beginPhase() {
    places = new IdentityHashMap<>();
    makers = new IdentityHashMap<>();
    publications = new IdentityHashMap<>();
  }

  public static void beginTask(int onWorker) {
    thread = Thread.currentThread();
    worker = onWorker;
  }

  public static void endTask() {
    thread = null;
  }

  public static void beginMeanwhile() {
    placesBeside = places;
    beginPhase();
  }

  public static void endMeanwhile() {
    placesBeside = null;
  }

  public static void made(Object object) {
    if (isInTask() && !places.containsKey(object)) {
      makers.putIfAbsent(object, worker);
    }
  }

  public static void locked(Object lock) {
    if (isInTask()) {
      HELD.add(lock);
    }
  }

  public static void field(@Nullable Object owner, String field, boolean writes, String site) {
    if (isInTask()) {
      touch(owner == null ? field : owner, field, writes, site);
    }
  }

  public static void volatileField(Object owner, boolean writes) {
    if (isInTask()) {
      if (writes) {
        publications.put(owner, new Publication(++writeCount, new BitSet()));
      }
      if (publications.get(owner) instanceof Publication last) {
        last.seenBy.set(worker);
      }
    }
  }

  public static void element(Object array, int index, boolean writes, String site) {
    if (isInTask()) {
      touch(array, index, writes, site);
    }
  }

  public static void call(Object receiver, boolean writes, String site) {
    if (isInTask()
        && (receiver instanceof Collection || receiver instanceof Map || receiver instanceof BitSet)
        && !receiver.getClass().getName().contains(".concurrent.")) {
      touch(receiver, "a collection", writes, site);
    }
  }

  private static boolean isInTask() {
    return placesBeside != null || (thread != null && thread.equals(Thread.currentThread()));
  }

  private static void touch(Object object, Object part, boolean writes, String site) {
    if (placesBeside != null
        && placesBeside.getOrDefault(object, Map.of()).get(part) instanceof Place beside
        && (writes || beside.writtenAt != null)
        && beside.locks.stream().noneMatch(Accesses::isHeld)) {
      report(part, beside.writtenAt == null ? site : beside.writtenAt);
    }
    if (thread == null) {
      return;
    }
    if (makers.get(object) instanceof Integer maker) {
      if (maker == worker) {
        return;
      }
      makers.remove(object);
    }
    HELD.removeIf(lock -> !isHeld(lock));
    Place place =
        places
            .computeIfAbsent(object, _ -> new HashMap<>())
            .compute(
                part, (_, known) -> known == null || known.isPublished() ? new Place() : known);
    place.locks.removeIf(lock -> !isHeld(lock));
    place.isShared |= place.firstWorker != worker;
    if (writes) {
      place.writtenAt = site;
      place.writtenWhen = ++writeCount;
    }
    if (place.isShared && place.writtenAt != null && place.locks.isEmpty()) {
      report(part, place.writtenAt);
    }
  }

  private static void report(Object part, String writtenAt) {
    String what = (part instanceof Integer ? "an array" : part) + ", written in " + writtenAt;
    RACES.computeIfAbsent(what, _ -> what + ", and touched by another worker in " + callers());
  }

  private static boolean isHeld(Object lock) {
    return lock instanceof ReentrantLock explicit
        ? explicit.isHeldByCurrentThread()
        : Thread.holdsLock(lock);
  }

  private static List<String> callers() {
    return Arrays.stream(new Throwable().getStackTrace())
        .filter(frame -> frame.getClassName().startsWith("dev.tallymark."))
        .filter(frame -> !frame.getClassName().equals(Accesses.class.getName()))
        .limit(FRAMES_SHOWN)
        .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
        .toList();
  }
}
