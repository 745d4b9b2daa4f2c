package dev.tallymark.language.core;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what RE2J will make of a pattern, in one pass over its text. RE2J has no limit of its own:
 * it unrolls counted repetitions, so nested ones multiply. The bound also holds for a malformed
 * pattern, up to the point at which RE2J gives up.
 */
final class PatternSize {
  /** Sizes stop growing here, so that they cannot overflow. */
  static final long UNBOUNDED = Integer.MAX_VALUE;

  /** A class such as {@code \pL} has hundreds of ranges, which each alternative merges again. */
  private static final int UNICODE_CLASS_SIZE = 100;

  private static final int FOLDED_CHARACTERS_PER_UNIT = 128;
  private static final int LAST_FOLDED_CHARACTER = 0x1E943;

  /** RE2J 1.8 loops for ever when it ignores the case of one of these old Cyrillic letters. */
  private static final int FIRST_UNFOLDABLE = 0x1C80;

  private static final int LAST_UNFOLDABLE = 0x1C88;

  private static final int NO_CHARACTER = -1;
  private static final Pattern REPETITION = Pattern.compile("\\{(\\d+)(?:,(\\d*))?}");
  private static final Pattern FLAGS = Pattern.compile("\\(\\?([imsU-]*)([:)])");
  private static final Pattern NAMED_CLASS = Pattern.compile("\\[:\\^?[a-z]+:]");
  private static final Pattern NUMBERED = Pattern.compile("\\{0*(\\p{XDigit}{1,6})}");

  /** An open group. A repetition applies to its last item. */
  private static final class Group {
    long beforeLast;
    long last;
  }

  private final String pattern;
  private final Deque<Group> enclosing = new ArrayDeque<>();
  private Group group = new Group();
  private long classSize;
  private boolean ignoresCase;
  private int at;

  private PatternSize(String pattern) {
    this.pattern = pattern;
  }

  /** At least the number of instructions, plus the work of building its character classes. */
  static long of(String pattern) {
    return new PatternSize(pattern).scan();
  }

  private long scan() {
    while (at < pattern.length()) {
      scanItem();
    }
    while (!enclosing.isEmpty()) {
      closeGroup();
    }
    return Math.min(UNBOUNDED, 3 + group.beforeLast + group.last + classSize);
  }

  private void scanItem() {
    Matcher found;
    if ((found = take(REPETITION)).hasMatch()) {
      long times = Math.max(count(found.group(1)), count(found.group(2)));
      group.last = Math.min(UNBOUNDED, times * (group.last + 1) + 2);
    } else if ((found = take(FLAGS)).hasMatch()) {
      // The flag is taken to hold from here to the end, which can only overestimate.
      ignoresCase |= found.group(1).contains("i");
      if (found.group(2).equals(":")) {
        openGroup();
      }
    } else if (take("(")) {
      openGroup();
    } else if (!enclosing.isEmpty() && take(")")) {
      closeGroup();
    } else if (take("*") || take("+") || take("?")) {
      group.last += 2;
    } else if (take("|")) {
      add(2);
    } else if (take("[")) {
      scanClass();
      add(1);
    } else if (take("\\Q")) {
      while (at < pattern.length() && !take("\\E")) {
        addCharacter(nextCodePoint());
      }
    } else {
      addCharacter(nextCharacter());
    }
  }

  private void scanClass() {
    take("^");
    for (boolean first = true; at < pattern.length() && (first || !take("]")); first = false) {
      if (take(NAMED_CLASS).hasMatch()) {
        continue;
      }
      int low = nextCharacter();
      boolean isRange = low != NO_CHARACTER && !pattern.startsWith("-]", at) && take("-");
      fold(low, isRange && at < pattern.length() ? nextCharacter() : low);
    }
  }

  /** A character or an escape. An escape that stands for a class gives {@link #NO_CHARACTER}. */
  private int nextCharacter() {
    int character = nextCodePoint();
    if (character != '\\' || at == pattern.length()) {
      return character;
    }
    int escaped = nextCodePoint();
    if (escaped == 'p' || escaped == 'P') {
      classSize += UNICODE_CLASS_SIZE;
      int end = pattern.startsWith("{", at) ? pattern.indexOf('}', at) : at;
      at = end < 0 ? pattern.length() : Math.min(pattern.length(), end + 1);
      return NO_CHARACTER;
    }
    if (escaped == 'x' && take(NUMBERED) instanceof Matcher number && number.hasMatch()) {
      return Integer.parseInt(number.group(1), 16);
    }
    return "dDsSwW".indexOf(escaped) >= 0 ? NO_CHARACTER : escaped;
  }

  private void addCharacter(int character) {
    fold(character, character);
    add(1);
  }

  private void fold(int low, int high) {
    if (!ignoresCase) {
      return;
    }
    classSize +=
        low <= LAST_UNFOLDABLE && high >= FIRST_UNFOLDABLE
            ? UNBOUNDED
            : Math.max(0, Math.min(high, LAST_FOLDED_CHARACTER) - low) / FOLDED_CHARACTERS_PER_UNIT;
  }

  private void openGroup() {
    enclosing.push(group);
    group = new Group();
  }

  private void closeGroup() {
    long size = group.beforeLast + group.last + 3;
    group = enclosing.pop();
    add(Math.min(UNBOUNDED, size));
  }

  private void add(long size) {
    group.beforeLast += group.last;
    group.last = size;
  }

  /** RE2J refuses a count above 1,000. */
  private static long count(@Nullable String digits) {
    return digits == null || digits.isEmpty()
        ? 1
        : digits.length() > 3 ? 1_000 : Math.max(1, Integer.parseInt(digits));
  }

  private int nextCodePoint() {
    int character = pattern.codePointAt(at);
    at += Character.charCount(character);
    return character;
  }

  private boolean take(String text) {
    boolean found = pattern.startsWith(text, at);
    at += found ? text.length() : 0;
    return found;
  }

  private Matcher take(Pattern form) {
    Matcher matcher = form.matcher(pattern).region(at, pattern.length());
    if (matcher.lookingAt()) {
      at = matcher.end();
    }
    return matcher;
  }
}
