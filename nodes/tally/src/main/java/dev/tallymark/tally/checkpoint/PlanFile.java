package dev.tallymark.tally.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;

/**
 * A file with the sources and plans of a twin's programs. They never change, and thousands of them
 * would be much of each checkpoint, so checkpoints share the file and hold only the newer programs.
 */
public record PlanFile(StoredFile file, ProgramSet programs) {
  /** A checkpoint holds up to so much of sources and plans itself. */
  private static final int MOST_INLINE_BYTES = 1 << 20;

  private static final int FILE_TAG = 1;
  private static final int ORDER_TAG = 2;

  /** The programs of a checkpoint, in the order of their sections, and its file if it has one. */
  public record Restored(List<Deployment> programs, Optional<PlanFile> file) {}

  /** The file for a checkpoint of these programs. A new one has yet to be synced. */
  public static Optional<PlanFile> covering(
      List<Deployment> saved, Optional<PlanFile> last, FileStore folder) {
    if (fitInline(saved)) {
      return Optional.empty();
    }
    return last.filter(one -> one.stillServes(saved)).or(() -> Optional.of(create(saved, folder)));
  }

  /** Those that a checkpoint must hold itself. */
  public List<Deployment> lacking(List<Deployment> saved) {
    return saved.stream().filter(program -> !programs.has(program.id())).toList();
  }

  /** Ends the section that has the {@link #lacking} programs. */
  public void write(List<Deployment> saved, Out out) {
    new TaggedFields()
        .put(FILE_TAG, file, StoredFile::write)
        .put(ORDER_TAG, saved, (all, o) -> o.list(all, (one, field) -> field.natural(one.id())))
        .write(out);
  }

  /** {@code rest} is what is left of the section, and is empty if there is no file. */
  public static Restored restore(List<Deployment> inline, In rest, FileStore folder)
      throws IOException {
    if (!rest.hasMore()) {
      return new Restored(inline, Optional.empty());
    }
    TaggedFields fields = TaggedFields.read(rest);
    StoredFile file = fields.get(FILE_TAG, StoredFile::read).orElseThrow();
    var byId = new HashMap<Long, Deployment>();
    try (InputStream contents = new SavedLayer.InFile(file).open(folder)) {
      new In(contents.readAllBytes())
          .list(Deployment::read)
          .forEach(one -> byId.put(one.id(), one));
    }
    var own = new PlanFile(file, ProgramSet.of(byId.keySet()));
    inline.forEach(one -> byId.put(one.id(), one));
    List<Long> order = fields.get(ORDER_TAG, field -> field.list(In::natural)).orElseThrow();
    return new Restored(
        order.stream().map(id -> requireNonNull(byId.get(id))).toList(), Optional.of(own));
  }

  private boolean stillServes(List<Deployment> saved) {
    List<Deployment> newer = lacking(saved);
    return fitInline(newer) && 2 * (saved.size() - newer.size()) > programs.size();
  }

  private static boolean fitInline(List<Deployment> programs) {
    return programs.stream().mapToLong(one -> (long) one.source().length() + one.planBytes()).sum()
        <= MOST_INLINE_BYTES;
  }

  private static PlanFile create(List<Deployment> programs, FileStore folder) {
    byte[] contents = new Out().list(programs, Deployment::write).toBytes();
    try (FileStore.Writer writer = folder.create()) {
      writer.append(contents, 0, contents.length);
      return new PlanFile(
          writer.finish(), ProgramSet.of(programs.stream().map(Deployment::id).toList()));
    }
  }
}
