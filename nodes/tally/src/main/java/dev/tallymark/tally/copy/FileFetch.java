package dev.tallymark.tally.copy;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.storage.FileRange;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Pulls files from one node as one stream of chunks, of which several are on their way at once. The
 * window grows while replies are prompt, and shrinks when they queue or get lost.
 */
final class FileFetch {
  enum Outcome {
    WHOLE,
    /** The lender no longer has one of the files. */
    WITHDRAWN,
    /** The lender has gone silent, or has sent a file that fails its checksum. */
    FAILED
  }

  private static final long RETRY_MILLIS = 500;
  private static final long PROMPT_MILLIS = 200;

  private static final class Chunk {
    final Note.PullBytes pull;
    long askedAt;
    byte @Nullable [] body;

    Chunk(Note.PullBytes pull) {
      this.pull = pull;
    }
  }

  private final Host host;
  private final TwinFiles files;
  private final CopyLimits limits;
  private final Consumer<Note> toLender;
  private final Patience patience;
  private final boolean freezes;
  private final Consumer<Outcome> ended;
  private final Alarm retry;
  private final Deque<StoredFile> unasked;
  private final Deque<Chunk> asked = new ArrayDeque<>();
  private final List<StoredFile> unsynced = new ArrayList<>();
  private final long since;

  /** In the first of the files that have not been asked for whole. */
  private long offset;

  private FileStore.@Nullable Writer writer;
  private long name;
  private int window = 1;
  private long heardAt;
  private boolean syncing;
  private boolean over;

  /** {@code freezes}: whether the lender is to keep its checkpoint as it is meanwhile. */
  FileFetch(
      TwinFetch.Context context,
      Consumer<Note> toLender,
      List<StoredFile> wanted,
      boolean freezes,
      Consumer<Outcome> ended) {
    host = context.host();
    files = context.store().files();
    limits = context.limits();
    patience = context.patience();
    this.toLender = toLender;
    this.freezes = freezes;
    this.ended = ended;
    unasked = new ArrayDeque<>(wanted);
    name = host.random().nextLong();
    since = now();
    heardAt = since;
    retry = new Alarm(host.clock(), this::retry);
    askForMore();
  }

  void receive(Note.Bytes reply) {
    for (Chunk chunk : asked) {
      if (chunk.pull.name() == reply.name()
          && chunk.body == null
          && reply.body().length == chunk.pull.bytes()) {
        chunk.body = reply.body();
        heardAt = now();
        window =
            Math.clamp(
                window + (heardAt - chunk.askedAt < PROMPT_MILLIS ? 1 : -1), 1, limits.window());
      }
    }
    while (!over && !asked.isEmpty() && asked.element().body instanceof byte[] body) {
      write(asked.remove().pull.ranges(), body);
    }
    if (!over && asked.isEmpty() && unasked.isEmpty()) {
      end(Outcome.WHOLE);
    } else if (!over) {
      askForMore();
    }
  }

  void receive(Note.Withdrawn reply) {
    if (!over && asked.stream().anyMatch(chunk -> chunk.pull.name() == reply.name())) {
      end(Outcome.WITHDRAWN);
    }
  }

  void stop() {
    over = true;
    retry.stop();
    if (writer != null) {
      writer.close();
      writer = null;
    }
  }

  private void askForMore() {
    while (asked.size() < window && !unasked.isEmpty()) {
      asked.add(new Chunk(new Note.PullBytes(name++, nextRanges(), freezes)));
      ask(asked.getLast());
    }
  }

  private List<FileRange> nextRanges() {
    var ranges = new ArrayList<FileRange>();
    for (int left = limits.chunkBytes(); left > 0 && !unasked.isEmpty(); ) {
      StoredFile file = unasked.element();
      var range = new FileRange(file, offset, (int) Math.min(left, file.bytes() - offset));
      ranges.add(range);
      left -= range.length();
      offset += range.length();
      if (range.endsFile()) {
        unasked.remove();
        offset = 0;
      }
    }
    return ranges;
  }

  private void ask(Chunk chunk) {
    chunk.askedAt = now();
    toLender.accept(chunk.pull);
    retry.within(RETRY_MILLIS);
  }

  private void retry() {
    if (now() - heardAt >= patience.millisAfter(heardAt - since)) {
      patience.gaveUp(asked.element().pull.name(), now() - heardAt);
      end(Outcome.FAILED);
    } else if (now() - heardAt < RETRY_MILLIS) {
      retry.by(heardAt + RETRY_MILLIS);
    } else {
      window = Math.ceilDiv(window, 2);
      asked.stream().filter(chunk -> chunk.body == null).limit(window).forEach(this::ask);
    }
  }

  private void write(List<FileRange> ranges, byte[] body) {
    int at = 0;
    for (FileRange range : ranges) {
      if (writer == null) {
        writer = files.folder().create(range.file().id());
      }
      writer.append(body, at, range.length());
      at += range.length();
      if (range.endsFile()) {
        StoredFile copy = writer.finish();
        writer = null;
        if (!copy.equals(range.file())) {
          files.folder().delete(copy);
          toLender.accept(new Note.Doubt(range.file()));
          end(Outcome.FAILED);
          return;
        }
        files.fetched(copy);
        unsynced.add(copy);
      }
    }
    syncSome();
  }

  /** So little is left to sync at the end, and a restart need not fetch these again. */
  private void syncSome() {
    if (!syncing && !unsynced.isEmpty()) {
      syncing = true;
      files.folder().sync(List.copyOf(unsynced), _ -> syncing = false);
      unsynced.clear();
    }
  }

  private void end(Outcome outcome) {
    stop();
    ended.accept(outcome);
  }

  private long now() {
    return host.clock().steadyMillis();
  }
}
