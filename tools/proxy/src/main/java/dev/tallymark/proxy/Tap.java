package dev.tallymark.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.catalog.CatalogText;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.line.LineEnd;
import dev.tallymark.node.link.LinkText;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends messages to a file, as text, for those who want to see what leaves a site. */
final class Tap {
  private static final Logger LOG = LoggerFactory.getLogger(Tap.class);

  private static final Pattern LINE_START = Pattern.compile("\\S+ -> \\S+ [A-Z_]+ ");

  private final LineEnd pieces = new LineEnd();
  private @Nullable OutputStream file;

  /** If it throws, the tap stays as it was. */
  synchronized void redirect(Optional<Path> path) throws IOException {
    if (path.isPresent()) {
      requireOwnKind(path.get());
    }
    OutputStream old = file;
    file =
        path.isEmpty()
            ? null
            : Files.newOutputStream(
                path.get(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    if (old != null) {
      old.close();
    }
  }

  /** Any local user may name the file, so nothing is added to one that holds something else. */
  private static void requireOwnKind(Path path) throws IOException {
    if (Files.isRegularFile(path)) {
      try (InputStream in = Files.newInputStream(path)) {
        String start = new String(in.readNBytes(256), UTF_8);
        if (!start.isEmpty() && !LINE_START.matcher(start).lookingAt()) {
          throw new IOException("it holds something other than a tap's lines");
        }
      }
    }
  }

  /** Written through at once, so the line is there before the message has any effect. */
  void record(Envelope envelope) {
    write(envelope);
    pieces.overhear(envelope).stream()
        .filter(whole -> whole.topic() != envelope.topic())
        .forEach(this::write);
  }

  private void write(Envelope envelope) {
    String line =
        envelope.from()
            + " -> "
            + envelope.to()
            + " "
            + envelope.topic()
            + " "
            + describe(envelope)
            + "\n";
    synchronized (this) {
      try {
        if (file != null) {
          file.write(line.getBytes(UTF_8));
        }
      } catch (IOException e) {
        LOG.error("the tap has stopped", e);
        file = null;
      }
    }
  }

  private static String describe(Envelope envelope) {
    try {
      return switch (envelope.topic()) {
        case PAIR -> printable(envelope.body());
        case RAFT, CATALOG -> CatalogText.describe(envelope.topic(), envelope.body());
        default -> LinkText.describe(envelope.topic(), envelope.body());
      };
    } catch (RuntimeException _) {
      // What cannot be decoded must still be seen.
      return printable(envelope.body());
    }
  }

  private static String printable(byte[] body) {
    return new String(body, UTF_8).replaceAll("[\\p{Cc}\\x{FFFD}]", ".");
  }
}
