package dev.tallymark.tally.copy;

import dev.tallymark.node.Host;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder of one twin. It knows which files are damaged, and deletes those that nothing names.
 */
public final class TwinFiles {
  private static final Logger LOG = LoggerFactory.getLogger(TwinFiles.class);

  /**
   * All files are read again and again at about this rate, to find damage that no program meets.
   */
  private static final long SCRUB_BYTES_A_MILLI = 4 << 10;

  private static final long SHORTEST_SCRUB_MILLIS = 10_000;
  private static final long LONGEST_SCRUB_MILLIS = 3_600_000;

  /** A twin does not count as a copy until its files are checked, so several threads do that. */
  private static final int CHECKING_THREADS = 4;

  private static final long LEAST_SHARE_BYTES = 256 << 20;

  private final Host host;
  private final FileStore folder;
  private final Supplier<Set<StoredFile>> named;
  private final Set<StoredFile> damaged = new HashSet<>();

  /** A read of these has failed. If one passes its check and fails a read again, it is given up. */
  private final Set<StoredFile> accused = new HashSet<>();

  private final Set<StoredFile> givenUp = new HashSet<>();

  /** By check that is under way: its files, but for those that have been replaced since. */
  private final Map<Long, Set<StoredFile>> beingChecked = new TreeMap<>();

  /** A purge through the first time is done, and one through the second once these have gone. */
  private Set<StoredFile> unswept = Set.of();

  private long sweptThrough = Time.NEVER;
  private long sweepingThrough = Time.NEVER;
  private long checks;
  private int urgentChecks;
  private long scrubAt;

  /** {@code named} gives the files of the checkpoints on the disk, synced or not. */
  TwinFiles(Host host, FileStore folder, Supplier<Set<StoredFile>> named) {
    this.host = host;
    this.folder = folder;
    this.named = named;
    scrubAt = host.clock().steadyMillis() + SHORTEST_SCRUB_MILLIS;
  }

  public FileStore folder() {
    return folder;
  }

  /** True from a start or a suspicion, until every file has been read. */
  public boolean isChecking() {
    return urgentChecks > 0;
  }

  public boolean hasDamage() {
    return !damaged.isEmpty();
  }

  /** Whether any of them is known to be damaged. */
  public boolean hasDamageIn(Collection<StoredFile> files) {
    return hasDamage() && files.stream().anyMatch(damaged::contains);
  }

  /** Those of them that are not here, or are damaged. */
  public List<StoredFile> lacking(Collection<StoredFile> files) {
    var here = new HashSet<>(folder.list());
    return files.stream().filter(file -> !here.contains(file) || damaged.contains(file)).toList();
  }

  /** A read of the file has failed. That may pass, so only a check decides. */
  public void accuse(StoredFile file) {
    if (!accused.add(file)) {
      givenUp.add(file);
    }
  }

  public void checkAll() {
    for (List<StoredFile> share : sharesOf(expected())) {
      urgentChecks++;
      check(share, () -> urgentChecks--);
    }
  }

  /** Of about equal size, one for each thread that is worth starting. */
  static List<List<StoredFile>> sharesOf(List<StoredFile> files) {
    long shareBytes = Math.max(LEAST_SHARE_BYTES, StoredFile.bytesOf(files) / CHECKING_THREADS + 1);
    var shares = new TreeMap<Long, List<StoredFile>>();
    long before = 0;
    for (StoredFile file : files) {
      shares.computeIfAbsent(before / shareBytes, _ -> new ArrayList<>()).add(file);
      before += file.bytes();
    }
    return List.copyOf(shares.values());
  }

  /** Checks what a peer could not copy. The twin goes on meanwhile. */
  void doubt(Collection<StoredFile> files) {
    check(files.stream().filter(named.get()::contains).toList(), () -> {});
  }

  /** The file has been written again, and has its checksum. */
  void fetched(StoredFile file) {
    beingChecked.values().forEach(files -> files.remove(file));
    forget(file);
  }

