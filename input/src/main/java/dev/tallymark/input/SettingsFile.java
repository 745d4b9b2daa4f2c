package dev.tallymark.input;

import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;

/** Reads a small file of settings or with a secret, as any editor saves it. */
public final class SettingsFile {
  private SettingsFile() {}

  /** The whole text, without a byte order mark. */
  public static String text(Path file) throws IOException {
    try (Reader reader = TextInput.decode(Files.newInputStream(file))) {
      String text = reader.readAllAsString();
      List<String> lines = text.lines().toList();
      for (int i = 0; i < lines.size(); i++) {
        TextInput.requireUnicode(lines.get(i), i + 1);
        if (lines.get(i).indexOf('\0') >= 0) {
          throw new BadInput(i + 1, "has a NUL, as UTF-16 does. Save the file as UTF-8");
        }
      }
      return text;
    } catch (BadInput e) {
      throw new IOException(e.describe(file) + ".", e);
    }
  }

  /** A Java properties file. */
  public static Properties properties(Path file) throws IOException {
    var properties = new Properties();
    try {
      properties.load(new StringReader(text(file)));
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " has a malformed Unicode escape. Double each backslash.", e);
    }
    return properties;
  }
}
