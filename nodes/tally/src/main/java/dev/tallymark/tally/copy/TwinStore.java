package dev.tallymark.tally.copy;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Host;
import dev.tallymark.node.Network;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.FileRange;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.tally.exchange.Outbox;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * All that one shard's twin has on a node's disk: its checkpoint and its outboxes, which are lent
 * and installed as plain keys, and the files that the checkpoint names. While its keys are lent the
 * twin neither saves nor trims, so the copy is what a restart here would have found.
 *
 * <p>It may also have a {@link KeptCopy} of an earlier checkpoint. That one is then lent, since the
 * present one lacks a program that the borrower could not get again.
 */
public final class TwinStore {
  private static final int PIECE_BYTES = 1 << 20;
  private static final int PIECE_KEYS = 4_096;

  /** A loan lasts this much longer than a borrower waits for a piece. */
  private static final long GRACE_MILLIS = 2_000;

  private final Host host;
  private final Disk disk;
  private final List<byte[]> prefixes;
  private final byte[] holdingsKey;
  private final byte[] partialKey;
  private final byte[] version1HoldingsKey;
  private final byte[] stagedPrefix;
  private final byte[] stagedWholeKey;
  private final byte[] forgottenKey;
  private final byte[] filesKey;
  private final KeptCopy kept;
  private final Clock clock;

  /** By the steady clock. Going back to the kept copy, and keeping it again, does not renew it. */
  private OptionalLong keptSince = OptionalLong.empty();

  private final TwinFiles files;

  /**
   * By borrower. It asks again and again while a slow piece is read, and that is read only once.
   */
  private final Map<String, Note.Piece> lastPieces = new HashMap<>();

  private byte[] keepingCursor = new byte[0];
  private long stagedPieces;
  private long loan;
  private long lentSince;
  private long lentUntil = Long.MIN_VALUE;

  public TwinStore(Host host, LaneShard shard) {
    this.host = host;
    disk = host.disk();
    clock = host.clock();
    prefixes = List.of(checkpointKey(shard), Outbox.keyOf(shard).toBytes());
    holdingsKey = holdingsKey(shard);
    partialKey = shard.keyIn(Space.COPY).octet(1).toBytes();
    version1HoldingsKey = version1HoldingsKey(shard);
    stagedPrefix = shard.keyIn(Space.STAGED).toBytes();
    stagedWholeKey = new Out().raw(stagedPrefix).octet(1).toBytes();
    forgottenKey = new Out().raw(checkpointKey(shard)).octet(3).toBytes();
    filesKey = filesKey(shard);
    files = new TwinFiles(host, shard.folderIn(host.files()), this::namedFiles);
    kept = new KeptCopy(disk, new Out().raw(stagedPrefix).octet(2).toBytes());
  }

  /** Starts every key of a checkpoint. */
  public static byte[] checkpointKey(LaneShard shard) {
    return shard.keyIn(Space.SHARD).toBytes();
  }

  /** Deletes all that the twins of a lane have on this node, once they have stopped for good. */
  public static void eraseLane(Host host, Lane lane, int shards) {
    for (int shard = 0; shard < shards; shard++) {
      FileStore folder = new LaneShard(lane, shard).folderIn(host.files());
      folder.list().forEach(folder::delete);
    }
    Stream.of(Space.COPY, Space.STAGED, Space.OUTBOX, Space.SHARD)
        .forEach(space -> space.deleteIn(lane, host.disk()));
  }

  public static boolean hasCheckpoint(Disk disk, LaneShard shard) {
    return disk.get(holdingsKey(shard)) != null;
  }

  public static Optional<byte[]> holdingsOn(Disk disk, LaneShard shard) {
    return Optional.ofNullable(disk.get(holdingsKey(shard)));
  }

  /** Those that the checkpoint on that disk names. */
  public static List<StoredFile> filesOn(Disk disk, LaneShard shard) {
    return SavedFiles.read(disk, filesKey(shard));
  }

  public TwinFiles files() {
    return files;
  }

  /** Those that the present checkpoint names. One that this build cannot read may name any. */
  public Set<StoredFile> savedFiles() {
    try {
      return new LinkedHashSet<>(SavedFiles.read(disk, filesKey));
    } catch (In.Malformed _) {
      return new LinkedHashSet<>(files.folder().list());
    }
  }

  /** To be written in one batch with the checkpoint that has these files, which must be durable. */
  public Batch naming(List<StoredFile> saved) {
    return SavedFiles.write(filesKey, saved);
  }

  /** Those of the present checkpoint and of the kept one. */
  private Set<StoredFile> namedFiles() {
    Set<StoredFile> named = savedFiles();
    named.addAll(kept.files());
    return named;
  }

  /** Whether a file of the present checkpoint is damaged. A damaged kept copy is given up. */
  public boolean isDamaged() {
    if (!files.hasDamage()) {
      return false;
    }
    if (files.hasDamageIn(kept.files())) {
      dropKept();
    }
    return files.hasDamageIn(savedFiles());
  }

  /** Empty without a checkpoint. */
  public Optional<byte[]> holdings() {
    return Optional.ofNullable(disk.get(holdingsKey));
  }

