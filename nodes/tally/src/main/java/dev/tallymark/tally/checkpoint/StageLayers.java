package dev.tallymark.tally.checkpoint;

import dev.tallymark.engine.Engine;
import dev.tallymark.node.Balance;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.io.SequenceInputStream;
import java.util.Enumeration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The saved state of one engine, as {@linkplain Engine#beginLayer layers}. A checkpoint has a
 * section for each engine that lists them, so successive checkpoints share the older files.
 * Immutable.
 */
public final class StageLayers {
  public static final StageLayers NONE = new StageLayers(List.of());

  /** A section of a checkpoint, and what an engine is restored from. */
  public record Section(StageLayers layers, InputStream contents, Optional<Balance> balance) {}

  /** Up to version 5 of the store a section was the saved engine itself, which never begins so. */
  private static final int MARKER = 'L';

  private static final int LAYERS_TAG = 1;
  private static final int BALANCE_TAG = 3;

  /** The oldest is the first. */
  private final List<SavedLayer> layers;

  private StageLayers(List<SavedLayer> layers) {
    this.layers = layers;
  }

  public static Section read(InputStream section, FileStore folder) throws IOException {
    var in = new PushbackInputStream(section);
    int first = in.read();
    if (first != MARKER) {
      in.unread(first);
      return new Section(NONE, in, Optional.empty());
    }
    TaggedFields fields = TaggedFields.read(new In(in.readAllBytes()));
    var saved =
        new StageLayers(
            fields
                .get(LAYERS_TAG, field -> field.list(SavedLayer::read))
                .orElseThrow(() -> new In.Malformed("a saved engine has no layers")));
    return new Section(saved, saved.open(folder), fields.get(BALANCE_TAG, Balance::read));
  }

  /** {@code balance} is that of the engine's program. */
  public void write(OutputStream section, Balance balance) throws IOException {
    var out = new Out().octet(MARKER);
    TaggedFields fields =
        new TaggedFields().put(LAYERS_TAG, layers, (all, o) -> o.list(all, SavedLayer::write));
    fields.put(BALANCE_TAG, balance, Balance::write).write(out);
    section.write(out.toBytes());
  }

  public boolean isEmpty() {
    return layers.isEmpty();
  }

  public long bytes() {
    return layers.stream().mapToLong(SavedLayer::bytes).sum();
  }

  public Stream<StoredFile> files() {
    return layers.stream()
        .flatMap(
            one -> one instanceof SavedLayer.InFile(var file) ? Stream.of(file) : Stream.empty());
  }

  /** So many of the oldest, and then a new one. */
  StageLayers with(int older, SavedLayer newest) {
    return new StageLayers(
        Stream.concat(layers.subList(0, older).stream(), Stream.of(newest)).toList());
  }

  /** Each is opened when the reader gets to it, which may be on another thread. */
  private InputStream open(FileStore folder) {
    return new SequenceInputStream(
        new Enumeration<InputStream>() {
          private int left = layers.size();

          @Override
          public boolean hasMoreElements() {
            return left > 0;
          }

          @Override
          public InputStream nextElement() {
            return layers.get(--left).open(folder);
          }
        });
  }
}
