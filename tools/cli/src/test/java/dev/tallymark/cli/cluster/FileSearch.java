package dev.tallymark.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Searches a node's files for long random texts, without the product's readers. Any quarter of a
 * text counts, since a checksum or a shared prefix may break it up. LZ4 leaves such a text as it
 * is, and each frame of Zstandard is unpacked.
 */
final class FileSearch {
  private static final String ZSTD_MAGIC = "(\u00b5/\u00fd";

  private FileSearch() {}

  static Set<String> found(Path folder, Collection<String> texts) throws IOException {
    var found = new TreeSet<String>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String content = unpacked(Files.readAllBytes(file));
        texts.stream().filter(text -> hasAQuarter(content, text)).forEach(found::add);
      }
    } catch (NoSuchFileException | UncheckedIOException _) {
      return found(folder, texts);
    }
    return found;
  }

  private static boolean hasAQuarter(String content, String text) {
    int size = text.length() / 4;
    return IntStream.range(0, 4)
        .anyMatch(i -> content.contains(text.substring(i * size, (i + 1) * size)));
  }

  private static String unpacked(byte[] bytes) {
    String raw = new String(bytes, ISO_8859_1);
    var frames = new ByteArrayOutputStream();
    for (int at = raw.indexOf(ZSTD_MAGIC); at >= 0; at = raw.indexOf(ZSTD_MAGIC, at + 1)) {
      try (var in = new ZstdInputStream(new ByteArrayInputStream(bytes, at, bytes.length - at))) {
        // A larger read would fail on what follows the frame, and lose the frame's end.
        for (int next = in.read(); next >= 0; next = in.read()) {
          frames.write(next);
        }
      } catch (IOException _) {
        // The frame has ended.
      }
    }
    return raw + frames.toString(ISO_8859_1);
  }
}