  /** After the checkpoint that they describe. */
  public void setHoldings(byte[] holdings) {
    disk.write(new Batch().put(holdingsKey, holdings));
  }

  public boolean isEmpty() {
    return prefixes.stream().allMatch(key -> disk.scan(key, Space.after(key), 1, 1).isEmpty());
  }

  public boolean isLent() {
    return host.clock().steadyMillis() < lentUntil;
  }

  /** Answers a request for files. Those are read on another thread. */
  public void lend(Note.AboutFiles request, Consumer<Note> reply) {
    switch (request) {
      case Note.ListFiles(long name) -> {
        List<StoredFile> lent = kept().isPresent() ? kept.files() : List.copyOf(savedFiles());
        if (!files.hasDamageIn(lent)) {
          reply.accept(new Note.FileList(name, lent));
        }
      }
      case Note.PullBytes pull -> lendBytes(pull, reply);
      case Note.Doubt(StoredFile file) -> files.doubt(List.of(file));
      case Note.FileList _, Note.Bytes _ -> {}
    }
  }

  private void lendBytes(Note.PullBytes pull, Consumer<Note> reply) {
    if (pull.bytes() > Network.MAX_BODY_BYTES / 2) {
      throw new In.Malformed("a chunk too large to send");
    }
    if (pull.freezes() && isLent()) {
      renewLoan();
    }
    files
        .folder()
        .read(
            pull.ranges(),
            bytes -> {
              if (bytes.isPresent()) {
                reply.accept(new Note.Bytes(pull.name(), bytes.get()));
              } else {
                files.doubt(pull.ranges().stream().map(FileRange::file).toList());
                reply.accept(new Note.Withdrawn(pull.name()));
              }
            });
  }

  /** The checkpoint's list of files, if it is in this piece of a loan. */
  Optional<List<StoredFile>> filesIn(byte[] piece) {
    var in = new In(piece);
    for (int left = in.index(); left > 0; left--) {
      if (Arrays.equals(in.bytes(), filesKey)) {
        return Optional.of(SavedFiles.decode(in.bytes()));
      }
      in.skip(in.natural());
    }
    return Optional.empty();
  }

  public Note lend(String borrower, Note.Pull pull) {
    boolean first = pull.cursor().length == 0;
    if (first && !isLent()) {
      loan = host.random().nextLong();
      lentSince = host.clock().steadyMillis();
      lastPieces.clear();
    }
    var cursor = new In(pull.cursor());
    if (first ? holdings().isEmpty() : !isLent() || cursor.fixed() != loan) {
      return new Note.Withdrawn(pull.name());
    }
    Note.Piece piece = lastPieces.get(borrower);
    if (piece == null || piece.name() != pull.name()) {
      if (first) {
        piece =
            kept.holdings().isPresent()
                ? readKept(pull.name(), 0)
                : read(pull.name(), 0, prefixes.getFirst());
      } else {
        int range = cursor.index();
        piece =
            range == prefixes.size()
                ? readKept(pull.name(), cursor.natural())
                : read(pull.name(), range, cursor.rest());
      }
      lastPieces.put(borrower, piece);
    }
    // From now, since the reading may have taken longer than a loan lasts.
    renewLoan();
    return piece;
  }

  private void renewLoan() {
    long now = host.clock().steadyMillis();
    lentUntil = now + Patience.after(now - lentSince) + GRACE_MILLIS;
  }

  private Note.Piece read(long name, int range, byte[] from) {
    List<Disk.Item> items =
        disk.scan(from, Space.after(prefixes.get(range)), PIECE_KEYS, PIECE_BYTES);
    Out piece = new Out().list(items, (item, out) -> out.bytes(item.key()).bytes(item.value()));
    // An outbox grows all the time, so the copy ends with the first piece that is not full.
    long bytes = items.stream().mapToLong(item -> item.key().length + item.value().length).sum();
    var next = new Out();
    if (items.size() == PIECE_KEYS || bytes >= PIECE_BYTES) {
      next.fixed(loan).natural(range).raw(items.getLast().key()).octet(0);
    } else if (range + 1 < prefixes.size()) {
      next.fixed(loan).natural(range + 1).raw(prefixes.get(range + 1));
    }
    return new Note.Piece(name, piece.toBytes(), next.toBytes());
  }

  private Note.Piece readKept(long name, long number) {
    byte[] next = new Out().fixed(loan).natural(prefixes.size()).natural(number + 1).toBytes();
    return kept.piece(number)
        .map(piece -> new Note.Piece(name, piece, next))
        .orElseGet(() -> new Note.Piece(name, forgottenPiece(), new byte[0]));
  }

  /** Ends a kept copy, and tells the twin that starts from it how far the present checkpoint is. */
  private byte[] forgottenPiece() {
    return new Out()
        .list(holdings().stream().toList(), (all, out) -> out.bytes(forgottenKey).bytes(all))
        .toBytes();
  }

  /** If the checkpoint descends from a kept one, what its twin had saved since it kept that. */
  public Optional<Holdings> forgotten() {
    return Optional.ofNullable(disk.get(forgottenKey)).map(Holdings::decode);
  }

