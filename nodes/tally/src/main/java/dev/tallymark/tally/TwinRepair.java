package dev.tallymark.tally;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Host;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.tally.copy.Holdings;
import dev.tallymark.tally.copy.Note;
import dev.tallymark.tally.copy.Search;
import dev.tallymark.tally.copy.TwinFetch;
import dev.tallymark.tally.copy.TwinStore;
import dev.tallymark.tally.twin.DiskRoom;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a twin back the programs that it alone has suspended, by copying the twin that still runs
 * them. No fact expires until then (I8). The twin goes on with its other programs and keeps its
 * checkpoint until the copy is whole, so a repair never makes their state less safe.
 *
 * <p>It does the same for a twin that refuses a receiver which the other twin serves. That receiver
 * would never be whole again, and this twin would never trim its outbox.
 *
 * <p>And it fetches what a twin lacks from one that is not good either. That one may be copying
 * this twin at the same time, so neither may erase its state first.
 */
final class TwinRepair {
  private static final Logger LOG = LoggerFactory.getLogger(TwinRepair.class);

  /** Mostly the other twin suspends the program too, and within this time. */
  private static final long FIRST_WAIT_MILLIS = 10_000;

  /**
   * A program that strains at the other twin may be on its way to a suspension there, and a copy
   * would only revive it here. Mostly it has got there within this time.
   */
  private static final long RUNAWAY_MILLIS = 600_000;

  /** The program may well be suspended again, so each wait is twice the last, up to this. */
  private static final long LONGEST_WAIT_MILLIS = 3_600_000;

  /** A receiver that is refused mostly gets a copy from a peer, and within this time. */
  private static final long REFUSING_MILLIS = 60_000;

  private static final int WAITS_FOR_A_GOOD_TWIN = 3;

  private final Host host;
  private final LaneShard shard;
  private final TwinStore store;
  private final Search search;
  private final TwinFetch.Context context;
  private final Runnable whenStaged;
  private List<Long> wanted = List.of();
  private List<Long> runElsewhere = List.of();
  private long waitMillis = FIRST_WAIT_MILLIS;
  private long wantedSince;
  private long lastCopyAt;
  private OptionalLong refusingSince = OptionalLong.empty();
  private @Nullable TwinFetch fetch;
  private boolean fillsALack;
  private boolean lackedRoom;

  /** {@code whenStaged} is to put the copy in the twin's place. */
  TwinRepair(TwinFetch.Context context, Runnable whenStaged) {
    this.context = context;
    host = context.host();
    shard = context.shard();
    store = context.store();
    this.whenStaged = whenStaged;
    search = new Search(host, shard);
  }

  /** To be called now and then, with the programs that the twin has suspended alone. */
  void look(List<Long> programs, boolean refusesSomebody, List<String> twins) {
    refusingSince =
        refusesSomebody ? OptionalLong.of(refusingSince.orElse(now())) : OptionalLong.empty();
    if (programs.isEmpty() && hasRefusedForLong()) {
      wanted = programs;
      if (fetch == null) {
        search.ask(twins);
      }
      return;
    }
    if (programs.isEmpty()) {
      stop();
      return;
    }
    if (wanted.isEmpty()) {
      wantedSince = now();
      waitMillis = now() - lastCopyAt > LONGEST_WAIT_MILLIS ? FIRST_WAIT_MILLIS : waitMillis;
    }
    wanted = programs;
    if (fetch == null && now() - wantedSince >= waitMillis) {
      search.ask(twins);
    }
  }

  /**
   * The programs that the other twin has gone on running for long, though it cannot be copied, as
   * when each twin has suspended a different one. Each call that returns any starts a longer wait.
   */
  List<Long> takeOverdue() {
    if (fetch != null || now() - wantedSince < WAITS_FOR_A_GOOD_TWIN * waitMillis) {
      return List.of();
    }
    List<Long> overdue = wanted.stream().filter(runElsewhere::contains).toList();
    if (!overdue.isEmpty()) {
      lastCopyAt = now();
      waitMillis = Math.min(2 * waitMillis, LONGEST_WAIT_MILLIS);
      stop();
    }
    return overdue;
  }

  void heard(String from, Note.Offer offer) {
    if (!search.heard(from, offer) || fetch != null) {
      return;
    }
    boolean hasWaitedOut = now() - wantedSince >= RUNAWAY_MILLIS;
    runElsewhere =
        offer.summary().length == 0
            ? List.of()
            : wanted.stream()
                .filter(Holdings.decode(offer.summary()).programs()::contains)
                .filter(program -> hasWaitedOut || !offer.straining().contains(program))
                .toList();
    if (offer.good() && (!runElsewhere.isEmpty() || (offer.servesAll() && hasRefusedForLong()))) {
      if (runElsewhere.isEmpty()) {
        LOG.warn("{} refuses a receiver that {} serves: copying that twin", shard, from);
      } else {
        LOG.warn(
            "{} has suspended {}, which {} still runs: copying that twin", shard, wanted, from);
      }
      fetch = new TwinFetch(context, from, new Stager());
    }
  }

  private boolean hasRefusedForLong() {
    return now() - refusingSince.orElse(now()) >= Math.max(REFUSING_MILLIS, waitMillis);
  }

  /** False if the disk had no room for the last such copy. */
  boolean fillALackFrom(String lender) {
    if (lackedRoom) {
      lackedRoom = false;
      return false;
    }
    stop();
    fillsALack = true;
    fetch = new TwinFetch(context, lender, new Stager());
    return true;
  }

  boolean isFillingALack() {
    return fillsALack;
  }

  Optional<TwinFetch> fetch() {
    return Optional.ofNullable(fetch);
  }

  void stop() {
    fillsALack = false;
    wanted = List.of();
    runElsewhere = List.of();
    if (fetch != null) {
      fetch.stop();
      fetch = null;
      store.dropStaged();
    }
  }

  private long now() {
    return host.clock().steadyMillis();
  }

  private final class Stager implements TwinFetch.Taker {
    private long stagedBytes;

    @Override
    public boolean take(byte[] piece) {
      stagedBytes += piece.length;
      // To install the copy takes as much again as it does to stage it.
      if (stagedBytes > DiskRoom.roomBytes(host.disk().scratch(), shard.lane().priority())) {
        lacksRoom();
        return false;
      }
      store.stage(piece);
      return true;
    }

    @Override
    public void lacksRoom() {
      LOG.warn("the disk has no room for a copy of {}", shard);
      lackedRoom = fillsALack;
      store.dropKept(); // the next try may need its room
      lastCopyAt = now();
      waitMillis = Math.min(2 * waitMillis, LONGEST_WAIT_MILLIS);
      search.restart();
      refusingSince = OptionalLong.empty();
      stop();
    }

    @Override
    public void ended(boolean whole) {
      String lender = requireNonNull(fetch).lender();
      // Two twins that copy each other would only change places, so one of them stays as it is.
      boolean stays = fillsALack && store.isLent() && host.name().compareTo(lender) > 0;
      fillsALack = false;
      fetch = null;
      wanted = List.of();
      refusingSince = OptionalLong.empty();
      search.restart();
      if (stays) {
        store.dropStaged();
      } else if (whole) {
        lastCopyAt = now();
        waitMillis = Math.min(2 * waitMillis, LONGEST_WAIT_MILLIS);
        whenStaged.run();
      } else {
        LOG.warn("the copy of {} from {} broke off", shard, lender);
        store.dropStaged();
      }
    }
  }
}
