package dev.tallymark.input;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** Reads a small file of settings or with a secret, as any editor saves it. */
public final class SettingsFile {
  private SettingsFile() {}

  /** The whole text, without a byte order mark. */
  public static String text(Path file) throws IOException {
    try (InputStream bytes = Files.newInputStream(file)) {
      return TextInput.readAll(bytes);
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
