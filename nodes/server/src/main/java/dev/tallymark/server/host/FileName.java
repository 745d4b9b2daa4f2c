package dev.tallymark.server.host;

import dev.tallymark.storage.StoredFile;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a write-once file is called on the disk, such as {@code normal-0.ID-BYTES-CHECKSUM.rows}. It
 * gets this name only once it is synced, so a power cut leaves no torn file that passes for whole.
 */
record FileName(String prefix, StoredFile file) {
  private static final String UNSYNCED = ".rows-unsynced";
  private static final Pattern SYNCED =
      Pattern.compile("(.*\\.|)([0-9a-f]{16})-([0-9]{1,18})-([0-9a-f]{8})\\.rows");
  private static final HexFormat HEX = HexFormat.of();

  static Optional<FileName> parse(String name) {
    Matcher parts = SYNCED.matcher(name);
    if (!parts.matches()) {
      return Optional.empty();
    }
    var file =
        new StoredFile(
            HexFormat.fromHexDigitsToLong(parts.group(2)),
            Long.parseLong(parts.group(3)),
            HexFormat.fromHexDigits(parts.group(4)));
    return Optional.of(new FileName(parts.group(1), file));
  }

  static String unsynced(String prefix) {
    return prefix + HEX.toHexDigits(ThreadLocalRandom.current().nextLong()) + UNSYNCED;
  }

  static boolean isUnsynced(String name) {
    return name.endsWith(UNSYNCED);
  }

  @Override
  public String toString() {
    return prefix
        + HEX.toHexDigits(file.id())
        + "-"
        + file.bytes()
        + "-"
        + HEX.toHexDigits(file.checksum())
        + ".rows";
  }
}
