package dev.tallymark.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.channels.SeekableByteChannel;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.apache.commons.io.input.BOMInputStream;

/** Turns bytes into text. Input is UTF-8, with or without a byte order mark. */
public final class TextInput {
  /**
   * Stands for bytes that are not UTF-8, until {@link #requireUnicode} refuses it. The decoder
   * reads ahead, so it could not itself say which line they are on.
   */
  private static final String HALF_A_CHARACTER = "\uDC00";

  private TextInput() {}

  /** The bytes of a file, unpacked if its name ends in {@code .gz}. */
  public static InputStream open(Path file) throws IOException {
    if (!file.toString().toLowerCase(Locale.ROOT).endsWith(".gz")) {
      return Files.newInputStream(file);
    }
    SeekableByteChannel packed = Files.newByteChannel(file);
    try {
      return new WholeGzip(packed);
    } catch (IOException e) {
      packed.close();
      throw e;
    }
  }

  /** All the text, without a byte order mark. */
  public static String readAll(InputStream bytes) throws IOException {
    String text = decode(bytes).readAllAsString();
    long number = 0;
    for (String line : text.lines().toList()) {
      requirePlainText(line, ++number);
    }
    return text;
  }

  static void requirePlainText(String text, long line) throws BadInput {
    requireUnicode(text, line);
    if (text.indexOf('\0') >= 0) {
      throw new BadInput(line, "has a NUL, as UTF-16 does. Save the file as UTF-8");
    }
  }

  static BufferedReader decode(InputStream bytes) throws IOException {
    return new BufferedReader(
        new InputStreamReader(
            BOMInputStream.builder().setInputStream(bytes).get(),
            UTF_8
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .replaceWith(HALF_A_CHARACTER)));
  }

  static void requireUnicode(String text, long line) throws BadInput {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
        throw new BadInput(line, "is not valid UTF-8. Save it as text in that encoding");
      }
    }
  }
}