  /** To be called now and then. Damaged files are read more often, since an error may pass. */
  public void scrubIfDue() {
    if (host.clock().steadyMillis() < scrubAt || expected().isEmpty()) {
      return;
    }
    scrubAt = Long.MAX_VALUE;
    check(
        expected().stream().filter(file -> damaged.isEmpty() || damaged.contains(file)).toList(),
        () -> {});
  }

  /**
   * Deletes the files that are not in use, and that no checkpoint names. It first syncs the disk,
   * or a power cut could bring back a checkpoint that does.
   */
  public void sweep(Supplier<Set<StoredFile>> inUse) {
    List<StoredFile> unneeded = unneeded(inUse.get());
    if (!unneeded.isEmpty()) {
      host.disk().sync(() -> delete(Set.copyOf(unneeded), inUse.get()));
    }
  }

  /**
   * Follows a purge from the checkpoint into the folder. To be called now and then.
   *
   * @param saved no file that is named or in use has a reference's row that ended by this time
   * @return the same of all files
   */
  public long purgedThrough(long saved, Supplier<Set<StoredFile>> inUse) {
    sweepingThrough = Math.min(sweepingThrough, saved);
    sweptThrough = Math.min(sweptThrough, saved);
    if (sweepingThrough == sweptThrough && saved > sweptThrough) {
      sweepingThrough = saved;
      unswept = Set.copyOf(unneeded(inUse.get()));
    }
    if (sweepingThrough > sweptThrough && folder.list().stream().noneMatch(unswept::contains)) {
      sweptThrough = sweepingThrough;
    }
    return sweptThrough;
  }

  /** A copy that has begun meanwhile may want some of them. */
  private void delete(Set<StoredFile> doomed, Set<StoredFile> inUse) {
    for (StoredFile file : unneeded(inUse)) {
      if (doomed.contains(file)) {
        folder.delete(file);
        forget(file);
      }
    }
  }

  private List<StoredFile> unneeded(Set<StoredFile> inUse) {
    Set<StoredFile> saved = named.get();
    damaged.stream()
        .filter(
            file -> !saved.contains(file) && !inUse.contains(file) && !folder.list().contains(file))
        .toList()
        .forEach(this::forget);
    return folder.list().stream()
        .filter(file -> !saved.contains(file) && !inUse.contains(file))
        .toList();
  }

  private List<StoredFile> expected() {
    return Stream.concat(folder.list().stream(), named.get().stream()).distinct().toList();
  }

  private void forget(StoredFile file) {
    damaged.remove(file);
    accused.remove(file);
    givenUp.remove(file);
  }

  private void check(List<StoredFile> files, Runnable done) {
    long number = checks++;
    var unchanged = new HashSet<>(files);
    beingChecked.put(number, unchanged);
    folder.check(
        files,
        failed -> {
          beingChecked.remove(number);
          int known = damaged.size();
          var unsound = Set.copyOf(failed);
          unchanged.forEach(file -> note(file, unsound.contains(file)));
          if (damaged.size() > known) {
            report();
          }
          long bytes = damaged.isEmpty() ? StoredFile.bytesOf(folder.list()) : 0;
          scrubAt =
              host.clock().steadyMillis()
                  + Math.clamp(
                      bytes / SCRUB_BYTES_A_MILLI, SHORTEST_SCRUB_MILLIS, LONGEST_SCRUB_MILLIS);
          done.run();
        });
  }

  /** Others may only have been deleted during the check. */
  private void report() {
    List<StoredFile> needed = named.get().stream().filter(damaged::contains).toList();
    if (!needed.isEmpty()) {
      LOG.error(
          "{} of the store's files are damaged or missing, such as {}",
          needed.size(),
          needed.getFirst());
    }
  }

  private void note(StoredFile file, boolean failed) {
    if (failed) {
      // The check bears the read out, so a later check can clear the file.
      accused.remove(file);
      givenUp.remove(file);
    }
    if (!failed && !givenUp.contains(file)) {
      damaged.remove(file);
    } else {
      damaged.add(file);
    }
  }
}
