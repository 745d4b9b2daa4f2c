package dev.tallymark.tally.copy;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.storage.StoredFile;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies a twin from one node. The bulk of its files come first, while the lender goes on saving.
 * Only then does the lender hold one checkpoint still, for its keys and the few files that are new.
 * No file that is here already is fetched, so a copy that broke off goes on where it was.
 */
public final class TwinFetch {
  public interface Taker extends Fetch.Taker {
    /** Called in place of {@link #ended}. */
    void lacksRoom();
  }

  public record Context(
      Host host, LaneShard shard, TwinStore store, Patience patience, CopyLimits limits) {}

  /** In this order, but the first two repeat while each round halves what is lacking. */
  private enum Step {
    LIST,
    BULK,
    KEYS,
    REST,
    SYNC,
    OVER
  }

  private static final long RETRY_MILLIS = 500;

  /** The files that the lender does not have are deleted within this time, which may make room. */
  private static final long SWEEP_MILLIS = 3_000;

  /** What the files of a large twin leave to the catalog. */
  private static final long RESERVE_BYTES = 64 << 20;

  private final Context context;
  private final String lender;
  private final Taker taker;
  private final TwinFiles files;
  private final Alarm alarm;
  private Step step = Step.LIST;
  private long stepSince;
  private long listName;
  private List<StoredFile> wanted;
  private long lastLackingBytes = Long.MAX_VALUE;
  private boolean wasWithdrawn;
  private long bytes;
  private @Nullable Fetch keys;
  private @Nullable FileFetch chunks;

  public TwinFetch(Context context, String lender, Taker taker) {
    this.context = context;
    this.lender = lender;
    this.taker = taker;
    files = context.store.files();
    wanted = files.folder().list();
    alarm = new Alarm(context.host.clock(), this::go);
    enter(Step.LIST);
  }

  public String lender() {
    return lender;
  }

  /** What has come so far. */
  public long bytes() {
    return bytes;
  }

  /** The files that must not be deleted while it lasts. */
  public List<StoredFile> wanted() {
    return wanted;
  }

  /** Takes a reply of the lender, and ignores any other note. */
  public void receive(Note note) {
    switch (note) {
      case Note.FileList list when step == Step.LIST && list.name() == listName ->
          listed(list.files());
      case Note.Bytes reply when chunks != null -> {
        bytes += reply.body().length;
        chunks.receive(reply);
      }
      case Note.Withdrawn gone when chunks != null -> chunks.receive(gone);
      case Note.Withdrawn gone when keys != null -> keys.receive(gone);
      case Note.Piece piece when keys != null -> keys.receive(piece);
      default -> {}
    }
  }

  /** The taker hears no more. */
  public void stop() {
    enter(Step.OVER);
  }

  private void enter(Step next) {
    if (keys != null) {
      keys.stop();
    }
    if (chunks != null) {
      chunks.stop();
    }
    keys = null;
    chunks = null;
    step = next;
    stepSince = now();
    listName = context.host.random().nextLong();
    alarm.moveTo(now());
  }

  private void go() {
    switch (step) {
      case LIST -> askForList();
      case BULK, REST -> fetchLacking();
      case KEYS ->
          keys = new Fetch(context.host, context.shard, lender, context.patience, new Keys());
      case SYNC -> files.folder().sync(wanted, missing -> end(missing.isEmpty()));
      case OVER -> {}
    }
  }

  private void askForList() {
    if (files.isChecking()) {
      stepSince = now(); // it is not yet known which files are here
    } else if (now() - stepSince >= context.patience.millisAfter(0)) {
      context.patience.gaveUp(listName, now() - stepSince);
      end(false);
    } else {
      send(new Note.ListFiles(listName));
    }
    alarm.within(RETRY_MILLIS);
  }

  private void listed(List<StoredFile> lent) {
    wanted = lent;
    long lacking = StoredFile.bytesOf(files.lacking(wanted));
    boolean gains = wasWithdrawn ? lacking < lastLackingBytes : lacking < lastLackingBytes / 2;
    lastLackingBytes = lacking;
    enter(lacking > context.limits.frozenBytes() && gains ? Step.BULK : Step.KEYS);
  }

  private void fetchLacking() {
    // The largest come first, since the last room may be divided between two disks.
    List<StoredFile> lacking =
        files.lacking(wanted).stream()
            .sorted(Comparator.comparingLong(StoredFile::bytes).reversed())
            .toList();
    long needed = StoredFile.bytesOf(lacking);
    if (lacking.isEmpty()) {
      fetched(FileFetch.Outcome.WHOLE);
    } else if (needed + Math.min(RESERVE_BYTES, needed / 8) <= files.folder().room()) {
      chunks = new FileFetch(context, this::send, lacking, step == Step.REST, this::fetched);
    } else if (now() - stepSince < SWEEP_MILLIS) {
      alarm.within(RETRY_MILLIS);
    } else {
      stop();
      taker.lacksRoom();
    }
  }

  private void fetched(FileFetch.Outcome outcome) {
    wasWithdrawn = outcome == FileFetch.Outcome.WITHDRAWN;
    if (step == Step.BULK && outcome != FileFetch.Outcome.FAILED) {
      enter(Step.LIST);
    } else if (outcome == FileFetch.Outcome.WHOLE) {
      enter(Step.SYNC);
    } else {
      end(false);
    }
  }

  private void end(boolean whole) {
    if (step != Step.OVER) {
      stop();
      taker.ended(whole);
    }
  }

  private void send(Note note) {
    note.send(context.host, lender, context.shard);
  }

  private long now() {
    return context.host.clock().steadyMillis();
  }

  /** The checkpoint's own list of files comes among its keys. */
  private final class Keys implements Fetch.Taker {
    private List<StoredFile> named = List.of();

    @Override
    public boolean take(byte[] piece) {
      bytes += piece.length;
      named = context.store.filesIn(piece).orElse(named);
      return taker.take(piece);
    }

    @Override
    public void ended(boolean whole) {
      if (whole) {
        wanted = named;
      }
      if (whole && !named.isEmpty()) {
        enter(Step.REST);
      } else {
        end(whole);
      }
    }
  }
}
