package dev.tallymark.analyzer.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.language.core.Regexes;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A pattern of {@code match} that is a prefix and then a run of one class of characters, such as
 * {@code NG[0-9]+} or {@code TR.*}. It is tested in one quick pass, so it may be a {@link
 * ValueFlag}.
 */
public final class PrefixPattern {
  private static final Pattern FORM =
      Pattern.compile("([\\w-]*)(\\.|\\\\d|\\\\w|\\[(?:0-9|A-Z|a-z|A-F|a-f)+\\])([*+])");

  private final byte[] prefix;
  private final int leastLength;

  /** By byte of UTF-8. */
  private final boolean[] isInClass = new boolean[1 << Byte.SIZE];

  private PrefixPattern(String start, String characters, boolean needsOne) {
    prefix = start.getBytes(UTF_8);
    leastLength = prefix.length + (needsOne ? 1 : 0);
    var one = Regexes.compile(characters);
    // Each of these classes has all characters beyond ASCII, or none.
    for (int i = 0; i < isInClass.length; i++) {
      isInClass[i] = one.matches(Character.toString(i));
    }
  }

  /** Empty for a pattern of any other form. */
  public static Optional<PrefixPattern> of(String pattern) {
    Matcher parts = FORM.matcher(pattern);
    return parts.matches()
        ? Optional.of(new PrefixPattern(parts.group(1), parts.group(2), parts.group(3).equals("+")))
        : Optional.empty();
  }

  static boolean isOne(String pattern) {
    return FORM.matcher(pattern).matches();
  }

  public boolean matches(byte[] utf8, int from, int to) {
    if (to - from < leastLength
        || !Arrays.equals(utf8, from, from + prefix.length, prefix, 0, prefix.length)) {
      return false;
    }
    int at = from + prefix.length;
    while (at < to && isInClass[Byte.toUnsignedInt(utf8[at])]) {
      at++;
    }
    return at == to;
  }
}