  /** After a checkpoint that has all of that again. */
  public void dropForgotten() {
    disk.write(new Batch().delete(forgottenKey));
  }

  /** Empty unless a kept copy is whole. */
  public Optional<Holdings> kept() {
    return kept.holdings();
  }

  /** How long this process has held on to an earlier checkpoint. */
  public long keptForMillis() {
    return clock.steadyMillis() - keptSince.orElse(clock.steadyMillis());
  }

  /** A new checkpoint has taken the place of the last. */
  public void checkpointed() {
    keptSince =
        kept().isEmpty()
            ? OptionalLong.empty()
            : OptionalLong.of(keptSince.orElse(clock.steadyMillis()));
  }

  /** Whether a restart could find a kept copy, for whose sake the senders must drop nothing. */
  public boolean mayHaveKept() {
    return kept.mayBeOnDisk();
  }

  /** Whether the checkpoint is being kept just now, and must stay as it is. */
  public boolean isKeeping() {
    return kept.isUnderWay();
  }

  /** Adds one more piece of the checkpoint to the kept copy. False if that has no room. */
  public boolean keepSome(long roomBytes) {
    Note.Piece piece;
    if (kept.isUnderWay()) {
      var cursor = new In(keepingCursor);
      var _ = cursor.fixed();
      piece = read(0, cursor.index(), cursor.rest());
    } else {
      piece = read(0, 0, prefixes.getFirst());
    }
    // To install the copy takes as much again as it does to keep it.
    if (kept.bytes() + piece.body().length > roomBytes) {
      return false;
    }
    kept.add(piece.body());
    keepingCursor = piece.next();
    if (keepingCursor.length == 0) {
      kept.finish(holdings().orElseThrow(), savedFiles());
    }
    return true;
  }

  /** The kept copy takes the checkpoint's place. A restart completes that. */
  public void installKept() {
    byte[] last = kept.installing().orElseGet(this::forgottenPiece);
    kept.beginInstalling(last);
    disk.write(erasure().put(partialKey, new byte[0]));
    for (long number = 0; kept.piece(number).orElse(null) instanceof byte[] piece; number++) {
      install(piece);
    }
    install(last);
    setHoldings(requireNonNull(kept.summary()));
    finishCopy();
    dropKept();
  }

  public void dropKept() {
    if (kept.holdings().isPresent()) {
      lentUntil = Long.MIN_VALUE;
    }
    kept.drop();
  }

  /** Erases what is here. Until {@link #finishCopy}, a restart erases what has come since. */
  public void beginCopy() {
    dropKept();
    disk.write(erasure().put(partialKey, new byte[0]));
  }

  public void install(byte[] piece) {
    var batch = new Batch();
    new In(piece).list(in -> batch.put(in.bytes(), in.bytes()));
    disk.write(batch);
  }

  public void finishCopy() {
    disk.write(new Batch().delete(partialKey));
  }

  /** Keeps a piece of a copy beside the checkpoint, which stays as it is. */
  public void stage(byte[] piece) {
    disk.write(new Batch().put(stagedKey(stagedPieces++), piece));
  }

  /** The staged copy is whole, and takes the checkpoint's place. A restart completes that. */
  public void installStaged() {
    disk.write(new Batch().put(stagedWholeKey, new byte[0]));
    beginCopy();
    for (long number = 0; disk.get(stagedKey(number)) instanceof byte[] piece; number++) {
      install(piece);
    }
    finishCopy();
    dropStaged();
  }

  public void dropStaged() {
    stagedPieces = 0;
    if (disk.get(stagedKey(0)) != null) {
      disk.write(new Batch().deleteRange(stagedKey(0), Space.after(stagedWholeKey)));
    }
  }

  /**
   * Erases a copy that broke off, and what version 1 of the store saved. That holds the state of
   * plans which were not stored, and which this build's planner need not make again.
   */
  public void dropUnusable() {
    files.checkAll();
    kept.restore();
    if (kept.installing().isPresent()) {
      installKept();
    }
    if (disk.get(stagedWholeKey) != null) {
      installStaged();
    }
    dropStaged();
    if (disk.get(partialKey) != null || disk.get(version1HoldingsKey) != null) {
      erase();
    }
  }

  public void erase() {
    dropKept();
    disk.write(erasure().delete(partialKey).delete(version1HoldingsKey));
    disk.sync(() -> {});
  }

  private static byte[] filesKey(LaneShard shard) {
    return new Out().raw(checkpointKey(shard)).octet(4).toBytes();
  }

  private static byte[] holdingsKey(LaneShard shard) {
    return shard.keyIn(Space.COPY).octet(2).toBytes();
  }

  private static byte[] version1HoldingsKey(LaneShard shard) {
    return shard.keyIn(Space.COPY).octet(0).toBytes();
  }

  private byte[] stagedKey(long piece) {
    return new Out().raw(stagedPrefix).octet(0).fixed(piece).toBytes();
  }

  private Batch erasure() {
    lentUntil = Long.MIN_VALUE;
    var batch = new Batch().delete(holdingsKey);
    prefixes.forEach(batch::deletePrefix);
    return batch;
  }
}
